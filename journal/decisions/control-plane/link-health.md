# Judging health by links

Superseded in the choice of links by [sampled links](sampled-links.md).

## Problem

A node was healthy if it answered the leader. Requests use other links, so a handoff could complete to a
node that no gateway reached, a writer 400 ms from its acceptors stayed there, and a gateway that had lost
only the leader refused logins. One handoff froze for 705 ms to reach a distant candidate. Each fault needs
a reaction, but no single node's view may move the fleet, and a busy host must not look like a slow link.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What to measure | Pings on their own connection to the peer's port, less both ends' scheduling delay | Request latency includes locks, syncs and large records. `TCP_INFO` ends at a proxy, and an idle link has no samples |
| Who decides | The leader, from the reports in its probes' answers | The writer, as before: it cannot know whether another node is better, or that a gateway misses it |
| What is slow | Absolute grades, compared between nodes | A multiple of the fleet's median makes 1 ms slow on a fast network |
| A node loses only the leader | Another controller relays both ways | Passing leadership on fails once two nodes lose different controllers |
| A gateway loses only the writer's node | Handoff, then failover | Relaying sessions adds a second path to lease expiry and to the ordering of requests |
| Where to check a candidate | When the writer asks for its term, from fresh round trips | A check at placement alone misses a link that fails during the preparation |

Deciding in the leader has a price. On four cores, old and new builds alternately, a writer that was cut off
from its acceptors was replaced after 1,249 / 1,277 / 1,248 ms before, and 1,636 / 1,446 / 1,607 ms now. The
15 idle nodes of `tenure up` use 13% of a core instead of 6%.

## What went wrong

| Guess | What showed it wrong | Now |
| --- | --- | --- |
| The recent peak of timer lateness covers a busy host | Slow links at a load average of 128 on 32 cores: a ping waits for a CPU several times | A multiple of the mean lateness counts too |
| The leader can tell a node which path to use | Cuts of outgoing connections only, and lossy links | A node pings the followers itself |
| A peer is alive if the leader has counted no silence | A leader that resumed from a pause took crashed peers for cut links, in 7 of 60,000 seeds | Its pause discards that evidence for every node |
| A report describes the present | A node that resumed reported the silence from before its pause, in 3 of 100,000 seeds | Both ends must have answered the leader for the whole silence |
| 1 s of silence is a cut | With 10% loss on real machines, retransmissions last longer, which would turn a handoff into a failover | 2.5 s on a link that is already slow |
| That covers packet loss | In 1 of 31,000 link-matrix seeds, one ping lost two packets each way before the link counted as slow, and a client got `08007`. Backoff makes one connection's silence a single sample. Extending the 2.5 s to any link with one slow sample would miss the first ping, and delay real cuts | A silent ping is repeated on new connections after 300, 400, 500 and 600 ms, and any answer ends the silence: 0 of 31,000. A cut is found as early as before |
| A handoff off a slow node can prepare as usual | With 400 ms on a whole machine, preparing took 7.3 s and recovery 14.4 s | No early page copy over a degraded link, and a constant lag counts as caught up: 7.7 s |
| Any gateway's suspicion means a stuck request | A long statement through a healthy gateway failed over a pinned writer, because an unused gateway was cut off | Only a gateway behind the cut counts |

[Another entry](../../measurements/earlier-measurements.md#faulty-links) has the current times.
