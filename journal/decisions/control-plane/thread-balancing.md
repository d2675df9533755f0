# Balancing threads

## Problem

Placement counted writers, the balancer averaged a node's threads, and the only CPU signal was the time in SQLite. Three hot databases on one of eight threads never moved, and had a
median of 2 s. A burst took 3 s for each size. A host that lost half of its CPU kept its writers. With default settings, prepared statements pinned six busy databases to two threads.

## Decisions

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| How soon the leader knows | A second, small report four times a second, with only the writers above 1% of a thread | One report a second needs up to 2 s for a full sample. A burst of 2.8 times the capacity takes 1.5 times its detection to drain, so detection must stay below 0.8 s. A long poll would save idle calls, but needs a task for each shard and rounds of varying length |
| Utilization | The runtime's busy time, or the thread's CPU time if that is larger | Hooks in the scheduler, which cost every turn a clock reading |
| A writer's share | Busy time, divided by engine time plus 20 µs a request | Timing each turn, which misses the connections' work anyway |
| A slow host | Busy time over CPU time, and a timer's lateness that the thread's own CPU time does not explain | Steal from `/proc`, which misses a control group's quota. Total lateness, by which a writer that stalls its own thread would move forever |
| A saturated thread hides demand | Shares count 1.5 times for the source and the reservation, and once for whether a writer fits | One move in each round, which takes three samples for each writer |
| A burst's size | A quarter of a core for each queued request | One size at a time. A pool hides the true demand, so this errs upward, and a size that the autoscaler chose now falls at a fifth of the smaller one's limit |
| Whether a writer is pinned | The report says so | Trying a handoff, which costs the overloaded thread a copy of the cache and blocks its neighbours for 5 s |
| Wakes and failovers | Levels of 25% utilization, then the count. Each placement reserves the database's last demand, or 0.2% | The least utilized thread, which would take every writer of a lost node |
| A pinned writer | More threads on `small` and `medium` nodes, idle workers and spare memory | Moving its sessions' state between threads regardless, which is a handoff under `migrate` |

`WriterDemand::offloaded_time` has the time of workers and executors, and `Size::get_core_count` the limit that it is compared with. Raising that limit is all that the policy needs for executors.

## Results

**From five cores of a busy machine,** which the whole cluster and its clients shared, so these are leads. Three alternating runs of `scripts/bench-balancing.py`, whose
rates follow a probe and varied by up to twice. 95134e5f has other changes too.

| | 92af5969 | 95134e5f |
| --- | --- | --- |
| Three databases on one thread: spread after | Never | 0.7 / 0.7 / 0.5 s |
| Their p50, from 4 to 8 s | 2,006 / 2,006 / 2,036 ms | 20 / 41 / 17 ms |
| Their p99 | 2,194 / 2,187 / 2,166 ms | 177 / 146 / 471 ms |
| A step to 70% of `large`'s peak of queries: on `large` after | 6.0 / 6.0 / 5.7 s | 0.6 / 0.8 / 0.8 s |
| Its p99 is under 50 ms from | 8.0 / 9.0 / 7.75 s | 1.0 / 1.5 / **3.0 s** |
| Its neighbour's p99 | 7.2 / 5.8 / 5.4 ms | 6.9 / 7.3 / 7.7 ms |
| A node is stopped for half of the time: its writer leaves after | Never | 4.6 / 3.7 / 0.6 s |

The two slower departures had a lighter load, which gives less CPU time to judge the host by. Six pinned databases, which had a p50 of 2,100 ms on two threads, had 45-565 ms in
one run, and 58 ms at its end. They and their clients need about all five cores, so that run says little.

**More threads batch less.** With 16 databases at 8,000 writes/s on two `small` nodes, in three alternating runs of 3 s on the same cores:

| Threads of a node | Compute, µs a commit | All roles | p50, ms |
| --- | --- | --- | --- |
| 1 | 148 / 155 / 153 | 326 / 335 / 327 | 1.9 / 5.0 / 2.5 |
| 4 | 185 / 207 / 207 | 357 / 382 / 374 | 5.8 / 8.1 / 6.9 |

The eight threads exceeded the cores, which probably explains the latency. The default takes this cost, since a pinned burst otherwise waits seconds. A fleet under `migrate` does better with `--threads 1`.
Packing databases under `migrate` on few threads, and spreading only those that may pin, was not tried.

## A simulated day

`simulated_day.rs` runs the real autoscaler and catalog on a fluid model of the threads: 2,000 databases, a tenth of them with a steady load, and about 17,000 bursts of 3-80% of a thread for 5 s to 20 minutes.
A handoff takes 250 ms and costs nothing. The oracle repacks at once at 70% utilization, and so needs 44.2 threads and has no slow second. One seed.

| Policy | Threads | Moves | Database-seconds with a backlog over 50 ms, of 21.3 million |
| --- | --- | --- | --- |
| No moves | 56 | 0 | 231,827 |
| Nine in ten databases pinned all day | 56 | 921 | 186,321 |
| `migrate` | 56 | 8,714 | 1,545 |
| `migrate` | 45 | 10,887 | 3,823 |

So pins undo most of the gain once databases outnumber threads. More threads help only until two pinned bursts meet on one.

## Wrong guesses

- **A host's slowdown is forgotten as it computes.** An idle host computes nothing, so in the model a writer never returned to one. It now also fades with time.
- **A pause that decays continuously still doubles.** Against a slowdown that follows a writer, the wait for the other host's suspicion to fade ate most of each doubling: 12 moves in 20 minutes. It now halves only in whole periods.
- **An empty node takes 16 writers, so 16 move.** In the model 27 did. The factor of 1.5 makes a source give one writer too many, and it then takes one from another. This was left as it is.
- **Two kinds of round can share one history.** By reading, the slower one could drop a database's history while the faster one's request was being proposed, and then cancel that handoff as overdue.
- Batches of failovers cloned the pending loads and added only counts, so all would have gone to the least utilized threads.

## Not measured

The run on many machines, the leader's CPU for the further reports at that size, and what borrowed workers and memory gain.
