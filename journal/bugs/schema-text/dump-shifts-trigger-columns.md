# A dumped trigger with a whole row tested another column

**Found by** an independent tester of the fixes (a model).

**Symptom.** After `RENAME COLUMN` and `ADD COLUMN`, `WHEN (OLD.* IS DISTINCT FROM NEW.* AND NEW.is_active)` was shown with the preceding column.

**Cause.** Renames are found by pairing the tokens of the original and the present translation, and only the second had gained the column in its whole rows.

**Fix.** The pairing skips whole rows, which also repairs the triggers that are stored already.

**Test.** `dumped_trigger_with_a_whole_row_keeps_its_columns`.

**Cost.** None.
