# A cursor beside a temp table failed after a statement without an effect, or failed its commit

**Found by** an independent tester of the core (a model), with generated sequences of statements. fdb380dc had it too.

**Symptom.** After `DROP TABLE IF EXISTS absent`, the first fetch of a `FOR UPDATE` cursor got `XX000`. So did the `COMMIT` of a transaction with temp rows and an unfinished cursor, once any other had committed.

**Cause.** Such a cursor's SQLite statement stays on the session's connection. One that had not started held no read, so the end of the step closed its view. One that the commit closed left a read
in SQLite's open transaction, so the view could not move to the head.

**Fix.** A portal keeps no such statement before its first row. The commit ends the read after it has closed the portals.

That missed a started query without a table, whose function reads one. Each fetch now opens the view again unless a statement holds it.

**Tests.** `cursor_without_a_table_calls_a_function_that_reads_one`, `cursor_on_the_connection_of_its_session_outlasts_a_statement_without_an_effect` and `transaction_with_temp_rows_and_an_open_cursor_commits_after_another`.

**Cost.** None.
