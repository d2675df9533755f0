# The channels of listeners did not count

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** Each session could hold over 1 MB of channel names outside the node's budget.
- **Cause:** The queue's reservation covered only its notifications.
- **Fix:** It covers the channels too, and a commit with a `LISTEN` checks that they fit.
- **Cost:** That commit gets `53200` while the node's budget is full.
- **Test:** `channels_of_listeners_count_against_the_nodes_memory` in `crates/engine/tests/engine/memory_growth.rs`.
