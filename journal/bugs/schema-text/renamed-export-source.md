# A check moved to another column after an export's columns were renamed in SQLite

**Found by** an independent tester of the operator's tools (a model).

**Cause.** SQLite's rename skips comments, so the source in the marker kept the old name, and a later change of type translated it again.

**Fix.** The import compares each table's names with the exported ones, and removes every source that has a changed name.
Such an expression then counts as legacy. A view, trigger or index that SQLite only renamed used to keep its substitutes, and so
lost the scale of `numeric`; it now gets its original text with the new names (`keys_and_views_keep_their_meaning`).

**Test.** `a_check_stays_on_a_column_that_sqlite_has_renamed` in the suite `storage`.
