# A cursor ignored SKIP LOCKED after its first fetch

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** Two workers got the same job.
- **Cause:** The list of locked rows belonged to the step that opened the cursor. Later steps ran the cursor with no
  list, or with their own.
- **Fix:** The running statement keeps its list.
- **Not chosen:** A buffered cursor reports its end one fetch earlier, which would fail the replay of a transaction from
  the previous release.
- **Cost:** None.
- **Test:** `cursor_skips_locked_rows_in_every_fetch` in `crates/engine/tests/engine/lock_coverage.rs`.
