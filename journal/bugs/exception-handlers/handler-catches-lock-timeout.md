# An exception handler caught the lock timeout of a long statement

**Found by** an independent tester of transactions (a model), as a lead.

**Symptom.** A handler caught a lock timeout only if its statement had already run for a time slice. The manual says that none does.

**Cause.** A short attempt ends before it waits, and a long one waits inside the block. `55P03` had to stay catchable for `NOWAIT`.

**Fix.** The timeout's error has the origin `Tenure`, unlike that of `NOWAIT`.

**Cost.** None.

**Test.** `handler_catches_nowait_but_no_lock_timeout` in `crates/engine/tests/engine/exception_handlers.rs`.
