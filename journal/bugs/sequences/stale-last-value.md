# `last_value` was stale after any other sequence had been dropped

**Found by** an independent tester of the engine (a model).

**Symptom.** In an older snapshot, `setval(s, last_value + 5)` moved the sequence back, and it gave a value twice.

**Cause.** A dump must not see a counter that has replaced its snapshot's. That test used one LSN for all sequences.

**Fix.** Each counter records the commit that restarted or renamed it, and only that counter is hidden.

**Cost.** None.

**Tests.** `last_value_is_current_after_a_change_of_another_sequence` and the one after it.
