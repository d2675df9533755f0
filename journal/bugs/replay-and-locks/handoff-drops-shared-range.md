# A handoff dropped the row exclusion of a shared range

- **Found by:** a developer of the SQL dialect (a model), as one failure of `random_clauses_never_return_a_locked_row_through_handoffs`.
- **Symptom:** After a handoff, `FOR UPDATE` returned a row that another session had under `FOR SHARE` through a view or `LATERAL`.
- **Cause:** A failed `FOR UPDATE` leaves its range locked, but not unlisted. That entry then also served a `FOR SHARE` of the same range,
  and the export asked only whether the entry's own mode was unlisted.
- **Fix:** The export adds each unlisted shared range by itself.
- **Wrong guesses:** 88 runs on two overloaded cores did not repeat it; other seeds and time slices did in 1 of 99 runs that finished.
  The first suspect was a row that is granted inside another session's range and kept after an interrupted wait. A locking clause
  releases such a row, but a write did not, so that is fixed too.
- **Cost:** A lookup for each exported lock.
- **Test:** `shared_range_after_a_failed_exclusive_one_excludes_its_rows_through_a_handoff` in `crates/engine/tests/engine/lock_coverage.rs`,
  and `interrupted_wait_keeps_no_row_inside_a_range` in `crates/engine/src/locks/overlap.rs`.
