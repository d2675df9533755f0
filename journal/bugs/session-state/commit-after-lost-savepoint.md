# An error under a savepoint ended the transaction unnoticed

**Found by** an independent tester of clients (a model).

**Symptom.** After a conflict or an interrupted large write under a savepoint, psycopg and Django reported a commit of rows
that were rolled back. SQLAlchemy and asyncpg raised `3B001` in place of the retryable `40001`.

**Cause.** The engine ends the whole transaction after these errors. The gateway answered `ROLLBACK TO` with `3B001`, which
psycopg only logs, and after which Django silently sends `ROLLBACK`.

**Fix.** The gateway keeps the savepoints' names. An error that ends a transaction with a savepoint makes the block
[lost](commit-after-lost-writer.md). An error for `COMMIT` alone would not have been enough: Django sends one only if
`ROLLBACK TO` and `RELEASE` both succeed.

**Tests.** `statement_that_ends_sqlites_transaction_leaves_the_block_failed`, which had asserted the wrong behavior, and the
savepoint cases of `tests/drivers/outcomes.rs`.
