# `COPY` fired triggers and checked keys before its last row

- **Symptom:** An `AFTER` row trigger ran after each 256 KiB, and did not see the later rows. A row that referenced a later one
  failed with `23503`. Statement triggers were right.
- **Cause:** A `COPY` is one request for each part and one SQLite statement for each row, and no event outlived those.
- **Fix:** The transaction's deferred checks keep the events and the rows without a parent, so they follow retries and
  handoffs. The last request runs them. A row whose parent exists costs nothing more.
- **Test:** `tests/postgres/cases/copy.sql` and `copy_checks_keys_and_fires_triggers_after_its_last_row`.
