# A suspended schema change kept its first edit

- **Found by:** further seeds of the differential test, run by a developer (a model).
- **Symptom:** In about one seed of 100, `ADD COLUMN` failed with `42701` for a column that nobody had added.
- **Cause:** A script's edit of `sqlite_schema` runs while its statement is compiled. Until a later statement wrote, the
  step did not count as a write, so a freeze did not undo it, and it ran again after the thaw. The connection did not
  count it as a schema change either.
- **Fix:** A script counts as a write from its start, and each edit as a schema change.
- **Cost:** None.
- **Test:** `schema_change_that_a_freeze_suspends_at_any_point_runs_again_after_a_thaw` in
  `crates/engine/tests/engine/rebuilds.rs`.
