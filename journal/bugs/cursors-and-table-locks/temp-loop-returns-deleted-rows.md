# A locking loop over a temp table returned deleted rows

**Found by** an independent tester of the fixes (a model).

**Symptom.** A routine's `FOR UPDATE` loop over a temp table got rows that its body had deleted. PostgreSQL omits them.

**Cause.** A fetch finds the transaction's later writes in its buffer or its page log, and neither has those of the temp database.

**Fix.** In the query of a routine's cursor, the clause also collects the keys of temp tables, without a lock. The cursor has a tracker of `changed_rows.c` for each such table,
which the preupdate hook fills and an exception block undoes.

**Test.** `loop_over_a_temp_table_omits_its_deleted_rows`.

**Cost.** About 200 bytes for each row of such a loop.

**Still open.** A client's cursor returns such rows too (`known_issue_cursor_over_a_temp_table_omits_its_deleted_rows`). Its tracker would have to outlive the statement, and follow `ROLLBACK TO`
and a handoff of the temp objects. That was not attempted.
