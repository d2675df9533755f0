# `IN` over an indexed legacy column copied the whole table

**Found by** an independent tester of recent fixes (a model), before a release.

**Symptom.** `at IN (SELECT at FROM events)` on an imported table took 5 s for 500,000 rows and failed with `53200` for 2.5 million.
The previous release searched the index.

**Cause.** The [fix for legacy forms](legacy-stored-forms.md) expanded each row of the subquery into its forms, so SQLite could not use the index as the set.

**Fix.** A column that has only stored forms, as after an import, gets the previous release's plans for `IN`, joins, grouping and `DISTINCT`.
If it has other forms and the subquery is the whole indexed column, each form of the left operand is searched for in that index.

**Cost.** The scan that the other entry describes. With other forms, up to 10 index searches for each row.

**Tests.** `in_searches_the_index_of_a_legacy_column` and `queries_on_an_indexed_legacy_column_copy_no_rows` in the suite `sql`.
