# asyncpg's pool raised `40001` for a committed write

**Found by** an independent tester of clients (a model).

**Symptom.** After a writer was killed, about half of the calls of `pool.execute` in flight raised `40001` although their
rows were stored, so the documented retry duplicated them.

**Cause.** The pool sends `SELECT pg_advisory_unlock_all()` before it returns the result, and raises that query's error. The
gateway sent the query to the writer, also for a session without locks.

**Fix.** The gateway answers it for such a session. One with locks gets `57P02` from a lost writer, as before.

**Tests.** `pool_reset_without_advisory_locks_needs_no_writer`.
