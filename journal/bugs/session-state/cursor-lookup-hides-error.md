# psycopg raised `42P01` in place of a cursor's error

**Found by** an independent tester of clients (a model).

**Symptom.** If the query of Django's `iterator()` failed outside a transaction, even with `40001`, the application got `42P01` for `pg_cursors`.

**Cause.** After a failed `DECLARE`, psycopg looks the cursor up in that view before closing it, and the catalog lacks the view.

**Fix.** The gateway, which alone knows the portals, first answered exactly that text. It now sends the named portals with a statement's settings, and
the view reads them. A session without one sends nothing, and the list is omitted if the statement does not name the view.

**Test.** `psycopg_can_look_up_a_cursor_before_closing_it` in `tests/drivers/cursors.rs`.
