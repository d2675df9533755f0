# A cut link to a spare blocked an acceptor's replacement

**Found by** an independent tester of the fleet (a model).

**Symptom.** The log stayed in its joint membership, on two acceptors, for as long as the writer's link to the chosen spare was cut.

**Cause.** The choice of the spare ignored links, and a writer's links were graded only by majorities, although the change needs every joiner.

**Fix.** A spare that the writer reaches is preferred, also once the change has begun. Otherwise the cut counts as a slow link, so the writer hands off and never fails over for it.
The catalog's rules before version 5 keep the old grade.

**Cost.** One more term or handoff under that fault. A pinned writer that reaches no spare still waits for the link.

**Test.** `replacement_of_an_acceptor_avoids_a_cut_link` and `joining_acceptor_whose_link_is_cut_is_replaced_or_else_the_writer_moves`.
