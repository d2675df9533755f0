# `ROLLBACK` did not undo a first `DISCARD TEMP`

**Found by** an independent tester of clients (a model).

**Symptom.** After `BEGIN; DISCARD TEMP; ROLLBACK`, a `DELETE` meant for a temp table emptied the permanent table of that
name.

**Cause.** The step did not send the deferred `Begin`, so it ran outside the transaction.

**Fix.** It is a step of the transaction like any other write.

**Tests.** `tests/postgres/cases/session_objects.sql`.
