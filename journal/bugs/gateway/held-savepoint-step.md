# A timeout during a handoff rolled back a transaction at `ROLLBACK TO`

**Found by** an independent tester with a history checker (a model).

**Symptom.** If a timeout or a cancel met a held `ROLLBACK TO` or `RELEASE`, the statement succeeded with a warning and the next
one got `40001`.

**Cause.** The router failed the held request and left the transaction open. Drivers ignore errors of such steps, so the session
treated any as the loss of the block.

**Fix.** A request of only savepoint and cursor-closing steps is not interrupted while it is held, and the writer gets neither a
timeout nor a cancel for it. If a longer request is interrupted before such steps, the session runs them alone and gives the error
to the next step.

**Rejected.** Reporting `57014` for the step: a driver that ignores it would take the tag `ROLLBACK` of its `COMMIT` for success.

**Cost.** Such a step can wait 14 s for a writer in spite of a cancel.

**Tests.** `timeout_of_held_savepoint_and_cursor_steps_keeps_the_transaction`,
`canceled_savepoint_step_waits_for_a_frozen_writer_but_not_for_a_silent_one`.
