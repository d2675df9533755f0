# A confirmed `LISTEN` was forgotten

**Found by** an independent tester of clients (a model).

**Symptom.** One request committed a `LISTEN` and lost its writer during a large result. The session stayed open and did not
listen.

**Cause.** Only the final reply has the session's state. The test for state that a partial result confirms lacked `LISTEN`, and
also a `COMMIT` of state from earlier requests, such as a temp table.

**Fix.** Both close the session with `57P02`, after `08007`.

**Cost.** A session was also closed if that `COMMIT` had only ordinary writes, until [a later fix](commit-closed-stateless-session.md).

**Tests.** `confirmed_listen_is_never_forgotten`.
