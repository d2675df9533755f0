# Deciding that a node is down

## Problem

A killed writer should be replaced within 500 ms and a paused one within 2 s. A wrong verdict never
breaks safety, because the acceptors fence the old term, but it rolls back open transactions. The
worst case is a leader that was itself paused or cut off, finds every node silent, and fails over
the whole fleet.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| A timeout since each node's last answer | A leader that resumes from a pause finds all of them expired |
| Nodes send heartbeats | A dead process and a slow one look alike, so both wait for the timeout |
| The leader probes, and counts its own rounds | Chosen |

A refused connection proves that the process is gone, so it needs no timeout. Silence takes up to 12 rounds
of 100 ms. A paused leader runs no rounds, and a round without a recent Raft quorum resets the
counts. A leader can also keep its quorum and lose the rest of the network, so the threshold is 5 s
while most nodes are silent. A gateway that cannot reach a writer triggers a probe at once.

A node learns its incarnation after the catalog does, and answers probes without one in between.
Such an answer counts as a restart only after the expected incarnation has answered once.

## Measurements

A release build under `tenure up --no-restart`, on 32 cores with a load average of 70 to 88. The time
is from the signal until the Admin API shows the database running on another node. No session was
connected, so no gateway triggered a probe.

| Fault | Three runs |
| --- | --- |
| SIGKILL of the writer's node | 39, 103 and 107 ms |
| SIGSTOP of the writer's node | 1,221, 1,221 and 1,220 ms |

With 1,000 databases awake, each controller was paused for 4 s in turn, which changed the leader
twice. No database changed its term.

## A shorter timeout for compute nodes

Clients wait out the whole timeout when a writer goes silent, and the goal became 0.7 s. A fixed 0.6 s would
halve the slack on an overloaded host too. So the timeout is 12 times the node's peak round trip, between 0.6
and 1.2 s, and the peak halves in 18 s. Where the goal and the slack conflict, the slack stays: a node that
has answered in 100 ms gets 1.2 s again. A first stall of 0.6 s on a prompt node now costs a failover.

On four cores, old and new builds alternately, the next commit after SIGSTOP came after 1,230 / 1,213 /
1,169 ms before, and 653 / 701 / 675 ms now.

## A writer that is cut off from its acceptors only

[Link health](link-health.md) has since replaced this design, and kept its separate probes.

It answers the leader's probes, so it was replaced only when its replies had been held for 10 s, and a
writer that never won its election was not replaced at all. A failover helps only if the fault is on the
writer's side: if the acceptors are down or slow, it rolls back every transaction for nothing.

| Option | Objection |
| --- | --- |
| Give up after 1.2 s without an acknowledgement | A slow sync, a backlog or one large record looks the same |
| The same, if the acceptors then sync for the controller | A record of 256 MiB blocks its connection for 2.5 s at 100 MB/s, while that call passes |
| Mark the whole node down | Its writers on other acceptors are healthy |
| The node probes the acceptors as the leader does, and compares | Chosen, and the only one built |

Both probes have their own connection and touch no disk, so load affects them alike. The leader's result
arrives in its next probe of the compute node, which needs no new message, and no verdict is possible
without a leader. The node probes only while a writer has waited for 100 ms.

## A dead process's late registration

It used to replace the live process's. A probe then told that process to register again, which cannot work
if the dead one had another address. Registering again after a time without probes was rejected: a
partitioned predecessor would take the id back, with logs that it believes to be current. Now a
registration names the incarnation that it replaces, which a process can learn only while it runs. A
restart costs one more catalog write.
