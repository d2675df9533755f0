# A plain read got `55P03` for a predicted lock

- **Symptom:** A second after a handoff, a read with a `lock_timeout` of 20 ms failed on a row that another session had only read.
- **Cause:** A moved lock's timeout started with its first waiter, and `lock_timeout` applied to the wait for it.
- **Fix:** The timeout starts with the successor's first request. At its `lock_timeout` a read goes on without its lock, and a write revokes the
  predicted locks that delay it.
- **Test:** `predicted_lock_causes_no_error` in `crates/engine/tests/engine/predictions.rs`.
