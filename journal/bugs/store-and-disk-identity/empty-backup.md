# A scheduled backup replaced the only good one

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** The hourly backup ran between the controllers' empty restart and the restore. It succeeded, and no restore
accepted the file.

**Cause:** Neither the leader nor the command looked at what the backup held or replaced. The command also did not sync
the directories that it created.

**Fix:** The leader refuses to back up a catalog without a database and a store. The command refuses to replace a backup
of another cluster or a later epoch, since a page server on an empty mount point gives the empty catalog a store. New
directories are synced, also those of `tenure up`.

**Cost and limits:** A script that backs up several clusters to one file must move it in between. No test cuts the power
after a backup.

**Tests:** `tests/recovery/backups.rs`.
