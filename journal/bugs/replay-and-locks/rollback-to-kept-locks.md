# `ROLLBACK TO` kept row locks

- **Symptom:** After a rollback to a savepoint, `SKIP LOCKED` omitted rows that nobody used, and writers waited for them.
- **Cause:** A session's locks were a set without an order of acquisition. Only advisory locks knew their savepoint.
- **Fix:** Every lock of a transaction is an entry of one list, and a savepoint is a position in it.
- **Test:** `rollback_to_a_savepoint_releases_every_lock_except_those_of_serializable_reads` in `crates/engine/tests/engine/locks.rs`.
