# postgres.js got the previous query's rows after a cursor's commit failed

**Found by** an independent tester of clients (a model).

**Symptom.** After a gateway's replacement or a change of settings, the `Sync` of a writing cursor got an ordinary error. A `COPY`
got its tag before its commit's error.

**Cause.** Changed settings add a `SET CONSTRAINTS` step before the commit. Neither the test for a cursor's commit nor the
retraction of a tag took it for a part of the commit.

**Fix.** The step has the commit's kind of output, and both decide by that.

**Cost.** None.

**Tests.** `commit_of_a_cursor_fails_alike_after_a_change_of_settings`.
