# An exception handler caught a foreign key violation that did not exist

**Found by** an independent tester of interrupts (a model).

**Symptom.** Under `REPEATABLE READ`, a routine deleted a parent whose last child another transaction had moved. Its handler for `foreign_key_violation` ran.

**Cause.** The check finds the child in the snapshot. The engine repeats the statement at the head only if the violation ends the attempt, which the handler prevented.

**Fix.** After a check has found an outdated row, no handler catches a violation, so the statement runs again at the head.

**Cost.** If the changed child still refers to the parent, the handler runs at the head. The statement then gets `40001`, because it has read that row.

**Test.** `handler_catches_a_key_violation_only_if_the_child_still_exists` in `crates/engine/tests/engine/exception_handlers.rs`.
