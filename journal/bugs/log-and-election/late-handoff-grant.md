# A handoff term that arrived after a renewal was not known to be unused

**Found by** a developer (a model), when `acceptor_that_restarts_in_a_handoff_recovers_while_another_is_down` timed out in 2 of 4 runs.

**Symptom.** One acceptor is down, and another restarts while the controller's reply with a handoff term is delayed. The database then
waits for the third acceptor. Nothing is lost.

**Cause.** The writer marked its unsent terms as [unused](unused-term.md) only when a renewal began. If the renewal's reply came
first, the handoff term was never marked.

**First fix.** Either reply marked the unsent terms below the held one. That missed a reply that is lost, if the renewal comes before
its retry. The developer then assumed that the renewal's grant would have to name the term.

**Fix.** The writer needs no reply at all. The catalog never names a replaced writer again, and issues a handoff term only at the writer's
request. So a granted renewal proves that every term in between is one of this writer's handoffs, and it marks those that it has not
sent. As a safeguard, it marks none if there are more of them than it has requested. No message or election rule changes, and there is no cost.

**Tests.** `writer_renews_past_a_term_whose_grant_arrives_after_the_renewal` and `writer_renews_past_a_term_whose_grant_is_lost`
in `crates/consensus/tests/writer_protocol`, and the simulator's `RestartInHandoff` fault.
