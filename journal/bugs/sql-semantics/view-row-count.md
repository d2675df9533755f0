# A write to a view reported no rows

**Found by** an independent tester of clients (a model).

**Symptom.** `UPDATE` through an `INSTEAD OF` trigger answered `UPDATE 0`, so Django's `save()` also inserted the row.

**Cause.** SQLite counts only the rows that a statement itself stores.

**Fix.** A patch counts each row of the view whose triggers end without `RAISE(IGNORE)`.

**Cost.** `changes()` and `total_changes()` include those rows, unlike in SQLite.

**Test.** `a_write_to_a_view_counts_its_rows` in the suite `sql`.
