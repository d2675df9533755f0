# A follower that was cut off from the leader refused admin calls

**Found by** an independent tester of the fleet (a model).

**Symptom.** It answered every call with 503, although the third controller reached both.

**Cause.** The leader's plan gave a controller no relays, and forwarding used only the paths of the leader's failure detector.

**Fix.** A follower gets relays like any other node, and forwards on the path that its link monitor advises, even if Raft knows no leader.

**Cost.** One more hop under that fault.

**Test.** `follower_that_is_cut_off_from_the_leader_forwards_admin_calls_through_the_other` and `follower_gets_another_follower_as_its_relay`.
