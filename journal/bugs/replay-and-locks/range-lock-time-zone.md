# A key range used another time zone than its statement

- **Found by:** an independent tester of the engine (a model).
- **Symptom:** `WHERE slot = $1 FOR UPDATE` did not delay an insert of that slot, if the parameter had no UTC offset.
- **Cause:** Lock keys were decoded outside the statement's coroutine, where the zone was UTC.
- **Fix:** They are decoded with the session's zone, interval style and transaction time.
- **Cost:** None.
- **Test:** `key_range_uses_the_sessions_time_zone` in `crates/engine/tests/engine/lock_coverage.rs`.
