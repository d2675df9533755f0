# A read whose wait had ended a deadlock passed a running commit

**Symptom.** One run of the interleaving test with executors had a `40001` that neither a shared row nor a deadlock explained. The same seed passed when it ran again.

**Cause.** A statement that has given up an optional lock in a deadlock waits for no further one. That included the wait for a commit that has passed its validation and is
being applied. So it locked its reads too late, and that commit changed them. This was found by reading, and is only the probable cause of that run's failure.

**Fix.** Such a statement still waits for a running commit, which itself waits for no lock.

**Test.** `read_that_a_deadlock_has_unlocked_still_waits_for_a_running_commit`.
