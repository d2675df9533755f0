# An import kept acceptors that had been retired

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Two acceptors were drained and removed during an import. A login just after its commit left the database waiting for them.

**Cause.** An import or branch gets its acceptors at its start, and counts for none of them until its end. A wake before the next repair
needed a majority of that set.

**Fix.** From cluster version 4, the command that finishes a creation replaces each acceptor that needs it with a spare. No acceptor has the log yet.

**Rejected.** Counting creations in a drain, which would then wait for a long import.

**Test.** `a_creation_leaves_the_acceptors_that_were_drained_meanwhile` in `crates/controller/tests/planner`.
