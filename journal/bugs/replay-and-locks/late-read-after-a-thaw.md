# A read that outlasted an abandoned handoff lost its transaction

- **Symptom:** Under load, the differential tests failed with "a snapshot at LSN 171 is past the head at LSN 170".
- **Cause, by reading:** The transaction was exported with the head of the freeze. After a thaw and a commit, a restart of its read takes a newer snapshot.
- **Fix:** Such a transaction is exported with the current head.
- **Test:** Only `crates/engine/tests/engine/differential`, whose freezes depend on CPU time.
