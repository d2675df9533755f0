# A routine's cursor locked all its rows when it opened

Found by an independent tester of writes (a model).

**Symptom.** A function that took one job with `FOR UPDATE SKIP LOCKED` left none for other workers. A loop got rows that its own body had deleted, so a merge of duplicates deleted every copy.

**Cause.** `OPEN` and `FOR` run their query to its end, which locked every row. No fetch checked them again.

**Fix.** The query still runs at once, but its clause only collects keys (`request/nested/cursors.rs`). Each fetch omits a row that the statement has since written, and
locks any other. A row that has changed since the query restarts the statement. A function's loop over a query fetches 10 rows and then 50, as in PostgreSQL.

With a limit, a subquery or a volatile output, which rows pass decides the others, so a fetch that should omit a row gets `0A000`. Such a query first locked at once.
It now does that only with `SKIP LOCKED` or several clauses: under the other policies every row passes, or the statement restarts.

That caused a regression, which an independent tester of operations (a model) found: a function above the clause ran at `OPEN`, before the lock, so two sessions booked one seat.
Such a query locks at once again if it makes any call at its `OPEN` (`call_above_a_locking_clause_follows_its_lock`).

**Rejected.** Suspending the SQLite statement between fetches: it would have to survive exception blocks, schema changes and new snapshots of its routine.

**Tests.** `routine_cursors`.

**Cost.** About 100 bytes for each row. A loop can now restart in its middle. In page writes, the rest of the statement reports each entry that it writes.

**Still open.** A query that locks at once also locks rows that are never fetched (`known_issue_routine_skips_and_locks_only_fetched_rows_within_a_limit`). Deferring its locks would restart the whole statement
whenever another worker takes one of its rows first, which is the normal case in a job queue.

**Failed attempt.** `OPEN` released its row locks after the query, each fetch took its own, and a row that another worker had taken restarted the statement once, with the locks at `OPEN`. That passed the test.
But with two workers of 20 jobs of 50 ms each, the second took the first one's next row, and the first repeated all its jobs so far: 1.87 s instead of 1.05 s. PostgreSQL repeats none. That is the usual use of such a cursor, so it was not kept.
