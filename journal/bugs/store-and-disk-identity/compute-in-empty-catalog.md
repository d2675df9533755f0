# A node stayed in an empty catalog

**Found by** an independent tester of the cluster fixes (a model).

**Symptom.** All controllers started on empty directories, a compute node restarted, and the controllers' disks returned. If the node's
incarnation in the empty catalog exceeded the real one, it stayed `down`, as in the last release. With equal incarnations it was `up`,
and wakes on it got `57P03`, which was a regression. A gateway and an empty acceptor had the same fault.

**Cause.** Any probe counted as a sign that the registration was current, and the leader does not answer a node of another catalog.
The node then refused the real cluster's calls.

**Fix.** A node that knows no database, and gets no probe of its own cluster, asks for the catalog's id and registers again if that
differs. For such a node this equals a restart. One that has served a database stays, so empty controllers still end no session.

**A related loss, found by reading.** An empty acceptor that moved from the empty catalog to a *restored* one kept its low incarnation.
It then took itself for a process that had seen every term, and voted as if it had lost nothing. It now counts as restarted.

**Rejected.** The leader could tell any node of another cluster to register. That would let new controllers take over a live
cluster's nodes, whose caches know other databases under the same ids.

**Tests.** `nodes_leave_an_empty_catalog_when_the_disks_return` in `tests/recovery/node_identity.rs`. The case of equal incarnations,
and the loss, are in `crates/acceptor/tests/registration.rs`.
