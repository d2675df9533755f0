# A deadlock of two exclusive requests was not detected

- **Found by:** the interleaving test and an independent tester (a model), before any release.
- **Symptom:** All writers of a database waited for ever.
- **Cause:** An exclusive request that had overtaken a holder lost its edge to that holder. It still waited in the queue behind another request that had not.
- **Fix:** The edge stays until the waiter also passes the queue.
- **Test:** `locks_exclude_each_other_and_only_real_deadlocks_fail` in `crates/transaction/tests/transaction/lock_model.rs`, which now locks the database too.
