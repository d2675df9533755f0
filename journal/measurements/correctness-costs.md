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
that [every reply waits at the output gate](../bugs/log-and-election/empty-reply-skips-gate.md) while its transaction holds locks, and that
[a rebuild proves its state](../bugs/replay-and-locks/rebuild-changes-rows.md). Both stay, since they end wrong answers.

## With the later fixes

The same commands, on a host on which deaca46's `order` rate was a sixth lower:

| Figure | deaca46 | 4caf1e8 |
| --- | --- | --- |
| `order`, commits/s | 6,955; 6,824; 7,099 | 5,664; 5,584; 5,910 |
| Its µs of CPU for each | 354; 359; 341 | 408; 417; 388 |
| `tpcb`, commits/s | 1,896; 1,873; 1,947 | 1,445; 1,524; 1,422 |
| Probes' longest wait in a handoff, median / p99 ms | 11 / 28; 10 / 45; 9.2 / 25 | 75 / 141; 42 / 123; 29 / 117 |
| Any statement's, median ms | 57; 126; 52 | 939; 991; 610 |
| The same without a handoff | 86; 86; 37 | 939; 911; 530 |
| Freeze, median ms | 1.4; 1.7; 1.5 | 4.0; 4.5; 3.2 |

The ratios of the peak rates did not fall further, but 3,000 commits/s saturated the writer on this host. In one profile on another machine,
the writer's thread was 91% busy at 2459846 and 95% at 0ef501d, and no new function was among its top 14.

After the fixes to the order of lock waiters, to large locking clauses and to id floors:

| Figure | deaca46 | 5843d11 |
| --- | --- | --- |
| `order`, commits/s | 6,669; 8,297; 7,609 | 6,378; 6,442; 5,114 |
| Its µs of CPU for each | 353; 290; 309 | 360; 344; 429 |
| `tpcb`, commits/s | 1,942; 2,031; 1,997 | 1,581; 1,615; 1,565 |
| Probes' longest wait in a handoff, median / p99 ms | 10 / 21; 7.2 / 18; 8.3 / 16 | 14 / 46; 12 / 26; 96 / 409 |
| Any statement's, median ms | 41; 43; 46 | 120; 84; 2,031 |
| The same without a handoff | 42; 40; 38 | 75; 74; 1,931 |
| Freeze, median ms | 1.6; 1.2; 1.4 | 2.7; 2.8; 5.6 |

The spread between runs hides any cost of those fixes. The third run was saturated, and had one `40001`, whose cause was not recorded.
