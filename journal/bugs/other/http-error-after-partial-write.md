# A failed HTTP request kept some of its rows

**Symptom:** `INSERT OR FAIL` through `POST /sql` got `23505`, which promises that nothing committed, but its earlier rows stayed.

**Cause:** A single statement runs in autocommit mode, where `OR FAIL` and `RAISE(FAIL)` commit the rows before the error.

**Fix:** The request marks its session, and the writer then commits no failed statement. A `BEGIN` around the statement would have exposed it to `40001`.

**Test:** `failed_statement_keeps_no_row_in_spite_of_or_fail` in `tests/drivers/http.rs`.
