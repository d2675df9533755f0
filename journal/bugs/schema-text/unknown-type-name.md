# An unknown type name changed stored values

**Found by** an independent tester of applications (a model).

**Symptom.** `ALTER COLUMN ... TYPE txet`, or a domain outside the `search_path`, turned `'01234'` into 1234. `nchar(3)` checked no length.

**Cause.** A name that PostgreSQL lacks followed SQLite's rule, which derives an affinity from any part of any name. So `print_code` was an integer, also in a cast.

**Fix.** A new column or a cast accepts only a list of the words that schemas for SQLite use, and otherwise gets `42704`. Refusing only the names
without a type was rejected, since it leaves `print_code`. `nchar` is `char`, and multiranges are refused. `TYPE any` converts no value. Stored and imported definitions keep SQLite's rule.

**Test.** `tests/postgres/cases/compound_changes.sql`. `a_change_of_type_keeps_the_stored_rows` used the name `string`, and now uses `any`.

**Cost.** `string`, `number` and other names that gave a column no type are refused in new definitions.
