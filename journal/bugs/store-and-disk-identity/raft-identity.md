# Raft knew a member only by its index

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A controller that restarted on a disk from before a restore rejoined, and its catalog mixed both logs. A
replaced controller that had only been paused formed a second majority with a peer that restarted with the old address list.

**Cause.** Every log starts at term 1 and index 0, so log matching took different entries for the same. A replacement was
known only by its address, and only until a peer's restart.

**Fix.** A new log gets a random *origin*, and members of different origins refuse each other. A member whose log a
restored majority has replaced moves it aside and starts empty. Each process has a random id that every call names. Only
a starting process can replace a member's previous one, and a restart waits until the peers agree on each other's processes.

**Regression.** An independent tester of this fix (a model) found that any starting probe replaced the member's process,
so a dead process's delayed one excluded its live successor for good. A probe now names the process that it replaces. A
peer that had not started Raft, and was cut off from the other, also blocked a third's start. Only a running one does now.

**Rejected.** The cluster id and epoch cannot identify a log: a restore keeps the first, and a member learns both only
after Raft has started. Discarding any minority log would let three starts on empty mount points displace the real disks one by one.

**Cost.** One more round of probes at a start, about 50 ms. Raft's messages use version 4 as soon as both ends support it.

**Logs of earlier releases** have no stored origin, and the first fix could not tell them apart. The epoch of a log's latest restore
now serves as its origin. It comes from the snapshot and the unapplied entries too, since members that restart together have applied
nothing. The first step of a restore does not count, because the catalog may refuse it. A member that merely missed its own log's
restore is taken for a foreign one and starts empty. The comparison needs this build on every controller.

**Tests.** `disk_from_before_an_earlier_releases_restore_does_not_join` with the released binary,
`crates/controller/tests/raft_replication/identity.rs`, the last three of `raft_restart_rules.rs`, and
`late_probe_of_a_dead_process_does_not_replace_its_successor`.
