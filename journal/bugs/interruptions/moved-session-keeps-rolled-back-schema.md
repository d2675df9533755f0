# A moved session kept a schema that it had rolled back

- **Found by:** an independent tester of interrupts (a model).
- **Symptom:** After a handoff, a session with a temp table rolled back a schema change, and went on using it. Its next insert corrupted another session's index.
- **Cause:** Only a connection from the pool was marked as having an uncommitted schema. The import of temp objects had already given the session one.
- **Fix:** Every connection that such a transaction uses is marked.
- **Cost:** None.
- **Test:** `moved_session_with_temp_objects_forgets_a_rolled_back_schema` in `crates/engine/tests/engine/step_effects.rs`.
