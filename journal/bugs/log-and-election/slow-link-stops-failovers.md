# A slow link between controllers stopped failovers and logins

**Found by** an independent tester of the fleet (a model).

**Symptom.** With a round trip of 360 ms to its majority, the leader never marked a silent compute node as down. At 560 ms it refused every login.

**Cause.** It had a quorum only while its last acknowledged heartbeat was under 500 ms old. That age reaches two round trips, and each round without a quorum resets all silences.

**Fix.** The limit is three times the shorter of the last two round trips, between 0.5 and 5 s. That repairs the failover.

**Still open.** Logins and wakes fail from a round trip of about 450 ms. The read barrier gives up after Raft's lease of 450 ms, and each retry needs a new round trip.
Giving it the same adaptive limit let logins pass at 500 ms, but no wake finished in 14 s, so that was undone. Probably a barrier of two round trips exceeds the
1 s in which the leader must answer a node. `known_issue_leader_that_is_far_from_its_majority_wakes_a_database` shows it.

**Cost.** On a slow link, a leader notices later that it is cut off. Its commands and reads still need a majority.

**Test.** `leader_that_is_far_from_its_majority_fails_a_silent_writer_over`, and `only_a_lasting_latency_raises_the_quorum_timeout`.
