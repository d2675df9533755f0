# Two small differences in locks

Found by an independent tester of clients (a model). The last release has both.

| Symptom | Cause | Fix | Cost |
| --- | --- | --- | --- |
| After a malformed `COPY` line, the failed transaction kept its locks until `ROLLBACK` | The writer never heard of an error that the gateway raised | The gateway sends a step that fails, except for a cancel | One request for such an error |
| `FOR UPDATE SKIP LOCKED` returned a row that another session shared, beside a `FOR SHARE` clause on the same table | All clauses of a statement share one list of rows | The statement gets `55P03` if it would select such a row. A first version refused any in the list, and a tester (a model) found that this broke self-joins | An error where PostgreSQL skips the row |

**Tests.** `fetch_from_a_missing_cursor_releases_the_locks_of_its_transaction` in `tests/drivers/locking_cursors.rs`, and
`exclusive_clause_returns_no_row_that_only_a_shared_one_has_locked` in `crates/engine/tests/engine/lock_coverage.rs`.
