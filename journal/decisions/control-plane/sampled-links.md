# Ping the links in use, and a sample of the rest

## Problem

Every node pinged every node that it may call, five times a second, and each probe listed those nodes and all gateways. So the cost of
one node grew with their count. 203 idle nodes used 9.1 cores, and 303 never came up on 8.

## Options

| Option | Result |
| --- | --- |
| Ping less often | Still quadratic, and every verdict comes later. Not built |
| Gossip with random pings, as in SWIM | It finds dead nodes, which the leader's probes already do. A verdict on one link needs several samples of that link. Not built |
| The leader derives the links in use from the catalog | The catalog does not know which gateway has sessions on which writer. Not built |
| A node pings any address that it has sent to | The first design. A node that restarts at another address answers the leader and not its old address, which is exactly the evidence for a cut. Dead nodes would also be pinged as long as anything redials them |
| A node reports what it uses, and the leader adds that to its plan | Adds two rounds to a verdict, and a busy cluster has full-sized plans again |
| **A node pings what it uses, if the leader's directory has it** | Chosen |

A connection sets a flag when it dials or sends. The directory and the list of gateways are sent only until the node reports their revision.

Idle links matter too: a failover must know whether the other node is better. So each node pings three nodes of each role, in different zones, and a
link that is halfway to a verdict adds all links of its kind at both ends. A partition between zones therefore costs all pairs while it lasts.
A dead zone costs nothing, because silence that the leader sees too makes no link suspect. Clusters with at most 16 callees, and those at cluster version 4, ping all pairs.

## Numbers

Release builds as processes on one 32-core machine that was also compiling, with 20 light writers; one run each. 40% compute nodes, 25% acceptors, 15% page servers, 20% gateways.

| Nodes | 53 | 103 | 203 | 303 |
| --- | --- | --- | --- | --- |
| 48f26e56: cores | 1.04 | 2.90 | 9.14 | not run |
| Samples at 5 pings/s: cores | 0.76 | 1.18 | 1.91 | 2.67 |
| Samples at a third of that rate: cores | 0.65 | 1.01 | 1.64 | 2.18 |
| 48f26e56: the leader sends, MB/s | 0.49 | 1.77 | 7.53 | not run |
| Now | 0.16 | 0.27 | 0.54 | 0.81 |

An idle node wakes 50 to 100 times a second, for about 100 µs each. Halving the rate of samples and of pings to the leader took 303 nodes from 2.25 to 2.10 cores (one run each, at load averages of 51 and 75).
So the target of 2 is missed by 5%. Starting a node's round when the leader's probe arrives, and omitting keepalives between pings, are the untried leads.

## Cost

A fault of one idle link outside the samples is found when that link is first used, a second later than before.
