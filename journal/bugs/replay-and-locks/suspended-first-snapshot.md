# A handoff gave a first statement an old snapshot

- **Found by:** an independent tester (a model), before any release.
- **Symptom:** A transaction that started with a write got `40001`, 3 times in 271 handoffs.
- **Cause:** The suspended attempt left its snapshot in the transaction.
- **Fix:** A suspension drops a snapshot that its own step took.
- **Test:** `move_schedules::suspended_first_statement_leaves_no_snapshot`.
