# A policy depended on where the Raft snapshot ended

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** A database that was updated to `pin` under 0.1.0 did not follow the cluster's default after the upgrade.

**Cause:** A snapshot of version 1 made every `pin` follow the default, but applying the update made it the database's
own. So controllers whose snapshots ended on different sides of it disagreed.

**Fix:** An update to `pin` of version 1 decodes as a reset to the default.

**Cost and limits:** A controller that has since taken a snapshot keeps its result. Setting the database's policy once
makes all agree.

**Tests:** `a_version_1_update_to_pin_follows_the_default_as_a_version_1_snapshot_does` in `crates/controller`.
