# An idle listener got nothing after psycopg's `executemany`

**Found by** an independent tester of clients (a model).

**Symptom.** Notifications waited for the next statement, and a failover did not close the session.

**Cause.** Any message after `ReadyForQuery` counted as the start of a transaction, also psycopg's trailing `Flush` and the rest
of a rejected `COPY`.

**Fix.** Those messages start nothing.

**Cost.** None.

**Tests.** `test_idle_listener_gets_a_notification_after_a_pipeline`.
