# `IN` over an indexed legacy column copied the whole table (partly fixed)

**Found by** an independent tester of recent fixes (a model), before a release.

**Symptom.** `at IN (SELECT at FROM events)` on an imported table took 5 s for 500,000 rows and failed with `53200` for 2.5 million.
The previous release searched the index.

**Cause.** The [fix for legacy forms](bug-legacy-stored-forms.md) expanded each row of the subquery into its forms, so SQLite could not use the index as the set.

**Fix.** If the subquery is a whole indexed column, each form of the left operand is searched for in that index.
A left operand with its own index keeps the expansion, except in `NOT IN`, because otherwise its table would be scanned.

**Cost.** Up to 9 index searches for each row. Like `=`, they miss a timestamp in a form that SQLite's functions do not produce, such as one with an offset.
A partial index on the left operand does not serve such a condition.

**Left.** `IN` still copies the rows in every form if the subquery has other clauses, or the left operand is indexed or a column of a view or subquery.
Grouping and `DISTINCT` still sort. `ALTER COLUMN ... TYPE` removes these costs.

**Tests.** `in_searches_the_index_of_a_legacy_column` and `known_issue_queries_on_an_indexed_legacy_column_copy_no_rows` in the suite `sql`.
