# A restore left out running acceptors

**Found by:** an independent tester of the cluster (a model).

**Symptom:** `--acceptors` named only the backup's three. The restore succeeded without three newer ones that the leader
listed, and they dropped their logs.

**Cause:** The restore read the other acceptors from the catalog once, before they had registered, and ignored one that
failed.

**Fix:** Acceptors that refuse the empty catalog are required, like the named ones, and so is any other that answers a
probe. One that turns up before the last step fails the restore.

**Cost and limits:** A running acceptor of another cluster that calls these controllers must be stopped for a restore.

**Tests:** `restore_includes_running_acceptors_that_the_operator_has_not_named` in `tests/recovery`.
