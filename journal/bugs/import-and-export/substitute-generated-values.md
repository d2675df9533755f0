# An import kept SQLite's values of stored generated columns

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A column with `lower(email)` kept a non-ASCII capital, so its unique key admitted a duplicate.

**Cause.** The import restored the expression, and computed nothing again.

**Fix.** It updates the rows whose stored value differs from the expression. It assigns the operands, because SQLite otherwise skips the column's indexes.

**Cost.** A written export with such a column is always converted in a copy. Rows that become duplicates make the import fail.

**Test.** `import_recomputes_a_generated_column`, `every_type_in_every_kind_of_table_comes_back`.
