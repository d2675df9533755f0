# Savepoint names differed after 63 bytes

**Found by** an independent tester of data (a model).

**Symptom.** `ROLLBACK TO` a long name undid more than in PostgreSQL.

**Cause.** PostgreSQL truncates names to 63 bytes, and Tenure did not.

**Fix.** The gateway truncates them, which also bounds their memory.

**Tests.** `tests/postgres/cases/session_objects.sql`.
