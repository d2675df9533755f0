# A suspended `COMMIT` lost effects of its deferred triggers

- **Found by:** an independent tester of interrupts (a model).
- **Symptom:** After a handoff the commit succeeded without the trigger's temp row and notice, and `currval` failed.
- **Cause:** The suspension restored the session's state and outputs from the start of the `COMMIT`, and the freeze judged the transaction as it was then. The triggers did not fire again.
- **Fix:** The commit's second phase starts from the state after the triggers, and computes anew whether the transaction can move. After a notice it is kept, because a gateway drops the output of a step that it sends again.
- **Cost:** Such a `COMMIT` postpones a handoff while it waits.
- **Test:** the `commit_with_deferred_*` tests in `crates/engine/tests/engine/interruption_points.rs`.
