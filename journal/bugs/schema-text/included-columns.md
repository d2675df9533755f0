# A Django migration dropped a unique index with `INCLUDE`

**Found by** an independent tester of clients (a model).

**Symptom.** Removing a field's `db_index` also dropped a covering unique constraint on it, and duplicates were then stored.

**Cause.** The parser discarded the clause. So the catalog showed a one-column index, a dropped column left its index, and generated names lacked those columns.

**Fix.** A marker in the index or key has the names. Renames, drops, generated names and the catalog use them.

**Cost.** deaca46 ignores the marker, and removes it when it rewrites the definition. An existing index must be created again.

**Test.** `cases/included_columns.sql` in the suite `postgres`.
