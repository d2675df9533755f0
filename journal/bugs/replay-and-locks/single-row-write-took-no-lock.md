# A write of one row took no lock

**Symptom.** Two transactions both got `UPDATE 1` for `UPDATE job SET state = 'running' WHERE id = 7 AND state = 'new'`. `SKIP LOCKED`
returned a row with an uncommitted write.

**Cause.** Such a write locked nothing until its commit, so that increments of a hot row would not queue. A client that acts on a row count
before `COMMIT` relies on that lock.

**Fix.** Every insert and delete of a B-tree entry locks its row and unique keys: [write buffers](../../decisions/transactions/write-buffers.md).

**Test.** `write_evaluates_its_predicate_again_after_a_wait` and `g0_writes_form_no_cycle` in the engine's `isolation` tests.
