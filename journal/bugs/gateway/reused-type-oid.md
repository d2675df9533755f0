# asyncpg swapped the fields of a type that had an earlier type's OID

**Found by** an independent tester of clients (a model).

**Symptom.** A connection used a composite type, rolled its creation back, and created one with other fields. asyncpg then read and
stored values with the first type's fields. A temp table's row type did the same after a `DROP`.

**Cause.** An OID follows from the database's state alone: from a stored counter, which a rollback resets, or from the object's
position in `sqlite_schema`.

**Fix, in part.** A writer remembers the counter's highest value, and returns to it after each update of the stored catalog. That covers
`CREATE TYPE` and `CREATE DOMAIN` on one writer. Three cases stay open: the next writer, the row type of a table (a plain `CREATE TABLE`
does not use the counter), and that of a temp table.

**Failed attempt.** A temp table's OID as a hash of its definition. `ALTER TABLE` would then change the OID, which temp routines store for
their parameters, so calls that work today would break. A full fix needs an OID in each definition, and a durable floor like that of sequences.

**Cost.** One lookup for each update of the catalog.

**Tests.** `type_does_not_get_the_oid_of_one_that_was_rolled_back`, and three `known_issue_` tests beside it.
