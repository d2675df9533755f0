# A writer without autoscaling never returned to its size

**Found by** an independent tester of the fleet (a model).

**Symptom.** After a restart or drain of the only `large` node, a `large` database stayed on a `small` one while it was awake.

**Cause.** Only a wake, a failover or a request read the size, and the catalog refused every handoff of the autoscaler for such a database.

**Fix.** From cluster version 6 it accepts one to the database's own size. The autoscaler requests it once a node of that size has been available for a quiet period, with links as good as the writer's.

**Cost.** One handoff for each displaced writer, at most 32 a second. One that a session postpones is withdrawn after 5 s, and repeated each quiet period.

**Test.** `writer_with_a_fixed_size_returns_to_it` and `return_to_a_fixed_size_waits_for_a_stable_node_and_is_withdrawn_while_pinned`.
