# After a lost writer, postgres.js returned the previous query's rows

**Found by** an independent tester of clients (a model).

**Symptom.** A writer was lost after the last fetch of a cursor outside a block. postgres.js 3 then gave each query on that connection the rows of the one
before it, and pg-cursor's `read()` never returned.

**Cause.** The gateway answered the cursor's `Sync` with `40001` and kept the connection. postgres.js sends another `Sync` for any error of a cursor, and the
surplus `ReadyForQuery` completes its next query. pg-cursor ignores the error. These are also defects of the drivers, but a crash of PostgreSQL closes the connection.

**Fix.** If such a transaction has neither written nor requested a lock, its `Sync` succeeds with a warning, since its rows have passed the output gate. If it has, the session
closes with `57P02`, after `08007` if it may have committed. The first version also let a locking query succeed, which hid that its locks had ended early.

**Not chosen.** Ignoring the surplus `Sync`, which cannot be told from an intended one. Closing the session after a query too, which no lost state justifies.

**Second report.** The first fix covered only `40001` and `08007`, and a replaced gateway forgot that a cursor was open. So a `lock_timeout` or
`statement_timeout` in that commit, or a replacement, still shifted the rows. The rule now holds for every error, and the session's image has both flags.

**Cost.** That session, also for a conflict or a deferred foreign key, where PostgreSQL keeps it.

**Tests.** `sync_after_a_lost_cursor_succeeds_or_closes_the_session` and `sync_after_a_cursor_reports_no_error_in_an_open_session` in the gateway's
`outcomes`, and `cursor_outside_a_block_is_remembered` in `tests/replacement`.
