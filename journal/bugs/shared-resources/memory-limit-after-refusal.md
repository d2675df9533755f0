# A statement had no memory limit after its first refused allocation

**Found by** an independent tester of isolation (a model). 300 sessions ran `count(DISTINCT ...)` under a limit of
512 MiB. The compute node grew to 985 MiB and aborted, and another database's one-row inserts got `53200` before that.

**Cause.** A task with a failure was allowed every allocation, so that its rollback could finish. But SQLite retries
a refused allocation of a page cache and continues, and the progress handler checked only for interrupts.

**Fix.** The progress handler stops the statement at its first call after a refusal. Until then, and in the rollback,
a failed task may exceed the limit only with blocks of at most a page, so a chain of calls without a jump cannot build
large values either. A suspended statement is now charged the greatest depth of its stack instead of the current one.

Stopping at every recorded failure was rejected: it would turn the constraint errors of nested statements into interrupts,
after which SQLite rolls back the whole transaction. The engine's cached `ROLLBACK` accumulated instructions over its
executions and could reach the progress handler, so its counter is reset.

**Cost.** One flag test for each 32 instructions.

**Test.** `statement_stops_at_its_first_refused_allocation` in the engine's `memory_limits.rs`.
