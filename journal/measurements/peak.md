# Speed against the baseline, and the peak on many machines

`docs/performance.md` has the current figures. This entry has what led to them.

## The baseline on an idle machine

Three alternating runs of each commit. Nothing has made the commit path faster than `baseline`: the work
since went into fault handling, isolation and concurrency control, and the aim here was to lose nothing.

| Load | `baseline` | `1086efb` | `2ab2270` |
| --- | --- | --- | --- |
| One database, peak commits/s | 65,911 / 69,341 / 70,053 | 20,165 / 19,031 / 18,916 | 69,305 / 66,236 / 65,602 |
| One database, peak reads/s | 139,470 / 116,942 / 114,243 | 9,565 / 9,805 / 9,475 | 121,100 / 116,463 / 118,743 |
| 100 databases, CPU µs per commit | 61.4 / 59.7 / 58.2 | 59.1 / 59.8 / 64.4 | 57.3 / 61.6 / 60.3 |

## A fair queue that ended batching

The middle column is a regression that no test and no run on a busy machine showed. Time slices had
become a property of the database, with a FIFO queue for its requests once the slice was spent. A
saturated database spends every slice, and the queue woke one request at a time. The writer's turn ran
between any two, so each commit got its own append, and acceptor CPU rose from 8 to 55 µs. With 100
databases none was busy enough to queue. Exempting each request's first 50 µs is the whole difference
between the last two columns. A database saturated with requests somewhat longer than that formed
the same queue: see [tenant isolation](../decisions/engine/tenant-isolation.md#second-measurement).

## Huge pages: no result

A bulk load spent a third of its CPU in the kernel zeroing pages, and a fault on a 2 MiB page could explain
a long wait in a handoff. Building the allocator without huge pages gave a median longest wait of 7.8 /
9.2 / 3.6 ms against 10.8 / 13.0 / 3.0 ms, but the host was contended in four of the six runs and the
figures follow that contention. The default stays.

## Gaps found by timing other loads

Single runs on a busy machine, with 1,000,000 rows of 100 bytes on a small node:

| Load | Result | Cause |
| --- | --- | --- |
| `COPY` in | 4.5 s | One engine step for each row, and first-touch page faults. Not improved |
| `SELECT *`, `COPY` out, `CREATE INDEX` | 1.0, 0.8 and 1.0 s | |
| Uniform reads, larger than the cache | 14,500/s | |
| Uniform writes, larger than the cache | 4,100/s | Each miss was awaited under the write lock. Queued writes now prefetch; not measured again |

Later entries cover [literals](../decisions/sql/literal-sql.md), [page splits](../decisions/storage/page-deltas.md), and [`COPY` and
misses](../decisions/engine/bulk-loads-and-misses.md). Not tried: sending to the third acceptor in batches, which would save a sync for each commit at low rates at the cost of the tail.

## The peak on too few machines

All runs used `3f2e95d`, which predates the fair queue.

- With 9 acceptors the cluster reached 604,000/s while the object store was out of space, and about
  735,000/s while it worked off that backlog. The acceptors' one thread was at 65 to 100%, the machines'
  network relay at about 90%, and their receive queues held up to 450 KB. With 18 it reached 886,000/s.
- CPU at that rate was 39 cores on gateways, 29 on compute, 14 on acceptors and 9 on page servers: 103 µs
  for each commit, on machines that took 74 µs for a load that takes about 60 µs on the one above.
- Large nodes refused wakes and handoffs at 128 writers a thread, although most of those were idle. A full
  node now only deters the autoscaler.
- **Unexplained:** after a compute machine was destroyed, its databases each gave 300 `08007` and then
  waits of 35 to 39 s. The first guess, that the same limit blocked their failover, was wrong: that path had
  no such check, and no client got `57P03`. The next guess is that the new writers refilled their caches one
  page at a time under the write lock, at 25 to 125 ms for each round trip. Prefetching came later. On ten
  machines at a light load, destroying one caused no wait above 7.7 s, but the peak has not been repeated.

That guess was right. [Prefetching the hot pages](../decisions/engine/prefetch.md) fixed it: the same fault now costs 3.6 s, of which
1.2 s is detection.

## The peak on enough machines

The first attempt had put 75,000 commits/s on each compute machine, whose tunnel moves about 100 MB/s. So the
second began with two compute machines and three acceptors, to find a rate at which the tunnel does not queue.
At 30,000/s for each, it moved 39 MB/s, a bare round trip stayed at 3 to 5 ms, and commits had a p50 of 13 ms.
The peak is 15 copies of that. Two clusters ran it:

| Commit | Commits/s | p50 ms | p99 ms | Highest p99 | Network p99 | With faults: slowest request |
| --- | --- | --- | --- | --- | --- | --- |
| `6028648` | 899,854 | 17.7 | 41.5 | 886, on one load generator | 28.4 | 3,777 ms |
| `556d9b8` | 899,334 | 16.9 | 49.0 | 58 | 30.3 | 3,634 ms |

Of the 90 cores, gateways took 42, compute 27, acceptors 12 and page servers 9. That is 100 µs for each commit,
twice the cost on one machine: each thread is under half busy, so it sleeps between small batches, and the tunnel's
TCP is dearer than loopback. The tunnel's own processes are not counted. No machine was saturated, so this shows
that the work fits the CPU of 16 eight-core servers, not that 16 of these machines could carry it.

The uploads, about 400 MB/s, exceed what one machine's tunnel moves. So SeaweedFS had five volume servers, and an
S3 gateway beside each page server.

## Limiting unacknowledged appends: no gain

The guess was that a packet for each commit overloads the tunnel, and that a writer which allows three
unacknowledged appends instead of 256 would batch by the acknowledgements' clock. One run of each, at 60,000/s:

| Unacknowledged appends | Packets/s into an acceptor | Compute cores | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 256 | 6,000-7,000 | 1.99 | 13.4-13.7 | 31-32 |
| 3 | 2,000-4,000 | 2.00 | 14.9-15.0 | 32-33 |

Each turn of a shard's event loop already batches about nine commits, so packets were not the limit. The
window only added a wait, and stays at 256.

## Many sessions

The last run of `556d9b8` also had 510,000 mostly idle sessions on 1,740 databases, or 601,000 in all over 93 gateway processes. They got no
error, and their longest wait was 374 ms. Its 8,000 wakes took 124 ms at the median and 712 ms at p99.

## With application traffic

`tenure-bench fleet peak` now runs one load machine's share in one process. These are single runs of `e2719f8` on one cluster, in this
order. The documentation has the latencies of the first, second and fourth.

| Run | `writes`, commits/s | `application`, of 90,000 | Of 30, at their rate before / during the storm | Bare round trips, p50 ms |
| --- | --- | --- | --- | --- |
| 90 hot databases | 180,106 | 63,448 | 24 / 0 | 3.3 and 2.9 |
| 300 | 809,840 | 68,136 | 9 / 0 | 9.5 and 7.9 |
| 300, four machines destroyed | No report | | | 9.2 and 7.8 |
| The same again, with restarted page servers | 810,258 | 66,351 | 3 / 4 | 8.7 and 7.6 |

In the third, the object store's disks filled up. The load generators could not delete their databases, and discarded their reports, so that
run's verdicts are unknown. The fourth had twelve more volume servers, and lacked the four machines that the third had destroyed. Its `writes` had
twice the second's latency even before any fault, with the same bare round trips. **That is unexplained.**

Of the second run's 125 cores, gateways took 49, compute 54, acceptors 14, page servers 6.6 and controllers 1.5.

**`application` is not sustained.** There are three causes, whose shares I did not separate:

- One database alone on a machine takes 83 to 98% of its thread. The profile is flat, apart from 12 to 14% in `memmove`.
- A commit is 4.3 statements, so 300 sessions reach the rate only while a statement takes under 23 ms. `writes` took 26.
- Placement counts writers and ignores their CPU. In the first two runs, the autoscaler had left hundreds of idle databases `medium`, which
  outweighed the 30 busy ones. The 34 nodes of that size used only 21 to 23 cores, so busy ones probably shared threads. Balancing
  does not correct that for a database without autoscaling.

**A wake is about 15 round trips, its reads of the store included,** so it follows the network: 57 ms at 2 ms on idle machines, and 137 ms at 9.
The median is no better than the earlier peak's, whose round trips were a third shorter. See [the round trips of a wake](../decisions/control-plane/wake-round-trips.md).

### What it exposed

| Symptom | Cause | Fix |
| --- | --- | --- |
| 180 concurrent bulk loads saturated the page servers' links, and statements took over 30 s. One page server received 2.7 bytes for each that it uploaded, where 2 are expected | Records that queued behind others for 200 ms looked like a stalled acceptor, so they were requested again from the next | A link with a backlog gets 4 s |
| One database did not stop for 13 minutes, because its page server ingested nothing | By reading: a late `Trimmed` ends the subscription, and only a newer index started the next | The reload subscribes again. A scripted test failed before |
| 300 deletions kept the store overloaded for a minute | By reading: each page server read every bundle's header for each | Headers are cached |

None of the three fixes has run on many machines. The fleet was filled by staggering the load machines instead.
