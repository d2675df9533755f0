# A later action's identity numbered the existing rows

**Found by** an independent tester of clients (a model), with PostgreSQL's regression tests.

**Symptom.** `ADD n int NOT NULL, ALTER n ADD GENERATED ...` succeeded on a table with rows, where PostgreSQL gives `23502`.

**Cause.** The rebuild took the column for one that was added with its identity.

**Fix.** The second action fails if the table has a row and the first gave the column no value.

**Cost.** None.

**Test.** `tests/postgres/cases/key_changes.sql`.
