# An explicit id moved a serial key's sequence

**Found by** an independent tester who followed up leads (a model).

**Symptom.** An application upserted built-in rows with ids from 1,000,000. A user's row then got 1,000,001, and the next built-in row overwrote it. PostgreSQL gives that row id 1.

**Cause.** A serial key is SQLite's `AUTOINCREMENT` rowid, and had its rule: above every stored and every committed id. The rows that a rebuild copies moved it too.

**Fix.** A plan records which of its targets have a serial or identity key. Such a key ignores explicit ids. If its next id is stored, which is `23505` in PostgreSQL, it continues above the
largest one as before. So no insert fails that succeeded before, and rows that were loaded from 1 without `setval` are followed by the same id.

**Rejected.** PostgreSQL's error, which would break every program that loads rows without `setval`. Skipping only the stored ids, which would fill each gap that a deleted row has left.

**Tests.** `explicit_id_does_not_advance_a_serial_key` and the three that follow it.

**Cost.** An insert below the largest id searches the table once more. After a load without `setval`, an id can be below the loaded ones, and `nextval` can return a stored one, as in PostgreSQL.
