# Waiters for a row of a large range were served out of order

- **Found by:** an independent tester of the fixes to the engine (a model). No release had it.
- **Cause:** A waiter goes ahead if others wait for one of its locks. That included a range which it had taken only to wait for its holder, and had released.
- **Fix:** Only the locks that it still holds count.
- **Cost:** None.
- **Test:** `waiters_for_a_row_of_an_unlisted_range_keep_their_order` in `crates/engine/tests/engine/lock_coverage.rs`.
