# An index on a stored function failed on a large table

**Symptom.** Outside a transaction block, `CREATE INDEX ON t (f(s))` failed with `0A000` once the table exceeded 1 MiB.

**Cause.** The concurrent build reads on its own connection, which had no routine runner. Its catch-up rounds also left the
task pointing at the connection that writes the tree, so functions looked up routines and types there.

**Fix.** Both reads serve routine calls on the reading connection. Nothing protects a function from `CREATE OR REPLACE` until its
index exists, so any schema change restarts such a build.

**Tests.** `index_that_calls_a_function_is_built_beside_writes`, `replaced_function_restarts_the_build`.
