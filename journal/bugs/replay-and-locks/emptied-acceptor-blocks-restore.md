# An acceptor whose logs were removed blocked every restore

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A drained acceptor joined the empty controllers, and restarted during the restore. It then refused the restored catalog, and each
repetition failed because it did not answer. This is a regression: the last release never left a running catalog.

**Cause.** It had dropped its tombstones only from memory, and so took the empty catalog's cluster id. The restart replayed them as logs of that cluster.

**Fix.** A forgotten log keeps the process in its cluster, as it would after a restart.

**Cost.** Such an acceptor joins an unrelated new cluster only on an empty directory, which its notice says.

**Test.** `acceptor_whose_logs_were_removed_can_restart_during_a_restore` in `tests/recovery/failed_restores.rs`.
