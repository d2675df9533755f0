# The order of two foreign key actions decided whether a row was deleted

**Found by** an independent tester of the SQL fixes (a model), with a fuzzer.

**Cause.** If `SET NULL` or `SET DEFAULT` changes a column that another key shares, the first action prevents the second. SQLite starts with the newest key, and PostgreSQL with the oldest.

**Fix.** [The early check](bug-restrict-after-cascade.md) fails with `0A000` if both reach one row, unless they are equal or both databases delete the row first. It still refuses some writes whose order changes nothing. It has that check's limits, and legacy tables keep SQLite's order.

**Test.** `two_actions_on_a_shared_column_of_one_row_are_refused` in the suite `sql`.
