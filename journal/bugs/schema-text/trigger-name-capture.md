# An added column captured a name in a trigger

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** After `ADD COLUMN`, a correlated subquery read the new column, and the trigger's `DELETE` removed every row.

**Cause.** An earlier fix translates a trigger's source again after each schema change, and resolved its names against the new columns.
No rename was needed. A replaced view, a table that was created again and a `NATURAL` join had the same effect.

**Fix.** `CREATE TRIGGER` records the columns of each relation that it uses, and only `*` finds any other. If a table returns without a column
that the source names, or a temp table hides it, the trigger keeps its previous text.

**Cost.** A trigger's marker lists those columns.

**Tests.** `a_new_column_captures_no_name_of_a_trigger` and `the_name_of_a_missing_column_does_not_bind_to_an_outer_query` in the suite `sql`.
The generator of `schema_changes_exports_and_imports_keep_the_data` now renames and adds columns around a correlated subquery, and fails without the fix.
