# A restore failed after a rollback of the empty controllers

**Found by** a model, in a new test of the manual's advice for a restore during a rolling upgrade.

**Symptom.** Upgraded controllers refused the restore, so the operator started those of the last release. An upgraded page server that
had started in between then failed every restore, until its next restart.

**Cause.** Before its registration, a process uses the newest version of any cluster, here that of the abandoned empty catalog. So the
page server's check of its store sent a request that the leader could not receive. So did an acceptor's check of its address, whose timeout
raced with the restore's, which made the new test fail now and then.

**Fix.** Both checks use the version of the cluster that the node is joining. That costs nothing.

**Tests.** The two `restore_during_an_upgrade_*` tests in `tests/recovery/released_stores.rs`.
