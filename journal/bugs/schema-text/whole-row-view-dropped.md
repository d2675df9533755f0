# `DROP COLUMN ... CASCADE` dropped a view of the whole row

**Found by** an independent tester of schema changes (a model).

**Symptom.** A view with `to_json(task)` vanished, and blocked the drop without `CASCADE`. PostgreSQL keeps it.

**Cause.** The stored text lists every column in the whole row, so each counted as a use.

**Fix.** The column is removed from those lists if the view has no other use of it. The statement's later actions start from the edited text.
`DROP a, ADD b` had also left `b` out of a whole row.

**Cost.** The view is still a dependent if it reads a field by position or calls a set-returning function.

**Test.** `view_of_a_whole_row_survives_a_dropped_column`, `whole_row_follows_each_action_of_a_statement` and `tests/postgres/cases/rare_writes.sql`.

**Still open.** `known_issue_view_with_a_field_of_a_whole_row_survives_a_dropped_column`.
