# Two inserts of NULL into a unique column conflicted

- **Found by:** an engine test, before any release.
- **Symptom:** One got `40001`, or waited for the other.
- **Cause:** SQLite searches the index before it tests the key for NULL, and that search counted as a read.
- **Fix:** A key with a NULL is not searched.
- **Test:** `isolation::keys_outside_a_unique_constraint_do_not_wait`.
