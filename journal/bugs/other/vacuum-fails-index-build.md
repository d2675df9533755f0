# A `VACUUM` failed a concurrent `CREATE INDEX` as corrupt

**Found by** an independent tester of storage (a model).

**Symptom.** A build that was catching up with changed rows failed with `XX001`, "database disk image is malformed", instead of starting again. The database was intact.

**Cause.** Before it commits a batch, the build reads that batch's leaves at the head, without the write lock. Only the commit checked whether a `VACUUM` had reused or truncated the unpublished tree's pages.

**Fix.** The build also checks that before it opens the snapshot of that read. A `VACUUM` marks the build as outdated before it commits, so a later one cannot reach the snapshot.

**Cost.** None.

**Test.** `vacuum_between_the_read_and_the_commit_of_a_batch_restarts_the_build` in `crates/engine/tests/engine/index_catch_up.rs`.
