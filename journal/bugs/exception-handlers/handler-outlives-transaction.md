# A handler ran after SQLite had rolled back the whole transaction

**Found by** an independent tester of SQLite's assumptions (a model).

**Symptom.** A `STABLE` function caught `53100` from a large sort. The earlier writes of the statement, or those to temp tables, vanished, and `COMMIT` succeeded.

**Cause.** Without a savepoint, SQLite ends its transaction after `SQLITE_FULL`. A block that cannot write opens none, and nothing checked the transaction.

**Fix.** No handler catches a lack of space. Also, every block records whether SQLite had a transaction, and no handler runs once that has ended.

**Cost.** `WHEN disk_full` catches only a `RAISE`.

**Test.** `query_without_space_reaches_no_handler_of_a_stable_function` in `crates/engine/tests/engine/subtransactions.rs`.
