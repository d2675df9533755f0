# A slow link between controllers stopped failovers and logins

**Found by** an independent tester of the fleet (a model).

**Symptom.** With a round trip of 360 ms to its majority, the leader never marked a silent compute node as down. At 560 ms it refused every login.

**Cause.** It had a quorum only while its last acknowledged heartbeat was under 500 ms old. That age reaches two round trips, and each round without a quorum resets all silences.

**Fix.** The limit is three times the shorter of the last two round trips, between 0.5 and 5 s. That repairs the failover.

Logins and wakes had [a further cause](slow-link-stops-wakes.md).

**Cost.** On a slow link, a leader notices later that it is cut off. Its commands and reads still need a majority.

**Test.** `leader_that_is_far_from_its_majority_fails_a_silent_writer_over`, and `only_a_lasting_latency_raises_the_quorum_timeout`.
