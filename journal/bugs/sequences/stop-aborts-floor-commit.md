# A clean stop freed a shown id and undid setval

Superseded by [sequences as counters](../../decisions/transactions/sequences.md).

- **Found by:** an independent tester of the core (a model), before a release.
- **Symptom:** After a rollback and a stop, an insert repeated an id. The writer logged `cannot store the ids of rolled-back transactions`.
- **Cause:** The writer refused the stop only while it had active [floors](rollback-reissues-id.md), and their commit deactivates them first.
  If it then waited for a page, the controller's next attempt closed the engine, which aborted it.
- **Fix:** The floors of that commit count until it has ended.
- **Cost:** The stop waits for those pages.
- **Test:** `floors_postpone_a_stop_until_their_commit_has_ended` in `crates/engine/tests/engine/id_floors.rs`.
