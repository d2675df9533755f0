# Autoscaling, admission and the fleet scenarios

`docs/performance.md` has the current figures and their method. [Prefetch](../engine/prefetch.md) has its own entry.

## The slow wake storm was mostly the machine

The first measurements ran at a load average of 50 to 220. Connect to first row had a p50 of 25 ms and a
p99 of 1,057 ms, and the hot databases' p99 rose from 17 to 1,282 ms. On an idle machine the p50 is
about 10 ms and the p99 under 30 ms, even with any one of the changes below removed. The sign that should have stopped those runs was
the baseline: 3,000 writes/s had a p50 of 25 ms before any wake, where an idle machine gives 1 ms.

Where a wake's time goes, as medians of 800 wakes traced in the nodes' logs, on 18 reserved cores of a
shared machine. The client measured 11.0 ms, from its scheduled arrival and with a timer that is up to 1 ms late.

| Step | ms |
| --- | --- |
| Before the gateway has the credentials, and after the row has left it | 1.5 |
| SCRAM, mostly the client's 4,096 iterations | 1.4 |
| The route request and the catalog's commit | 1.8 |
| Starting the writer | 0.2 |
| The index (0.7) and the startup image (0.8), beside the election | 1.7 |
| The route, and the lease | 1.6 |
| The first statement, with its misses | 2.7 |

No step dominates. What each change gains alone, in single runs on an idle machine:

| Change | Without it | With it |
| --- | --- | --- |
| Startup image: first row, p50 | 11.8 ms | 10.8 ms |
| The same with a median size of 5 MB instead of 128 KiB | 11.0 ms | 11.0 and 11.5 ms |
| Periodic work skips idle writers: hot writes, p99 and p99.9 | 3.1 and 12.2 ms | 2.6 and 5.6 ms |
| The Raft log grows by zeros ahead of its frames: first row, p50 and p99 | 9.7 and 24 ms | 10.8 and 18 ms, and 11.0 and 29 ms under a profiler |
| Parsing the schema while the route is in transit: first row, p50 | 11.3 ms | 11.0 and 11.5 ms, so it was reverted |

The startup image saves two or three round trips, which on loopback cost about what building it does.
Its gain across a network was not measured. The Raft change thus shows no gain on that disk. It stays because it takes the file system's journal
out of every catalog commit, as the acceptors' journal does.

**Preloading the index.** The leader now tells the page server to load the index as it proposes the wake, so
a listing and a read of the object store overlap the catalog's commit. Runs of `fleet wake` on 14 busy cores
could not show it: their medians ranged from 11 to 600 ms. So one client woke 899 databases on each of two
clusters in turn, with the data in memory. In its three thirds, the first row came 0.56, 0.31 and 0.45 ms sooner
(the median difference of a pair, out of 14 to 15 ms). The storm's clients also start from a thread now, as the
other loads do, instead of from timers that fire late. That changes only the measurement, and its size was within the noise.

Three sequential steps remain that could overlap: the gateway's `Attach` before its `Open`, the lease's
confirmation by the acceptors, and the first statement's misses. None was tried.

**Huge pages.** In a storm of 8,000 wakes in 5 s, a compute thread spent 43% of its time clearing new huge
pages, several milliseconds at a time. Without them (`MIMALLOC_ALLOW_THP=0`) the hot databases' p99 in that
storm fell from 112 to 43 ms, but the wakes' p50 rose from 403 to 501 ms. In the 60 s storm there was no
difference (2.6 ms either way). The default stays.

## Memory and size

An idle session first measured 7.7 KiB on the gateway and 2.2 KiB on compute. Most of the latter was the
benchmark's fault: each session read a random row, and the cached pages counted. With one row it is
0.7 KiB. On the gateway, the future that processes a message now exists only while there is one, which
gave 6.2 KiB.

With 400,000 databases, of which 2,000 were filled, on the busy machine: creation took 80 s (8 to 23 s
for 40,000 there), each controller had 1,070 MiB (99 MiB), 24 nodes used 11% of a core (8%), and 2,000
awake databases committed again 2.7 s after every node was killed (4.1 s).

## Admission

**Problem.** Without it every wake is attempted at once, waits in a page server's queue, times out
there and is repeated. The client learns only after 14 s.

A fixed rate limit would have to be tuned for each object store. Instead a page server reports what it
completed in the last 250 ms less what it has queued, and the leader keeps that many wakes in progress.

The throttled storm, with one part removed at a time, on a machine with a load average of 80 to 215.

| Variant | Wakes/s | Time to a refusal, p50 | Longest attempt | Hot writes, p99 |
| --- | --- | --- | --- | --- |
| As shipped | 134 | 0.1 s | 8.8 s | 25 ms |
| Without admission | 115 | 14.0 s | 15.0 s | 92 ms |
| An earlier build that queued for up to 10 s | 133 | 1.3 s | 16.3 s | |
| That build, with a fixed hedge delay of 20 ms | 67 | 0.6 s | 25.0 s | |

- **Hedging mattered more than admission.** Under overload a fixed delay sends every read to both page
  servers, which halves the throughput. The delay is now three times the usual latency.
- Admission's gain is mostly the early refusal. An attempt is timed in the client, through its first
  row, so the attempts over 15 s include that read and the client's own wait for a core.
- It also refuses wakes that would have made it, if the rate varies from second to second: 1,517 and
  3,792 attempts in two unthrottled 5 s storms on a busy machine, and none on an idle one.

## Autoscaling

Only this policy was built, so its thresholds are reasoned and not tuned.

- **The leader polls each compute thread** once a second, and the answer omits idle writers. Reports
  from each writer would cost a message for each database.
- **A CPU quota for each size was rejected.** It would idle a core that nobody else needs. A size limits
  how many writers share a thread instead.
- **No misses do not mean that a smaller cache would do.** A move down needs the cached pages to fit, or
  so few reads that all of them could miss. The first version compared with the next size, and then
  moved past it when that size had no node; a script caught that.
- **The catalog has no clock,** so the age of an operator's resize comes from when the leader saw its
  revision. A new leader takes every resize for recent, which errs toward not moving.

## Balancing

[A later entry](thread-balancing.md) replaces this policy.

An added node used to take only new work, which relieves nothing when the busy databases are already
awake. Evening out the writer counts was rejected: most writers are idle, and each move costs its
sessions a few milliseconds. So only a node that is short of CPU, or over its writer count, sheds load.

A move must leave its target 10 points below its source's previous CPU, which makes the reverse move
fail the same test. That does not stop a load that follows the databases from node to node, so each
database also moves at most once in ten quiet periods. That memory is the catalog's list of handoffs,
which a new leader has too. Failed and withdrawn moves count, or a pinned database would be chosen forever.

## Wrong guesses

- **A node's writer count is a hard limit.** Twelve large nodes filled up with idle databases, and then
  refused wakes and handoffs with memory to spare. The count is now a preference.
- **Bursts of starts starve the running databases on a thread.** Starting one writer in each round of
  the event loop left their p99 in the 5 s storm at 11.6, 10.8 and 8.1 s, against 7.3, 11.2 and 6.1 s
  without it, so it was reverted. Much of that was the benchmark's own queue: it had only 25 sessions
  for each hot database, and with 300 the figure was 3.4 s.
- **Any acknowledgement shows that a candidate is ready.** One that had just resumed from a pause counted
  as ready with its whole backlog unsent. Now only a prompt acknowledgement does.
- **A draining gateway should close its port.** Cancel requests for its remaining sessions arrive there.
