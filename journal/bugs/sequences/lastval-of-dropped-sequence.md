# `lastval` returned a value of a dropped sequence

**Found by** an independent tester of clients (a model), with PostgreSQL's regression tests.

**Symptom.** PostgreSQL gives `55000`.

**Cause.** The session keeps its values by the sequence's id, and only `currval` looked the sequence up.

**Fix.** `lastval` requires that the transaction still has a counter with that id.

**Cost.** It scans the counters that the writer has loaded.

**Test.** The last case of `tests/postgres/cases/sequences.sql`.
