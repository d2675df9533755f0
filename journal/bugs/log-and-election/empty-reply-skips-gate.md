# A reply without rows skipped the output gate

**Found by** two independent testers, of cluster faults and of data (models).

**Symptom.** After one partition, the deposed writer answered `SELECT 0` to `BEGIN; SELECT ... FOR UPDATE` for a row whose
insert its successor had acknowledged. A writer that was cut off from its acceptors showed a locking read another session's
`DELETE` that never committed. A client that then rolled back saw no error.

**Cause.** Inside a transaction with locks, the engine let a reply without rows bypass the gate, on the assumption that it reveals
nothing and that the transaction's end is gated. An empty result and a row count are reads, and a `ROLLBACK` never fails. The
simulator's check shared the assumption: it ignored results without rows.

**Fix.** Only a request that consists of savepoint steps and closing of cursors bypasses the gate. The simulator checks every result.
Bypassing the gate while the snapshot stays at an already confirmed LSN was considered and rejected: it keeps serializability, but a deposed
writer would still answer reads.

**Cost.** Each statement of a writing transaction now waits for one round trip to the acceptors, and for the sync of earlier commits,
while it holds its locks. Autocommit statements and replies with rows already did.

**Tests.** `deposed_writer_that_reaches_only_its_gateway_answers_nothing` in `tests/faults`, and
`only_a_reply_that_depends_on_no_data_skips_the_gate` in the engine's tests.
