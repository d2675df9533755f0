# The text of a comment ran as a statement after `ARRAY[['a]']]`

**Found by** an independent tester of SQL (a model).

**Symptom.** In `SELECT ARRAY[['a]']] -- it's; DELETE FROM t`, the deletion ran. `ARRAY[[[1]]]` and `a[b[1]]` got `42601` in a view, a default, a cursor or `PREPARE`.

**Cause.** The lexer read an inner `[` as the start of SQLite's quoted name, up to the next `]`. Only the parser of queries corrected that.

**Fix.** The lexer makes it a symbol where it starts a row of an array or directly follows an operand, and the name would contain a bracket, a quote or `$`.

**Cost.** Such a name needs a space after a keyword like `JOIN`, as it already did in a query.

**Test.** `splits_statements` in the suite `sql`, and `tests/postgres/cases/arrays.sql`.
