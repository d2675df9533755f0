# A copy of the store lacked a password reset

**Found by** an independent tester of the restore fixes (a model).

**Symptom.** The page servers moved to a copy that lacked only an access record. A restore from an older backup then revived the
replaced password.

**Cause.** The check of a copy covers uploads and tombstones, and no record was written twice.

**Fix.** The catalog remembers the last recorded change. After each election and each page server's registration, the leader reads that record.
If it is missing or corrupt, the leader writes one for every database. It also writes the acceptors' records again.

**Rejected.** Refusing the copy: the loss of that one object would keep every page server out.

**Cost and limits.** A catalog field of cluster version 4, and a LIST, a GET and one PUT for each acceptor at each registration. The repair
follows the registration by about 250 ms, and is skipped if the database with the last change has been deleted.

**Test.** `copy_of_the_store_gets_the_records_that_it_lacks` in `tests/recovery`.
