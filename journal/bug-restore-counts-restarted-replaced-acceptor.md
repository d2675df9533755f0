# A restore counts a replaced acceptor that has restarted (open)

**Found by** an independent tester of the last fixes (a model).

**Symptom.** An acceptor was replaced under its id after a backup, and its old machine returned before the restore. The restore
counted the old disk instead of the replacement, and lost a commit whose other copy was gone.

**Cause.** Only the running process knows that it has a successor, and the restored catalog probes the backup's address.

**Fix.** None was attempted, for lack of time.

**Test.** `known_issue_restore_ignores_a_replaced_acceptor_that_has_restarted` in `tests/recovery/node_identity.rs`.
