# Drivers reported a commit for a transaction that was lost with its writer

**Found by** an independent tester of clients (a model).

**Symptom.** After a writer was killed, Django, SQLAlchemy, psycopg, node-postgres and Knex returned from their commit
without an error, and the row was absent. So did tokio-postgres after dropping a portal or a nested transaction. sqlx and
ActiveRecord raised an error.

**Cause.** The loss was reported once, to the next step. If that closed a cursor or rolled back to a savepoint, the driver
ignored the error, since in PostgreSQL those fail only with the connection. `COMMIT` then got the tag `ROLLBACK`, which the
drivers do not read.

**Fix.** The session remembers that its block is lost. Closing cursors and savepoint statements succeed, the first with a
warning, and the next statement and `COMMIT` get `40001`. Any other failure of such cleanup also loses the block. Directly
after a reported error, statements still get `25P02`, as in PostgreSQL.

**Cost.** `COMMIT` after a `40001` is now an error and not the tag `ROLLBACK`. A session's image has three more optional
fields; an older build reads a lost block as a failed one.

**Tests.** `tests/drivers/outcomes.rs`, and `outcomes` in the gateway's tests.
