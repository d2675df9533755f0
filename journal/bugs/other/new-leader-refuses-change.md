# A new leader refused a forwarded change after it had answered a read

- **Found by:** a developer (a model), in one run of `each_controller_is_replaced_at_its_own_address`.
- **Symptom:** Just after an election, a follower forwarded a read with success, and the next change got 503. Nothing was changed.
- **Cause:** A change first [asks for the leader's time](late-admin-call.md), which needs the leader's term. A separate task publishes that term,
  and was a few milliseconds behind the read barrier. This is inferred from the log, and holding that task gives the same error.
- **Fix:** A controller that passes the read barrier waits for its term before it answers.
- **Cost:** None for an established leader.
- **Test:** `new_leader_that_has_answered_a_read_takes_a_forwarded_change` in `tests/recovery`.
