# An update to the same value left no trace

- **Found by:** an independent tester (a model), before any release.
- **Symptom:** `REPEATABLE READ` could write the row afterwards. PostgreSQL fails it, and applications use such an update as a mutex.
- **Cause:** A commit that changed no page had no LSN, and so no entry in the index of recent commits.
- **Fix:** While any session uses that level, such a commit appends an empty record.
- **Test:** `isolation::update_to_the_same_value_conflicts_only_with_repeatable_read`.
