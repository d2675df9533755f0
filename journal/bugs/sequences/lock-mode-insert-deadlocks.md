# An autocommit routine deadlocked on an advisory lock under `lock`

**Found by** an independent tester of the engine's fixes (a model).

**Symptom.** A routine that took an advisory lock and inserted got `40P01` beside a transaction that used the same order. This was a regression of the fix that commits ids in order.

**Cause.** Its insert released the advisory lock to wait for the database, and the next attempt waited for that lock while it held the database.

**Fix.** It keeps its advisory locks while it waits for the database. If it has the database first, it releases that before it waits for its first advisory lock.

**Test.** `lock_mode_insert_does_not_deadlock_on_an_advisory_lock`.

**Cost.** The release can leave a gap in the ids. A routine that inserts between two advisory locks still holds the database while it waits for the second.
