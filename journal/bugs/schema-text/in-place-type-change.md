# A change of type in place corrupted tables and indexes

**Found by** an independent tester of schema changes (a model).

**Symptom.** Widening the `integer` key of a `WITHOUT ROWID` table made SQLite read the table from another index's pages.
Other changes left an index on a virtual column stale, changed a column's affinity, or changed the value that old rows
read from an added column's default.

**Cause.** `ALTER COLUMN ... TYPE` chose between an edit of the text and a rebuild by the two PostgreSQL types alone.
SQLite derives more from the text: affinities, and the numbers of automatic indexes, which select their root pages.

**Fix.** `has_same_storage` compares the old and the new definition, and any difference in storage rebuilds the table.
Independently, every statement that edits a table's text ends with a query (`ddl/verification.rs`) that compares what
SQLite now derives (columns, keys, indexes, triggers, foreign keys) with the state before and with the intention.
The same search found that a check whose translation changes was not validated again, and that the type `"numeric"` in
quotes got numeric affinity, because SQLite keeps only the first quoted word. A default with `'now'` or a local time
now keeps its value.

**Cost.** Two more catalog queries for each edited table.

**Tests.** `a_change_of_type_keeps_the_stored_rows` and `the_final_check_detects_each_planted_difference` in the suite `sql`.
