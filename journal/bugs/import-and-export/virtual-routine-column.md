# An export with a stored function in a virtual column could not be imported

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The export succeeded, and each import failed.

**Cause.** `quick_check` computes virtual columns.

**Fix.** It still checks all pages, which it does first. The rows of the other tables are then checked one table at a time.

**Cost.** The rows and indexes of such a table are not verified.

**Test.** `export_with_a_stored_function_in_a_virtual_column_imports`.
