# Removing a skipped database destroyed its branches

**Found by:** an independent tester of the operator's tools (a model).

**Symptom:** The manual let the operator remove a skipped database's objects, and a healthy branch used its layers.

**Cause:** Nothing showed the pins on a database without an entry, or deleted around them.

**Fix:** The restore names such branches. The operator writes a tombstone instead, and the leader's sweep deletes the
objects that no branch pins.

**Rejected:** Restoring it as a deleted entry: its objects would go after the grace period, although they may be the
only data left.

**Tests:** `skipped_database_is_given_up_without_the_objects_of_its_branch` in `tests/recovery`.
