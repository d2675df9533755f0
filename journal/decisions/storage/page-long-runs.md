# Long runs and large databases

## Problem

Disk, memory and latency must level off under months of writes, and a database's size must not show in
its wakes and handoffs.

Every figure is from a release build on one 32-core virtual machine that compilers kept overloaded, so
the latencies mostly measure waiting for a CPU. The first two sections had all data on tmpfs, and the last
two on a real disk.

## Level resources

```sh
tenure up --gateways 2 --compute small=2
tenure-bench soak --databases 20 --rate 20000 --zipf 0 --sessions 600 --statements named
```

The checker keeps every transaction, so `soak` has its own workload of uniform updates over 100,000 rows
for each database, and checks only sums. The retention period is 60 s.

The goal is 3,000 writes/s for each database. At a load average of 130-146 two short trials reached
30,000-38,000 of those 60,000, so the 30-minute run offered 20,000. The load average was 87-220. Each
cell is the range of ten samples, in MiB summed over the role's processes.

| Minutes | 1-10 | 11-20 | 21-30 |
| --- | --- | --- | --- |
| Acceptor disk | 456-672 | 432-696 | 432-696 |
| Object store | 578-2,629 | 251-906 | 321-849 |
| Acceptor memory | 280-354 | 246-306 | 259-271 |
| Page server memory | 575-1,169 | 772-877 | 723-913 |
| Compute memory | 285-290 | 290 | 290 |
| Gateway, controller memory | 58, 98 | 58, 98 | 58, 98 |
| p99 from arrival, in seconds | 0.45-36 | 1.7-121 | 2.3-39 |

Disk and memory are level. **The run says nothing about latency**: the acceptors waited five times as long
for a CPU as they ran, arrivals queued, and 1.5 million of them found the generator's queue full. All 34.5
million that were sent committed, and the sums matched. A commit took 289 bytes of log, the object store
received 1.55 bytes for each of those, and it got 0.0011 requests for each commit.

I expected the store to grow to a plateau, but it peaked in the first minutes. My guess is that the
first updates of a row lengthen its `version` and split the packed pages.

A second run offered the full 60,000 writes/s for 7 minutes, with `--window 30 --threads 6`. For 3 minutes
the load average was 53-68, and arrivals queued again; 1.1 million were not sent. Then it fell from 47 to
10, and the eight remaining windows each committed 1.8 million:

| p50 | p99 | Acceptor disk | Acceptor memory | Page server memory | Compute memory |
| --- | --- | --- | --- | --- | --- |
| 0.69-0.95 ms | 2.0-3.8 ms, and once 21 ms | 504-728 | 257-291 | 940-1,041 | 318 |

The sums matched. A commit took 363 bytes of log and 0.0009 requests, and the write amplification was
1.54.

## A 10 GB database

A file of 10.06 GB with 9.8 million rows was imported, and used by a small writer, whose cache is 32 MiB.
It is one summary layer, the best case: a database that grew through the log has a deeper stack.

| | Time | Rate | Load average |
| --- | --- | --- | --- |
| `tenure db import`, with `quick_check` | 46.4 s | 217 MB/s | 216 |
| Full scan from a stop, with cold page servers | 50.8 s | 198 MB/s | 220 |
| `tenure db export`, identical to the source byte for byte | 83.7 s | 120 MB/s | 148 |
| `tenure db branch` | 30 ms | | 216 |

Each ran once. During the scan the page server used 0.43 of a core and the writer 0.15. The engine has one
request of 1 MiB in flight, so the two never work at the same time.

`tenure-bench wake` gave these medians in milliseconds, in three runs of 20 to 30 alternating rounds. Its
page servers are warm after the first round.

| | Load average | 5 MB | 100 MB | 10 GB |
| --- | --- | --- | --- | --- |
| Wake, to the first answer | 220 | 12.0 | | 12.5 |
| | 129 | 15.9 | | 14.4 |
| | 76 | 9.1 | 9.3 | 9.4 |
| Longest wait during a handoff | 220 | 6.8 | | 11.1 |
| | 129 | 5.9 | | 12.2 |
| | 76 | 2.2 | 3.9 | 3.6 |
| Handoff, from request to completion | 220 | 35 | | 153 |
| | 129 | 41 | | 180 |
| | 76 | 23 | 83 | 83 |

A wake does not depend on the size. The longest wait is 1.6-2.1 times that of the 5 MB database, and the
whole handoff 3.6-4.4 times, which misses the goal of twice. The 100 MB database shows that the cause is
the full cache, which moves in the background, and not the database: it fills the same 32 MiB and takes
the same time.
 `handoff-cache-copy.md` has the fix.

## The full rate on a real disk

```sh
tenure up --gateways 2 --compute small=4
tenure-bench soak --databases 20 --rate 60000 --zipf 0 --sessions 3000 --statements named
```

| Attempt | Result |
| --- | --- |
| 600 sessions and two compute nodes, on ten shared cores | 48,000-55,000 commits/s. Each writer's thread ran 70% of the time and waited for a CPU for most of the rest. Stopped after 6 minutes |
| The command above, on ten shared cores | The 30 minutes in `docs/performance.md`. It predates objects in parts and the search for orphans at each collection |
| The same with those changes, on 14 shared cores | Stopped after 21 minutes, when other work kept the cores 97% busy and only 37,000-44,000 of the commits a second fitted. Acceptor disk was 528-792 MiB, the store 501-1,156 MiB after its first ten minutes, and page server memory 693-1,086 MiB |

The p99 has no trend: the second attempt's best windows were the 18th and the 30th, at 59 and 62 ms. In
the third, every server process waited for a CPU about as long as it ran, and none of one acceptor's first
786,000 syncs took over 0.5 s. The run needs repeating on an idle machine.

Waiting for a CPU may not be the only cause. Three minutes on 18 reserved cores, with 600 sessions, had a p99
of 253, 470, 251, 151, 203, 92 and 101 ms in windows of 25 s, against 2-4 ms on tmpfs. Those minutes log 660
bytes a commit, four times the whole run's mean, and the acceptors share their disk with the object store and
with other work. I suspect syncs that queue behind uploads, but did not measure it.

## Import and scan on a real disk

| 10.06 GB | Seconds |
| --- | --- |
| Import as one multipart file with one sync, beside the long run | 36.5 |
| Import in synced parts, beside the long run | 18.7, 18.2, 19.3; and 35.9 with the source evicted from the operating system's cache |
| Scan with the store evicted too | 64.4, 49.4 |
| The same, when the page server rebuilds 6 MiB ahead of a scan | 47.6, 50.6 |
| The same, when interior pages no longer reset the engine's read-ahead, on shared cores | 45.1, 43.6, 42.3 |

I blamed the scan on its one request in flight, and built the page server's read-ahead first. Alone it
gained nothing that I could measure. The metrics then showed 50 pages in a request, not 256. A scan misses
an interior page every few hundred leaves, that page lies elsewhere in the file, and the engine took it
for the end of the run. Remembering four runs gives 163 pages in a request. The page server's part stays
for the latency of S3, where it is not measured.
