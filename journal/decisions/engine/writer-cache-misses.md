# The writer's cache misses

## Problem

Autocommit writes were 34% slower than in 48f26e56, and point reads 15%. An `application` commit took the writer's thread 150-200 µs.
SQLite needs about 35 of those, and 15,000 commits/s would allow 67. **The target is still missed:** the changes below save at most about a tenth.

## Method

Clusters ran at the same time on an **overloaded** 32-core virtual machine, without link-time optimization, in single windows of 4-9 s.
Costs there are up to twice those of a quiet machine, and differences of 5% are noise. So each change's own gain is its part's share of compute's samples
in `perf`, in one profile before and one after. The machine has no hardware counters, so cache misses are inferred from where the samples fall.
`application` ran at Zipf 0.5. No build had worker threads for reads.

## Changes

| Change | Part and load | Before | After |
| --- | --- | ---: | ---: |
| A superseded page version keeps only the 64-byte blocks that its successor changed | Page faults and the history, `application` | 9.1% and 4.0% | 1.7% and 4.2% |
| The commit index hashes key prefixes, and orders keys only as fast as reads of ranges use that | Recording commits, `application` | 5.2% | 0.9% in batches of transactions, and under 0.4% on each other path |
| The allocator keeps its free blocks in arrays instead of linking them | Its `alloc`, writes and reads | 5.8% and 4.9% | 1.4% and 1.3% |
| A batch's statement is too long only after three progress checks, whatever the clock says | Requests outside batches, writes | 6-12% | 0.1-1.7% |
| A connection parses the search path only if the settings differ | That parse, writes | 1.0% | Not in the profile |
| A lock without waiters skips one search of its holders | `order` | 1.0% | Not measured |

The allocator's gain **did not show in the total**: its misses probably moved to the first write of each block.
A batch had been discarded whenever the thread stalled for 50 µs, and that statement's next 64 executions then ran alone.

| µs of compute for each commit, in three simultaneous pairs | Before | With all, and shared pages |
| --- | ---: | ---: |
| `application` | 256 / 244 / 248 | 228 / 220 / 227 |
| `order` | 168 / 176 / 199 | 163 / 161 / 178 |
| Autocommit writes | 19.5 / 17.8 / 19.1 | 17.7 / 16.9 / 18.9 |
| Point reads | 11.2 / 10.3 / 10.9 | 10.7 / 9.9 / 11.0 |

The later build also has some unrelated features. Switching its shared pages off changed `application`, writes and reads by at most 4%.
On a busier machine, a write went from 28.6 to 24.6 µs.
In an earlier pair, 48f26e56 took 20.2 µs for a write against 26.6, and 12.4 for a read against 13.9. So **most of both regressions remains.** A write now seeks its row twice, and fills a buffer and the commit index.
The reads' cause is unknown: the release's binary had no symbols to compare.

Unnamed statements cost the writer no more than named ones. Literals in the text cost 6% more for a write, mostly in lexing.
A write to 3 million rows cost the same as one to 100,000. Each was one run.

## What failed

| Attempt | Result |
| --- | --- |
| Shared pages: SQLite reads the cache's pages through `xFetch`, without a copy | No gain on any load above. The guess was that copies evict everything else. Instead their 6% of a point read moved to the first reads of the page |
| Also prefetching each such page | No gain in two of three runs |
| 600 pages in each connection's cache instead of 64 | Within the noise, in one run |
| Huge pages | 4-18% less CPU in one run. They still [stall](huge-pages.md) |
| Pinning compute to a core | 9-15% less in one run, which probably shows only the machine's overload |

Shared pages do help scans. On 200,000 rows, `count(*)` took 2.4 ms instead of 7.3, and a sum and a join 7-10% less (medians of seven).
They are in the commit "Let SQLite read cached pages without a copy", and the next one removes them: with them, seed 0 of
`default_is_serializable_and_follows_the_abort_rule` has an abort without a conflict. Removing them fixed nothing: about 270 further seeds had four such aborts with them, and four without.
Three of the latter had [one cause](../../bugs/replay-and-locks/unlocked-reads-after-exclusive-rollback.md). Shared pages were not tried again since.

## What is left

Shares of `application`, with shared pages and the first three changes:

| Part | Share |
| --- | ---: |
| Running statements: SQLite, merged cursors, row locks and buffers | 28% |
| Applying buffers to pages | 9% |
| Copying, diffing and publishing those pages, with the history | 11% |
| Recording commits and ending transactions | 4% |
| Finding plans | 3% |
| The rest of the request path | About 22% |
| Decoding requests, and the writer's state machine | 8% |
| System calls | 10% |

Only `memmove`, which has many callers, has over 4% of the samples in user space. The load has 200 tables, so each statement finds its plan, its trees and its pages cold.
No further local change was estimated at over 3%. Reaching 67 µs probably needs statements or applies on other threads.
