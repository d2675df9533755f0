# A second COPY made deferred triggers fire out of order

**Found by** an independent tester of interrupts (a model).

**Symptom.** After two `COPY` statements in one transaction, the events of the second fired before some of the first, and an older value overwrote the newest.

**Cause.** An event's number was the size of all stored events, and each `COPY` frees the queue of the previous one.

**Fix.** A counter numbers the events. After a handoff it continues from the highest stored number, so the transferred form is unchanged.

**Cost.** One pass over the events after a handoff.

**Test.** The case with `COPY` in `tests/postgres/cases/routine_state.sql`.
