# An autocommit routine deadlocked on an advisory lock under `lock`

**Found by** an independent tester of the engine's fixes (a model).

**Symptom.** A routine that took an advisory lock and inserted got `40P01` beside a transaction that used the same order. This was a regression of the fix that commits ids in order.

**Cause.** Its insert released the advisory lock to wait for the database, and the next attempt waited for that lock while it held the database.

**Fix.** It keeps its advisory locks while it waits for the database. If it has the database first, it releases that before it waits for its first advisory lock.

**Test.** `lock_mode_insert_does_not_deadlock_on_an_advisory_lock`.

**Cost.** The release can leave a gap in the ids.

## Further cases

A routine that inserted between two advisory locks still held the database while it waited for the second. An independent tester of the engine (a model) also got `40P01` in a transaction block
during handoffs, and under `hybrid` if the routine changed the schema.

A routine now waits for an advisory lock like any undone statement: without its page writes, and so that a restart can end a deadlock. Under `lock`, it first releases the database, in a block too,
and keeps its other advisory locks. The tests are the one above and `routine_waits_for_an_advisory_lock_without_the_pages_of_its_undone_attempt`.
