# A branch of the head lacked a commit, and other branches were refused

**Found by** independent testers of storage and of operations (models).

**Symptom.** A candidate acknowledged a commit and died unnoticed, and a branch and an export lacked that commit.
Separately, every branch got 503 while a postponed handoff's candidate had a term, and so did past states while no
writer could start.

**Cause.** The controller decided from the catalog whether the writer knew the head. A renewal drops a lost candidate
from the catalog before the old writer has won its new term. And a candidate with a term cannot serve without the final
LSN.

**Fix.** The writer's own status decides: it is frozen from sending the final LSN until it has committed a later record.
Without a head, a past position is checked against what a page server has ingested.

**Test.** The simulator's check `branch` runs the production search. Sampling every 200 ms missed the old rule in 4,000
seeds, so it also searches between a renewal and its response. In the suite `storage`:
`a_postponed_handoff_whose_candidate_has_a_term_permits_a_branch` and `a_past_state_needs_no_writer`.
