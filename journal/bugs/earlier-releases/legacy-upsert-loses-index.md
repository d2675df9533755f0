# A legacy trigger that only copied a column cost it its index

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** A 50 ms query exceeded 3 s, and a view of deaca46 got `0A000`.

**Cause.** The classifier did not know `excluded`, and took a scalar subquery after a comma for a derived table.

**Fix.** `excluded` denotes the target's table, and a comma counts only in a `FROM` clause.

**Tests.** `triggers_and_views_that_keep_the_stored_form_keep_the_index`, in the suite `sql`.
