# Notifications of many open transactions failed a handoff

- **Found by:** a developer (a model), from a tester's lead.
- **Symptom:** With 60 open transactions of 3.5 MB of notifications each, the candidate was not elected within 1 s. With 30, the handoff took 1.3 s. No session got an error.
- **Cause:** Notifications, deferred checks and cursors are only in the final part. Each transaction had a limit of 4 MiB, and their sum had none.
- **Fix:** Above 16 MiB together, the largest transactions postpone the handoff.
- **Test:** `notifications_of_many_transactions_postpone_a_handoff`.
- **Cost:** That postponement.
