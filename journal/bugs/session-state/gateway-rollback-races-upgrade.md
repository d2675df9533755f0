# A gateway's rollback raced with `cluster upgrade`

**Found by** the developer (a model) of [cluster versions](../../decisions/control-plane/cluster-versions.md), from reading, and reproduced with the deaca46 binary.

**Symptom.** If the upgrade came up to 100 ms after `node replace`, both succeeded, in 5 of 5 runs. The old build then served in a
version that it does not support, and in three runs it was `down` without a notice. No query failed in the few seconds observed.

**Cause.** A replaced process does not register, so Raft does not order its build with the raise of the version.

**Fix.** On the leader, an upgrade waits for the replacements in progress, each of which ends once the catalog has its build.

That first fix missed a replacement that outlives its call, because the leader changes or the client disconnects. So a gateway that is
being replaced now reports no version above the cluster's, and an upgrade first waits until the catalog has what each gateway reports.

That still missed a request that reached the gateway after the upgrade's probe, such as a previous leader's. Now Raft orders the two: before a gateway
starts its successor, it calls the leader, which answers once the catalog has the reduced build. A later raise fails, and an earlier one arrives with the answer,
so an old successor refuses to start. The call is the existing `GetCatalogId`, because a new message could be used only after the upgrade.

**Cost.** An upgrade gets 409 during such a replacement, and 503 if a gateway that is `up` does not answer for 5 s. While its build is newer than the
cluster version, a gateway's replacement starts one or two probe intervals later.

**Tests.** `rollback_that_reaches_a_gateway_after_the_upgrades_probe_fails_the_upgrade`,
`a_gateways_rollback_and_an_upgrade_do_not_both_succeed`, `upgrade_sees_a_gateways_rollback_whose_client_has_disconnected` and
`upgrade_is_refused_until_the_build_of_a_gateways_successor_is_known` in `tests/recovery`.
