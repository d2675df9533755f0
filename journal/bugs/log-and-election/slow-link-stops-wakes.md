# A slow link between controllers stopped logins and wakes

**Found by** an independent tester of the fleet (a model).

**Symptom.** From a round trip of about 450 ms between the controllers, every connection got `57P03`.

**Cause.** `openraft` refuses a proposal unless a majority has acknowledged a message that was sent within its lease, here 450 ms. Its read barrier gives up after the same time. The lease is fixed at the start.

**Fix.** Raft runs on [its own clock](../../../crates/controller/src/raft/clock.rs), which slows down by the round trip to the nearest majority over 200 ms. Each controller measures that with pings. The barrier waits 5 s,
and requests [last longer](one-slow-disk-prevents-election.md). No read uses the lease, so the rate affects no safety, and no rule or message of Raft changes.

That was not enough. The leader's links got their verdicts before the link between its followers, so it passed leadership on, which took 6 s. That link now counts from its first slow ping.

**Failed attempt.** A longer timeout for the barrier alone repaired logins and no wake. The request's 1 s was blamed, but the proposal was never appended.

**Rejected.** A longer fixed lease delays every election by as much, since followers refuse to vote during it.

**Cost.** Four pings a second to each other controller. At a round trip of 1 s, a lost leader is replaced after about 4 s instead of 0.8 s. A login takes up to two round trips, and a wake about five.

**Test.** `leadership_does_not_pass_to_a_follower_whose_links_are_turning_as_slow`, `leader_that_is_far_from_its_majority_wakes_a_database`, `clock_slows_down_only_if_every_majority_is_far` and `change_of_the_rate_does_not_step_the_clock`.
