# A sequence call in an unused column did not run

- **Symptom:** `SELECT count(*) FROM (SELECT setval('s', 250)) x` left the sequence unchanged.
- **Cause:** SQLite replaces the unused columns of a subquery with NULL.
- **Fix:** A volatile subquery becomes a common table, for which SQLite keeps every column. Disabling the optimization would slow the catalog's wide views.
- **Test:** `tests/postgres/cases/sequences.sql`.
