# What the fixes after fdb380dc cost on the commit and handoff paths

Release builds of fdb380dc and ab435c89 ran alternately, three times each, on one 32-core virtual machine that ran nothing else. Each load had a window
of 4 s, and the handoff load eight handoffs. The cells have the three runs in order.

| Load | fdb380dc | ab435c89 |
| --- | --- | --- |
| Handoff, probes' median wait in ms | 7.6, 7.6, 7.4 | 9.5, 13.7, 19.2 |
| Handoff, all statements' median longest wait in ms | 43, 47, 47 | 53, 155, 881 |
| The same without a handoff | 35, 30, 39 | 43, 96, 876 |
| Application at 3,000 commits/s, p99 in ms | 5.2, 6.0, 5.8 | 4.2, 167, 18 |
| Application on `small`, peak commits/s | 6,585, 7,422, 6,114 | 5,783, 5,219, 4,560 |
| Application on `large` | 6,560, 6,763, 7,089 | 7,092, 8,015, 5,452 |
| The same, skewed | 4,188, 4,230, 4,007 | 4,114, 4,329, 3,713 |
| The same at `READ COMMITTED` | 6,352, 6,001, 6,855 | 6,637, 7,507, 4,904 |
| Order transactions/s | 8,422, 6,934, 7,171 | 8,322, 8,239, 6,512 |
| Point reads/s | 127,872, 108,823, 113,488 | 137,261, 129,181, 110,856 |
| Autocommit writes/s | 78,669, 64,449, 77,793 | 81,810, 82,529, 84,521 |
| 100 databases, commits/s | 132,918, 120,764, 128,715 | 140,940, 140,280, 142,570 |

Most peaks are within the noise, but the handoff's waits and the peak on `small` were worse in all three runs. In the third, the host took 15 CPU-seconds
from the machine, against 1 to 2 in the others. So those loads ran again on another machine, with the later commit 42c67147, which also counts each allocation:

| Load | fdb380dc | 42c67147 |
| --- | --- | --- |
| Handoff, probes' median wait in ms | 7.3, 7.8, 7.5, 7.3 | 7.5, 8.6, 7.3, 8.0 |
| Handoff, all statements' median longest wait in ms | 36, 55, 48, 58 | 60, 59, 42, 49 |
| The same without a handoff | 30, 45, 39, 43 | 48, 39, 40, 34 |
| Application at 3,000 commits/s, p99 in ms | 5.0, 5.6, 5.5, 4.8 | 5.4, 5.1, 4.9, 4.8 |
| Application on `small`, peak commits/s | 6,988, 6,996, 7,830, 7,924 | 7,073, 7,503, 6,630, 7,255 |

The difference did not repeat. The first series' cause is unknown.

No load here calls a routine. An independent tester (a model) found that such statements took ten times the CPU at both commits. That is fixed since:
an update with a trigger takes 0.18 ms of CPU, against 0.22 ms on fdb380dc, in single runs on a busy machine.
