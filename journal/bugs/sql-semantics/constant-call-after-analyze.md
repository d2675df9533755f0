# Statistics made a comparison with a constant fail

**Found by** an independent tester of SQL (a model).

**Symptom.** After `ANALYZE`, `t >= '2024-02-01'::date` on an indexed column failed with `42804`.

**Cause.** To estimate a row count from its samples, SQLite calls a function of constants while it plans. It first converts every
argument to the index's affinity, so a type code arrived as text. The call's error failed the statement.

**Fix.** A patch to SQLite removes that call. Accepting the code as text would have left other errors, such as one of a call under a
false condition.

**Cost.** Such a range is estimated without the samples, as one with a computed bound is.

**Tests.** `tests/postgres/cases/planner.sql`, and `generated_plans_match`.
