# A routine's statements shared one snapshot

**Symptom.** Under `READ COMMITTED`, a loop that polled for another session's commit, or for an advisory lock, never ended.

**Cause.** Nested statements use their caller's connection, which reads one version of the pages.

**Fix.** Before each statement of a volatile routine, the connection moves to the head if no tree of a running statement has changed.
Its cursors then stay valid, which a comparison of their pages confirms. Otherwise the routine keeps its snapshot, as if it had run
before those commits. If it sleeps or polls there, its statement restarts, and the eighth time gets `0A000`.
A loop on `clock_timestamp()` counts as a sleep after 100 reads with no table between them. One read cannot, since triggers store that time.

**Rejected.** Only restarting never ends a loop that waits for a change since its own first read. A second connection for queries
would let a later write miss the row that a query has just seen.

**Test.** `routine_snapshots` in the suite `engine`, and `routine_statement_sees_a_concurrent_commit` in `main_job`.
