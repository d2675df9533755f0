# `COPY FROM` counted the rows that a trigger skipped

**Found by** an independent tester of clients (a model).

**Symptom.** The tag was `COPY 2` although `RAISE(IGNORE)` had skipped one of the two rows.

**Cause.** The gateway counted its input.

**Fix.** The writer returns the number of rows that changed nothing, if there are any, and the gateway subtracts it.

**Not chosen.** Returning the number of stored rows. That would change the result of every `COPY`, so that its transaction could not move in an upgrade.

**Test.** `copy_counts_no_row_that_a_trigger_skips` in `tests/drivers/copy.rs`.
