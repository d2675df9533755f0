# Gateway routing

## Problem

A gateway hears about writers from three sources that race: the writers' notices, the controller's
pushes, and its own lookups. It has to switch within a message delay during a handoff, never replay
a request that may have run (P5), and keep working with every controller down.

## Decisions

**A command goes only to a writer that has answered on this connection.** The alternative is to queue
requests behind a connection attempt, which saves one round trip after a failover. But a node that
has restarted accepts the connection and answers `Gone`, and every request queued behind it would
then have an unknown outcome and cost its client an `08007` for nothing. The handoff does not pay the
round trip: the watched candidate's `Serving` notice is its answer, and held requests are pipelined
behind the `Attach`. The rule also leaves the state machine with no "connected" event.

**An unanswered `Open` is repeated after every `Attach`,** under a new request id. Listing such
sessions in the `Attach` would work too, but would grant a lease to a session that the old writer is
about to refuse for `max_sessions`.

**The 14 s limit counts only time spent held.** Counted from submission, a write that had waited long
for the write lock and was then refused by a freeze would get `57P03` from a handoff.

**A router outlives its last session.** A `Close` can be lost with its connection, or reach a writer
just after it has passed the lease to its successor. So the router stays for a second, follows a
handoff, and reconnects for up to a minute. It makes no lookup meanwhile, which would wake the database.

**One deadline for each database, moved lazily.** A request registers no timer. The router's deadline
only ever moves earlier, and is recomputed by a scan when it passes: about once a second under load,
and never when the sessions are idle.

## What the random test found

`crates/gateway/tests/routing/random.rs` runs the router against model writers. Its first run found
that a resend reset the request's stall timer. A writer that answered `NotExecuted` without a notice
therefore never caused a lookup, and the session got `57P03` although a newer writer was serving.

| Planted bug | Result |
| --- | --- |
| Hold a lost request and send it again | a write ran twice |
| Report `40001` for a lost write | an executed write had a retryable error |
| Do not repeat `Open` after `Attach` | a request ran without a lease |
| Drop the router at its last `Close` | missed at first; found once the test broke the connections after the last `Close` |

The model has no transactions or temp objects. Those are covered by the scripts beside it.
