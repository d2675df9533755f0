# `DROP COLUMN ... CASCADE` dropped a view of the whole row

**Found by** an independent tester of schema changes (a model).

**Symptom.** A view with `to_json(task)` vanished, and blocked the drop without `CASCADE`. PostgreSQL keeps it.

**Cause.** The stored text lists every column in the whole row, so each counted as a use.

**Fix.** The column is removed from those lists if the view has no other use of it. The statement's later actions start from the edited text.
`DROP a, ADD b` had also left `b` out of a whole row.

A read of another field, as in `(task).id`, is renumbered. `DROP TYPE ... CASCADE` had the same mistake, because a whole row's header names the type of each column.

**Still open.** The text does not show the origin of a row that comes from a subquery or a function. If the view reads a later field of one, the drop gets `0A000`, and a field at the column's own position counts as a use: `known_issue_view_with_a_field_of_a_row_from_a_subquery_survives_a_dropped_column`.

**Test.** `view_of_a_whole_row_survives_a_dropped_column`, `view_with_a_field_of_a_whole_row_survives_a_dropped_column`, `whole_row_follows_each_action_of_a_statement` and the last case of `tests/postgres/cases/whole_rows.sql`.
