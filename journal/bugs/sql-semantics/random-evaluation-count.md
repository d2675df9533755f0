# A random value was drawn too rarely or too often

**Found by** an independent tester of SQL (a model).

**Symptom.** `FROM a, b WHERE random() < 0.5` drew once for each row of `a`, and `random() < indexed_column` once in all. A `LATERAL`
subquery with `gen_random_uuid()`, or a `WITH` query on a view that has it, gave one row several ids.

**Cause.** SQLite's planner places a condition in the outermost loop that has its columns, and uses any expression as an index bound. It
may put a later table outside a `LATERAL` subquery. The translator materialized a volatile `WITH` query, but did not look into views.

**Fix.** Patches to SQLite's planner. The first design wrapped the conditions in the translator. It was dropped, because stored
views and triggers would have kept the bug.

A tester of the fix (a model) found that it also changed SQLite's own `random()`, so an imported view that picks one row by
`id = abs(random()) % n` returned none or several. The patches now match only the translated form. That tester also found one more
case, an `EXISTS` that SQLite turns into a join.

**Cost.** A condition such as `id = floor(random() * 10)` scans the table, as in PostgreSQL. A subquery around the call draws once.

**Test.** The second case of `tests/postgres/cases/rare_forms.sql`, and `imported_views_keep_their_sqlite_meaning`.
