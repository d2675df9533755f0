# A refused controller replacement disabled the leader

**Found by** an independent tester of the fixes to node identity (a model). It was a regression from those fixes, and never released.

**Symptom.** An operator started a replacement for a controller that still ran. Raft refused it, but the running member then
refused every node, also while it led.

**Cause.** The replacement registered without Raft. The member learned that its id had a successor, and dropped all connections but Raft's.

**Fix.** A controller registers only once the restart rules let Raft start. A successor in the catalog no longer makes a controller
refuse connections, since Raft decides which process is the member.

**Cost.** A restarted controller that waits for a peer keeps its previous registration meanwhile.

**Test.** `controller_that_raft_refuses_does_not_register` in `tests/recovery/node_identity.rs`. The second rule has no test of its own.
