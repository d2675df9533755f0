# A postponed handoff closed a session at its advisory unlock

**Found by** an independent tester with a history checker (a model).

**Symptom.** The writer held `pg_advisory_unlock` beyond `statement_timeout`, and the session got `57P02` and lost its other
locks.

**Cause.** The writer delays its refusal for up to 4 s, and runs no timer meanwhile. The router took it for silent. A request that
had been held for over 1 s before it ran had the same fate, since the writer's timer starts later than the router's.

**Fix.** The router sends a cancel 500 ms after the timeout, and reports the answer as a timeout.

**Rejected.** A timer in the writer: it does not know how long the gateway has held the request, and earlier builds lack it.

**Cost.** None.

**Tests.** `request_that_the_writer_holds_for_a_handoff_times_out_without_closing_its_session`,
`forwarded_timeout_is_reported_as_a_timeout`.
