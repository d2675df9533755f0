# A deadlock of two large updates stalled the compute node

- **Found by:** an independent tester of the fixes to locks (a model).
- **Symptom:** Two transactions each locked 5,000 rows and then an unlisted range of one table. The thread stalled for
  20 s, and with 9,000 rows the node exited. No release had this.
- **Cause:** The deadlock was resolved for one row at a time, and each search compared all held rows with all ignored
  ones.
- **Fix:** Once a deadlock has ended with a holder being ignored, the wait ignores all locks of that session.
- **Cost:** None.
- **Test:** `deadlock_of_a_range_with_many_rows_takes_one_wait` in `crates/engine/src/locks/overlap.rs`.
