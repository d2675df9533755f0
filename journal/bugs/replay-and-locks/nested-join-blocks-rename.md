# A view with a parenthesized join failed every rename

**Found by** an independent tester of clients (a model), with PostgreSQL's regression scripts.

**Symptom.** After a view or trigger with `a LEFT JOIN (b JOIN c ...)`, `RENAME` and `DROP COLUMN` failed with `42000` on every table.

**Cause.** SQLite resolves all views and triggers again for those, and in that mode gives the columns of a parenthesized join no table names.

**Fix.** Patches keep the names, and trace each such reference to its table, so that a rename also reaches it.

The tester reported three smaller bugs with it. A view of a sequence outlasted the sequence's placeholder and then failed these changes too. It could never be read, and is now refused.
Renaming a column `precision` or `varying` also replaced that keyword in a check's source, which is fixed.

**Left.** SQLite's rename resolves a common table without its enclosing query, so renaming a column that it reads from there fails and changes nothing. No fix was tried.

**Tests.** `renames.rs` in the suite `sql`.
