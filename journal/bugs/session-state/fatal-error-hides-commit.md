# A committed write ended with only a fatal error

**Found by** two independent testers, of clients and of histories (models).

**Symptom.** A client that was still reading the result of a committed `UPDATE ... RETURNING` got only `57P02` or `57P01`,
which say that nothing took effect.

**Cause.** A session that waited for its socket looked only at the last delivery in its mailbox, and skipped the `08007`
before it. Other fatal errors after a commit, such as `53200`, had the same gap.

**Fix.** The session records whether a write may have committed since its last `ReadyForQuery`. Its one exit path sends
`08007` before any fatal error if so.

**Tests.** `session_that_ends_during_the_result_of_a_commit_gets_08007`.
