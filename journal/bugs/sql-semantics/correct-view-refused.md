# A correct view was refused as translated incorrectly

**Found by** an independent tester of the fixes (a model). No release had it.

**Symptom.** Each read failed with `0A000`, even for a new view, if its source named another table or function under the default `search_path` or after a later change of the schema.

**Cause.** The search for incorrect translations translated the source of every view again with the current objects. A first repair compared only the relations.

**Fix.** New views have revision 2, and only those with revision 1 are searched. Such a view is left alone unless the new translation also calls the same routines. The forms that depend on a column's collation are no longer compared. Cost: an incorrect view whose source names other objects by now is not detected.

**Test.** `mistranslations.rs` in the suite `sql`.
