# A rename and an import failed without need

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A rename failed under a view whose common table reads an enclosing query | SQLite resolves that definition by itself | Patch 025 gives it the enclosing queries | `a_rename_reaches_a_correlated_common_table` |
| An import failed on a check or an index with a stored function | Only the engine can run one | The import does not verify those. Plain SQLite cannot write the values that they read | `tests/storage/imported_functions.rs` |
