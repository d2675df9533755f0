# A lost candidate makes a database wait for its third acceptor (partly open)

**Found by** the lead developer (a model), who compared the guarantees with the last release's.

**Symptom.** Acceptor C is down, A restarts, and a handoff's candidate is lost with the final LSN. The database waits for C. The last
release waits too, but its manual permits that only if the *writer* is lost. An earlier fix widened that sentence, which is now undone.

**Cause.** The writer counts A's recovering vote only if it knows that [no other writer has won a term](unused-term.md) since its last commit.

**Fix.** A thaw record that commits in the writer's own term proves that the candidate can never win. The writer now marks the term as
unused then, so a restart of A after the thaw no longer stops the database. There is no cost.

**Why the rest has no fix.** Compare two histories, both within the fault model:

1. The candidate dies before it campaigns. A restarts on its current disk, and C is away.
2. The candidate reaches neither B, the writer nor a controller. It wins on A and C, acknowledges a commit and dies. A restarts on an outdated disk, and C is away.

The writer, the controllers, A and B are in the same state in both. In the second, only C has the commit, so resuming would break P1.
The writer must therefore wait in the first too.

**Rejected.** The candidate could await the writer's or the catalog's confirmation before its first append. That adds a round trip to every freeze, and
only moves the window: the candidate can die while the confirmation is in transit, and its sender cannot know whether it arrived.

With the catalog as the judge, that doubt would end: a recorded candidate is the writer, and any other has committed nothing. A second developer (a model) rejected it too.
The database would still wait whenever the candidate died after its record, so only milliseconds of a triple fault are gained. Every freeze would include a commit of the catalog, and last through a change of its leader.

**Tests.** In `crates/consensus/tests/writer_protocol/acceptor_restarts.rs`: `writer_renews_past_the_term_of_a_lost_candidate_after_a_thaw`,
`known_issue_writer_renews_past_a_candidate_that_is_lost_with_the_final_lsn` for the first history, and
`writer_waits_for_the_only_acceptor_with_a_lost_candidates_commit`, which builds both and compares A and B.
With a writer that resumes regardless, the simulator's `RestartInHandoff` fault loses a commit in 10 of 846 seeds.
