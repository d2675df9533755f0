# A volatile condition ran for all rows before the first output

**Found by** an independent tester of routines (a model).

**Symptom.** `INSERT ... SELECT take_number() FROM orders WHERE has_room()` exceeded the quota.

**Cause.** The calls of a select list move to an outer query, and the inner one, with `WHERE`, is completed first.

**Fix.** The conditions with a side effect move too, with all outputs, so that no output is computed for a rejected row.

**Cost.** The inner query also stores the rows that those conditions reject. The old order remains for a condition on the columns of a join, a sort, a limit, grouping, a window, a locking clause, an output that reads tables, a costly condition after the call, and [expressions that the inner query would compute](late-condition-computes-rejected-row.md).

**Test.** `tests/postgres/cases/rare_writes.sql`.
