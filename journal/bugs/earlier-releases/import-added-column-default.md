# An import failed or lost values for rows from before `ADD COLUMN`

**Symptom.** With `ADD at timestamp DEFAULT '2024-05-06'` and an index on it, the import failed as "malformed". With `DEFAULT (CAST('2024-05-06 00:00:00' AS text))`, older rows read NULL.

**Cause.** Such a row stores no value, and SQLite reads the current default, or NULL if that calls a function. The import converted the default before the rows.

**Fix.** A table whose default changes first has all rows written again under the original default.

**Failed attempt.** `REINDEX` after the conversion ended the error, but not the NULLs.

**Test.** `an_import_keeps_the_value_of_a_row_that_predates_its_column` in the suite `storage`.
