# A handoff applied a write twice

- **Found by:** an independent tester of histories (a model).
- **Symptom:** A write in an open transaction took effect two or three times during handoffs, and the transaction committed. Large `RETURNING` results made it frequent.
- **Cause:** The coroutine could yield after the last check for an interrupt. A freeze there left the write in the buffer, but sending its rows or logging a sequence's mark then reported the step as suspended, and the gateway sent it again.
- **Fix:** A write checks again after its flush, and does not yield from there. From then on the step is *kept*, which postpones a freeze until it ends. If a kept step reports a suspension anyway, its transaction ends with `40001`.
- **Rejected:** Marking the step as kept before the flush, which would refuse freezes during a long flush of a full-text index. Forbidding yields during the flush, which would stall other databases.
- **Wrong guess:** The first tests also passed without the fix. A warm connection allocates nothing in its flush, so the point exists only where it compiles `COMMIT` there or writes a virtual table.
- **Cost:** None measured. A freeze is refused at the same points as before.
- **Test:** `cold_write_with_large_result_is_atomic` and the others in `crates/engine/tests/engine/interruption_points.rs`. They try a freeze, a late resumption, a cancel and a memory shortage at every yield point, and permit a refused freeze only for a stated reason. That is stricter than `suspended_request_with_a_commit_resumes_on_the_successor`, whose retry of the freeze had stepped over the faulty point.
