# A long insert kept the lock of a duplicate that it had ignored

**Found by** a developer (a model), as one failure of `insert_waits_for_an_uncommitted_change_of_its_key` on a loaded machine.

**Symptom.** `INSERT ... ON CONFLICT DO NOTHING` waited for another insert of its key, which committed. A third insert of that key then waited for its transaction instead of getting `23505`.

**Cause.** An attempt that has run for a time slice waits without being undone, and so gets the insert's lock. The next attempt wrote nothing, but the lock stayed. On a loaded machine, even a short statement can take that long.

**Fix.** If the awaited key has changed, the attempt releases that lock, which a short one never gets.

**Rejected.** Downgrading it like the other unwritten locks: `ROLLBACK TO` turns an insert's lock into a read, and would no longer find it.

**Test.** `isolation::long_insert_that_has_waited_for_its_duplicate_keeps_no_lock`.

**Cost.** None.
