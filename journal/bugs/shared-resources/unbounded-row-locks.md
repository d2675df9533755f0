# Batched updates took row locks without a limit

- **Found by:** an independent tester of the fixes to locks (a model).
- **Symptom:** Three transactions that each updated 400,000 rows in batches of 5,000 took 786 MiB, and a handoff failed
  after seconds of freezes. No release had this.
- **Cause:** The limit on the rows that a write locks had risen from 64 to 10,000, and applied to each statement.
- **Fix:** The 10,000 are a budget of the transaction, within 50,000 for the database. Beyond it, a write of over 64
  rows locks its range as unlisted. The queries of a transaction with 100,000 locks lock whole tables. All locks count
  against the node's memory, which bounds those of locking clauses with `53200`.
- **Cost:** Later batches exclude more rows than they changed, unless they select by integer primary key.
- **Test:** `batched_updates_take_a_bounded_number_of_locks`, `queries_after_a_write_take_a_bounded_number_of_locks` and
  `locks_count_against_the_memory_of_the_node` in `crates/engine/tests/engine/lock_coverage.rs`.
