# Short writes to temp tables postponed a handoff on a busy host

**Found by** `pool_of_300_with_session_state_is_resized_without_postponement`, which failed in 6 of 6 runs with three at a time on two cores. No release had it.

**Symptom.** A resize was `postponed` for up to 28 sessions at once, which ran only single-row updates of their temp tables.

**Cause.** An autocommit statement counts as kept from the start of its commit, and so postpones a freeze. The commit of temp objects could still wait for a time slice, before SQLite called its commit hook. On a busy thread some session always did.

**Wrong guess.** The report of a postponement seemed to count the time in which the temp objects were copied. A trace of the blockers showed the kept steps also without any copy.

**Fix.** That commit no longer yields from its start on.

**Failed attempt.** Marking the start inside its coroutine changed nothing, since the wait precedes the coroutine.

**Cost.** None.

**Test.** `short_temp_write_postpones_no_freeze_while_it_waits_for_a_time_slice`.
