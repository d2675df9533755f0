# Empty logs counted as a second history

**Symptom.** After every acceptor had restarted empty under a live writer, a second restore was refused for "two histories".

**Cause.** The writer announced terms of two epochs. A log's position has the term of its end, so these logs appeared to have missed the later epoch.

**Fix.** For a log that ends before its index, the restore takes the epoch of its newest announced term. Ignoring only logs without records would
have missed one that has partly caught up.

**Test.** `logs_without_records_are_no_second_history_in_a_restore`.
