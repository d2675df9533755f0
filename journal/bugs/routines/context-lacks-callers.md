# PG_CONTEXT named only the current routine

**Found by** an independent tester of routines (a model).

**Symptom.** An audit trigger that looked for its caller's name in `PG_CONTEXT` stored another source than in PostgreSQL.

**Cause.** A frame of the interpreter knew nothing about the frames that had called it.

**Fix.** A routine records its position and its statement with the host while that statement runs. `PG_CONTEXT` and `PG_EXCEPTION_CONTEXT` append those.

**Cost.** A push and a pop for each statement of a routine, and a copy of its text in each plan.

**Test.** The second case of `tests/postgres/cases/routine_state.sql`.
