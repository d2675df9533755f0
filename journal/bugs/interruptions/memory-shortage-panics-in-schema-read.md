# A memory shortage panicked in the engine's own queries

- **Found by:** the test that causes a memory shortage at every yield point, and an independent tester of the core (a model), whose compute node exited.
- **Symptom:** A schema change or its commit panicked with "unexpected SQLITE_TEXT column type with NULL data".
- **Cause:** Reading a text column can allocate, and rusqlite panics if that fails.
- **Fix:** In the engine's own SQL such an allocation succeeds and records the error, as it does for a function's arguments. The task has the flag for that, so it covers any connection. The results of SQLite's slow functions are read in the same way.
- **Cost:** The limit can be exceeded until the next progress check.
- **Test:** `commit_of_pages_is_atomic` in `crates/engine/tests/engine/interruption_points.rs`.
