# RETURN QUERY dropped the rows before a caught error

**Found by** an independent tester of writes (a model), as a lead.

**Symptom.** A query failed at its third row, and a handler caught that. PostgreSQL returns the first two rows, and Tenure returned none.

**Cause.** The interpreter collects a query's rows before it adds them to the result, and an error discarded them.

**Fix.** A failed statement passes its rows on with the error, and `RETURN QUERY` adds them first.

**Cost.** None.

**Test.** The first case of `tests/postgres/cases/routine_state.sql`.
