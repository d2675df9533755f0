# A table with a stored function and an added column could not be exported

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Every export failed with "a stored function cannot run in this context".

**Cause.** The export stores the added column with an `UPDATE`, for which SQLite computes generated columns and index entries.

**Fix.** That statement changes no value. So it runs under a temporary definition that has the same rows, but no expression and no index.

**Cost.** None. The indexes are no longer rewritten.

**Test.** `table_with_a_stored_function_and_an_added_column_exports`, `every_type_in_every_kind_of_table_comes_back`.
