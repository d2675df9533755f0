# In a view, `unnest` did not expand composite values

**Found by** an independent tester of queries (a model).

**Symptom.** The name of a field was bound to a column of the outer query, so the view had wrong counts.

**Cause.** A view uses a form of `unnest` that plain SQLite can run, and that has one column.

**Fix.** Composite values use the general form. Cost: plain SQLite cannot read such a view in an export, and one that fdb380dc stored fails with `0A000` until it is created again.

**Test.** `whole_rows.sql` in the suite `postgres`.
