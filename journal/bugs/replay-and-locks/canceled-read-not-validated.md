# The rows of a canceled query were never validated

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** A client read a balance from a streamed result, canceled the query, rolled back to a savepoint and wrote
  a new balance. Its commit overwrote another session's increment.
- **Cause:** A step that ended with a cancel, a timeout or another transient error was undone and not logged, even if
  some of its rows had been sent.
- **Fix:** Such a step is logged as a cursor that fetched exactly those rows and was closed. That needs no new format,
  and a replay does not run the rest of the query, which may be endless.
- **Cost:** A validation repeats the part of the query that was sent.
- **Test:** `rows_of_a_canceled_statement_are_validated` in `crates/engine/tests/engine/replays.rs`.
