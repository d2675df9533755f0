# Where a saturated writer's thread spends its time

These are shares of `perf` samples on a busy machine, with builds without link-time optimization. They guided the changes, and are no comparison of speed.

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
