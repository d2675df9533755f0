# A forwarded cancel ended a later statement

**Found by** an independent tester of clients (a model).

**Symptom.** While a session's gateway was paused, a cancel through another gateway returned after 2 s. It then ended the
statement that the client sent next.

**Cause.** The forwarded request stayed queued and named only the session.

**Fix.** The forwarding gateway first asks which messages the session is processing, and then cancels exactly those.

**Cost.** Two new requests in cluster version 4, and one more round trip for a forwarded cancel.

**Tests.** `cancel_that_a_paused_gateway_receives_late_spares_the_next_statement`.
