# A rollback between a restart of the cluster and its first upload went unnoticed

**Found by** an independent tester of the cluster fixes (a model).

**Symptom.** The page servers stayed `up`, and sealed a database on the snapshot.

**Cause.** [The latest writes](store-rollback.md) were only in memory, so there was none to look for.

**Fix.** A page server starts with the indexes of the sample that it has verified.

**Regression.** They first counted as its own new writes, which supersede none. So after a plain restart, a peer's superseded write looked lost,
and every database was checked. The same tester found that (`restarted_page_server_does_not_take_a_superseded_write_for_lost`).

**Cost.** Up to 80 more HEAD requests in each check, until its first upload.

**Test.** `rollback_between_a_restart_of_the_cluster_and_its_first_upload_is_refused` in `tests/recovery/outdated_stores.rs`.
