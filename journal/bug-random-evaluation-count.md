# A random value was drawn too rarely or too often

**Found by** an independent tester of SQL (a model).

**Symptom.** `FROM a, b WHERE random() < 0.5` drew once for each row of `a`, and `random() < indexed_column` once in all. A `LATERAL`
subquery with `gen_random_uuid()`, or a `WITH` query on a view that has it, gave one row several ids.

**Cause.** SQLite's planner places a condition in the outermost loop that has its columns, and uses any expression as an index bound. It
may put a later table outside a `LATERAL` subquery. The translator materialized a volatile `WITH` query, but did not look into views.

**Fix.** Three patches to SQLite's planner. The first design wrapped the conditions in the translator. It was dropped, because stored
views and triggers would have kept the bug.

**Cost.** A condition such as `id = floor(random() * 10)` scans the table, as in PostgreSQL. A subquery around the call draws once.

**Test.** The second case of `tests/postgres/cases/rare_forms.sql`.
