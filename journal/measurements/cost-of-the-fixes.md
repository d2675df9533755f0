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

A third series has 3fcf7592, with cluster version 6, on another such machine:

| Load | fdb380dc | 3fcf7592 |
| --- | --- | --- |
| Handoff, probes' median wait in ms | 8.3, 8.6, 8.3 | 6.1, 11.6, 7.8 |
| Handoff, all statements' median longest wait in ms | 64, 54, 47 | 46, 139, 52 |
| The same without a handoff | 49, 47, 36 | 40, 96, 37 |
| Application at 3,000 commits/s, p99 in ms | 4.9, 7.2, 7.3 | 4.4, 8.5, 6.6 |
| Application on `small`, peak commits/s | 7,060, 5,801, 6,773 | 7,150, 6,130, 6,013 |
| Application on `large` | 7,680, 6,624, 7,581 | 6,684, 6,141, 7,394 |
| The same, skewed | 4,170, 3,849, 4,013 | 4,278, 4,104, 4,319 |
| The same at `READ COMMITTED` | 7,745, 7,609, 7,488 | 8,145, 6,581, 7,206 |
| Order transactions/s | 8,696, 7,967, 8,871 | 8,623, 7,241, 8,051 |
| Point reads/s | 137,453, 121,794, 136,069 | 140,286, 133,934, 147,627 |
| Autocommit writes/s | 89,427, 83,084, 78,768 | 81,425, 78,510, 90,393 |
| 100 databases, commits/s | 163,349, 124,277, 144,897 | 144,006, 133,912, 147,471 |

The two builds' ranges overlap in every row. The peak on `large` and the order transactions were lower in each pair, by 1-13%, and the skewed peak higher by 3-8%.
No load uses `concurrency_control = lock`, whose autocommit inserts are now exclusive, or a serializable `SKIP LOCKED`, which a tester found about 20% slower on a busy machine.

No load here calls a routine. An independent tester (a model) found that such statements took ten times the CPU at both commits. That is fixed since:
an update with a trigger takes 0.18 ms of CPU, against 0.22 ms on fdb380dc, in single runs on a busy machine.

A fourth series has 42b06454. The host delayed fdb380dc's third run for 23 s of CPU time, and the others for at most 4 s.

| Load | fdb380dc | 42b06454 |
| --- | --- | --- |
| Handoff, probes' median wait in ms | 7.6, 8.3, 17.8 | 8.5, 8.6, 7.7 |
| Handoff, all statements' median longest wait in ms | 59, 38, 292 | 66, 53, 84 |
| The same without a handoff | 41, 32, 344 | 71, 43, 54 |
| Application at 3,000 commits/s, p99 in ms | 5.5, 5.7, 4.8 | 7.6, 6.7, 5.3 |
| Application on `small`, peak commits/s | 6,659, 6,149, 7,498 | 6,043, 5,372, 6,870 |
| Application on `large` | 6,568, 6,739, 6,975 | 6,169, 5,574, 6,036 |
| The same, skewed | 4,433, 4,353, 4,172 | 4,120, 3,529, 4,016 |
| The same at `READ COMMITTED` | 7,656, 7,303, 7,081 | 8,390, 5,781, 7,244 |
| Order transactions/s | 8,747, 9,133, 9,326 | 7,925, 6,747, 7,836 |
| Point reads/s | 141,352, 137,216, 141,162 | 128,403, 131,617, 150,688 |
| Autocommit writes/s | 87,926, 80,200, 88,822 | 79,208, 80,667, 92,815 |
| 100 databases, commits/s | 135,705, 147,444, 155,625 | 126,926, 141,121, 154,254 |

**Serializable transactions are now slower.** By the medians, order lost 14%, the peak on `large` 10% and the skewed one 8%, and their ranges do not overlap. No profile has shown which fixes cost that.

A fifth series has 5700839b, the last commit that changed the product. The host delayed no run for more than 6 s of CPU time.

| Load | fdb380dc | 5700839b |
| --- | --- | --- |
| Handoff, probes' median wait in ms | 8.5, 8.0, 8.6 | 8.9, 8.1, 7.4 |
| Handoff, median duration in ms | 103, 104, 99 | 121, 132, 112 |
| Handoff, all statements' median longest wait in ms | 48, 48, 44 | 62, 72, 77 |
| The same without a handoff | 33, 28, 50 | 55, 57, 51 |
| Application at 3,000 commits/s, p99 in ms | 4.7, 5.3, 5.7 | 10.4, 8.8, 5.1 |
| Application on `small`, peak commits/s | 7,033, 6,997, 6,276 | 5,885, 4,977, 6,105 |
| Application on `large` | 6,738, 7,742, 7,077 | 6,529, 6,336, 6,438 |
| The same, skewed | 4,160, 4,434, 4,233 | 3,943, 3,650, 3,917 |
| The same at `READ COMMITTED` | 7,195, 8,486, 6,841 | 7,721, 7,165, 7,129 |
| Order transactions/s | 8,894, 8,960, 6,524 | 8,827, 7,623, 7,887 |
| Point reads/s | 139,045, 110,456, 125,980 | 143,907, 139,050, 122,240 |
| Autocommit writes/s | 83,787, 69,492, 90,144 | 94,703, 86,961, 85,208 |
| 100 databases, commits/s | 136,980, 124,982, 145,882 | 151,340, 149,610, 133,289 |

The serializable peaks lost 8-16%, a handoff takes 17% longer, and the longest waits rose by about 25 ms, with a handoff and without one. Those ranges do not overlap, and the others do. A [later profile](writer-under-load.md) found no single cause.
