# A view with `(table).*` could not be restored after a rename

**Found by** a developer (a model).

**Symptom.** After the rename of a column of that table, the view's text was marked as not restorable.

**Cause.** The resolver did not report that `*`, so no edit could keep the name of the result column.

**Fix.** The `*` is spelled out as fields before the rename.

**Test.** `dumped_view_with_all_fields_of_a_whole_row_follows_a_rename`.

**Cost.** None.
