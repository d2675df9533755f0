# A parallel restore fired triggers for the restored rows

**Found by** an independent tester of clients (a model).

**Symptom.** `pg_restore --jobs` created a trigger before its table's `COPY`, so the copy had other rows, and it exited with 0. It also added a foreign key before the parent's key.
A domain that casts to an enum could precede that enum in any restore.

**Cause.** `pg_depend` had only the rows that a serial dump had needed. A parallel restore follows nothing else.

**Fix.** Triggers and constraints depend on their tables, foreign keys on their parents and those indexes, domains on the types in their expressions, and sequences on their schemas.

**Test.** `parallel_restore_has_every_order_of_postgresql` compares the predecessors of each entry with those in PostgreSQL's own dump. It found the sequences.

**Cost.** A few more rows in each load of the catalog.
