# A superseded process kept counting

**Found by** independent testers of storage, of client histories and of the operator's tools (models).

**Symptom.** An acceptor was replaced while its old process still ran. The replacement recovered from a seal, the next
writer committed on the old process, and a failover elected the replacement's shorter log. A gateway that was revoked or
removed while probes could not reach it stayed ready, and never told its clients.

**Cause.** A grant did not say which process of an acceptor it meant, and a proposer forgot the newest incarnation with
each connection. A process learned of its end only from a probe, which goes to its successor.

**Fix.** A grant has each acceptor's incarnation, and a vote has its process's. A proposer never counts an older process
than one that it has been told of or has seen. A process without a probe for 2 s asks the leader. If its incarnation has
ended, it registers again. If another process has its id, it closes its connections and waits. An acceptor that registers
again within an epoch recovers its logs as after a restart.

**Wrong guesses.** `Vote::incarnation` cannot be compared with the catalog's: it stays behind after a restore, and runs
ahead once a tombstone is forgotten. An incarnation in `Peer` would make each restart a new membership, whose election
needs more acceptors than catching up does. A superseded process must not exit, since its supervisor would restart it,
and it would take the id back.

**Cost.** Two fields and a request of cluster version 4. A removed node whose process still runs now rejoins by itself.

**Tests.** `superseded_acceptor_stops_counting_and_does_not_take_its_id_back` and
`gateway_that_was_removed_while_paused_closes_its_sessions_and_rejoins` in `tests/recovery/node_identity.rs`. The simulator
supersedes acceptors, and without the grant's incarnations, 7 of 2,000 seeds fail.
