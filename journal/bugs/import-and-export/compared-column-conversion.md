# An import converted a column, but not what its definitions compare it with

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A trigger that matched an upper-case `uuid` column with a `text` column deleted live rows after the import. Views with `LIKE` or an alias lost theirs.
The opposite also happened: `price / 3` in a translated view made the import fail.

**Cause.** The check looked only for a string near the column's own name.

**Fix.** Each comparison's operands are traced through aliases, views, subqueries and calls to constants and columns. The file's own values then decide: an expression
is evaluated on each value before and after its conversion, and another column is searched for the old form. Translated definitions expect the stored form, and are skipped.

**Rejected.** Refusing every use of a converted column would refuse `date(created_at)` and every join of two `uuid` columns. Running the views before and after covers no trigger.

**Cost.** One scan for each distinct expression on a converted column. A file is also refused if the other column is empty, or if the column is combined with another before the comparison.
Sorting and grouping are not judged, since the stored forms give them the type's meaning.

**Test.** `import_changes_no_result_of_a_view_or_trigger` compares 80 files with SQLite, and `import_accepts_the_comparisons_that_it_does_not_change` has the near misses.
