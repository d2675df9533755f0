# A joined subquery repeated its volatile calls

**Found by** a developer's comparison with PostgreSQL (a model).

**Symptom.** `SELECT n FROM users, (SELECT nextval('s') n FROM tasks) s` took new values for each user. `random()` and writing functions ran again likewise.

**Cause.** SQLite makes such a subquery a co-routine before it orders the join. As an inner loop, that runs again for each outer row.

**Fix.** The planner scans it only inside loops of at most one row, or through an automatic index.

**Rejected.** Materializing it would make all calls in spite of a limit, and also if the other table has no row.

**Cost.** Such a join can get another plan.

**Test.** `tests/postgres/call_order.txt`.
