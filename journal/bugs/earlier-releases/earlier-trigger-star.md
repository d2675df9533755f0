# A trigger of deaca46 with `SELECT *` stored NULL in added columns

**Found by** an independent tester of the SQL fixes (a model).

**Cause.** deaca46 stored only the expansion of `*`, which equals the text for an explicit list. So the trigger cannot be translated again.

**Fix.** `ADD COLUMN` fails if such a trigger selects every column of the table. A statement fails if its trigger copies the leading columns of
one table to those of another, and both have the same next column.

**Cost.** A trigger with an explicit list of that shape can be refused too, until it is created again. A tester's history table with its own `created_at` blocked every
update that way. So the source's column must now be marked as added, or the order of `sqlite_schema` must allow that its table was copied after the trigger's creation.
`VACUUM` erases that order.

**Different names.** deaca46 marks an added column, so the trigger is also refused if both tables have gained equally many. Copying a table removes those
marks. The stored schema then equals that of a common explicit list, so no rule can refuse only the `*`. Both are refused if the remaining columns have the same types and
defaults, since an error is better than an archive that loses a column. A default that reads the clock is exempt, and that case is left.

**No exact fix is possible.** deaca46 stores the same text for `*` and for the explicit list, so replacing one with the other in any history leaves the same database.
On its binary, a `*` followed by two added `DEFAULT now()` columns and `VACUUM` gave the same `sqlite_schema`, with the same rowids, as tables that had those columns from
the start and a trigger that omits them on purpose. The first fix refused both, which blocked that ordinary trigger.

**Decision.** Where the schema suggests a `*`, the trigger fails, since a false error is repaired by creating it again and a lost column is not. Elsewhere the stored list is the definition.
On the databases of both histories above, the binaries of deaca46 and 48f26e56 showed `INSERT INTO "archive" ("a", "b")` in `pg_get_triggerdef`, and gave the third column its default. So does this build.

**Tests.** `an_earlier_releases_*` in the suite `sql`.
