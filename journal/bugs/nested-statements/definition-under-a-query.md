# A function's schema change failed under a query

**Found by** a developer (a model).

**Symptom.** `SELECT add_column(), (SELECT count(*) FROM notes)` got `57014`. `SELECT drop_table(name) FROM names` gets `55006`.

**Cause.** After a schema change, SQLite lets a running statement open no table. It also destroys no tree while another statement is reading.

**Fix.** At such a change, a query without `FROM` starts again as [two statements](../cursors-and-table-locks/calls-for-unfetched-rows.md), of which the first has its subqueries.

**Test.** `function_adds_a_column_in_a_query_with_a_subquery`.

**Cost.** One restart.

**Still open.** The `DROP TABLE` (`known_issue_function_drops_a_table_for_each_row_of_a_query`). It needs a patch that destroys a tree which no running statement or page snapshot uses, and was not attempted.
