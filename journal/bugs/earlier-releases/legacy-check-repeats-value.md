# A write gave every row of a legacy column the same random value

**Found by** an independent tester of the SQL fixes (a model), before a release.

**Cause.** The checks of legacy `numeric` and JSON values were uncorrelated subqueries, which SQLite evaluates once. So was the lookup of a parent's form.

**Fix.** A statement calls a function. A trigger, which deaca46 must still run, omits the check for a volatile value, and an `UPDATE` omits the lookup.

**Test.** `a_trigger_draws_a_value_for_each_row` in the suite `sql`.
