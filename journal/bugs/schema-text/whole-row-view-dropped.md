# `DROP COLUMN ... CASCADE` dropped a view of the whole row

**Found by** an independent tester of schema changes (a model).

**Symptom.** A view with `to_json(task)` vanished, and blocked the drop without `CASCADE`. PostgreSQL keeps it.

**Cause.** The stored text lists every column in the whole row, so each counted as a use.

**Fix.** The column is removed from those lists if the view has no other use of it.

**Cost.** The view is still a dependent if it reads a field by position or calls a set-returning function, or if the `ALTER TABLE` has several actions.

**Test.** `view_of_a_whole_row_survives_a_dropped_column` and `tests/postgres/cases/rare_writes.sql`.
