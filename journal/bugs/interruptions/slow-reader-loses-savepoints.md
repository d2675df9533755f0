# A timeout ended a slow reader's transaction in spite of its savepoint

- **Found by:** an independent tester who followed earlier leads (a model).
- **Symptom:** A client did not read a large result for 1 s after its timeout or cancel. `ROLLBACK TO` seemed to succeed, and `COMMIT` got `40001`.
- **Cause:** The writer reports an interrupt only once the client has consumed its partial result. The gateway took that delay for a silent writer.
- **Fix:** That time does not count if the transaction may have a savepoint.
- **Rejected:** Doing so for every transaction. A stalled client without a savepoint loses nothing, and its timeout should free its locks.
- **Cost:** As in PostgreSQL, a stalled client with a savepoint keeps its locks until it reads or disconnects.
- **Test:** `slow_reader_keeps_its_savepoints` in `crates/gateway/tests/routing/statement_timeouts.rs`.
