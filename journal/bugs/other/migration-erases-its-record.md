# A migration that cleared every table ran again

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A file looped over `pg_tables` to empty or drop them. Repeating `db migrate` applied it again, and deleted the rows written in between.

**Cause.** The command inserted its record before the file's statements, which removed it with all earlier ones.

**Fix.** If its own record is gone after the statements, the same transaction creates the table again and puts every record back.

**Cost.** Four more round trips for each database.

**Test.** `a_migration_that_clears_every_table_keeps_the_records`.
