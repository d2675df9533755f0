# A warm standby

## Problem

A failover's writer starts with an empty cache, and fetches its working set at 100 MB/s. The targets are 90% of the peak rate within 0.5 s of a kill and 1.2 s of a pause,
with 1 GB cached and the store 30 ms away.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| The records' source | The writer's handoff feed. It has uncommitted records, so a standby would need terms and a way to undo, and the writer would pay for it | An acceptor's committed feed, as for a page server. Every later log extends the standby's head |
| The pages' source | The writer, whose copies may be uncommitted | A page server. The writer only lists page numbers |
| What it keeps | An engine with connections and prepared statements. Sequences, locks and the schema would each need rules for following | Only pages. All else starts as after any failover |
| A page that is written during its fetch | Dropping it, as a prefetch does. That excludes exactly the hottest pages | Records wait during a fetch |
| A standby that falls behind | The acceptors keep its records, so a paused standby fills their disks | It holds nothing back, and starts again after a trim |
| Where it is recorded | The leader's memory. A zone's loss often takes the leader too | The catalog has its thread. Shards get their full list each second, and need no cleanup |
| The promotion's check | None | Its head and each page that the startup image has too must match. Otherwise, or 0.5 s after the image, the writer starts cold |

## Measurements

`tenure-bench faults --size large --zipf 0 --rate peak`, with the store 30 ms away. The figures are milliseconds from the signal.

With 5,000,000 rows, about 0.5 GB, on an otherwise idle 32-core machine, in three alternate runs of each build. The second build has unrelated changes too.

| | 5a9d2ee3 | 2627bf48, with a standby |
| --- | --- | --- |
| Kill: 90% of the rate | 4,970, 4,420, 5,300 | 290, 310, 220 |
| Pause | 5,090, 4,850, 5,280 | 810, 730, 790 |
| Kill: next commit | 129, 184, 160 | 108, 119, 157 |
| Pause | 712, 577, 583 | 617, 540, 548 |

With 9,000,000 rows and 0.94 GB cached, in one run of 82a5695f. The cluster and its load of 21,000 commits a second shared six cores of a busy machine.

| | `off` | `on` |
| --- | --- | --- |
| Kill: 90% of the rate | 9,180 | 440 |
| Pause | 10,370 | **2,060, which misses the target** |
| Kill; pause: next commit | 375; 627 | 393; 617 |

That pause's standby had the whole database, so its 1.4 s after the first commit are unexplained. The cost of a standby to the peak rate was not measured.

## Limits

- The simulator does not run standbys. They take no part in elections, and `faults::standbys` covers them on real processes.
- A standby costs a fourth copy of the log, and a second cache.
