# Two large updates passed a row lock to each other for ever

- **Found by:** an independent tester of the fixes to locks (a model).
- **Symptom:** Two statements with unlisted ranges waited for one row. After its holder had committed, neither returned,
  and the thread spun. No release had this.
- **Cause:** A range waits for an overlapping lock by taking it and releasing it. Each release granted it to the other
  waiter, which the first then took for a holder.
- **Fix:** Such a request is recorded as a probe, which the search for overlaps ignores. A wait that is interrupted also
  releases it.
- **Cost:** None.
- **Test:** `unlisted_ranges_that_wait_for_one_row_all_get_their_locks` in
  `crates/engine/tests/engine/lock_coverage.rs`.
