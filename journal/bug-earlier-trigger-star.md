# A trigger of deaca46 with `SELECT *` stored NULL in added columns

**Found by** an independent tester of the SQL fixes (a model).

**Cause.** deaca46 stored only the expansion of `*`, which equals the text for an explicit list. So the trigger cannot be translated again.

**Fix.** `ADD COLUMN` fails if such a trigger selects every column of the table. A statement fails if its trigger copies the leading columns of
one table to those of another, and both have the same next column.

**Cost.** A trigger with an explicit list of that shape is refused too, until it is created again.

**Left.** A column that was added under deaca46 with a different name in each table is not noticed. That text equals a common explicit list, which would be refused too.

**Tests.** `an_earlier_releases_star_refuses_an_added_column` and `an_earlier_releases_star_that_lacks_a_column_is_refused` in the suite `sql`.
