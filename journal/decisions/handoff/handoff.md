# Who drives a handoff, and where requests wait

## Problem

The freeze is the figure that matters most. Its floor is three syncs (the last commit, the vote, the
first commit) and about five message delays. Anything else inside it is waste, and every participant
may die at any step.

## Options

These were weighed by counting steps, not measured against each other.

| Question | Options | Choice |
| --- | --- | --- |
| Who sequences the steps | The controller, or the old writer | The old writer. A controller step is a round trip and a Raft sync, and a paused leader would hold every session |
| Where new transactions wait | In a queue at the old writer, or at the gateway after "not executed" | At the gateway. A queue at a writer that dies in the freeze turns each held request into `08007`, and releasing it takes one more hop |
| Where the candidate's pages come from | A page server's startup image, or the old writer's cache | The old writer. Pages and records share one ordered stream, so each page is as of the record before it and no snapshot is needed. Page servers see no load from a handoff |
| Whether the vote can also announce the term | One sync instead of two | No. An acceptor would enter the new term before it is won. If a thaw record then commits on the other two, a later election picks that acceptor as donor and loses the record |
| Whether the final LSN can go before the log has committed | Overlaps two syncs | No. Replies still at the gate need the old term confirmed, which the vote prevents, so they would become `08007` |

## Voiding a term is lazy

The starting design re-elects the old writer whenever a handoff with an issued term is postponed or
cancelled, so that a restarted acceptor, which adopts the newest term, cannot fence it. But the writer
already has a path for exactly that event: an acceptor refuses it, and it asks for a newer term. So an
unused term simply stays unused, and re-election has one trigger instead of four. The request names
the term that the writer holds, and the writer never sends a final LSN under that term afterwards,
which makes a late duplicate of the request harmless.

## The drain timeout

This rule was removed when [open transactions began to move](handoff-open-transactions.md).

Doubling it only after a failed drain is not enough. A freeze does not begin while a transaction is
older than the timeout, so with transactions of 200 ms that always overlap, no drain is ever tried and
the timeout never grows. Doubling it on a timer is wrong the other way: one transaction left open for
minutes would raise it to 5 s, and the next handoff attempt could freeze everyone for that long. The
rule is to double when one blocking transaction ends and another has taken its place.

After a failed drain the writer waits twice the timeout. The transaction that outlasted the drain is
then older than the doubled timeout, so it postpones the handoff instead of causing a second freeze.

## Leases of a gateway that is not attached

A first draft sent the list of revoked gateways to every writer. That leaves a hole: a session can
close between the final LSN and the switch, or while its gateway's connection is down, and the
gateway then never attaches again. The inherited lease would last as long as the gateway, and its
pin would block every later handoff. Instead, a writer that has leases of an unattached holder asks the
controller every 2 s which sessions exist. One mechanism covers revocation, restarts and this race.
