# A replay used, and left behind, another time zone

- **Found by:** two independent testers of the engine (models).
- **Symptom:** A validation stored a date in the zone of the `COMMIT`, and not in that of its `UPDATE`. A statement that
  a handoff had suspended resumed in the zone of its transaction's first statement.
- **Cause:** A step recorded its zone only if its first execution asked for it. A replay also restored the session's
  state at `BEGIN`, including the zone, and the gateway resumes a request with the state of its reply. `IntervalStyle`
  had both faults.
- **Fix:** Every step records both settings, and a reply has those of its request.
- **Cost:** A few bytes for each step in a transfer.
- **Test:** `replay_keeps_the_time_zones_of_each_statement_and_of_its_request` in
  `crates/engine/tests/engine/replays.rs`.
