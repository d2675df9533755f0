# `DROP SCHEMA ... CASCADE` moved a table's values to other columns

**Found by** an independent tester of schema changes (a model).

**Symptom.** A table outside the schema had a column of its type and a default that called its function. After the drop, the column
was back in the definition but not in the rows. With a unique key, foreign keys to the table vanished instead.

**Cause.** A statement is translated before any of it runs. The step that removes a function's calls started from the stored text, and so
undid the step before it. A rebuild also marked its table as dropped, and created again the triggers and indexes that an earlier step had dropped.

**Fix.** `PendingSchema` has the definitions and the drops so far, and every step reads from it. The final verification had compared SQLite's
columns with that same outdated definition. It now also derives their number from the old table and the counted additions and drops.

**Test.** `tests/postgres/cases/compound_changes.sql`, and `compound_changes_alter_only_what_they_name`, which compares seeded schemas with PostgreSQL.
That also showed that an index on `s.f(x)` was named after `expr`.

**Cost.** None.
