# A cascade removed the row that `ON DELETE RESTRICT` should have protected

**Found by** a review of the manual's documented differences (a model).

**Cause.** SQLite runs a row's foreign key actions from the newest key to the oldest, each with all its consequences.

**Fix.** PostgreSQL runs cascades breadth first. So a `DELETE` follows each path of cascades to a `RESTRICT` key before it deletes anything,
and fails for a child that no shorter path removes. It does so only if an equally long or longer path reaches that child's table.
A patch to SQLite also checks a row's `RESTRICT` keys before its other actions, which covers updates and the rows that a trigger deletes.
The first fix checked only the keys to the statement's own table, and missed a cascade through the child's other parent.

**Rejected.** Comparing all deleted parents and children would fail the common deletion of a tenant whose items restrict its categories, which PostgreSQL allows.

**Cost.** Translating a `DELETE` scans `sqlite_schema` once more, and such a `DELETE` reads those paths twice. For paths of equal length PostgreSQL's
result depends on the age of the keys, which is not stored, so Tenure fails.

**Left.** `NO ACTION` is checked at the statement's end. Checking it like `RESTRICT` would fail every tie, including those that PostgreSQL allows.
Paths of over 10 keys, cascades of updates and a trigger's `DELETE` keep SQLite's order between different parents.

**Tests.** `restrictions.rs` and `cases/restrictions.sql` in the suite `postgres` compare with PostgreSQL, including the expected results of
the three `restrict_applies_*` tests in the suite `sql`. The generator failed on 3 of its first 70 seeds before the fix, and on none of 2,000 after it.
