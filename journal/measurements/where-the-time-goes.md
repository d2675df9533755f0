# Where the time goes

Release build of 88bc15c8, one run of each job, with nothing else running. **This is not the full size:** no cluster was available, so every node and the load generator shared one
virtual machine with 32 cores and one disk. Its host took 20% of the cores' time during the fleet's run, and 1-5% during the handoffs. The fleet has the target's 40,000 databases and 8,000 wakes, and 1,720 of its 2,000 awake ones, but
20 hot ones instead of 300. Databases have a median of 32 KiB, not 5 MB. [The run on 170 machines](peak.md) has no such breakdown.

| | Fleet at its peak | One hot database, 130 handoffs |
| --- | --- | --- |
| Offered | 57,000 writes/s on 19 databases, 3,000 commits/s of `application` on one, 1,700 quiet writes/s, 8,000 wakes and 20 handoffs in 60 s | `application` at 3,000 commits/s and Zipf 1, for about 315 s |
| Served | 43,700 writes/s, 2,780 commits/s, and all the rest | 2,630 commits/s |
| Time for that work, extrapolated from the rate | 78 s | 360 s |
| Limit | 60 s, the schedule. At [their rooflines](roofline.md) of 11 µs in a gateway and 6.5 µs in a writer, the writes need 1 core. The nodes used 13.7 for everything | 315 s, the schedule. The clients' think time lets [the hottest row](../decisions/transactions/lock-holder-priority.md#roofline) admit 9,600 commits/s, so capacity is 3.7 times below the limit |
| Wakes, to the first row: half / 90% / last, ms | 30 / 64 / 499. The p99 is 229 | |
| Handoffs, request to completion: half / 90% / last, ms | 78 / 127 / 777 | 183 / 272 / 360 |
| Their freeze: half / 90% / last, ms | 4.1 / 9.0 / 25 | 7.3 / 10 / 15 |
| Requests: p50 / p99, ms | Quiet databases 8.2 / 54. Hot writes 21,000 / 24,600, `application` 64 / 13,800, with their queues in the load generator | The longest wait of a probe in a handoff: 4,500 / 30,000, and 4,600 / 30,000 without one |
| Writer threads, %: computing / network / disk / waiting for a core / idle | 17 / 6 / 0 / 8 / 69. The busiest: 43 / 4 / 0 / 7 / 46 | The current writer's: **68 / 20** / 0 / 0 / 12 |
| Gateway threads, the same | 24 / 17 / 0 / 21 / 37 | 13 / 9 / 0 / 0 / 78 |
| Acceptors' network threads, the same | 22 / 11 / 4 / 14 / 50 | 7 / 3 / 1 / 0 / 90 |
| Acceptors' sync threads, the same | 5 / 15 / **56** / 12 / 12 | 4 / 2 / 25 / 1 / 68 |
| Page servers and controllers, cores | 1.1 and 1.2 | 0.2 and 0.1 |
| Why the last were last | The slowest 1% of wakes all came in the storm's first 5 s, when quiet writes were slow too. No profile isolates those seconds. The slowest handoff is the eleventh, which was not traced | A slower machine: see below |
| What limits it | Probably the load generator, which runs all `writes` on two threads. No node's thread ran for half of the time | The writer's one thread, which is also in the path of the hottest row |

Nodes here serve a stream and finish no phase of their own, so the rows with percentiles are over wakes and handoffs, and the shares are of the whole run.
An idle thread waits in `epoll` for a message, or on a futex for another thread. Time that the host took counts as idle. The second history was checked and valid, and the first run had no wrong answer.

A second fleet run, with a further load generator, overlapped with builds and is discarded. Even then, with its threads waiting for a core 70% of the time, all 8,000 wakes took under 9 s.

## Why the hot database falls behind

| Seconds | Commits/s | µs of CPU for a commit: compute / gateways / acceptors | Sync, ms | Cores taken by the host | Median probe, ms |
| --- | --- | --- | --- | --- | --- |
| 0-30 | 3,001 | 379 / 324 / 251 | 0.27 | 0.2 | 13 |
| 30-140 | 2,988 | 397 / 307 / 219 | 0.34 | 0.3 | 1,600 |
| 140-290 | 2,202 | 525 / 403 / 300 | 0.53 | 1.6 | 30,000, the generator's timeout |
| 290-315 | 3,099 | 373 / 286 / 209 | 0.36 | Not sampled | 29,800 |

**It is saturation.** The writer's thread ran for 87-90% of each period, from the first second on. When the host became slower, the same commit cost a third more in every role,
including those that hold no data. The rate followed that cost (r = -0.89 with the gateways'). When the cost returned, so did the rate, on a database that had grown for five minutes.
So nothing stalls, degrades or fails to recover. With 3% of headroom, a queue of 30 s would need a quarter of an hour to drain.

The [earlier guess](three-hundred-handoffs.md) blamed the hottest row alone, and the thread has as little headroom. This is speed work: the thread takes about 300 µs for each commit with its reads, against 74 µs at its roofline.

## Method

```sh
tenure up --gateways 4 --compute small=4,medium=2,large=4 &
tenure-bench fleet create --databases 40000 --filled 10000
tenure-bench fleet --json peak --hot 19 --applications 1 --quiet 1700 --wakes 8000
tenure up --gateways 2 --compute small=1,large=1 &    # in another directory
tenure-bench handoff --json --handoffs 130
scripts/profile-nodes.py DATA_DIRECTORY SECONDS       # beside each: 54 s of the storm, and 260 s of the handoffs
```

The script takes each thread's time on a core and in a run queue from `schedstat`. It divides the former by `perf`'s kernel stacks, and the rest by five samples a second of the thread's state.
The writer alternates between two threads, so its row has the shares of the busier one, scaled to the busiest thread of each second.
