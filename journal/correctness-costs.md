# What the fixes on the commit and handoff paths cost

deaca46 and a3d17e8 ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine:

```sh
HANDOFF_COUNT=8 scripts/bench-handoffs application
MODES=hybrid scripts/bench-interactive "--script order --round-trip-us 1000" "--script tpcb --round-trip-us 1000"
```

| Figure | deaca46 | a3d17e8 |
| --- | --- | --- |
| `order`, commits/s | 8,436; 8,126; 8,502 | 6,252; 6,535; 6,116 |
| Its µs of CPU for each | 299; 309; 304 | 369; 359; 385 |
| `tpcb`, commits/s | 1,971; 2,006; 1,992 | 1,490; 1,559; 1,431 |
| Probes' longest wait in a handoff, median / p99 ms | 8.0 / 10; 9.0 / 22; 8.5 / 22 | 11 / 29; 11 / 29; 12 / 38 |
| Any statement's, median ms | 46; 70; 50 | 111; 84; 99 |
| The same without a handoff | 38; 64; 41 | 91; 75; 72 |
| Freeze, median ms | 1.4; 1.6; 1.5 | 2.9; 2.6; 2.7 |

Interactive transactions lost a quarter of their peak rate, and the freeze nearly doubled. The fixes were not measured one by one. The likely causes are
that [every reply waits at the output gate](bug-empty-reply-skips-gate.md) while its transaction holds locks, and that
[a rebuild proves its state](bug-rebuild-changes-rows.md). Both stay, since they end wrong answers.
