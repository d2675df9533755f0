# A locking cursor returned rows that its transaction had deleted

Found by an independent tester of transactions (a model).

**Symptom.** With a temp table or after a schema change, a `FOR UPDATE` cursor returned the old versions of rows that its own transaction had since written.

**Cause.** The test for a later write ran when a row was produced, which could be long before its fetch. It also examined only the buffer, and not page writes.

**Fix.** The test runs at each fetch, with the keys that the portal now keeps. While a locking cursor is open, page writes log their keys in `PageRowLog`, which
savepoints and exception blocks truncate. A row that cannot be omitted alone, because of a limit or a subquery, gives `0A000`.

**Rejected.** Failing every fetch after a write would refuse a loop that updates each fetched row. The keys of `check_page_entry` include rows that an upsert
or a `BEFORE` trigger only examines.

**Tests.** `buffered_cursors::fetch_omits_exactly_the_rows_that_its_transaction_has_written` (70 combinations), and the three tests after it.

**Cost.** Page writes beside a locking cursor take about 160 bytes for each row, and postpone a handoff. A fetch gets `0A000` after its table was emptied or rewritten.

## Beside a volatile call

**Found by** a developer (a model), in a comparison with PostgreSQL 15.

**Symptom.** `SELECT id, nextval('s') FROM job FOR UPDATE` still returned such rows, as did any query with a volatile function.

**Cause.** Such a query runs as a write, whose portal kept no keys.

**Fix.** It keeps them, for its rows or for the input of its calls. A fetch that reaches a written row gets `0A000`, as in a routine's cursor. Omitting the row would need the calls that PostgreSQL makes for it.

**Test.** `locking_cursor_with_a_volatile_call_returns_no_row_that_its_transaction_has_written`.

**Cost.** That refusal. Such a cursor postpones a handoff until its last row.
