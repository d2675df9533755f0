# `ACCESS SHARE` did not protect its table, and made `pg_dump` block writers

Found by an independent tester of ordinary use (a model).

**Symptom.** Another session could truncate, alter or drop a table that was locked in that mode. A large write, or any transaction's write under `lock`, waited
for a running `pg_dump`, and the reverse.

**Cause.** A schema change took `EXCLUSIVE` on its tables, and only beside another writer. Every table lock also took a share of the database.

**Fix.** `ACCESS SHARE` takes no share of the database. `TRUNCATE` takes `ACCESS EXCLUSIVE`, as does each statement for the tables that it has dropped or redefined.
A read-only transaction with a fixed snapshot takes no `ACCESS SHARE` at all.

**Rejected.** A real lock for `pg_dump`. A migration is exclusive from its first change, so while a later statement waited for the dump, all writers would stop. The
dump does not need it, because its snapshot includes the schema. Locking every table that a definition writes would have included the stored catalog.

**Tests.** `access_share_locks`.

**Cost.** A schema change reads `sqlite_schema` once more, which was not measured. It now waits for a holder, as in PostgreSQL. Unlike there, `LOCK TABLE` does not wait for a dump.
A `TRUNCATE` counts as a [change under `ACCESS EXCLUSIVE`](reader-overwrites-exclusive-change.md).
