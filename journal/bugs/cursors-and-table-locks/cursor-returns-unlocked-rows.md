# A locking cursor returned unlocked rows after `ROLLBACK TO`

Found by an independent tester of transactions (a model).

**Symptom.** A row that `FETCH` had returned from a `FOR UPDATE` cursor could be updated by another session at once, and that update was lost.

**Cause.** A write in a session with temp objects, and the first fetch of a clause in a subquery, produce all remaining rows. The portal kept only their
encoded messages. `ROLLBACK TO` released the locks, as did a statement that gave up its own to end a deadlock.

**Fix.** The portal keeps the keys that each row has locked (`request/portal_locks.rs`). Every fetch takes any missing lock, and fails with `40001` if the row
has changed meanwhile. That covers each way to lose a lock, so none of them needs to know about portals.

**Rejected.** Keeping the locks through the rollback: four places release locks, and an exclusive transaction has taken no row lock that it could keep.

**Tests.** `buffered_cursors::fetch_locks_a_row_again_after_a_rollback_to_a_savepoint`, `repeated_lock_follows_the_wait_policy` and `handoff_waits_for_the_fetch_of_produced_rows`.

**Cost.** About 100 bytes for each unfetched row. The transfer format has no keys, so such rows postpone a handoff. `READ COMMITTED` gets `40001` where PostgreSQL would select the row again.
