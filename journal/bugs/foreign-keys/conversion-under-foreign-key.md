# A legacy column with other forms could not be converted under a foreign key

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** `ALTER COLUMN ... TYPE` failed with `23503`, on the parent and on the child.

**Cause.** SQLite matches a key by its form, and the statement converted only one end.

**Fix.** It first copies each linked table with that column in its stored form. The column stays legacy, and the copy runs no trigger or action.

It does so only if all have one type. At first it skipped a `text` child and so orphaned it, which a tester found before a release.

**Cost.** All those tables must fit one transaction. A view, trigger or legacy check on a linked column fails the statement with `0A000`, since it could tell the forms apart.

**Test.** `columns_with_other_forms_can_be_converted_under_a_foreign_key` in the suite `sql`.
