# Where the time goes at full size: 92af5969

**Question.** One machine carries 20 of the target's 300 hot databases. With all of them, in three zones, what do the machines wait for, and what does the loss of a zone cost?

**Method.** Three runs on 160 virtual machines with 583 cores, of which the hosts took 62. The network is a tunnel on the same cores. There were 40,000 databases with 2,000 awake, and 8,000 wakes (a median of 1 MB) and 600 handoffs in a minute.
270 databases took `writes`, and 30 took `application` at Zipf 0.5, each at 3,000 commits/s on 300 sessions. The object store was one hop away. Each table is from one run. No run lost a commit or gave a wrong answer.

## The peak

| | Measured | Limit |
| --- | --- | --- |
| Commits/s in the minute | 874,000: 799,900 of `writes` and 74,100 of `application`. 1.07 million requests of the latter were given up after 30 s | 900,000, the schedule |
| End of the 30 load machines after that minute, s: half / 90% / last | `writes` 0.3 / 5.0 / 26; `application` 15 / 30 / 30, the generator's timeout. The long tail is 21 s | 0 |
| A commit of `writes` on the median load machine, ms: p50 / p99 | 20 / 276 | 8.1: bare round trips of 3.6 and 3.8, and a sync of 0.7 |
| `application` databases on schedule | 13 of 30 before the wakes and handoffs, and 5 during them | 30 |
| Wake to the first row, ms: half / 90% / 99% / last | 99 / 276 / 884 / 1,487 | About 55, for 15 round trips |
| Handoff, request to completion, ms | 574 / 1,376 / 3,789 / 5,092. All 596 completed | About 70, for 18 round trips |
| Its freeze, ms | 12 / 26 / 75 / 191 | About 11, for five message delays and three syncs |
| Cores in use | 106: compute 47, gateways 40, acceptors 13, page servers 5, controllers 1 | 26 for gateways and writers, at 11 µs for a request, 6.5 for a write and 74 for a commit of `application` |

| Threads, % of the minute | Computing | Network | Disk | Waiting for a core | Waiting for a message or a thread |
| --- | ---: | ---: | ---: | ---: | ---: |
| Gateways | 36 | 29 | 0 | 22 | 12 |
| Writers of `writes` | 19 | 4 | 0 | 22 | 56 |
| The busiest writer thread of each `application` machine | 47 | 3 | 0 | 8 | 42 |
| Acceptors' network threads | 16 | 5 | 2 | 30 | 48 |
| Acceptors' sync threads | 4 | 4 | 60 | 18 | 14 |
| The busiest thread of each page server | 6 | 1 | 0 | 8 | 84 |

The shares cover the whole minute, since no machine finishes early. Time that a host took counts as waiting.

**Waiting dominates.** No writer thread was over 80% busy. A request spent 21 ms in its gateway, and 300 sessions of `application` keep their schedule only below about 17. A statement crosses the network twice and wakes five threads.
Writers of `writes` sent 0.75 packets for a commit, probably because a thread's two databases rarely share a peer.

**The last ones had slow hosts.** The two slowest loads of `writes` used gateways whose hosts took 60% and 33% of the cores. Compute machines that lost 30-54% kept their writers.
Several `application` databases fell behind for good once the handoffs began. Placement by count probably put them on a busy thread; the run did not record that.

**Wrong guess.** Gateway threads ran or waited for a core 88% of the time, so the second run had four in each gateway instead of two. Their wait for a core rose to 43%, and the p50 to 30 ms. The hosts also took more in that run.

## The leader's zone is paused at that peak

Every node of the zone but its gateways got `SIGSTOP`. The second outage began five minutes after the first had ended.

| | 2,000 awake, for 30 s | 50,000 awake, for 45 s | Limit |
| --- | --- | --- | --- |
| Longest wait of a hot load that lost writers, s | 4.0-5.3 | 5.3-8.3 | About 0.7: the detection and ten round trips |
| Until its backlog was gone, s | 5-21; one never | 7-20 | |
| Longest wait of a quiet database, s | 2.8 | 27 | 0.7 |
| Wakes, s: half / 90% / last | 0.13 / 0.39 / 5.5 | 0.43 / 11.6 / 25 | |
| Longest attempt to a first row or a refusal, s | | 20 | 15, by P6 |
| Commits with `08007` | 21,900 | 33,600 | Those in flight |
| Mean page fetch on the median `large` machine in the first 15 s, ms | | 184 | 4 |
| Longest wait at the zone's return, s | | 5.7 | 0 |

The second outage lost 17,418 writers. The new leader had half of its cores, and proposed 17,776 failovers in 11 s. 5,236 took effect before it lost its leadership, and its successor needed 3.5 s for the rest.
In the first outage, two load generators left no report, because their admin calls waited for the paused leader.

## Not measured

Each handoff's longest client wait, an object store with S3's latency, and more than 30 databases with `application`.

## The work that follows from it

| Evidence | Work |
| --- | --- |
| A writer is one thread at every size | Several threads for one database |
| Cold page servers after a failover | Warm caches, and bulk reads of the store |
| One catalog command for each lost writer | A failover whose cost follows the lost nodes |
| Writers stay on slow hosts and busy threads | Placement by demand and queueing delay |
