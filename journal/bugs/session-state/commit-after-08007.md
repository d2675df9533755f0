# A commit took effect after its `08007`

**Found by** an independent tester of histories (a model).

**Symptom.** A session was deleted while its `INSERT` was on a slow link. It got `08007` at once, a check found no row, and
the row appeared later.

**Cause.** Only the loss of a connection waited for a final outcome. A termination by an operator, a suspension, a drain, a
revocation or the memory limit did not.

**Fix.** The router cancels a request that can still commit, and ends the session when the writer has answered, the writer is
fenced, or 10 s have passed.

**Cost.** If its writer is silent, such a session ends up to 10 s later. A revoked gateway's thread admits no login
meanwhile.

**Tests.** `session_that_ends_during_a_commit_waits_for_the_writer`.
