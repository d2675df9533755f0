# asyncpg swapped the fields of a type that had an earlier type's OID

**Found by** an independent tester of clients (a model).

**Symptom.** A connection used a composite type, rolled its creation back, and created one with other fields. asyncpg then read and
stored values with the first type's fields. A temp table's row type did the same after a `DROP`.

**Cause.** An OID followed from the database's state alone: from a stored counter, which a rollback resets, or from the object's
position in `sqlite_schema`.

**Fix.** A writer remembers the first OID that none of its transactions has used. If a definition would start below it, the writer
stores the provisional OIDs and raises the counter. A temp table or view gets its OID from a counter of the writer, and keeps it in the
rowid of its row in `temp.sqlite_schema`. Each writer starts that counter at another point of its 11 million values.

The next writer learns that floor [from the log](oid-reused-by-next-writer.md).

**Failed attempts.** A temp table's OID as a hash of its definition: `ALTER TABLE` would change the OID, which temp routines store for
their parameters. A random start for the temp counter: two databases with the same history then gave different replies, which a test compares.
Rejected: a fixed gap for each writer in the main counter, which a database that wakes often would exhaust.

**Cost.** Two counting scans of `sqlite_schema` for each definition, and one update of the stored catalog after a rollback. If a session moves to
a writer of an earlier release, its temp relations get OIDs by position again.

**Tests.** `crates/engine/tests/engine/oids.rs`, and those around `next_writer_skips_the_oid_of_a_type_that_was_rolled_back`.
