# A collation hid a subquery from SQLite's planner

**Found by** two independent testers, of SQL and of data (models).

**Symptom.** `UPDATE p SET price = 0 WHERE price = (SELECT max(price) ...)` overwrote every row. A join on an indexed `OR`
with such a subquery omitted rows, and a `DELETE` with it removed others. `sum(price) > 0 AND false` lost its aggregate.

**Cause.** The translator wraps a `numeric`, `interval`, `jsonb` or `char(n)` operand in `COLLATE`. SQLite's node for that operator does not
inherit the flags that say "contains a subquery" and "contains a call". So the planner updated in one pass, and copied the
subquery into each branch of the `OR`, where it read another branch's cursor.

**Fix.** The engine's build patches SQLite to pass both flags on. A search for the same mistake found that flattening a view
also loses the flag, with integer columns only. So the `OR` optimization now searches the term instead of trusting the flag.

Moving `COLLATE` in the generated text was rejected. Stored triggers have no source to translate again, and it would have missed the view.

**Cost.** A build compiles SQLite twice, and `libsqlite3-sys` is pinned, since a patch that no longer applies fails the build. An
`UPDATE` with such a subquery takes two passes. Stored definitions need no change.

**Tests.** The first three cases of `tests/postgres/cases/planner.sql`, and `generated_plans_match`.
