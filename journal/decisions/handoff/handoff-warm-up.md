# Where a handoff under application traffic spent its time

## Problem

With open transactions moving, the freeze took 1.3 ms. Yet a handoff of `application` completed in 215 ms, its probes'
p99 was 34 ms, 500 tables waited up to 78 ms, and nobody had timed the other databases on the two nodes.

## Method

Temporary log lines in the writers, gateways and load generator recorded each phase, page fetch, schema load, turn over 1 ms
and slow probe. A script merged them into one timeline for each handoff.

Figures are from 8-core virtual machines on shared hosts, at 1,500 commits/s, unless they say otherwise. Their control
windows ranged from 4 to 16 ms, and unrelated changes landed between builds. So a change's gain is given as the traced step that it shortens.

## Causes and changes

| The trace showed | Change | Its own gain |
| --- | --- | --- |
| Each table cost four scans of `sqlite_schema`. Compiling, the earlier suspect, was a tenth of the profile | One pass for all tables | CPU time to prepare, in a process without load: from 94-125 to 33-56 ms. With 500 tables, from 285-335 to 93-142 ms |
| The statements (120 ms) followed the pages (65 ms) | The schema's pages go first, and the two overlap. Missing ones are fetched a level at a time | With the row above, completion from 254 to 147 ms. Not measured alone |
| Closing the old writer held its thread for 18-25 ms, and delayed the API's answer | It is freed in steps | The longest step is 1-1.4 ms, or 3-6 with 500 tables: one connection's schema |
| The candidate's thread was then the limit | Another thread translates | It leaves 17-27 ms of compiling on the shard, of 60-90 |
| Each ended transaction caused another part, so the feed took 6-9 round trips to be ready | Changes go once in a round | From 43 to about 5 ms on separate machines |
| Old snapshots missed 100-200 times a second. Each miss held a connection, and 4-6 at once stalled every statement, also without a handoff | A short statement is undone, and waits without a connection | Twenty concurrent misses use one connection. With the two rows above, the probes' median went from 12.5 to 6.2 ms and the control from 6.8 to 3.8, on different machines |
| Page versions that only short transactions could read evicted those of long ones | A young queue, and a second chance for used versions. The candidate no longer frees 1,024 versions in the freeze | Not measured alone |
| With 500 MiB of temp tables or 1 GB of cache, neighbours waited 37-189 ms. mimalloc returned an earlier writer's memory to the system inside one allocation | A thread does that every 2 s | `MIMALLOC_PURGE_DELAY=-1` confirmed the cause. Neighbours' median from 60 to 14 ms (temp) and from 105 to 21 ms (cache) |
| One part of a 1 GB cache took 29 ms, presumably a rehash | The table grows to its final size at 10,000 pages | Included in the last figure |
| Receiving the pages and first touching their memory competed with compiling | The connection runs on other threads, and the cache adopts its buffers | Completion from 93-143 to 91-119 ms in six alternating runs, which is within their noise |
| The copy then waited for acknowledgements | Four parts in flight instead of two | From 91-119 to 87-115 ms; on separate machines from 232 and 429 to 165 and 241 ms |
| 500 tables have 3,000 forms of statements, and the plan cache held 2,048 | It holds 4,096 | With the connection's threads, the probes' median at 1,200 commits/s went from 11, 16, 27 and 927 to 9-16 ms |

## All together

Six alternating runs of 14 handoffs on three machines, and two of ten on seven machines at 1,000 commits/s:

| Medians, ms | `13f368f` | With these changes |
| --- | --- | --- |
| Completion | 173-251 | 87-115 |
| Probes' longest wait | 9.2 / 10.3 / 12.6 / 15.6 / 21.9 / 28.0 | 6.6 / 8.9 / 13.6 / 18.5 / 18.8 / 24.2 |
| The same without a handoff | 4.9-11.8 | 5.2-12.8 |
| Separate machines: probes above the control | 21.5 / 11.5 | 10.7 / 12.4 |
| Separate machines: completion | 635 / 430 | 165 / 241 |

These machines are too noisy to show a gain in the probes' median.

## What did not help, or was not built

- Moving only the sender to another thread changed nothing, because the candidate was the limit.
- TCP's slow start was suspected for a late first request on separate machines. Messages of 100 bytes to 30 KB took about as long after
  400 ms of silence as directly after another, and single round trips ranged from 1.6 to 9 ms.
- Skipping cold statements, or deferring more pages, would shorten the completion. Both add work just after the switch, where the wait is longest.
- Sending translations would tie both nodes to one build.
- Releasing held requests before the vote would save a round trip. But a gateway follows the highest term, and could not return to a writer that thaws.

## What remains

- A machine's first handoffs are its slowest, since the host backs each page at its first access.
- The new writer's first turn takes 1-3 ms, for the held requests and their rebuilt transactions.
- At 3,000 commits/s the hottest row's lock fell behind on these machines, also on a large writer without a miss.
- With the 1 GB cache, the control windows had 20-27 ms in the runs with the purge thread, and 11 ms in the one run before it.
  One pair of runs with half that cache, on a busy 32-core machine, did not implicate the thread: 8 ms with it, and 16 without any purge.
- A drain of 500 databases took 1.4-2.0 s on these machines, and 0.9-2.5 s before. Alternating on the busy machine gave 0.8-1.9 against 2.9-4.5 s.

## Jobs that reconnect

Holding every new session would delay clients that block nothing. So new sessions are held only once one that opened during
a hold has blocked. Jobs of more than 4 s outlast any hold, and still postpone the handoff. After each hold in vain, new sessions
are therefore served for twice as long, up to 256 s. Holding by statement text was rejected, because a large transaction consists of ordinary statements.

## False postponements on a busy node

A pool of 300 sessions that only ran autocommit statements was sometimes listed as `open_transaction`. Six copies of its test on two
cores reproduced that, and showed two causes. Temp tables that were still being copied counted as blockers. And a short statement
counted as long once its thread had been descheduled for 20 ms. Fixing only the first left 8 failures in 12 runs, and only the second
3 in 6. With both, none of 12 failed.
