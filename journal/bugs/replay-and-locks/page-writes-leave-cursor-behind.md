# A cursor returned old rows after its transaction had moved on

- **Found by:** an independent tester of transactions (a model).
- **Symptom:** A `REPEATABLE READ` transaction made a large write beside a cursor, fetched an outdated row, and overwrote the newer one.
- **Cause:** Page writes move the transaction to the head. Later fetches from the older snapshot were validated only under `SERIALIZABLE`.
- **Fix:** They are validated at both levels.
- **Cost:** Such a fetch gets `40001` if its rows have changed.
- **Test:** `crates/engine/tests/engine/snapshot_advances.rs`, which puts each kind of statement between a read and a write, at each level and mode.
