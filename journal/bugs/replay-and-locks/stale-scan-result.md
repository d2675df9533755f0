# The result of a legacy column's scan became false

**Found by** an independent tester of the SQL fixes (a model).

**Symptom.** A view or lookup missed a row after a write under `PRAGMA foreign_keys = OFF`, or after a drop, a rename and `VACUUM`.

**Cause.** The unchecked write removed a new key's marker. The key then counted as legacy, so statements wrote the parent's form. The renamed table got the dropped one's root page and text, and so its result.

**Fix.** The key keeps an empty marker. deaca46 still removes it when it rewrites the table [after a rollback](../earlier-releases/rollback-adds-legacy-form.md). A result's identity includes the names of all legacy tables, so dropping, renaming or rebuilding one now repeats the scans.

**Tests.** `a_new_foreign_key_does_not_become_legacy_after_unchecked_writes` and `a_renamed_table_does_not_inherit_a_result_after_vacuum`, in the suite `sql`.
