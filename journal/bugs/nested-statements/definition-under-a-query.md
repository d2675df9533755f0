# A function's schema change failed under a query

**Found by** a developer (a model).

**Symptom.** `SELECT add_column(), (SELECT count(*) FROM notes)` got `57014`. `SELECT drop_table(name) FROM names` gets `55006`.

**Cause.** After a schema change, SQLite lets a running statement open no table. It also destroys no tree while another statement is reading.

**Fix.** At such a change, a query without `FROM` starts again as [two statements](../cursors-and-table-locks/calls-for-unfetched-rows.md), of which the first has its subqueries.

**Test.** `function_adds_a_column_in_a_query_with_a_subquery`.

**Cost.** One restart.

**The `DROP TABLE`.** `475-drop-under-query.patch` destroys a tree unless the program of a running statement can open it. PostgreSQL refuses that case too. A page snapshot already
fails a later read of a destroyed tree. The tests are in `nested_drops`.

A `STABLE` function in the same select list then returned the dropped table's rows, as an independent tester of operations (a model) found. It belongs to the inner query, which is complete before the first drop.
A query with rows and such a function gets `55006` again. PostgreSQL runs it unless that function then reads the dropped table, so this stays open
(`known_issue_function_drops_a_table_beside_a_stable_function_that_does_not_read_it`). A fix needs those calls to alternate with the drops.

**Any later read.** `CASE WHEN add_column() THEN (SELECT ...) END` cannot be divided, and got `57014` once [its subquery stayed under its guard](../volatile-calls/guarded-subquery.md).
So did the second term of a `UNION ALL`, on fdb380dc too. Two earlier fixes had only moved subqueries before the calls. `488-expired-queries.patch` removes the cause: an expired query
still opens each tree that no definition has written since its page snapshot, and gets `55006` for any other, as in PostgreSQL. `DROP COLUMN` had failed under any query, and now does
only under one that uses its table. The tests are `subquery_under_a_volatile_guard_follows_a_schema_change` and `function_cannot_rewrite_a_table_of_its_query`.
