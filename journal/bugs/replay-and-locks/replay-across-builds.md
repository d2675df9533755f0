# A handoff between releases fails an open insert

**Found by** an independent tester of the cluster fixes (a model).

**Symptom.** A lone transaction that had run `INSERT ... RETURNING id` on a table with a `BEFORE INSERT` trigger gets `40001`
after a handoff between the last release and this build, in either direction. Nothing is lost. The tester saw the same, from
the old build to the new, for an upsert that mixes `DEFAULT` and explicit ids.

**Cause,** inferred from the code. The successor replays the transaction with its own translator. Since
[a fix](../sequences/before-trigger-skipped-ids.md), that reserves one id where the last release reserves two, so the replay returns
another id than the client saw.

**Fix.** A transaction that begins before cluster version 4 reserves ids as the last release does, and keeps that form when it moves.

**Cost.** Such tables skip every second id until `cluster upgrade`.

**Open.** Any other result that this release corrects still differs in a replay, as that of the upsert does. Equal results would need
every old bug until `cluster upgrade`. The released writer cannot be made to postpone the handoff. The candidate could replay all
transactions and refuse it, but only inside the freeze, whose election has 1 s while replays may take 2 s. That was not implemented.

**Test.** `open_insert_with_a_before_trigger_survives_an_upgrade` in `tests/recovery/released_upgrade.rs`, in both directions, and
`known_issue_transaction_with_a_corrected_result_survives_an_upgrade`. That issue ended with
[rolling upgrades from deaca46](../../decisions/control-plane/stopped-upgrades.md).
