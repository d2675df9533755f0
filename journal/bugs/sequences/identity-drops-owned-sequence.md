# `ADD GENERATED` dropped the sequence that its column owned

**Found by** an independent tester of earlier leads (a model).

**Symptom.** In a migration from `serial` to an identity, the old sequence vanished, so copying its position did nothing and ids were used again.

**Cause.** A column's definition holds one sequence, which the identity's replaced.

**Fix.** The old sequence becomes one without an owner, with its name and its value. A refusal was tried first, but an existing test showed that the usual migration relies on this order.

**Test.** `tests/postgres/cases/compound_changes.sql`.

**Cost.** Unlike in PostgreSQL, that sequence is not dropped with the table.
