# Throughput fell to a tenth once sessions outnumbered connections

**Found by** a study of the system's limits (a model).

**Symptom.** Transactions with a query of 1 ms and no conflicts ran at 470 a second with 250 sessions, 63 with 300 and 5 with 600. With 100 tables, the fall began at 60.

**Cause.** Preempted statements held all pooled connections. A commit then waited for one under the write lock, and each statement that finished meanwhile
ran again, because a running commit counted as a change of everything.

**Fix.** A commit never waits for a connection, and restarts only the statements that read its rows. [Run queues](../../decisions/engine/run-queues.md) keep the connections few.

**Test.** `running_commit_restarts_only_the_queries_that_read_its_rows`, and the others in `crates/engine/tests/engine/overload.rs`.
