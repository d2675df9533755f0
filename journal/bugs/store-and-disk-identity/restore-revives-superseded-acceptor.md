# A restore returned an id to a superseded acceptor

**Found by** an independent tester of the fixes to node identity (a model).

**Symptom.** An acceptor was replaced after a backup, and its old process kept running. The restore counted that process instead
of the replacement, and lost a commit whose other copy was gone.

**Cause.** The restored catalog probes the backup's address, and a superseded process registered again after any probe.

**Fix.** A superseded acceptor ignores probes of another epoch. The replacement registers after its next incarnation check.

A process that never learned of its successor [fails the restore](restore-counts-restarted-replaced-acceptor.md).

**Cost.** If only the superseded process survives, a restore counts it only after its restart.

**Test.** `restore_does_not_return_an_id_to_a_superseded_acceptor` in `tests/recovery/node_identity.rs`.
