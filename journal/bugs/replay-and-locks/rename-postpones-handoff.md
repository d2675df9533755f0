# An uncommitted rename postponed a handoff

- **Found by:** a developer of the engine (a model), while testing ids through handoffs.
- **Symptom:** After `BEGIN; ALTER TABLE ... RENAME`, a handoff waited for the transaction's temp writes, although it had no temp object.
- **Cause:** SQLite also updates the temp schema, whose triggers can name the table. That opens a write transaction there.
- **Fix:** That counts only if the session has temp objects, or a schema change of the transaction has left one.
- **Cost:** One query of the temp schema after such a change.
- **Test:** `sequences_give_the_values_of_postgresql_through_handoffs` in `crates/engine/tests/engine/id_floors.rs`, which used to omit those handoffs.
