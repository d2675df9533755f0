# A change beside a restore took effect, but got 404

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A password reset that overlapped a restore in place was answered with `database_not_found`. The new password was in force and had never been shown.

**Cause.** The command committed on the old id, and the successor inherited it. The handler then described the old id.

**Fix.** After its commit a call follows the successor. One layer around all of a database's routes turns any other 404 of a replaced id into 409 `restore_in_progress`.

**Cost.** One catalog lookup for each admin call.

**Test.** `change_beside_a_restore_is_refused_before_its_commit_and_succeeds_after_it`.
