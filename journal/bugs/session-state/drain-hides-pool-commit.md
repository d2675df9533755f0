# A gateway's stop made asyncpg's pool raise for a committed write

**Found by** an independent tester of clients (a model).

**Symptom.** At `SIGTERM`, 3 to 8 of 8 calls of `pool.execute` raised a connection error although their rows were stored.

**Cause.** A closing gateway sent `57P01` directly after the commit's `ReadyForQuery`. The pool sends
[a reset query](pool-reset-hides-commit.md) before it returns the result, and raises that query's error.

**Fix.** For 2 s after a commit, a session that has ever sent the reset stays open for it. So does any session after its first commit, since it may
not have had a reason to send one. Any other message gets `57P01` and does not run.

**Not chosen.** Delaying every session's close. Other pools discard a connection that closes at once, but would reuse an open one and pass the error on.

**Cost.** A stop can take 2 s longer. The pool still raises if its reset is later than that, or if the session is closed by force, as it does with PostgreSQL.

**Test.** `stopping_gateway_serves_only_a_pools_reset_after_a_commit` in `tests/replacement/shutdown.rs`.
