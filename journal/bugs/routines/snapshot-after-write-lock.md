# A routine missed the commit whose lock its UPDATE had taken over

**Found by** an independent tester of transactions (a model).

**Symptom.** Under `READ COMMITTED`, a function closed an account and then checked that it had no order. Another transaction held the account `FOR SHARE` and added
an order. Both committed.

**Cause.** A change to a table of the calling statement had pinned the snapshot. A locking clause then repeats the statement, but the lock of a write did not. If
the previous holder had changed the row, the write restarts anyway. One that only locked it left no trace.

**Fix.** Each table has the LSN of the last commit that held such a lock. A write to the table raises the LSN that later statements of routines need, and a pinned
snapshot below it repeats the client's statement. That also covers a trigger after the client's own write.

Restarting only after a wait would miss a holder that commits just before the write. Restarting after every write would make each audit trigger on a busy table
repeat its statement eight times.

**Cost.** A lookup for each written row. Beside transactions that lock rows of a table without writing them, a write to it whose routines use tables can run again.

**Test.** `statement_after_a_write_sees_the_previous_holder_of_its_lock` in `crates/engine/tests/engine/routine_snapshots.rs`.
