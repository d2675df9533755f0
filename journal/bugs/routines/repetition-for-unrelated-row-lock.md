# A write with a trigger ran again for locks on other rows

**Found by** an independent tester of the fixes (a model). No release has it.

**Symptom.** Beside transactions that locked other rows `FOR UPDATE`, a large `READ COMMITTED` update ran nine times, and then waited for the exclusive lock.

**Cause.** [An earlier fix](snapshot-after-write-lock.md) kept the last commit of an unwritten lock for each table, not for each row.

**Fix.** It is kept by the hash of the row's key, for at least the last 7,000 such rows of the database. Older ones count for their whole table.

**Cost.** Up to 400 KiB for a database. A statement during which others commit more such locks can still run again.

**Test.** `statement_repeats_only_for_a_lock_on_a_row_that_it_writes`.
