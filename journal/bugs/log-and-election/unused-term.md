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

**Within the handoff.** Both faults before that renewal still stopped the database, because the candidate's term lay between two of
the writer's. The writer now skips a term that it has never sent to the candidate. It also skips one whose candidate says, as it exits,
that it has not won, which needs cluster version 4. The candidate itself must not count the recovering vote: the writer may have thawed and
committed on the other two acceptors. If the candidate dies with the final LSN, it may have committed too, and [the wait is necessary](candidate-lost-during-recovery.md).

An independent tester of that fix (a model) found that it missed an acceptor that was still away at the renewal, in a handoff or a
replacement. Its vote was too new to count, and the writer waited for the third. It now asks for one more term
(`renewal_is_repeated_for_an_acceptor_that_restarts_after_its_term_was_issued`).

**Second reading.** Another developer (a model) checked the renewal rule against later terms, joint memberships, seals and restores,
and found no fault. A voter that may have forgotten a later term has restarted after this one was issued, so its vote does not count.

**Cost.** One election for each abandoned term.

**Test.** `cancelled_term_is_void_and_the_writer_can_renew_past_it` in `crates/controller/tests/planner/handoff.rs`, and
`a_renewal_counts_a_recovering_vote_unless_another_writer_may_have_committed` in `crates/consensus/tests/log_protocol`. For the handoff:
`handoff_survives_a_restart_with_another_acceptor_down`, a model scenario and random schedules there, `writer_protocol/acceptor_restarts.rs`, and
`acceptor_that_restarts_in_a_handoff_recovers_while_another_is_down` in `tests/recovery`.
