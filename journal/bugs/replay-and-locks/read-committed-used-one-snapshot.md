# READ COMMITTED used one snapshot

**Symptom.** A loop that polled a row inside a `READ COMMITTED` transaction never saw it change, and a table that had been committed meanwhile did not exist.

**Cause.** Every transaction was serializable. Its writes were pages derived from one snapshot, so it could not take another without running them again.

**Fix.** [Write buffers](../../decisions/transactions/write-buffers.md) can be merged with any snapshot, so each statement takes the head.

**Test.** `predicate_sees_later_commits_only_under_read_committed` in the engine's `isolation` tests.
