# A rollback took back generated ids and setval

Superseded by [sequences as counters](../../decisions/transactions/sequences.md).

- **Found by:** a review of the manual against PostgreSQL (a model).
- **Symptom:** After a rollback, the next insert got an id that a client had already seen, and `setval` had had no effect.
- **Cause:** A sequence's value is a row of `sqlite_sequence`, which is part of the transaction.
- **Fix:** The writer keeps a floor for each table, outside transactions, and a patch makes SQLite generate ids above it. A step
  raises it once its ids can have been shown, so a rollback or a disconnect has nothing to do. A commit drops it.
  - Each step records the floor that it used, so a replay gets the same ids. Ids that no client has seen are renumbered if
    another transaction has shown them since.
  - A schema change first writes the floors to `sqlite_sequence`, so `RESTART`, `DROP` and `RENAME` need no code of their own.
  - Floors move with a handoff, and a writer commits them before it stops. A crash loses them. PostgreSQL also guarantees a
    sequence's value only once a transaction that used it has committed.
- **Not chosen:** A commit at each rollback, which a disconnect and a freeze cannot wait for. Storing floors periodically would
  change the ids of open transactions in their validation. Raising them for every insert would double the gaps under concurrency.
- **Failed attempts:** Taking a lock on the table as the sign that ids were shown: a statement can time out with that lock, which
  the random test found at seed 21. Applying `setval` in SQLite's row hook: `setval(name, NULL)` then lowered the floor.
- **Cost:** A callback for each generated id, not measured. One more commit and controller call at a stop after a rollback; if that
  commit fails, the database stops with a warning, as if it had crashed. Transfers have new fields, so there are no floors before
  cluster version 4.
- **Later fixes:** [A `setval` that lowers a sequence](rollback-undoes-lowering-setval.md), and [temp tables](rollback-reissues-temp-id.md).
- **Test:** `crates/engine/tests/engine/id_floors.rs`, whose random test passed 1,500 seeds, and
  `sequences_do_not_move_back_in_a_handoff_or_a_stop` in `tests/main_job/lifecycle.rs`.
