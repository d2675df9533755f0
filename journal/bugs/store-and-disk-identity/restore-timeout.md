# A large restore was cancelled by its own command

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** With 40,000 databases and 100 ms of S3 latency, `tenure catalog restore` gave up after 120 s, which
cancelled a restore that needed 140 s.

**Cause:** The command used the timeout of every other change.

**Fix:** It waits for as long as the controller answers a poll. One call of the restore to a page server may take 10
minutes instead of one.

**Cost and limits:** Interrupting the command still cancels the restore.

**Tests:** `a_restore_outlasts_the_timeout_of_other_changes` in `src/admin/client.rs`.
