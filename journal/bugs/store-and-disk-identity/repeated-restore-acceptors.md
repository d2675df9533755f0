# A repeated restore left out acceptors that the backup lacks

**Found by** an independent tester of the storage fixes (a model).

**Symptom.** A restore said that a running acceptor, added after the backup, did not answer. Its repetition succeeded
without that acceptor, and lost acknowledged commits.

**Cause.** During a restore the leader refused `CheckIncarnation`, so the acceptor never registered. Only the leader's
memory knew it, for 2 s. The test of the earlier fix restarted such acceptors, which hid this.

**Fix.** The leader answers the check during a restore. The restore also adds these acceptors to the catalog, and a
repetition requires every acceptor there that the backup lacks. That first fix forgot acceptors that the backup has and
`--acceptors` omits, and all those of an attempt that failed before it had the store. Now each attempt commits the ids of the
acceptors that it sees running, in a catalog field of cluster version 4.

**Cost.** If such an acceptor is lost between two attempts, the operator must run `tenure node remove`.

**Test.** `restore_includes_added_acceptors_without_their_restart` and
`repeated_restore_requires_added_acceptors_until_they_are_removed` in `tests/recovery`, and `tests/recovery/failed_restores.rs`.
