# A function wrote for rows that were never fetched

**Found by** an independent tester of clients (a model).

**Symptom.** asyncpg's `fetchval` of `SELECT claim_coupon(id) FROM coupons` returned one coupon and claimed all five. A cursor did the same, even without a fetch.

**Cause.** A query with a volatile call ran as one write, to its end, and its portal kept the rows.

**Fix.** An autocommit query stops at its row limit, since no fetch can follow. In a transaction, the translator divides the query (`resolve/fetched_calls.rs`).
One statement reads the tables once. The other makes the calls of the select list, and each fetch runs it as a write of its own for its rows (`request/pending_rows.rs`).
So a fetch can wait, restart and be rolled back, and its functions get a new snapshot while the rows keep the cursor's.

**Rejected.** Suspending the SQLite statement, or running it again with recorded results. Under `READ COMMITTED` the query needs its old snapshot and a function that
has waited for a row a new one, and a connection has only one. A cursor that works today would then get `40001`.

**Tests.** `fetched_rows`, which fetches each query in parts of three sizes, with five events between them and in three kinds of transaction.

**Cost.** A second translation of such a query, and one write for each fetch. Its cursor postpones a handoff until its last row or its end.

## Other clauses, and the cursors of routines

The first fix covered only the select list of a client's query. A call in a filter, a subquery or a set operation, one under `OFFSET`, and any in a routine's cursor or loop still wrote for all rows.

**Fix.** The second statement can now be a chain of projections and filters, and a `UNION ALL` of those. Each row of its input still gives at most one row, so a fetch passes it
as many rows as it lacks, until it has enough. A routine's cursor uses the same two statements (`interpreter/cursor_calls.rs`).

Any other query runs to its end, and records the last row for which a call wrote or notified (`transaction/unfetched_writes.rs`). The commit, or the statement of the routine, gets `0A000` unless the fetches
have requested that row. So a forgotten shape fails closed, and a cursor that is fetched to its end or writes nothing is never refused. Where SQLite completes a table that PostgreSQL computes on demand, all rows count.

**Wrong guesses.** `DISTINCT`, `UNION` and `EXCEPT` were listed as wrong, but PostgreSQL 15 also makes all their calls before the first row. An aggregate seemed to be such a case, but above a sort PostgreSQL
makes its calls one group at a time.

**Regressions.** An independent tester of the fix (a model) found two needless errors. The inner query of a select list counted as a completed table although it is streamed, so
`SELECT id, (SELECT f(1)) FROM t ORDER BY id` was refused. And the input resolved a name of type `text` that a `CASE` guarded. By reading: an autocommit query with an untyped column still made calls beyond its row limit,
to choose that type.

**A missed shape.** An independent tester of the core (a model) found that SQLite's window reads its input ahead, so one fetch of `row_number() OVER ()` or `rank() OVER ()` committed the writes of later rows.
Unsorted windows that PostgreSQL computes on demand now count as a completed table.

**Rejected.** Dividing a filter under a `LIMIT`: the input would read the whole table for `LIMIT 1`, and never end for an unbounded recursion. Refusing at `CLOSE`: a `ROLLBACK TO` could then keep the writes.

**Tests.** `unfetched_writes`, whose expected calls come from PostgreSQL 15. They failed or were known issues before.

**Cost.** A routine's loop with a volatile call has a second translation, and holds up to 16 MiB of input. With a call in the filter and an `ORDER BY` that an index serves, the calls follow that index,
although PostgreSQL sorts a small table and then makes them all. Unfetched writes postpone a handoff, and so does a cursor of a newly divided shape until its last row, even if its calls only read.

**Still open.** The refusal (`known_issue_cursor_with_a_call_under_a_limit_commits_its_fetched_rows`).
An undivided query also calls `nextval` and `setval` for all rows, which no refusal could undo (`known_issue_undivided_cursor_changes_a_sequence_only_for_fetched_rows`).

**Failed attempt.** The division under a `LIMIT` was then built: the input carries the limit as it does an offset, and the fetches stop there. That commits the fetched rows, and gives a declared cursor its snapshot.
But the input no longer stops at the limit, and every function is volatile by default. With a function that only reads, a loop with `LIMIT 3` over 300,000 rows took 37 to 64 ms instead of 3 to 12 (a debug build on a busy host).
A serializable transaction with such a cursor got `40001` for another's insert far beyond its rows, where it had committed. `setval` directly in the filter was still not divided, nor were joins and subqueries. It was not kept.

**Later.** The open wrong answer is now [an error](guards-for-late-and-early-cursors.md).
