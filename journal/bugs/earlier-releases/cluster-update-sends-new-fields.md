# `tenure cluster update` failed until the controllers were upgraded

**Found by** an independent tester of upgrades (a model).

**Symptom.** With controllers of 48f26e56, `--default-session-state` failed with "unknown field `default_isolation`".

**Cause.** The command sent each option that was not given as null, and the admin API refuses unknown fields.

**Fix.** It omits them, as `tenure db update` does.

**Test.** `cluster_update_works_with_controllers_of_version_4` in the suite `recovery`.

**Cost.** None.
