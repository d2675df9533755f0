# Controllers that were all far apart passed leadership on, and a wake was refused

**How it showed.** With a round trip of 1.1 s between all controllers, a login to a stopped database sometimes got `57P03`. In most runs that passed, leadership moved
about 9 s after the links had slowed down. A transfer takes 6-10 s at that distance, so a wake that had not been committed by then missed its 15 s.

**Causes.**

- A probe's round trip plus one round was about the 1.2 s after which a node is `down`, so followers went down and up. Nobody pings a peer that is down. The link between
  the followers then had no report, and looked better than the leader's.
- The leader probes itself through its advertised address, and counted that link in its own majority.
- A caller whose direct attempt to the leader had failed once tried only relays from then on. In 2 of 24 runs on an overloaded machine, a stop never finished.

**Fix.** A controller gets one round trip more before it is `down`. For 5 s after its return, a missing report does not speak for its links. The leader's link to itself does
not count. A caller tries the direct path again once every relay has failed.

**Result.** In 12 simultaneous runs on six cores, leadership never moved, and the wake began 6.2-9.3 s after the stop. A login is refused after 13.5 s.

**Wrong guess.** That a wake has too many sequential round trips. A login has two read barriers, and each takes up to two round trips because Raft keeps one request in flight for each follower.
The wake adds one or two. That fits. Pipelined appends, and a wake beside the second barrier, would shorten it and were not built.

**Tests.** `link_faults` in the planner's scripts, `leader_search`, and `links::leader_that_is_far_from_its_majority_wakes_a_database`.
