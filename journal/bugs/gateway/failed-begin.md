# A write committed after its `BEGIN` had failed

**Found by** an independent tester of clients (a model).

**Symptom.** A session had released its lease, and the wake was slow. pgJDBC sent `BEGIN` and an `INSERT` together, got an error
and rolled back, and the row was stored.

**Cause.** `BEGIN` acquired the lease before it entered the block. Its error (`57014`, `57P03`, `53300` or `40001`) left the
session idle, so the next statement ran in autocommit.

**Fix.** `BEGIN` succeeds, and a block that got no lease starts as a lost one: its statements and its `COMMIT` get the error. A
cancel between the statements of a `Query` no longer hits a `BEGIN`.

**Rejected.** Failing `BEGIN` into a failed block: a driver that sends no `ROLLBACK` after a failed `BEGIN` would keep that block.

**Regression.** The final checker (a model) found that a cancel of such a `BEGIN` ended a statement of a later request. The error `57014` now lasts only until `ReadyForQuery`
(`interrupted_wait_of_begin_fails_no_later_statement`).

**Cost.** The error arrives one statement later.

**Tests.** `block_that_gets_no_lease_runs_no_statement_outside_a_transaction`.
