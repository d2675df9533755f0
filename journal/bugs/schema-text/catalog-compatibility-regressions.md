# Three regressions of the fixes for ORMs

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** `ALTER TABLE` renamed a sequence instead of the temp table that hid it. The catalog dropped `::numeric(3,1)` from a default. A subquery named `pg_settings` got `0A000`.

**Cause.** The checks compared only a name or a type's OID.

**Fix.** A temp relation comes first, a cast with a modifier is shown as written, and the resolver records when it reads the catalog's `pg_settings`.

**Tests.** `a_temp_table_hides_a_sequence_from_a_rename`, `the_catalog_keeps_the_modifier_of_a_cast_in_a_default` and `a_subquery_can_be_named_pg_settings`, in the suite `sql`.
