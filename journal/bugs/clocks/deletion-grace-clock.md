# A leader's clock ended a deletion's grace period

**Found by** an independent tester of disk and clock assumptions (a model).

**Symptom.** Under a leader whose clock was 25 h ahead, a deleted database's objects were gone after 5 s.

**Cause.** The age of a deletion was the difference between two leaders' wall clocks.

**Fix.** The age comes from the catalog's usage clock, which ignores steps of over 30 s. No format changes.

**Cost.** Time without a leader does not count, and the period starts at the deletion's last cleanup, so objects can
stay longer.

**Test.** `a_step_of_the_clock_does_not_shorten_the_grace_period` in `tenure-controller`.
