# Handing off with open transactions

Superseded by [moving transactions as data](transactions-as-data.md).

## Problem

The freeze waited for every open transaction, so its length was set by the slowest client: up to 5 s,
and with overlapping transactions a handoff never completed. Now a transaction is a value that moves, and
the freeze waits only for the log. That leaves copies of one transaction on two nodes, either of which can die.

## Options

These were weighed by their failure schedules and step counts, not measured against each other.

| Question | Options | Choice |
| --- | --- | --- |
| Who knows which copy is current | The writers, the controller or the gateway | The gateway, which sees every reply. Each request names the transaction's id and step count. A dead candidate cannot say what it ran, and a controller call costs a Raft sync |
| How a stale copy's locks are released after a fallback | At the session's next request, or on attach | On attach. An idle client would hold them until the idle timeout, which would then end a healthy session |
| A half-run request | Resend it, finish it on the old writer, or resume it | Resume it at a step. Resending `INSERT; COMMIT; SELECT` commits twice, and finishing it starts a stale read |
| A long read | Wait for it, restart it, or finish it on the old node | Finish it there. Waiting holds every session, and a restart repeats its work at each move |
| How its transaction follows | Through the feed, or through the gateway | Through the gateway, with the read's reply. By then the successor may have moved again, and only the gateway has the current route |
| When a copy that was sent ahead counts | On arrival, or with the final state | With the final state. Otherwise a failover to the candidate can commit it twice |
| Who keeps a moved snapshot's pages | A lease on the page server, or the writer | The controller asks the writer for its oldest snapshot before it collects, and skips a database with a retiring predecessor. No lease has to survive a restart |
| Idle timeouts during a freeze | Run or pause | Pause. The client's next statement may be waiting at the gateway |
| A long statement in a transaction that has written | Undo it, or postpone the freeze | Postpone. Undoing it could starve it under repeated moves |

Postponing alone never ends if such statements overlap. So the sessions that have blocked the
handoff wait, for at most 4 s, before their next transaction. Other sessions are served. Jobs that each open a new
session escape this rule. Holding new sessions too would delay clients that block nothing, so that case stays postponed.

After a failover, a writer knows only the sessions of the gateways that have attached. It used to
hand off past a paused gateway's pinned session. It now gets the sessions of every gateway first.

## Compiling, not moving, set the wait

With transactions moving, the freeze took 1.4 ms, but probes still waited 146 ms. The `application` load has
about 600 distinct statements, and a trace showed three causes:

- A busy writer sent its candidate no statements, because it listed only those of idle connections.
- Each connection translated each statement again.
- A request that was preempted while it compiled kept its connection. The next request took a colder
  one, compiled, and was preempted in turn, so the backlog spread over ever more cold connections.

Connections now share translations, a request takes the warmest connection, and no request starts while a short one lacks only
CPU time. The three changes were measured together.

Single runs of `tenure-bench handoff` at 1,500 commits/s, with all processes on one otherwise idle 32-core AMD EPYC virtual machine:

| Median over the handoffs | Before (`dcaf4cb`) | After (`2f0dd1a`) | After, without a handoff |
| --- | ---: | ---: | ---: |
| Probes' longest wait | 146 ms | 7.9 ms | 4.5 ms |
| Longest wait of any statement | 956 ms | 22.2 ms | 16.8 ms |
| Freeze | 1.4 ms | 1.5 ms | |
| Completion | 173 ms | 205 ms | |

Aborts fell from 0.32% to 0.005%. Completion misses its target of 100 ms, mostly because the candidate compiles those
statements before the freeze. Sessions are served meanwhile, so the wait was preferred to the completion time.

## Results

Three runs of `18ed424` at each rate on that machine, with 20 and 8 handoffs in a run. Every handoff completed.

| | 1,500 commits/s | 5,000 commits/s offered |
| --- | ---: | ---: |
| Probes' longest wait, median | 6.4-6.6 ms | 8.6-9.2 s of backlog |
| The same, maximum | 13-19 ms | 14-15 s |
| The same without a handoff, median | 3.4-3.8 ms | |
| Freeze, median | 1.3-1.4 ms | 3.1-3.7 ms |
| Completion, median | 208-228 ms | 213-231 ms |
| Completion, maximum | 320 ms | 315 ms |
| Aborts | 0 | 0.28-0.29% |

The load's intended 3,000 commits/s is out of reach: the writer's thread saturates at about 2,500, with or without
handoffs. A commit comes with about 4.3 requests. In a profile of an overloaded writer on a busy machine, SQLite took 30% of the CPU
time and `send` 20%. [The application load](../../measurements/application-load.md) has the later analysis.

## What the simulator found

| Bug | Failing seeds | Fix |
| --- | --- | --- |
| A writer that refused its removal because of a late read stayed if the controller never asked again | 5 of 100,000 | It exits when the read ends |
| After a fallback, the attach timeout aborted a running read without a reply | Seed 3,714 | The timeout spares running reads |

Each rule was then removed in turn. Seeds run from 0.

| Rule removed | Check | First failing seed |
| --- | --- | ---: |
| An attach spares a transaction whose reply is in transit | `liveness` | 13 |
| An attach aborts a stale copy | `stale copy` | 493 |
| A failover's writer gets every gateway's sessions | `pin` | 1,837 |
| A removal waits for late reads | `handoff error` | 3 |
| The gateway waits for late reads | `handoff error` | 26 |
| A late read passes the output gate until the final LSN is sent | `output gate` | 2,892 |
| A resumed request skips its finished steps | `single execution` | 3 |
| A request that has partly committed gets no retryable error | `history` | 291 |
| Locks are installed before the first request | `lock` | 108 |
| Uncommitted temp objects postpone | `pin` | 312 |
| A long read after a write postpones | `lock` | 201 |
| A request's step count must match | None in 20,000 | |
| The gateway tells the writer the outcome of a request that ended elsewhere | None in 20,000 | |
| Idle timeouts pause during a freeze | None in 20,000 | |

Scripted tests catch the last three. The simulator's engine has no page collection, id reservations
or transactions sent ahead, which `tests/faults/moving_transactions` and the storage tests cover on real processes.

A review found a schedule that the simulator had not: a writer that was deposed before it heard of its successor
dropped its late reads.

## Against the drain

`8b1b597` has the `application` load and the drain. In one run on an idle 32-core machine, its handoff was still postponed
after 5 s, the probes waited 32 s, and 67,162 arrivals were never sent. That build does not sustain the load without a handoff either.

On seven machines, with `--workload transactions --rate 1000 --zipf 0.5`, three alternating runs of eight handoffs:

| Median, ms | `23ea805` | `e6e9021` |
| --- | --- | --- |
| Longest wait above that without a handoff | 64 / 30 / 35 | 11 / 13 / 0.5 |
| Freeze | 27 / 27 / 28 | 9.4 / 6.5 / 6.0 |

What it costs together with row locks and the typed SQL front end, in three alternating windows of 10 s:

| CPU per commit, µs | `8b1b597` | `0b6392a` |
| --- | --- | --- |
| Autocommit at the peak | 50.5 / 48.8 / 56.9 | 55.0 / 50.1 / 49.6 |
| order | 389 / 377 / 463 | 430 / 355 / 417 |
| tpcb with Zipf accounts | 1,085 / 1,116 / 1,143 | 1,259 / 1,273 / 1,238 |

Only tpcb's rise of 13% is outside the noise. Its rate fell from 1,939-2,070 to 1,849-1,903 a second.
