# A change of another column overwrote stored generated values

**Found by** an independent tester of data and upgrades (a model).

**Symptom.** fdb380dc had replaced the function of a stored generated column. After the upgrade, `ALTER COLUMN ... TYPE` of another column stored the new results.

**Cause.** A rebuild inserted the rows into a table with the same definition, so SQLite computed the column. The [fix for `UPDATE`](../routines/update-recomputes-generated-column.md) did not cover that.

**Fix.** The copy has an ordinary column there, which SQLite stores in the same way, and gets the real definition afterwards. A type change of the column converts its stored
values, as in PostgreSQL. `USING`, which had been ignored, would now store values that the expression never had, so it gets `0A000`. PostgreSQL refuses it too.

**Tests.** `schema_change_keeps_the_values_of_a_stored_column` and `type_change_reaches_a_stored_column_through_a_virtual_one`.

**Cost.** None. A column that reads another generated column, which only SQLite permits, is still computed after a type change.
