# Reading pages at a future LSN gave 503

**Found by** an independent tester of isolation (a model). 503 tells a client to retry.

**Cause.** A page server waits for any LSN that it has not ingested. **Fix.** If a read takes over 100 ms, the controller compares the LSN
with the end of the log, and answers 400. Checking only after the read had failed delayed that answer by 10 s.

**Test.** `pages_at_a_future_lsn_are_an_invalid_request` in `tests/storage/transfer.rs`.
