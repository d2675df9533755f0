# Reads of other databases hid a missing commit from the check of the store

**Found by** an independent tester of the cluster fixes (a model).

**Symptom.** After 16 other databases had woken for a read, page servers accepted a copy or a snapshot that lacked the last commit.

**Cause.** The check sampled the last 16 seals, including those without a new commit.

**Fix.** It also samples the last 16 seals with new commits. In a copy, and after a lost write, it checks every database.

**Cost.** A catalog field in cluster version 4. The first join after a move takes a LIST and a GET for each database.

**Later fixes** cover [a rollback under stopped page servers](rollback-under-stopped-page-servers.md) and
[read errors of one database](read-errors-keep-page-servers-out.md).

**Tests.** `tests/recovery/outdated_stores.rs`.
