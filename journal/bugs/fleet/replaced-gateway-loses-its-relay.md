# Replacing a relayed gateway failed its open transactions

**Found by** an independent tester of the fleet (a model), as a regression of [the relay for gateways](cut-gateway-moves-pinned-writer.md). No release had it.

**Symptom.** `node replace` gave `40001` to the transactions that moved late, although no link changed.

**Cause.** The new process had sent no ping, and so reported no silence. The leader took the cut for healed and withdrew the relay for about 1.2 s, and the process left it for the cut link.

**Fix.** A process starts its estimate of a link that the plan names as cut with the silence that continues the verdict. Only an answered ping ends it.

**Rejected.** The leader could wait a second before it ends any cut, which would delay every recovery.

**Cost.** None.

**Test.** `replaced_gateway_keeps_its_relay_and_its_transactions` and `new_process_reports_a_known_cut_until_a_ping_is_answered`.
