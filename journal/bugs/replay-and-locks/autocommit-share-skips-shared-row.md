# An autocommit FOR SHARE SKIP LOCKED skipped a shared row

- **Found by:** the engine's interleaving test, once an unrelated change had shifted its schedule.
- **Symptom:** The query left out a row on which another session had only `FOR SHARE`.
- **Cause:** A statement that runs under the write lock, outside a transaction, tested each row for an exclusive lock.
- **Fix:** It uses the strength of its clause.
- **Cost:** None.
- **Test:** `autocommit_clause_skips_a_shared_row_only_if_it_is_exclusive` in `crates/engine/tests/engine/lock_coverage.rs`.
