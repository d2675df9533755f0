# `trust-disk` accepted a controller that had not caught up

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A controller on an empty disk received the first 4,096 entries, lost its leader and restarted. Its notice suggested `trust-disk`, which succeeded, and an acknowledged database was gone.

**Cause.** Only the process remembered that it had started empty. After a restart any log counted as a whole one.

**Fix.** A start without a log writes the marker of a torn tail, which stays until the replica has rejoined.

**Cost.** Two syncs at the first start.

**Test.** `disk_that_started_empty_is_marked_until_it_has_caught_up`.
