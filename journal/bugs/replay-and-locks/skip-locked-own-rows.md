# A write through SKIP LOCKED was committed to another row

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** A transaction inserted jobs `a` and `b` and deleted `a` through `SKIP LOCKED`. Another session deleted an
  unrelated row, and the commit deleted `b`.
- **Cause:** The log listed the selected rows by rowid. The validation gave the transaction's own inserts other hidden
  rowids, and the row count still matched.
- **Fix:** The list leaves out the transaction's inserts, and `SKIP LOCKED` never skips one. It also used to skip one
  whose rowid another transaction had locked for a row of its own.
- **Not chosen:** Locking the table's inserts does not stop a deletion, which also changes the next rowid.
- **Cost:** A transaction that uses `SKIP LOCKED` keeps a set of its inserted rows.
- **Test:** The two `skip_locked_` tests in `crates/engine/tests/engine/replays.rs`.
