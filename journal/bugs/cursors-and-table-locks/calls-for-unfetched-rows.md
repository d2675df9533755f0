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

**Still open.** In a transaction, the first fetch makes all calls if one is in a filter, a subquery or a set operation, is beside a `STABLE` one in one expression, or the query has `OFFSET` or `DISTINCT`
(`known_issue_cursor_calls_a_function_in_its_filter_only_for_fetched_rows`).
A routine's own cursor makes all calls at its `OPEN` (`known_issue_cursor_of_a_routine_makes_calls_only_for_fetched_rows`).
