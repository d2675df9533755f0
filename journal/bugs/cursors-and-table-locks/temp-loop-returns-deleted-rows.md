# A locking loop over a temp table returned deleted rows

**Found by** an independent tester of the fixes (a model).

**Symptom.** A routine's `FOR UPDATE` loop over a temp table got rows that its body had deleted. PostgreSQL omits them.

**Cause.** A fetch finds the transaction's later writes in its buffer or its page log, and neither has those of the temp database.

**Fix.** In the query of a routine's cursor, the clause also collects the keys of temp tables, without a lock. The cursor has a tracker of `changed_rows.c` for each such table,
which the preupdate hook fills and an exception block undoes.

**Test.** `loop_over_a_temp_table_omits_its_deleted_rows`.

**Cost.** About 200 bytes for each row of such a loop.

## A client's cursor

**Fix.** The outermost clause of a client's query also collects those keys. While its portal has rows, each write has a tracker, whose keys then join the transaction's `PageRowLog`
(`request/temp_rows.rs`). So no tracker outlives a statement, and a savepoint truncates the entries like those of page writes.

**Tests.** `cursor_over_a_temp_table_omits_its_deleted_rows` (88 combinations; it was a known issue), and the tests after it in `buffered_cursors`.

**Regressions.** An independent tester of the fix (a model) made the node panic with `currval` in such a query. It then runs as a write, whose portal had the keys but no list of their tables
(`cursor_over_a_temp_table_checks_its_rows_if_it_runs_as_a_write`). That list had names, so after a rename the writes to a new table of the same name emptied the cursor
(`cursor_over_a_temp_table_follows_its_rename`). Each key now carries its table's root page.

**Cost.** After a write, such a cursor postpones a handoff until its last row. With a limit, a fetch that should omit a row gets `0A000`.

**Still open.** A query with a volatile call, or with the clause in a subquery (`known_issue_cursor_with_a_volatile_call_omits_the_deleted_rows_of_a_temp_table`). A clause keeps the translator from
[dividing](calls-for-unfetched-rows.md) a query with a call in its filter or with `nextval`, so a partly fetched cursor that is right would get `0A000` at its commit. Whether a statement has such a call is not yet known at a subquery.

**Later.** The open wrong answer is now [an error](guards-for-late-and-early-cursors.md).
