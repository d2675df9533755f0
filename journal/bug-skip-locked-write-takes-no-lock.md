# A write with `SKIP LOCKED` on another table takes no lock (open)

**Found by** an independent tester of the last fixes (a model).

**Symptom.** Past the row lock budget, such an `UPDATE ... RETURNING` locked neither its rows nor their range. Another session
updated one without waiting, and the first `COMMIT` failed with 40001.

**Cause.** `request/verdict.rs` omits the scan locks when a clause has locked rows, even if those are of another table and the
written rows are unlisted.

**Fix.** None was attempted, for lack of time.

**Test.** `known_issue_write_with_skip_locked_on_another_table_locks_its_rows` in `crates/engine/tests/engine/lock_coverage.rs`.
