# A pooler's next client got the previous one's temp table and lock

**Found by** an independent tester who followed earlier leads (a model).

**Symptom.** A handoff held `DISCARD ALL` beyond the database's `statement_timeout_ms`. PgBouncer ignores that error.

**Cause.** The reset was an ordinary request, which the timeout dropped.

**Fix.** An interrupted reset is repeated for up to 14 s. Any other failure closes the session.

**Cost.** A cancel does not end `DISCARD ALL`.

**Tests.** `discard_all_outlasts_a_timeout`.
