# A failover closed a session without state

**Found by** an independent tester of the fixes (a model), before any release had it.

**Symptom.** One request had `COMMIT` and a large query, and lost its writer during the result. The session got `57P02`.

**Cause.** The [previous fix](listen-in-partial-result.md) assumed that every commit of a write confirms a temp object or a `LISTEN`.

**Fix.** The router records whether a statement of the transaction may have created either.

**Cost.** It classifies each statement of a transaction. `DO`, `CALL` and a `SELECT` that calls a routine count as such
statements, and so does any from before a gateway's replacement.

**Tests.** `confirmed_commit_closes_only_a_session_that_may_have_state`.
