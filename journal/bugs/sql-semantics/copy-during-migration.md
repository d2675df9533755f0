# `COPY` stored values in other columns after a concurrent migration

**Found by** an independent tester of clients (a model).

**Symptom.** A migration dropped and added a column while `COPY users FROM STDIN` waited for rows. Two columns of every row
were swapped.

**Cause.** The `COPY` was described outside its transaction, and the writer listed the columns again for each batch.

**Fix.** The transaction first describes the table's columns, so validation finds a change and gives `40001`. Sending an
explicit column list was considered and rejected: its result can match neither serial order.

With write buffers a description is no longer validated, and the test found the same swap again. The gateway now describes the columns
before and after the rows, and compares them. That also works at `READ COMMITTED`.

**Tests.** `copy_fails_only_if_a_migration_changes_its_columns`.
