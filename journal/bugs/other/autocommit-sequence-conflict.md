# An autocommit `nextval` got `40001`

- **Symptom:** `SELECT nextval(...)` failed if a schema change redefined a sequence while it ran. That made a test flaky.
- **Cause:** The function reports an outdated snapshot as an error, also where the statement could take a new one.
- **Fix:** An autocommit or `READ COMMITTED` statement restarts.
- **Test:** `an_autocommit_statement_restarts_after_a_concurrent_change_of_its_sequence`.
