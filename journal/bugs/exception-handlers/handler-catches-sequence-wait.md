# An exception handler caught the wait of nextval

**Found by** an independent tester of interrupts (a model).

**Symptom.** While another transaction had restarted a sequence, `nextval` in a block with `WHEN OTHERS` ran the handler with `40001`, and the row was missing.

**Cause.** That error is a signal, which becomes a wait only after it has ended the attempt. The list of uncatchable states lacked `40001`.

**Fix.** No handler catches a `40001` that Tenure has created. See [the refusals](handler-catches-refusal.md).

**Cost.** None.

**Test.** `nextval_waits_for_a_restart_inside_a_block` in `crates/engine/tests/engine/exception_handlers.rs`.
