# A write that waited for a schema change got `40001`

- **Found by:** an independent tester (a model), before any release.
- **Symptom:** Only on a table with a trigger, in 5 of 37,779 transactions of the audit.
- **Cause:** Compiling the statement counted as a read of the schema, although that attempt was undone.
- **Fix:** Only an attempt whose outcome the client gets records that read.
- **Test:** `isolation::write_with_a_trigger_succeeds_after_waiting_for_a_schema_change`.
