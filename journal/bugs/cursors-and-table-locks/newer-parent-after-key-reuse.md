# `REPEATABLE READ` referred to a parent that was newer than its snapshot

Found by an independent tester who followed up leads (a model).

**Symptom.** After reusing a freed key or changing the schema, a transaction could insert a child whose parent another had created since its snapshot. PostgreSQL gives `23503`.

**Cause.** Such statements run at the head. The parent's lock was compared only with later deletes.

**Fix.** A parent that a later commit has inserted counts as missing, so the key gives `23503`. One that it has replaced gives `40001`, and one that it has only updated is accepted.
The first fix gave `40001` for all, and left out schema changes.

A schema change moves the whole transaction to the head, since private pages cannot be derived from an old snapshot. It keeps the LSN that it has left until a statement reads or overwrites a table
that differs there. From then on it behaves like a transaction that started later. Refusing the parent even then would fail `INSERT INTO child SELECT id FROM parent`, which succeeds in PostgreSQL.

**Regression.** An independent tester (a model) got `23503` for a parent that the transaction had inserted itself, after `TRUNCATE` or into a reused root page. No parent is hidden in a tree whose pages it has written.

**Tests.** `row_versions::repeatable_read_refuses_a_parent_that_is_newer_than_its_snapshot` and `migration_that_has_read_a_newer_parent_can_refer_to_it`.

**Cost.** One field of cluster version 6. Such a transaction reports each page entry to the engine until it has used a changed table.
