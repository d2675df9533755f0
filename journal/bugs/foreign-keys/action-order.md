# The order of two foreign key actions decided whether a row was deleted

Superseded by [the foreign key queue](../../decisions/transactions/foreign-key-queue.md).

**Found by** an independent tester of the SQL fixes (a model), with a fuzzer.

**Cause.** If `SET NULL` or `SET DEFAULT` changes a column that another key shares, the first action prevents the second. SQLite starts with the newest key, and PostgreSQL with the oldest.

**Failed attempt.** [The early check](restrict-after-cascade.md) failed with `0A000` if both reached one row. In 6,000 generated writes that ended all 44 silent differences,
but refused 51 writes on which PostgreSQL and deaca46 agree. Exempting equal actions and nearer cascades did not make it exact, so it was undone.

**Fix.** A patch to SQLite runs one child's keys to a parent row from the oldest to the newest. In 5,000 generated deletions whose keys all share a column, the differences from PostgreSQL 15
fell from 771 to 139.

**Left.** The rest reach the child through different parent rows. Reversing the order between tables too raised the count to 375, and was undone. They need a breadth-first queue of actions, which would change what every `AFTER` trigger sees, and was not built. No orphan remains.

**Tests.** `the_older_of_two_actions_on_a_shared_column_runs_first` and `known_issue_the_nearer_of_two_actions_on_a_shared_column_runs_first` in the suite `sql`.
