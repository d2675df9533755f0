# A cursor accepted a write inside WITH

**Found by** a developer (a model), as a lead.

**Symptom.** `DECLARE ... WITH HOLD FOR WITH removed AS (DELETE ...) SELECT ...` deleted the rows. PostgreSQL refuses it.

**Cause.** The gateway takes a cursor's statement for a query, and did not look inside `WITH`.

**Fix.** `DECLARE` gets `0A000` for such a statement.

**Test.** `cursor_cannot_have_a_write_inside_with`.

**Cost.** That refusal.
