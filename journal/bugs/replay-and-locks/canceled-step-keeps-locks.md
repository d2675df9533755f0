# A statement that was canceled during a handoff kept its locks

- **Symptom:** After an autocommit `UPDATE` had got `57014`, `NOWAIT` failed on its rows, and `SKIP LOCKED` omitted them. The audit reported `lock_without_holder`.
- **Cause:** A suspended step keeps its locks for 500 ms, for the request that resumes it. A gateway that cancels a held request tells no writer.
  The session's next request then counted as the resumption, and its transaction inherited the locks. Each further handoff also restarted the 500 ms.
- **Fix:** Only a request with the same statement and parameters resumes a step. A request that must not queue waits until a conflicting suspended step
  has resumed or expired. The timeout adds up across handoffs.
- **Rejected:** A message from the gateway can arrive after another gateway's `NOWAIT`, and delaying the error until a writer confirms would make a cancel
  wait for the freeze. Taking the locks away would let `NOWAIT` pass a waiter in every handoff.
- **Tests:** `suspended_step_makes_a_row_unavailable_only_if_it_resumes` and `suspended_step_expires_in_spite_of_frequent_handoffs` in `crates/engine/tests/engine/moves.rs`,
  and `statement_that_is_cancelled_in_transit_keeps_no_lock` in `tests/faults`.
