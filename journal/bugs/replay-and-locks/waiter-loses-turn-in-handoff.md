# A waiter lost its turn in a handoff

- **Found by:** a rerun of an independent tester's script (both by models).
- **Symptom:** The holder committed right after a handoff, and the second of two waiters got the row: in 2 of 8 runs on deaca46, and 3 of 10 since.
- **Cause:** A suspended waiter [keeps a ticket](../../decisions/transactions/transactions-as-values.md), but joins the new writer's queue only when its request resumes.
- **Fix:** The freeze lists the waiters and their holders. Those holders start no request until each waiter is in a queue again, or for 500 ms.
- **Not chosen:** A placeholder in the queue would hold a lock for a request that does not run, and that must release it in several ways.
- **Not covered:** A holder that disconnects, a predicted lock, which would expire during the delay, and a statement that the freeze undoes
  just after its grant. A tester (a model) saw the last in 4% of commits next to a handoff, and it is a known issue.
- **Cost:** That delay, which is usually the difference between the gateways' switches. A new field in a transfer, from cluster version 4 on.
- **Test:** `waiter_keeps_its_turn_unless_it_resumes_after_the_timeout` in `crates/engine/tests/engine/moves.rs`.
