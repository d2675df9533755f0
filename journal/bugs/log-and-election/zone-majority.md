# A zone's outage left a majority of each log in one zone

**Symptom.** Zone a was down for 13 s. After its return all nodes were `up` without a notice, but every log had two acceptors in zone b or c.
Destroying zone b while zone c's acceptors restarted then silently lost acknowledged commits in 33 or 34 of 100 databases, in each of three runs.

**Cause.** The failure domain was only the fourth key in the ranking of spares, after health. With a whole zone expired, the best spare was in a zone
that already had a member, and nothing moved it back. Neither the simulator nor any cluster test had failure domains.

**Fix.** A [limit for each zone, and an audit](../../decisions/control-plane/zones.md) that repairs existing logs. The same scenario lost nothing in three runs.

**Tests.** `crates/controller/tests/planner/zones.rs`, `tests/faults/zones.rs`, `random_mix::zone_destroyed_after_outages_loses_no_commit_*`, and the simulator's
`zone majority` and `zone durability` checks. `spare_acceptor_in_a_used_zone_is_reported` runs the simulator at cluster version 4, and expects the first of those to fail.
