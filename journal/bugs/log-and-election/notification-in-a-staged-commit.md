# A notification failed another session's large commit

- **Found by:** a model-based test of large commits under load. Before any release.
- **Symptom:** `COMMIT` or `VACUUM` got `XX000` and was rolled back, if any session ran `NOTIFY` or `LISTEN` meanwhile.
- **Cause:** Those append an empty record without the write lock, which discards a run of staged records.
- **Fix:** They need any record of the current writer, so a staged one at the head suffices. They also shared the one waker of a wait for log capacity, which is now a list.
- **Test:** `large_transactions::notification_neither_waits_for_a_staged_commit_nor_discards_it`.
