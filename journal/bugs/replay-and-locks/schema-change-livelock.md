# A schema change restarted for ever

- **Symptom:** The interleaving test spun in 5 of about 600 seeds. A table copy had once waited 10-15 s beside other schema changes, possibly for this reason.
- **Cause:** A schema change releases its locks before it waits for a table or a row. Behind another schema change, that wait ended as soon as it had
  the shared lock on the database or the table. The next attempt became exclusive again, met the same holder and released everything, so that holder never ran.
- **Fix:** It waits until it has the lock that it asked for, and keeps that while it becomes exclusive. Only table locks were kept before.
- **Test:** `concurrent_schema_changes_do_not_restart_for_ever` in `crates/engine/tests/engine/interleaving/mod.rs`.
