# Sequence functions ran in another order than PostgreSQL's

- **Found by:** an independent tester (a model), before any release.
- **Symptom:** `currval` in an inserted row gave the previous row's id, and `nextval` numbered a sorted query's rows in scan order.
- **Cause:** SQLite computes the rowid last, and the select list before the sort.
- **Fix:** Both get `0A000`. The first is detected while the statement runs, since a sequence's name need not be constant.
- **Test:** The last cases of `tests/postgres/cases/sequences.sql`.
