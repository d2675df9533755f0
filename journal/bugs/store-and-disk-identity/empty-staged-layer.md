# An empty staged record stopped a database's uploads

- **Found by:** the page server's random fault test, in about one of 800 cases. Before any release.
- **Symptom:** `Flush` failed with "the run of staged records at LSN 398 is corrupt".
- **Cause:** A layer had only a staged record without deltas, so its page range was 0 to 0, which failed the check that a run's pages ascend. The engine writes no such record, but the format permits it.
- **Fix:** The check skips layers without pages.
- **Test:** `staged_records::run_may_have_a_layer_without_pages`.
