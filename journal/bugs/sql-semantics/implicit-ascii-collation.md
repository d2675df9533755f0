# Names and parameters lacked the `"C"` collation

**Found by** an independent tester of SQL (a model).

**Symptom.** `lower(relname)` and `relname ILIKE` applied Unicode's case. A function's `upper(word)` did so for an argument under `COLLATE "C"`.

**Cause.** In PostgreSQL the type `name` has that collation, and a call passes that of its arguments to the body. Tenure had neither rule.

**Fix.** In a statement, a `name` from the catalog or from a function has the collation.

**Cost.** `CREATE TABLE AS` gives such a column `COLLATE "C"`, as in PostgreSQL.

**Failed attempt.** Testing the operand's type had no effect, because a coercion to `text` replaces it. The column or the call still has it, but a literal does not.

**Open in 92af5969.** A literal, a table's column and a stored definition: `name_has_the_c_collation_outside_the_catalog`. Another translation would no longer match the indexes that earlier releases stored.

A routine's parameters: `parameter_has_the_collation_of_its_argument`. No fix was tried. A body is translated once for all calls, so it needs a second translation and a new stored form of a call.
A refusal would hit each call on a `"C"` column, although nearly all of those are right.

**Test.** `tests/postgres/cases/ascii_collation.sql`.

**Closed after 92af5969.** An expression remembers that it was a `name`. A call adds a suffix to its routine's id if its arguments have the collation and the body can depend on that,
and the interpreter keeps separate plans for such calls. Views and triggers are migrated. Tests: the last two cases of `tests/postgres/cases/ascii_collation.sql`.
