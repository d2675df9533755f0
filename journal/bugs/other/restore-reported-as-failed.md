# A complete restore was reported as failed

**Symptom:** Restores of 200,000 and a million databases failed with an election, although the catalog had the databases.

**Cause:** The call ended when its controller lost the leadership, also after the last step had committed. Scans of every entry
on the runtime's threads probably caused the elections.

**Fix:** The last step's outcome comes from the local catalog. If that shows none within 30 s, the error says that it is unknown.
Scans run on a clone, and [off those threads](../../decisions/control-plane/large-restores.md).

**Test:** `election_during_the_last_step_does_not_fail_the_restore` in `tests/recovery`.
