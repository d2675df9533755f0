# A new `BEFORE INSERT` trigger outdated a trigger in SQLite's syntax

**Found by** an independent tester of the core (a model).

**Symptom.** The earlier trigger's `INSERT` got `23502` for a key that the function would fill. On temp tables every write got `55000`. After a `DROP TRIGGER`, a NULL key got a generated id.

**Cause.** An `INSERT` checks its key at once unless the table has such a function. Stored triggers were not translated again when that changed, and a translation for `ALTER TABLE` never saw the function.

**Fix.** The pending schema records these functions. Each schema change ends by translating the triggers of every table that got its first one or lost its last.

**Cost.** One more query of the schema for each table when a trigger is translated again.

**Test.** `trigger_in_sqlite_syntax_follows_the_insert_function_of_its_target` in the suite `engine`.
