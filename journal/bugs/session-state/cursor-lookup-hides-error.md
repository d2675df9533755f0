# psycopg raised `42P01` in place of a cursor's error

**Found by** an independent tester of clients (a model).

**Symptom.** If the query of Django's `iterator()` failed outside a transaction, even with `40001`, the application got `42P01` for `pg_cursors`.

**Cause.** After a failed `DECLARE`, psycopg looks the cursor up in that view before closing it, and the catalog lacks the view.

**Fix.** The gateway, which alone knows the portals, answers exactly that query. Any other use of the view still gets `42P01`.

**Test.** `psycopg_can_look_up_a_cursor_before_closing_it` in `tests/drivers/cursors.rs`.
