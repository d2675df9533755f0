# A rolled-back store was accepted while the acceptors of its missing upload were down

**Symptom.** Page servers joined and uploaded to the snapshot, so neither it nor the original had all commits.

**Cause.** Only those acceptors knew of the trim. The leader had each page server's last write, but only in memory, and a joining one ignored it.

**Fix.** From cluster version 5 the catalog has those writes. A store that lacks one is refused unless every database can be checked, or the operator
confirms it. A store that has them all still joins without waiting for any acceptor.

**Cost.** One Raft entry for each batch of validations, beside the read barrier that it had. An LSN for each database would need no confirmation,
but would change a catalog entry at every upload.

**Test.** `rollback_is_refused_without_the_acceptors_of_its_missing_commit`, which also restarts every controller.
