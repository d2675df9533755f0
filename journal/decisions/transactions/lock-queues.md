# Why a backlog never cleared

## Problem

Under the `application` load, a backlog never cleared, and 0.2% of the transactions aborted. A backlog makes the load
closed-loop, so it clears only if the closed-loop rate exceeds the offered one. It did not.

The [leads](../../measurements/application-load.md#leads) blamed the CPU time of waiting: a timer for each waiter, and reads at old snapshots.
**That guess was wrong.** In a backlog the writer's thread was 20-30% idle, and lock waits were 2.4% of its profile.

The cause was a convoy. Nearly all sessions queue for the hottest row, for a second or more. A fifth of the transactions
update one row and then read another, so some wait there while they hold the second or third hottest row. Those queues then
stand still. A holder of the hottest row that needs such a row stops everything, and readers give up their predicted locks
after 500 ms and abort.

## Changes

The mix of `tests/engine/contention.rs` in simulated time, closed-loop on 300 sessions for 4 s:

| Rule of the queue | Commits/s | Aborts |
| --- | ---: | ---: |
| Order of arrival | 3,106 | 19 |
| Waiters that can share the lock get it together | 3,070 | 27 |
| A waiter for which others wait is promoted | 4,176 | 0 |
| Both (chosen) | 4,402 | 0 |

Promoting every waiter that holds a lock would be simpler, but readers would then go first one at a time instead of in batches.
It was not built. Promoted waiters alternate with the others, so none starves.

These were not measured one by one, except as noted:

- One waiter runs each lock's timer. A grant stops at the first blocked waiter, and holders are found by binary search.
- A read refreshes its snapshot right after a wait.
- A request whose locks are awaited skips the queue for a connection, and is preempted later. Three pairs of runs on an
  oversubscribed machine gave 1,128 / 1,442 / 844 commits/s with it and 1,022 / 1,273 / 890 without, which proves little.
- The timeouts of predicted locks exclude a stall of the writer. The one for holding follows the delay of recent writes. The one for
  waiting also counts progress in the queue where the holder waits.
- One text is predicted separately after inserts and after an update, so that the lookups share the row.

## Results

Single runs on a **busy** 32-core virtual machine with the data in memory, 757f11a and the new build at the same time.

| Load | Before | After |
| --- | --- | --- |
| 2,000 commits/s, with the compute nodes paused for 1 s | Still behind 6 s later; 76 aborts | 5,287/s and then 2,765/s for 0.5 s each, which cleared it; no abort |
| Compute µs per commit in that backlog; without one | 308-496; 406-516 | 193-321; 393-472 |
| tpcb at Zipf 1: commits/s; compute µs for each | 1,704; 389 | 1,594; 408 |
| hot-row, the same | 268; 1,246 | 277; 1,061 |

With 500 tables, 900 sessions and 1,000 commits/s, the backlog of a 1 s pause of the gateways cleared in 1 s without an abort, and the
writer's process stayed under 110 MB. When those 900 sessions start a closed loop on a cold writer, 0.1-0.25% of a 10 s run still abort.
Nearly all are from its first two seconds, in which a running holder can take over 500 ms. Holders that wait in other queues were
blamed first, and counting their progress did not remove these aborts.

tpcb and hot-row have no convoy, and did not gain. Each is limited by one row that is held for four or two round trips. With the other
sessions parked, the writer handles one request in each turn, and `send` takes 26% of its time.

## What limits the hottest row now

A trace at 3,000 commits/s had 109 holds per second of 9 ms each, over 2.4 round trips of the client.

| Part of the hold | Share |
| --- | ---: |
| From the first reply, which waits for the previous holder's commit to be durable, to the next request | 41% |
| The same after later replies with rows | 25% |
| After an insert | 19% |
| After a session first prepares a statement | 5% |
| In the engine | 4% |

Later replies could skip the output gate if their snapshot had not moved, for an estimated 8%. That would weaken the gate's one rule, and
was not built. Neither was a cache of descriptions in the gateway, which a schema change through another gateway would outdate.

## Predictions across a stop

| Option | Why not |
| --- | --- |
| A last log record | Changes the record format, and a stop would write |
| The catalog's seal | Kilobytes for each of 100,000 databases, in memory and in Raft |
| A table in the database | Shows in exports, and conflicts with transactions |
| **Opaque bytes in the page server's index** | Chosen. The startup image already comes from there |

The writer sends them when a score changes its class. They are stored with the next layer, so a database that commits nothing stores none.

## Checks

The interleaving test had accepted any abort that named a deadlock, and any empty result of `SKIP LOCKED`. Its workload never caused
`40P01`. A model now derives each session's locks from its statements. By itself it put 2,885 of 7,650 transactions in a cycle, since it
assumes that any write may lock its row. Requiring the other sessions to be blocked left 2,264, against 769 in the engine.
It found one bug, at seed 335: a plain read that waited for a predicted lock made `FOR SHARE SKIP LOCKED` skip a shared row.

A bound of 4 idle connections had been raised to 8, and the pool's stall timeout was blamed. The cause was a cursor that looked expensive
because its thread had been descheduled, and so kept its connection. Pausing the test's process repeatedly reproduced it.
