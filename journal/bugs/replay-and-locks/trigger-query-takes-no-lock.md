# A trigger's query took no lock on its statement's table

- **Found by:** a developer of the locks (a model), by reading.
- **Symptom:** Another session deleted a row on which a trigger's check had relied, without waiting.
- **Cause:** SQLite's authorizer reports `new.x` and a column of a query alike. So a trigger's reads of a table were
  ignored if the statement scanned that table, or else every trigger would have locked its whole table.
- **Fix:** A patch to SQLite reports each table in the `FROM` of a trigger's query.
- **Cost:** Transactions that fire such a trigger lock its whole table, as was documented. A tester measured 370 commits in 3 s
  instead of 2,345, for eight clients on different rows whose trigger reads its own row by key. That form is now exempt.
- **The reverse mistake,** from the same tester: `new.x` in an `INSERT` trigger's `SELECT` locked the whole table. It no longer counts as a read
  (`trigger_that_validates_an_inserted_row_locks_no_table`).
- **Missed at first:** A `SKIP LOCKED` clause on the same table also applied to the trigger's query
  (`triggers_query_locks_a_table_whose_locked_rows_its_statement_skips`).
- **Test:** `triggers_query_locks_a_table_that_its_statement_scans` and `trigger_that_reads_only_its_own_row_locks_no_table` in
  `crates/engine/tests/engine/lock_coverage.rs`.
