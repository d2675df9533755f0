# A busy gateway stayed on its relay, and a drain ignored it

**Found by** an independent tester of the fleet (a model), as a regression of [the relay for gateways](cut-gateway-moves-pinned-writer.md). No release had it.

**Symptom.** Minutes after a cut had healed, a drained compute node without databases was stopped. The sessions of a writer on another node got `40001` and `08007`.

**Cause.** The gateway left its relay only at a moment without any request or transaction, which overlapping transactions never allow, and only for the direct link. A drain did not count relayed connections.

**Fix.** Once the plan names the direct link or another relay, the gateway holds new requests outside transactions for up to 0.5 s, and reconnects when no request is running. It retries after 2 s, and at
doubling intervals up to 30 s. A request whose `statement_timeout` is within 2 s of the hold's end is not held. A draining node's `database_count` is not 0 while it relays a gateway.

Open transactions move to the new connection. `ReplaceLink` precedes its `Attach`, and makes the writer forget the old link without a rollback. The gateway keeps the old connection open until the `Attach` is answered,
so no acknowledgement on the old one is needed, and a failed connection attempt loses nothing.

**Failed attempt.** The first version still waited for the end of any handoff. The cut itself requests one, which a pin postpones, so a draining relay was never replaced.

**Cost.** That delay, for the databases of one connection, and one message in cluster version 6. Before that version the gateway waits for its transactions to end. An idle timeout that expires during the reconnection gives `40001` instead of `25P03`.
A crash of the relay still fails the open transactions. The simulator does not model the reconnection.

**Still open.** A gateway stays on its relay while statements of over 0.5 s, or requests with such short timeouts, always overlap. The relay's drain then waits, as it does while no other node can relay.
A reply in flight would have to move between connections, and nothing numbers its parts.

**Test.** `gateway_with_an_open_transaction_leaves_its_relay`, `busy_gateway_leaves_its_relay_before_the_drain_ends`, `gateway_replaces_a_draining_relay_during_the_cut`, `transaction_continues_on_a_link_that_replaces_its_own`
and the router's `reconnection` scripts. `known_issue_gateway_with_a_running_statement_leaves_its_relay` shows the remaining wait.
