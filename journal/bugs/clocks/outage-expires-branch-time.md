# After an outage, a branch by time refused a retained state

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With a retention period of 40 s and an outage of 45 s, `--at` failed although `--lsn` of the same state worked.

**Cause.** The check compared the Unix time, while collections [exclude outages](shared-clock-step.md).

**Fix.** Both use the same clock. It has no cost.

**Test.** `a_time_before_an_outage_longer_than_the_retention_period_is_still_available` in `tests/storage`.
