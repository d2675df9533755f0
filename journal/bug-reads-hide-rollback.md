# Reads of other databases hid a missing commit from the check of the store

**Found by** an independent tester of the cluster fixes (a model).

**Symptom.** After 16 other databases had woken for a read, page servers accepted a copy or a snapshot that lacked the last commit.

**Cause.** The check sampled the last 16 seals, including those without a new commit.

**Fix.** It also samples the last 16 seals with new commits. In a copy, and after a lost write, it checks every database.

**Cost.** A catalog field in cluster version 4. The first join after a move takes a LIST and a GET for each database, and a
lasting error for any of them prevents it, as a later tester (a model) found. Skipping that database could accept an outdated store.

**Open.** A rollback while every page server is stopped shows neither as a copy nor as a lost write, so only the samples apply. Checking
every database at every start would add that cost to each restart. An exact watermark in the catalog would add a Raft commit to each trim.

**Tests.** `tests/recovery/outdated_stores.rs`, with `known_issue_rollback_under_stopped_page_servers_is_always_refused`.
