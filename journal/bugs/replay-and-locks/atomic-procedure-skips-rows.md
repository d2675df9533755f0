# A locking loop skipped rows in a procedure that could not commit

**Found by** an independent tester of the fixes (a model).

**Symptom.** The loop of [an earlier bug](locking-loop-skips-rows.md) still added 10 instead of 60, if its procedure had `SECURITY DEFINER` or a `SET` clause, or was called through `EXECUTE` or in an exception block.

**Cause.** The earlier fix looked only at the kinds of the calling routines. PostgreSQL makes each of these calls atomic, and then fetches ten rows before the body first runs.

**Fix.** Each waiting statement records whether it would allow a commit, and a call could commit only if its caller's does.

**Tests.** `loop_that_could_not_commit_keeps_the_rows_of_its_batch` and `loop_that_could_commit_fetches_single_rows`. Their cases were compared with PostgreSQL 18.

**Cost.** None.
