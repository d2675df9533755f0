# A gateway's rollback raced with `cluster upgrade`

**Found by** the developer (a model) of [cluster versions](cluster-versions.md), from reading, and reproduced with the deaca46 binary.

**Symptom.** If the upgrade came up to 100 ms after `node replace`, both succeeded, in 5 of 5 runs. The old build then served in a
version that it does not support, and in three runs it was `down` without a notice. No query failed in the few seconds observed.

**Cause.** A replaced process does not register, so Raft does not order its build with the raise of the version.

**Fix.** On the leader, an upgrade waits for the replacements in progress, each of which ends once the catalog has its build.

**Limit.** A replacement outlives its call if the leader changes or the client disconnects. Replace such a gateway again.

**Test.** `a_gateways_rollback_and_an_upgrade_do_not_both_succeed` in `tests/recovery`.
