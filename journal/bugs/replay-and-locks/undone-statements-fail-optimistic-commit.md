# Undone statements failed a commit under `optimistic`

- **Symptom:** The full audit reported `40001` for transactions that had only incremented rows, and rolled back to a savepoint.
- **Cause:** An `UPDATE` reads its whole row, and so did an `INSERT` that failed at a duplicate. Nothing locked those reads after `ROLLBACK TO`. 48f26e56 compared
  only results, and promised `40001` only if one had changed. The first guess, that the audit was wrong, had looked only at the newer documentation.
- **Fix:** The rows of undone updates and deletes stay locked as reads, as under `hybrid`. That alone left 9 such errors in 87,502 commits. A failed insert now depends only on the key. The next audit had none in 96,694.
- **Rejected:** Forgetting the reads of an undone update is not serializable, since the absence of an overflow or a violated check is a result.
- **Tests:** `concurrent_increment_does_not_fail_an_undone_increment` and `unique_violation_depends_only_on_the_key_of_the_duplicate` in `crates/engine/tests/engine/optimistic.rs`.
