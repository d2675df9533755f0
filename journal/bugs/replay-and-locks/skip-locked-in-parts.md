# A cursor with `SKIP LOCKED` returned rows that it had not locked

- **Symptom:** Fetched in parts, it omitted rows and returned unlocked ones. Without `LIMIT` it locked all rows at its first fetch.
- **Cause:** A separate query chose and locked the rows, and drew other random values than the cursor's later fetches.
- **Fix:** The cursor's own query [locks each row as it returns it](../../decisions/transactions/locking-clauses.md).
- **Test:** `fetch_locks_only_its_rows_through_a_handoff` in `crates/engine/tests/engine/locking_cursors.rs`.
