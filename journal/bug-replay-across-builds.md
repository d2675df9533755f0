# A handoff between releases fails an open insert

**Found by** an independent tester of the cluster fixes (a model).

**Symptom.** A lone transaction that had run `INSERT ... RETURNING id` on a table with a `BEFORE INSERT` trigger gets `40001`
after a handoff between the last release and this build, in either direction. Nothing is lost. The tester saw the same, from
the old build to the new, for an upsert that mixes `DEFAULT` and explicit ids.

**Cause,** inferred from the code. The successor replays the transaction with its own translator. Since
[a fix](bug-before-trigger-skipped-ids.md), that reserves one id where the last release reserves two, so the replay returns
another id than the client saw.

**Open.** No fix was attempted. Equal results would need the old translation, with its bug, until `cluster upgrade`.

**Test.** `known_issue_open_insert_with_a_before_trigger_survives_an_upgrade` in `tests/recovery/released_upgrade.rs`, for the
insert from the old build to the new. `an_open_insert_survives_an_upgrade` runs the same steps without the trigger, and passes.
