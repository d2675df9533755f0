# 23ea805 against 765b528

Three alternating runs on a 32-core virtual machine, with windows of 10 s and each build's own load generator, whose keys
differ in type. Cells are the rate per second, and µs of CPU of all servers for each.

**The host starved two runs of the newer build:** its cores waited 521 s in the first and 485 s in the third, against 1-20 s in
the other four. When that happened within a run was not recorded.

| Load | 23ea805 | 765b528 |
| --- | --- | --- |
| 3,000 writes/s | 505 / 486 / 480 µs | 523 / 524 / 563 µs |
| Peak writes | 71,526 (50) / 87,377 (42) / 80,148 (43) | 97,880 (42) / 85,518 (45) / 76,300 (49) |
| Reads | 134,747 (31) / 140,776 (29) / 141,004 (29) | 143,976 (31) / 139,929 (32) / 102,772 (38) |
| order | 6,641 (339) / 6,135 (348) / 6,135 (342) | 7,071 (360) / 6,440 (369) / 3,102 (678) |
| tpcb | 1,946 (1,134) / 2,060 (1,025) / 1,960 (1,101) | 1,911 (1,248) / 1,929 (1,218) / 787 (2,346) |
| tpcb, uniform | 5,375 (424) / 4,960 (442) / 5,279 (413) | 5,621 (450) / 7,431 (349) / 3,694 (626) |
| 100 databases, saturated | 166,309 (53) / 155,263 (56) / 162,255 (54) | 165,845 (53) / 167,476 (51) / 62,846 (99) |
| The same, 86,000/s offered | 86,089 (132) / 86,100 (127) / 86,095 (124) | 58,283 (112) / 86,085 (108) / 86,871 (100) |

Batches, the pager cache and the rest have about paid for typed SQL, row locks and transactions that move. Only the
half load is clearly cheaper. In the undisturbed run, order and 3,000 writes/s cost 8% more than the older median, and tpcb 11%.
A later run of `4d86cfe` alone, on another host, gave 281 µs for order, 496 at 3,000/s and 1,171 for tpcb. So hosts differ by more than the builds.

## `application` on a starved host

Each run of the newer build also made 50 handoffs at 3,000 commits/s. All 150 completed, within 195 ms. But in both starved runs the
load fell behind by 20-25 s, also in the windows without a handoff. Its closed-loop peak is about 3,950/s, so it has
a third to spare, and a host that takes more stops it from catching up. The probes then wait in the same backlog.
