# The first advisory lock call after a failover needed the controllers

- **Found by:** an independent tester of histories under faults (a model).
- **Symptom:** Long after a failover, the call hung while two controllers were down.
- **Cause:** The writer asked for the gateways' sessions only at that call.
- **Fix:** It also asks 2 s after it starts to serve, and repeats that until the list is complete.
- **Cost:** One request to the leader, and from there to each gateway, for each failover.
- **Test:** `writer_of_a_failover_confirms_its_sessions_before_any_lock_call` in
  `crates/consensus/tests/writer_protocol/advisory_locks.rs`.
