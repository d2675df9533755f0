# A catalog query with OR returned no rows

TypeORM found none of its tables. It asks `information_schema.tables` for `(schema = ... AND name = 'a') OR (schema = ... AND name = 'b')`.

**Cause.** SQLite turns each argument of a table-valued function into a condition on a hidden column. `sqlite_tenure_rows` asked it to
omit those tests, and left the columns NULL. But `omit` is only a hint: SQLite ignores it in a plan for `OR`, and after the 16th constraint.

**Fix.** [A patch](../../../crates/engine/patches/320-row-source-arguments.patch) marks the conditions as already tested. Returning the
arguments from the hidden columns would still have failed for NULL and volatile ones.

**Why the tests missed it.** No case had such an `OR`. Running a real application found it, before any release.
[`library.sql`](../../../tests/postgres/cases/library.sql) now has each kind.
