# Three errors without a reason

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** A lone reader's `FETCH` got `40001`. A query got the internal `57014` "the statement must run again". A
  `COPY` that kept sending got `25P03`.
- **Cause:** A cursor was reopened after its transaction had dropped the log, which has the digest's key. A replayed
  `DROP TABLE IF EXISTS` had become a write, and its stop passed for a cancel. The gateway sent only full batches, and
  the writer counted the time between them as idle.
- **Fix:** Evicted cursors are reopened before the log is dropped. A replayed step that lacks a lock counts as a
  different result. While data arrives, the gateway sends a request at least every sixteenth of the idle timeout.
- **Cost:** A `COPY` that falls silent can time out up to a sixteenth early.
- **Test:** `cursor_of_a_reader_outlasts_its_log` and `reader_goes_on_if_a_replayed_definition_would_now_write` in
  `crates/engine/tests/engine/replays.rs`, and `copy_that_fills_no_batch_keeps_its_transaction_from_being_idle` in
  `crates/gateway/tests/gateway/simple.rs`.
