# A new trigger blocked every update of a legacy table

**Found by** an independent tester of upgrades (a model).

**Symptom.** With a `WHEN` on a column that has values in another form, each `UPDATE` got `0A000`.

**Cause.** A trigger without a source counted as one of deaca46, and the stub of a trigger that executes a function has none.

**Fix.** Stubs are exempt from that check. Their conditions convert the column.

**Cost.** None.

**Test.** `new_trigger_compares_a_column_with_another_form`.
