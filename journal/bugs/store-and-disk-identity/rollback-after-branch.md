# A rollback just after a branch escaped the other page servers

**Found by** an independent tester of the cluster fixes (a model).

**Symptom.** They sealed databases on a snapshot that lacked an acknowledged branch.

**Cause.** Only trims [reported their write](store-rollback.md) to the leader at once. Other writes waited up to 0.5 s.

**Fix.** A branch, an import and a deletion report theirs before they return, which costs each one call.

**Test.** `write_without_a_validation_is_reported_to_the_leader` in `crates/page-server/tests/page_server/verification.rs`.
