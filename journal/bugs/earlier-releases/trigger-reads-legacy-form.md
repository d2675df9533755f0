# `OLD` and `NEW` held a legacy column's text instead of its value

**Found by** an independent tester of upgrades (a model).

**Symptom.** A trigger function's guard let a deletion through, and a `uuid` differed from itself.

**Cause.** SQLite passes the stored row to the function.

**Fix.** Both rows are converted before the call. A value that the function returns unchanged gets its old form back, since foreign keys match by form.

**Test.** `every_reader_gets_the_value_of_another_form` and `trigger_that_changes_another_column_keeps_the_form`.

**Cost.** A check of the form for each legacy column of each event.
