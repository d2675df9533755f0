# `information_schema.check_constraints` omitted domains

**Found by** an independent tester of queries (a model).

**Symptom.** A domain's check had no row.

**Cause.** The view joined each constraint to its table.

**Fix.** It reads `pg_constraint` directly.

**Cost.** None.

**Test.** `tests/postgres/cases/rare_writes.sql`.
