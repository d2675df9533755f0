# A wake during an acceptor's restart waited for the third acceptor

**Found by** an independent tester of the fleet (a model).

**Symptom.** One acceptor was down, and a client connected to a stopped database while a second restarted. The database stayed `starting` until the first returned.

**Cause.** The seal ends an acceptor's recovery only if it was consumed after the restart. The [renewal rule](unused-term.md) counts a recovering vote, but only for a writer that had committed.

**Fix.** The writer of the term directly after a seal counts as the sole writer since that seal: it knows that nothing else was committed. Its next term then needs a majority of any votes, from acceptors
that restarted before that term was issued, and a donor at the seal or in its own terms. A writer that replaces it cannot know this, and still needs every vote.

**Wrong guess.** The first goal was reachable without the fix, through a second writer that used the third acceptor.

**Cost.** One more term under that fault. No message or catalog rule changes.

**Test.** `wake_during_an_acceptors_restart_needs_only_a_majority`. The model checks `renewal_before_the_first_election_of_a_wake`, whose goal was unreachable before, and `wake_with_a_member_that_restarts_after_it` came first.
