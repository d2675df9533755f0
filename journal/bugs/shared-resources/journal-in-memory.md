# A large update kept every old page in memory

- **Found by:** sampling the compute node's memory: 719 MiB for an update of 480 MB, against 141 MiB for the insert of the same rows. Before any release.
- **Symptom:** Memory grew with the rewritten pages, toward SQLite's limit of 1 GiB. The tests with small thresholds and a run at 0.97 GB all passed.
- **Cause:** Connections use `journal_mode = MEMORY`, so SQLite's rollback and statement journals never reached the files that spill.
- **Fix:** The patch `220-spilled-journals` moves such a journal to a file at 1 MiB.
- **Test:** `large_transactions::rewriting_every_row_needs_less_memory_than_the_table`, which lowers the memory limit as well as the threshold.
