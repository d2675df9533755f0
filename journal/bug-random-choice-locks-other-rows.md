# ORDER BY random() FOR UPDATE locked other rows than it returned

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** Two sessions held `FOR UPDATE` on one row.
- **Cause:** A separate execution lists the rows to lock, and it had its own random values and time.
- **Fix:** Both executions share a seed and a time. If they draw different numbers of random bytes, the statement runs
  again and locks its key range.
- **Second cause:** With `SKIP LOCKED`, the statement skips all but the listed rows, which shifts the random values. With
  `random()` in both the condition and the order, two queries returned 14 of the 40 rows that they had locked. Such a
  query is now tried on its listed rows. If it selects others, the statement skips only what the first execution skipped.
- **Cost:** A `SKIP LOCKED` query with random values runs once more. In the last case, a concurrent change to another
  candidate row can change its choice, which gives `40001`.
- **Test:** `random_choice_locks_the_rows_that_it_returns` and
  `skip_locked_with_a_random_condition_returns_each_row_that_it_locks` in `crates/engine/tests/engine/lock_coverage.rs`.
- **Cursors:** `DECLARE` draws no value, so it locked the whole range. It is now exempt from the comparison, and the first fetch uses
  its seed (`random_cursor_locks_only_the_row_that_it_returns` in `private_pages.rs`).
- **Regression:** Such a query inside a write with random values draws other values than the listing. It fell back to the key range, or
  to `55P03`. The translator now lets a locked row pass each random term of the `WHERE` that reads no other row, so the values no longer matter,
  also in a validation. With any other random term, such a write selects among its locked rows, and can change fewer than it has locked, as in the
  last release. The tests are `random_writes_skip_locked_rows_under_a_random_condition` and the two after it, of which the second is a known issue.
  A tester of that fix (a model) found that a row which another clause or alias had locked passed too. A statement that locks one table twice now
  evaluates every term (`self_join_keeps_the_condition_and_strength_of_each_alias`).
