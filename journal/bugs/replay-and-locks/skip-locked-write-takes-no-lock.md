# A write with `SKIP LOCKED` on another table took no lock

- **Found by:** an independent tester of the last fixes (a model).
- **Symptom:** Past the row lock budget, such an `UPDATE ... RETURNING` locked neither its rows nor their range. Another
  session updated one without waiting, and the first `COMMIT` failed with `40001`.
- **Cause:** The range lock was omitted whenever a clause had locked rows, even if those were not the written rows.
- **Fix:** It is omitted only if the transaction has a lock on each written row.
- **Not chosen:** Always locking the range past the budget would make the workers of a job queue skip the whole table.
- **Cost:** Two such writes to one table wait for each other.
- **Test:** `write_with_skip_locked_on_another_table_locks_its_rows` and `claim_past_the_row_lock_budget_locks_only_its_rows` in
  `crates/engine/tests/engine/lock_coverage.rs`.
