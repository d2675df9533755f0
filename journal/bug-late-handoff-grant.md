# A handoff term that arrived after a renewal was not known to be unused

**Found by** a developer (a model), when `acceptor_that_restarts_in_a_handoff_recovers_while_another_is_down` timed out in 2 of 4 runs.

**Symptom.** One acceptor is down, and another restarts while the controller's reply with a handoff term is delayed. The database then
waits for the third acceptor. Nothing is lost.

**Cause.** The writer marked its unsent terms as [unused](bug-unused-term.md) only when a renewal began. If the renewal's reply came
first, the handoff term was never marked.

**Fix.** Either reply marks the unsent terms below the held one. No election rule changes, and there is no cost.

**Open.** If that reply is lost and the renewal comes before its retry, the writer never learns whose term it was, and still waits.
The renewal's grant would have to name the term. That was not tried.

**Tests.** `writer_renews_past_a_term_whose_grant_arrives_after_the_renewal` and
`known_issue_writer_renews_past_a_term_whose_grant_is_lost` in `crates/consensus/tests/writer_protocol`.
