# An acceptor that could not write stayed a member

**Found by** independent testers of the system's assumptions and of cluster faults (models).

**Symptom.** An acceptor whose sync hung, or whose disk was full, was not replaced although a spare existed. One more
failure then stopped its databases. The hung one had no notice.

**Cause.** Health came only from probes, which such a node still answers.

**Fix.** An acceptor or controller whose sync has taken 5 s answers probes without its incarnation, so it counts as down,
with a notice. The catalog records a full disk, and moves that acceptor's logs as in a drain.

**Failed attempt.** Replacing only a full *joiner* was not enough: it caught up within its preallocated segments, and was
full as a member. Counting a full node as down would withhold the calls that free its space.

**Cost.** A field and a command of cluster version 4. A disk that is full only briefly also causes moves.

**Tests.** `node_counts_as_down_for_as_long_as_a_sync_hangs` in `crates/node`, and `full_spare_acceptor_gives_way_to_another`
in `tests/recovery/full_disks.rs`.
