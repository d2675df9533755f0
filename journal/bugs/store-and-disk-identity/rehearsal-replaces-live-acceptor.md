# A rehearsal on the live store marked a live acceptor as replaced

**Found by** an independent tester of the restore fixes (a model).

**Symptom.** The live cluster's next restore refused a current acceptor that had once changed its address.

**Cause.** The rehearsal appended its own acceptor's address to the [store's record](restore-counts-restarted-replaced-acceptor.md).

**Fix.** At first, a rehearsal continued the record only for an acceptor with logs. Now the next restore
[ignores all of its records](rehearsal-outlasts-restore.md).

**Test.** `rehearsal_on_the_live_store_replaces_no_acceptor` in `tests/recovery`.
