# An empty block after a lost transaction's `COMMIT` confirmed it

**Found by** an independent tester of clients (a model). It is a regression of [the fix for a failed `BEGIN`](failed-begin.md), and was never released.

**Symptom.** A writer was killed under a block with a savepoint. The client then sent `INSERT ...; COMMIT; BEGIN; COMMIT` in one request. It got no error, and only that last row was stored.

**Cause.** An empty block commits without a writer, and cleared the session's record of the loss. The lost block's steps were still in the batch, and so ran on the new writer.

**Fix.** The record is cleared only while the batch has no step.

**Test.** `no_script_commits_a_part_of_a_lost_transaction` sends 125 scripts after a loss. Without the fix, a `Commit` reached the writer.

**Cost.** None.
