# A transaction read sizes and sequence values of commits that were not durable

**Found by** an independent tester (a model), who [held the acceptors' syncs](../../measurements/stored-data-check.md).

**Symptom.** While another session's `setval('q', 5000)` awaited its sync, `BEGIN; SELECT last_value FROM q` returned 5000, which a failover could take back.
`pg_sequences`, `sqlite_sequence`, `pg_database_size` and `pg_relation_size` did the same.

**Cause.** A reply skips the commits that changed nothing in its read set. The commit index has neither the marks of sequences nor page counts.

**Fix.** A statement that reads `sqlite_sequence`, or whose built-in function runs a query, waits for the whole log.

**Left.** A generated rowid can skip the rowids of such a commit. That shows only as a gap.

**Test.** `reply_waits_for_each_commit_that_changes_it` in the suite `engine`.
