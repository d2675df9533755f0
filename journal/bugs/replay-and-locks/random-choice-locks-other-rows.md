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
  also in a validation. The test is `random_writes_skip_locked_rows_under_a_random_condition`.
  A tester of that fix (a model) found that a row which another clause or alias had locked passed too. A statement that locks one table twice now
  evaluates every term (`self_join_keeps_the_condition_and_strength_of_each_alias`).
- **Other random terms:** With a term that reads a subquery or another table, such a write changed fewer rows than it had locked, 23 of 30 in
  one run. It usually draws the same values as the listing, since the subquery runs before `SET`, but the numbers of bytes cannot show that. Each
  execution now hashes the rows that `SKIP LOCKED` examines, each with the generator's position. If the digests are equal, the statement has chosen
  the locked rows. Otherwise it gets `0A000`. The tests are `random_term_with_a_subquery_changes_each_locked_row` and the one after it.
  - *Not chosen:* Exempting these terms too would hide a change to the other table from a validation.
  - *Cost:* That refusal, if the statement draws other values first, has two such clauses on one table, or must choose among over 100,000 rows
    or before cluster version 4. A query that is fetched in parts has no complete digest. It returns only rows that it has locked, but may leave
    some out, as `SKIP LOCKED` allows.
