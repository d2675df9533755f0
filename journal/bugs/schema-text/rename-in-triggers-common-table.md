# A rename failed under a trigger whose common table reads the written table

**Found by** a review of an earlier fix (by a model).

**Symptom.** `RENAME COLUMN` got `42000`.

**Cause.** SQLite resolves a common table by itself during a rename, and had already freed the tables of the trigger's statement.

**Fix.** Patch 025 keeps them, as the outermost scope.

**Test.** `a_rename_reaches_a_common_table_that_reads_a_triggers_target`.

**Cost.** None.
