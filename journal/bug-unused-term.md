# A cancelled handoff's term blocked an acceptor's recovery

**Found by** an independent tester of client histories (a model).

**Symptom.** At any time after a cancelled handoff, one acceptor's restart while another was down stopped the database.

**Cause.** The restarted acceptor promised the candidate's unused term and refused the writer, whose re-election then
needed the third acceptor.

**Fix.** The planner has the writer renew its term as soon as the candidate is dropped.

An acceptor that restarts at a new address had the same effect, since an address takes a new term too. A writer that has
held every term since its last commit now counts recovering votes, provided that one voter has all of its commits. Its own
log proves that nothing else was committed, and a commit still needs acceptors that have caught up.

**Failed attempt.** The first version took any log that ended at the commit position as having the commits, as an ordinary
election may. One of 60,000 random schedules then adopted an older term's record. The donor must be in one of the writer's own terms.

**Cost.** One election for each abandoned term. Both faults within the handoff itself still make the database wait.

**Test.** `cancelled_term_is_void_and_the_writer_can_renew_past_it` in `crates/controller/tests/planner/handoff.rs`, and
`a_renewal_counts_a_recovering_vote_unless_another_writer_may_have_committed` in `crates/consensus/tests/log_protocol`.
