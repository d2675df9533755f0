# REPEATABLE READ committed an orphan under a deferred key

**Found by** an independent tester (a model): once in [24,156 transactions on foreign keys](../../measurements/stored-data-check.md).

**Symptom.** A transaction took its snapshot, another committed a child, and the first deleted that child's parent and committed.

**Cause.** The delete's lock showed the newer child, so the statement ran again at the head. It succeeded there because its check was deferred.
The check then ran at the original snapshot, which lacks the child. Before 028d926b such an attempt always failed.

**Fix.** An attempt at the head that removes a key with a newer child fails with `40001` while a deferred check is pending. PostgreSQL gives `23503` at `COMMIT`.

**Test.** `a_child_that_is_newer_than_the_snapshot_protects_its_parent_under_a_deferred_key` in the suite `engine`.
