# A cursor or portal was empty after a failed or skipped first fetch

**Found by** an independent tester of clients (a model).

**Symptom.** After `FETCH` failed under a savepoint, or an `Execute` was skipped in a failed pipeline, the next one returned
no rows and no error.

**Cause.** The portal was marked as started before its step ran, and an error did not undo that. A started portal without a
cursor counted as finished.

**Fix.** The batch records each advance of a portal. If the step fails, the portal gives `55000` from then on; if it is
skipped, the portal is bound again.

**Tests.** `portal_whose_execution_was_skipped_keeps_its_rows`, and `tests/postgres/cases/session_objects.sql`.

**A write's timeout failed a cursor,** as a later tester (a model) noticed. A write first opens each unfetched cursor. If that waited for a lock
and timed out, the cursor gave `55000` after `ROLLBACK TO`, although its client had never fetched. Such a step returns no row and the write is
skipped, so after `55P03`, `57014` or `40P01` the portal is now bound again. Any other error still fails it, or it would fail every later write too.
The cost is that the next write waits for the cursor's rows again. The test is `unfetched_cursor_survives_a_write_that_times_out` in
`tests/drivers/locking_cursors.rs`.
