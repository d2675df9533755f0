# A trigger's `*` stopped following added columns

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** An archiving trigger stored NULL in a column that had been added to both of its tables.

**Cause.** Between the two `ADD COLUMN` statements the source had no translation. A rename then discarded it, and a literal that depends on the
time zone could not be compared with its previous value.

**Fix.** In that state the source is translated with the previous columns, after a statement that raises the translation's error.
A rename or an added column that a trigger with `*` still cannot follow fails with `2BP01`.

**Cost.** The trigger fails between the two statements. It used to run and omit the column.

**Test.** `a_star_follows_columns_that_are_added_in_separate_steps` in the suite `sql`.
