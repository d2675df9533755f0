# A table named like a PRAGMA function blocked schema changes

**Found by** an independent tester (a model).

**Symptom.** With a table `pragma_table_info`, `CREATE FUNCTION` and even its own `DROP TABLE` failed.

**Cause.** SQLite prefers a table to the function of the same name, also in the engine's own queries.

**Fix.** Those queries write `builtin.pragma_...`. No database has that name, so SQLite finds only the function.

**Cost.** None.

**Tests.** `table_named_like_a_pragma_function_blocks_no_schema_change`, `no_table_hides_a_pragma_function_from_the_engine`.
