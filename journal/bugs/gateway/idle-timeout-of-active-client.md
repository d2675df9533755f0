# An active transaction got the idle timeout

**Found by** an independent tester of clients (a model).

**Symptom.** psycopg's `executemany` over a slow iterator was closed with `25P03`.

**Cause.** The writer measures the time between requests. A pipeline without `Sync`, a ping and `SET LOCAL` caused none.

**Fix.** Any message causes a request once a sixteenth of the timeout has passed without one, as `COPY` already did.

**Cost.** At most 16 requests for each timeout. A client can still be closed after idling for only 15 sixteenths of it.

**Tests.** `statements_that_the_gateway_answers_restart_the_idle_timeout`.
