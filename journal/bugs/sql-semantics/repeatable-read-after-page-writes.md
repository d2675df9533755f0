# `REPEATABLE READ` saw newer rows after its own schema change

**Found by** a tester (a model). 92af5969 has it.

**Symptom.** After `CREATE TABLE` or over 8 MiB of writes, a query returned rows that were committed after the snapshot.

**Cause.** Such a transaction writes pages, which it can only do at the newest state. Earlier reads were validated, and later ones were not.

**Fix.** A statement that opens a table which has changed since the snapshot gets `40001`. An `UPDATE`, `DELETE` or upsert counts as a read of
its target, since it can also miss a row. A schema change may read the newest rows, as in PostgreSQL, and a table that it copies stays marked.

**Rejected.** Failing the schema change itself: a migration of a busy table could never commit. Comparing key ranges: page cursors record none.

**Test.** `repeatable_read_shows_no_newer_row_after_it_starts_to_write_pages`.
