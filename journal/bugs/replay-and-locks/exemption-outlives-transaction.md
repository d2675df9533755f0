# An exemption from a read lock outlived its transaction

- **Symptom:** With seed 68 of the interleaving test, a transaction that had written and then counted rows got `40001` without a deadlock.
- **Cause:** A deadlock had let its session's previous transaction ignore another's delayed writes. That lasted until the other one ended, so the count did not wait
  for that transaction's running commit.
- **Fix:** An exemption ends with either transaction, and once the holder's commit has passed its last wait.
- **Test:** `exemption_from_a_read_lock_ends_with_the_transaction_of_the_writer` in `crates/transaction/tests/transaction/lock_schedules.rs`. Other changes have since given seed 68 another schedule.
