# ALTER TABLE ignored options of a column with a sequence

**Found by** an independent tester of schema changes (a model).

**Symptom.** A serial column refused NULL after `DROP NOT NULL`. The existing rows of an added identity got values above its maximum.

**Cause.** Every change of the table set `NOT NULL` again, and the rows were numbered without the sequence's bounds.

**Fix.** A serial column gets `NOT NULL` only with its counter. The rows' values cycle, or fail with `2200H`. `DROP NOT NULL` on an identity gets `42601`, as in PostgreSQL.

**Test.** `alter_table_applies_options_to_a_column_with_a_sequence`.

**Cost.** Those two errors.
