# Undone statements failed a commit under `optimistic`

- **Symptom:** The full audit reported `40001` for transactions that had only incremented rows, and rolled back to a savepoint.
- **Cause:** An `UPDATE` reads its whole row, and so did an `INSERT` that failed at a duplicate. Nothing locked those reads after `ROLLBACK TO`. 48f26e56 compared
  only results, and promised `40001` only if one had changed. The first guess, that the audit was wrong, had looked only at the newer documentation.
- **Fix:** The rows of undone updates and deletes stay locked as reads, as under `hybrid`. That alone left 9 such errors in 87,502 commits. A failed insert now depends only on the key. The next audit had none in 96,694.
- **Rejected:** Forgetting the reads of an undone update is not serializable, since the absence of an overflow or a violated check is a result.
- **Tests:** `concurrent_increment_does_not_fail_an_undone_increment` and `unique_violation_depends_only_on_the_key_of_the_duplicate` in `crates/engine/tests/engine/optimistic.rs`.

## After a rollback to an outer savepoint

- **Found by:** the full audit, once in 127,782 commits, without a fault.
- **Cause:** The first `ROLLBACK TO` turns the row lock into a read lock, which lies after any outer savepoint. A rollback to that one released it, and under `optimistic` restored only row locks.
  A writer that was already waiting for the row then committed first.
- **Wrong guesses:** the failed insert, and a handoff. A load of mostly such transactions gave 2 errors in 3,800, both beside a handoff. The test needs none.
- **Fix:** A rollback also keeps the read locks of whole rows. The cost is that a locking clause's miss of one key can stay locked too.
- **Test:** `undone_increment_stays_locked_after_a_rollback_to_an_outer_savepoint`.
