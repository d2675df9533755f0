# A writer under load

Release builds of 92af5969 and 10384ca2 ran alternately, three times each, on one 32-core AMD EPYC virtual machine. The cells have the three runs in order.
10384ca2 has many changes besides the writer's. The overloads ran at the same time on 16 cores, and the peaks on the other 16.

## Overload

The transaction has two writes and a query of about 1 ms, and no conflicts. Under five times the load, clients time out after 1 s and retry twice.
Those databases autoscale, and the capacity is that before the overload.

| Load | 92af5969 | 10384ca2 |
| --- | --- | --- |
| Commits/s with 8 sessions | 440, 491, 537 | 460, 494, 494 |
| With 300 | 68, 94, 90 | 510, 490, 562 |
| With 990 | 3, 2, 7 | 514, 561, 551 |
| With 1,000 further tables and 8 sessions | 362, 476, 435 | 513, 546, 522 |
| With 300 | 22, 24, 12 | 519, 570, 558 |
| With 990 | 2, 2, 3 | 452, 410, 566 |
| Goodput of that transaction at five times the capacity | 25%, 27%, 22% | 118%, 108%, 112% |
| The same for a query of 10 ms | 21%, 15%, 21% | 208%, 208%, 190% |
| Insert of 5 MB beside a nearly idle database, ms | 6,598, 7,107, 4,439 | 221, 149, 214 |

## Peaks

Commits a second on a `large` node, in windows of 4 s. The first loads of a run overlap with the overloads, and one cluster runs all rows in this order.

| Load | 92af5969 | 10384ca2, no executors | With executors |
| --- | --- | --- | --- |
| `orm`, 600 sessions | 1,803, 1,703, 1,782 | 1,912, 1,880, 2,030 | 2,046, 1,899, 2,027 |
| `application`, Zipf 1 | 3,865, 3,542, 3,863 | 3,449, 3,740, 3,841 | 3,997, 3,958, 4,131 |
| `locked-row`, 32 sessions | 595, 546, 568 | 434, 505, 623 | 510, 484, 638 |
| CPU µs for each of 3,000 commits/s | 321, 322, 322 | 332, 326, 325 | 344, 330, 325 |
| `order`, 600 sessions | 8,530, 9,003, 8,600 | 6,809, 7,623, 7,431 | 5,431, 6,301, 7,590 |
| `application`, Zipf 0.5, 600 sessions | 6,730, 7,776, 7,944 | 6,162, 6,493, 6,709 | 7,140, 8,659, 6,584 |

**The throughput that the fixes cost has not come back.** Without executors, `order` and the last row lost a further 14-16%, for an unknown reason.
Executors add 7% at Zipf 1, and by the medians 10% in the last row, but `order` loses 15% with them. Only the first of those three has ranges that do not overlap.

The next two sections have shares of `perf` samples on another, busy machine, without link-time optimization.

## What the fixes after fdb380dc cost

The [lost throughput](cost-of-the-fixes.md) has no single cause. Under the `application` and `order` loads, these grew between fdb380dc and 92af5969:

| Cost | Share | Change |
| --- | --- | --- |
| Cache misses on the larger `Transaction`, which waits for its client while hundreds of others run | About 3% | The transactions of a turn's requests are prefetched together |
| Copies of the larger futures of a request, of up to 8 KB each | About 3% | The outermost is built in its allocation. The nested ones are still copied |
| Settings, the sizes of requests, closing portals, clock reads | Under 0.5% each | None |

## With an executor

The [executor](../decisions/engine/commit-queue.md) has a tenth to a sixth of the compute node's samples. At first, publishing its batches took 7% of the writer's thread
under `application`, mostly to compare pages for the history. The executor now does that.

What remains on the writer's thread is spread widely: system calls 7-10%, copies of pages into SQLite 6%, locks 6-7%, and the lookup of plans by their text 3%.
