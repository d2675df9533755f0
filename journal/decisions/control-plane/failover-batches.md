# Failover in batches

## Problem

On 160 machines, the loss of the leader's zone took 17,418 writers. The new leader proposed a command for each, lost its office under them, and a quiet database
waited 27 s. The zone's return cost up to 5.7 s. The targets are 2 s and 0.5 s. **The run below misses both,** and the full size is not measured.

A start takes about 1 ms of its thread, so starting all writers cannot reach 2 s. Those that clients wait for must go first, and the leader cannot afford a request for each.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| The command | One for the lost nodes, with targets by a hash. The cluster version would fix that hash, applying is linear either way, and the first client would wait for all of it | Batches of 2,048 with explicit targets, three in flight. 17,418 writers need nine |
| Unique writer ids | A pair of revision and ordinal, in every message | The revision plus an offset that each batch raises |
| How a gateway finds the writer | It computes the shard and asks it with a new call | The leader sends the list. The gateway sends the existing `Watch`, and the writer answers with its route |
| The others' starts | A queue on each shard, with rules for every message about a queued writer | The writer exists without a first turn, which any event gives it. The leader's existing queue starts it |
| A lost call | The leader repeats it | The database's planner, which stays the general path |
| Detection during the election | Followers probe compute nodes too | The silent controller is the evidence. A compute node of its zone is down after one round, if two nodes report it and most have answered |
| A leader under overload | Refusals above 1,024 proposals, which callers would repeat | Requests wait for one of 256 permits before any work, and Raft has its own runtime |

The catalog still gets one `ReportServing` for each writer, and a `RepairStorage` if its uploader is lost. No client waits for them.

An announcement must not act as a route. The lost writer may commit until the election, so it only holds new requests.

## Measurements

`scripts/bench-zone-loss.py kill pause`, on one 32-core virtual machine that lost 30% of its time to its host: 30,000 databases that write every 6 s, nine at 3,000 commits/s, and 133 wakes a second.
The controllers shared four cores for half of the time, and the store was 30 ms away. **Each figure is one run.** Two further runs of each build reached a timeout of 135 s,
which the first had missed by 3 s, and left no report. Neither history had a violation.

| | c514114b, with the separate runtime | 76f59391 |
| --- | --- | --- |
| From the election to the first verdict, kill; pause | 0.37 s; 0.59 s | 0.22 s; 0.19 s |
| Kill, 10,000 writers: longest quiet wait | 4.1 s | 2.6 s |
| Its return | 0.4 s | 0.7 s |
| Pause, 15,500 writers | 15.0 s | 4.8 s |
| Its return | 4.5 s | 1.2 s |
| Hot databases, kill; pause; its return | None was lost; 0.9 s in the return | 1.7 s; 3.3 s; 3.7 s |
| Quiet writes with `08007` | 14,003 | 4,925 |
| Wakes over both outages: p90; longest attempt | 4.4 s; 10.0 s | 5.4 s; 14.0 s |

The second build also has unrelated changes, mostly of the engine, and the changes' own gains are not separated. The hot databases' long waits, also after the return, are unexplained.
The median wake took 1.4 s with either build, so the page servers or the machine were overloaded throughout. With 300 databases on a shared machine, a pause cost 0.9 s.

- **Wrong guess: sequential batches are quick enough.** Each took 60 to 180 ms there, so the last came 1.2 s after the verdict. Three now overlap.
- **Probably a wrong guess: 128 background starts are few.** With 5,000 databases on three or four cores, waits stayed at 2 to 3 s for up to 10 s after a cut. The limit now follows their time.
- Both of these changes came after the table, and their gain is not measured. In one run with them on a busy machine, a test build applied the four batches of a paused node's 7,000 writers
  within 137 ms of the verdict. The longest wait was 3.3 s, on two surviving threads.

## The zone's return

By reading: every log of a shard reconnected at once and read its missing records from the other two acceptors, which serve 16 reads for each connection and meanwhile take no append from it.
A read that waited 200 ms was repeated on the other acceptor, and each lagging log ticked every 10 ms. After a restart, each also asked for a term.
Now 64 logs of a shard catch up at a time, and one that lacks a majority does at once.

No profile has confirmed that cause. On a busy machine, one acceptor of 8,000 logs on one thread was away for 10 s, in two alternate runs of each build:

| Longest wait in its return, ms | 92af5969 | 81e66bb1 |
| --- | --- | --- |
| From a pause | 250, 164 | 31, 20 |
| From a kill | 634, 434 | 1,087, 265 |

**The return from a kill has not improved.** Every log then also needs a new term, and where that time goes is not known.

## Where a pause's time goes

One run of 0e9ebc37 on six cores of a busy machine, which it saturated: 6,000 databases that write every 6 s, two at 1,500 commits/s, and 20 wakes a second. The controllers had half of one core.
The load started 10 s late, so the figures are from its timeline and the logs. The paused zone had the leader and 3,201 writers, but no hot one.

| Step | Ends after |
| --- | --- |
| The election | 0.88 s |
| The verdict on the compute nodes | 1.17 s |
| Both batches are committed | 1.44 s |
| The longest quiet wait | 2.8 s |
| The compute nodes' extra work, about 4 s of CPU time | 6 s. Until then each second had a wait of over 1.3 s |

So the first half of the longest wait precedes any start, and the second coincides with the starts on full cores. The hot databases waited at most 0.3 s, and nobody over 0.25 s in the return.
**The 3.7 s above did not recur, and remain unexplained.** Wakes had a p90 of 0.64 s.

The logs of such runs showed two needless kinds of handoff. Both are fixed in the planner's model, and their gain on a cluster is not measured.

- A start's CPU time counted as its writer's load. So 48-78 quiet writers were moved off overloaded threads within five seconds of a pause. A writer must now be in two samples.
- A node that had returned had no work yet, and so looked faster. It got a hot writer 1.2 s after its registration, while its zone was catching up. It now needs 8 s of samples.
