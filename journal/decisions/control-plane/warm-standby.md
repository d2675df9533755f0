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

## Limits

- The simulator does not run standbys. They take no part in elections, and `faults::standbys` covers them on real processes.
- A standby costs a fourth copy of the log, and a second cache.
