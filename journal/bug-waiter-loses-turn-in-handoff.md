# A waiter loses its turn in a handoff (open)

- **Found by:** a rerun of an independent tester's script (both by models).
- **Symptom:** The holder committed right after a handoff, and the second of two waiters got the row: in 2 of 8 runs on deaca46, and 3 of 10 since.
- **Cause:** A suspended waiter [keeps a ticket](transactions-as-values.md), but joins the new writer's queue only when its request resumes.
- **Not fixed:** No code was tried. It needs a placeholder in the queue, with a timeout for a session that never resumes.
- **Test:** `known_issue_waiter_keeps_its_turn_until_it_resumes` in `crates/engine/tests/engine/moves.rs`.
