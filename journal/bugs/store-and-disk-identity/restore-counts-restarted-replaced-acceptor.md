# A restore counted a replaced acceptor that had restarted

**Found by** an independent tester of the last fixes (a model).

**Symptom.** An acceptor was replaced under its id after a backup, and its old machine returned before the restore. The restore
counted the old disk instead of the replacement, and lost a commit whose other copy was gone.

**Cause.** Only a running process knew that it had a successor, and the restored catalog probes the backup's address. The first
process to register got the id, and the other was told that it was superseded.

**Fix.** The catalog keeps the addresses of an acceptor that has moved, and the leader copies them to the store. A restore fails
if an acceptor with logs is at a former address, or if two processes have one id. During a restore neither supersedes the other,
so the repetition needs no restart. A tester (a model) showed that a replacement that joined the empty catalog got no record, so a
restore also counts the backup's address as a former one.

**Rejected.** Choosing the replacement and going on: the old process would take the id back just after the restore, before the
first election has copied the commit.

**Cost and limits.** A catalog field and messages of cluster version 4. A restore takes at least 2 s. A current disk that returns to a
former address while the catalog is lost is refused, and the error has the override. Addresses alone [missed some replacements](restore-counts-replaced-disk.md).

**Tests.** `tests/recovery/replaced_acceptors.rs`.
