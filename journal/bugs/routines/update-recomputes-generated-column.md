# An update of another column corrupted the index of a stored generated column

**Found by** an independent tester of the operator's tools (a model), who followed the changelog's repair steps.

**Symptom.** A stored generated column called a function whose result had changed: by another `TimeZone`, a renamed label or an upgrade. An `UPDATE` of another column stored the new result and left the old one in the index, so `UNIQUE` admitted a duplicate.

**Cause.** SQLite computes every generated column in an `UPDATE`, and maintains an index only if an operand is assigned.

**Wrong guess.** The [first fix](../schema-text/replaced-function-changes-rows.md) refused a replacement of the function, as if nothing else could change its result.

**Fix.** The patch `407-kept-generated-columns` reads such a column from the row, as PostgreSQL does.

**Test.** `write_computes_a_stored_column_only_if_it_assigns_an_operand`.

**Cost.** None: an `UPDATE` makes fewer calls.
