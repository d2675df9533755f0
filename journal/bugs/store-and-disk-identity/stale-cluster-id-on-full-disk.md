# A full disk left the empty catalog's id on an acceptor

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** An acceptor without logs joined the empty controllers, and its disk was full during the restore. At its next start it refused its own
cluster, and advised erasing its logs.

**Cause.** A failed write of `cluster.id` was ignored, on the assumption that the file is then absent. It still had the previous id.

**Fix.** The acceptor removes the file if it cannot replace it, which needs no space. Its next registration writes the file.

**Cost.** That next start cannot be [trusted](../../../docs/operations.md#trusting-a-disk) until it has caught up, like any start without the file.

**Test.** `acceptor_that_cannot_write_its_cluster_id_in_a_restore_can_restart` in `tests/recovery/failed_restores.rs`.
