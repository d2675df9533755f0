# A slow link kept a drain from migrating sessions

**Found by** an independent tester of the fleet (a model).

**Symptom.** A drain with `--migrate-sessions` never emptied a node with a slow link and a pinned session.

**Cause.** The link fault's postponed handoff kept the policy `pin`, and a drain replaced only its own and the autoscaler's handoffs.

**Fix.** A drain that has a policy also replaces a link fault's handoff with another one.

**Cost.** None.

**Test.** `drain_applies_its_policy_to_the_handoff_of_a_slow_link`.
