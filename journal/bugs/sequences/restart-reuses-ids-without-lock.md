# A restarted statement committed ids out of order

- **Found by:** an independent tester of interrupts (a model).
- **Symptom:** A function took a lock and then ids. A large call committed ids below those of an earlier commit, so a poller missed its rows.
- **Cause:** The statement gave up its locks to wait for the whole database, and reused the ids of its undone attempt.
- **Fix:** A statement that took ids after an exclusive lock, and then lost its locks, reuses them only while no other has taken a later one.
- **First fix:** It applied to every loss of locks, and left gaps between plain inserts that had met a deadlock.
- **Cost:** Such a restart leaves a gap.
- **Test:** `statement_that_gives_up_its_lock_takes_new_ids` in `crates/engine/tests/engine/step_effects.rs`.
