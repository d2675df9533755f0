# A leader that accepted no connection stayed leader

With only the connections to the leader cut, as by a firewall rule on its port, no database woke or failed over. Its own
connections carried its Raft heartbeats, so no follower started an election.

The followers did report their links to it as cut. But `poll_successor` graded a controller only by the links that it
opens. It now takes the worse of both directions, for the leader and for each alternative.

Test: `leader_that_accepts_no_connection_passes_leadership_on` in `tests/faults/links.rs`.
