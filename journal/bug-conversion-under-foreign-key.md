# A legacy column with other forms cannot be converted under a foreign key

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** `ALTER COLUMN ... TYPE` fails with `23503`, on the parent and on the child.

**Cause.** SQLite matches keys by their form, and the statement converts only one side.

**Fix.** None was tried. The statement changes nothing, and works once the key is dropped.

**Tests.** `known_issue_columns_with_other_forms_can_be_converted_under_a_foreign_key`, in the suite `sql`.
