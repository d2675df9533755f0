# A resumed step forgot what it had done before the handoff

**Found by** independent testers (models), in 92af5969. A suspended step keeps its locks and its position in a queue, but the
new writer ran it as a new statement. All tests are in `crates/engine/tests/engine/resumed_steps.rs`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A schema change that waited for a table blocked all writes after a handoff, and the table's holder got `40P01` | The statement took the current end of its locks as their start. Its exclusive lock on the database then lay below that position, and was not released before the wait | The start is the lock table's `statement_start`, which moves with the locks |
| The first write of a migration did not exclude other writers, if it had waited for a table | Its own lock on the database counted as that of an earlier statement | `had_started_locking_at` ignores the locks after that start |
| A large update lost its position in the queue for the database | Its first attempt requested the shared lock, which ended the wait for the exclusive one | Admission first continues a wait that excludes the writers of a table or of the database |
| A waiting insert left a gap in its ids | Only the last values of a counter could return to it | The others move with the sequences, from cluster version 7 on. The old writer forgets them when it exports them, since the candidate may show them |
| The first fetch of a serializable `FOR UPDATE` cursor got `40001` | The suspended fetch had added its reads to the transaction, which then could not move past the holder's commit | A suspended fetch adds no reads |
| A plain `BEGIN` inherited the exclusive lock of a canceled `BEGIN IMMEDIATE` | All steps but `Execute` have the same fingerprint | Only a step that can wait outside a transaction resumes one that has ended. The fingerprint is unchanged, since it crosses builds |

**Wrong guess.** The large update keeps its position while a writer from before its wait is open, because the queue delays nobody until then. The first test had only such a writer, and passed without the fix.

**The other uses of `has_started_locking`** need no change: each sees in a resumed step what it sees in a second attempt.
