# A gateway that was cut off moved a pinned writer

**Found by** an independent tester of links (a model).

**Symptom.** One gateway's link to the writer's node was cut. The writer moved, although a session of another gateway pinned it. A gateway with more cuts than it may blame on
compute nodes, as after a second cut between zones within ten minutes, refused its clients instead.

**Cause.** No node relayed session connections, so only a move could serve both gateways.

**Fix.** The leader's plan names a compute node that reaches both ends, and the gateway connects through it. A request that is stuck behind such a cut no longer counts toward
a failover or a migrating handoff. The relay pings its target, so a second cut is found too. After the fault, the connection returns to the direct link at a moment without a
request or transaction. The simulator relays these streams too.

**Cost.** One more hop during the cut, and afterwards until [the gateway reconnects](busy-gateway-stays-on-relay.md). If the relay is lost meanwhile, its requests and transactions fail as on any broken connection.
A writer still moves despite a pin if no node can relay, or if the gateway runs an earlier build.

**Test.** `pinned_writer_serves_a_gateway_that_is_cut_off`, `gateway_that_is_cut_off_from_most_compute_nodes_is_relayed`, `pinned_writer_stays_while_any_node_can_relay_its_gateway`, and the simulator's link matrix.
Two tests of the failover now also cut the other compute nodes, since it is otherwise no longer needed.
