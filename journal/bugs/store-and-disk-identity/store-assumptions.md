# Ignored conditions and late writes in the object store

**Found by:** an independent tester of the cluster (a model).

**Symptom:** On an S3 server that ignores `If-None-Match`, one page server overwrote the other's `owner`. A PUT that
took effect after the grace period recreated a deleted database's index, with row data.

**Cause:** Nothing tested the header, and nothing looked at a database after the end of its deletion.

**Fix:** A page server creates one object twice before it registers. The leader lists the store, at intervals that grow
from 5 s to 1 h, and deletes each database that has a tombstone and objects but no entry.

**Cost and limits:** Two PUTs for each registration, and three listings an hour. A late access record is not deleted,
because such a record protects a database that a restore has skipped.

**Tests:** `objects_that_a_late_write_recreates_are_deleted_again` in `tests/recovery`, and
`a_server_that_ignores_conditions_is_detected` in `crates/page-server`.
