# A cursor or portal was empty after a failed or skipped first fetch

**Found by** an independent tester of clients (a model).

**Symptom.** After `FETCH` failed under a savepoint, or an `Execute` was skipped in a failed pipeline, the next one returned
no rows and no error.

**Cause.** The portal was marked as started before its step ran, and an error did not undo that. A started portal without a
cursor counted as finished.

**Fix.** The batch records each advance of a portal. If the step fails, the portal gives `55000` from then on; if it is
skipped, the portal is bound again.

**Tests.** `portal_whose_execution_was_skipped_keeps_its_rows`, and `tests/postgres/cases/session_objects.sql`.

**Open.** A write first opens each unfetched cursor. If that waits for a lock and times out, the cursor counts as failed, as a later tester (a model)
noticed. The last release loses it too, with `34000`. No fix was attempted (`known_issue_unfetched_cursor_survives_a_write_that_times_out`).
