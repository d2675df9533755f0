# A cancelled handoff's term blocked an acceptor's recovery

**Found by** an independent tester of client histories (a model).

**Symptom.** At any time after a cancelled handoff, one acceptor's restart while another was down stopped the database.

**Cause.** The restarted acceptor promised the candidate's unused term and refused the writer, whose re-election then
needed the third acceptor.

**Fix.** The planner has the writer renew its term as soon as the candidate is dropped.

**Cost.** One election for each abandoned term. Both faults within the handoff itself still make the database wait.

**Test.** `cancelled_term_is_void_and_the_writer_can_renew_past_it` in `crates/controller/tests/planner/handoff.rs`.
