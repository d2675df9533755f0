# Simulating the whole cluster

Each state machine had its own tests against a scripted peer. Nothing had run them against each
other under faults, except real processes, where a handoff's critical window lasts a millisecond and
a failure does not repeat.

## Design

The hosts' logic (retry a call, wait for a catalog change, feed a candidate) is sequential, so the
simulator is a small async executor with simulated time rather than a table of events. A kill drops a
node's tasks and a pause defers them. Running the real Tokio hosts was not tried: they own sockets
and threads. The price is a second, smaller copy of each host, which can drift from the real one.

Probes are computed from the state of the network and send no message. A seed simulates 17 s on
average in about 25 ms of one core, in the dev profile.

## Bugs found

None lost a commit. The first broke availability and the second P4. Each has a scripted test, except
the last, which is in the controller's driver.

| Bug | Failing seeds | Fix |
| --- | --- | --- |
| A joint election needed two counted votes in the new set, whose joiner is always recovering. Draining one acceptor while another was dead blocked the log for good | 7 of 500 | The new set needs a majority of any votes; the old set proves completeness |
| An `Attach` that crossed a PRAGMA's reply cleared its pin, and the handoff completed | 1 of 10,000 | Only a request's result clears that pin |
| A `Stop` that arrived after it was abandoned left the database assigned forever | 1 of 10,000 | A stopped writer reports idle, and refuses a handoff as unknown |
| A dead process's late registration replaced the live one's, which stayed down | 3 of 10,000 | A registration names the incarnation that it replaces |
| The planner cancelled a candidate whose node then returned. The catalog kept it and the writer did not | 2 of 30,000 | The writer reports a cancelled candidate |
| A membership change undone before its term never released the joiner | 2 of 10,000 | Release it at once |
| A stop waited for an election that needed a dead joiner, and blocked the wake | 1 of 100,000 | Renew the membership during a stop |
| A late `Start` created a dropped candidate after its node's sweep | 1 of 100,000 | Schedule its removal even on a node that is down |
| A gateway closed its sessions on a candidate that was then lost. The old writer kept their leases | 1 of 100,000 | Verify leases after resuming |
| The old writer heard that its candidate served, while the controller declared that candidate lost and granted it a term. It ignored the grant, so an idle database stayed assigned to it | 1 of 100,000 | It reports itself lost |
| A compute process that registered again was never swept | 2 of 2,000 | Sweep each incarnation |

Another 3 of 100,000 seeds found a member that had missed the wake, and so blocked every election once a
second was lost. The first response was wrong: the simulator was changed to destroy an acceptor only while
every member counted, and to restart no other until it was replaced. The
[fix](../log/acceptor-recovery.md#a-member-that-missed-the-wake) removed both restrictions. Without it, seed 212 now
fails.

## Removing each rule

Seeds run from 0, so the first failing seed is also the number that passed before it.

| Rule removed | Check | First failing seed | Handoff model |
| --- | --- | ---: | --- |
| Acceptors refuse an older term | `completeness` | 19 | |
| A read waits for a confirmation | `output gate` | 640 | Missed |
| A reply waits for its commit | `output gate` | 5 | |
| Sync before replying (in the simulated host) | `durability` | 0 | |
| A restarted log is recovering | `completeness` | 206 | |
| A recovering vote is no part of a majority | `output gate` | 284 | |
| The thaw record | `withdrawn term` | 60 | Caught |
| No resend | `single execution` | 0 | |
| A candidate inherits the leases | `lease` | 8 | |
| Gateways are polled after a failover | `lease` | 4 | |
| The candidate is resolved before a renewal | `withdrawn term` | 130 | Caught |
| No cancel after the final LSN | `withdrawn term` | 1 | |
| Pins are checked again after the drain | `pin` | 1,754 | |
| Re-election needs a prefix | `agreement` | 2,957 | Caught |
| Every grant carries the seal | `liveness` | 212 | |
| A registration names the incarnation that it replaces | `liveness` | 83 | |
| A cut-off writer gives up only if the leader reaches its acceptors | `false failover` | 25 | |
| Recovery adopts the catalog's term | None in 5,000 | | |
| Recovery reaches the sent end | None in 5,000 | | |
| A vote declines past the final LSN | None in 5,000 | | Missed |

The last three are left to the log's own tests ([term-fencing.md](../log/term-fencing.md),
[acceptor-recovery.md](../log/acceptor-recovery.md)), which catch each. Without the last, the candidate still gives up when the
donor's log is not at the final LSN, so the removal costs a renewal and breaks no check here. An
earlier version of the simulator also missed counting commits from the term's start, in 6,000 seeds.

The first version relied on client histories and passed 6,000 seeds without read confirmation, and
without the wait for a commit. It needed 735 seeds to notice replies before the sync. Two changes
fixed that: a fault that cuts a writer off together with a gateway, and checks at the moment of each
commit and reply, instead of waiting for a later fault to expose the damage.

## The handoff model

`stateright` explores every order of the candidate's election, the thaw, the renewal and the verdict
on the candidate, over the production `Writer`, `AcceptorLog` and `Catalog`. Each writer reaches two
acceptors, one of them shared, and no disk fails. Its two scenarios have 2,329 and 64,192 states.
