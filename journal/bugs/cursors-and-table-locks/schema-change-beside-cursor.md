# Two schema changes beside a cursor differ from PostgreSQL

**Found by** a developer of the cursors (a model), and by the final checker (a model). fdb380dc has both. They are open: they were found last, and no fix was tried.

| Symptom | Cause | Test |
| --- | --- | --- |
| `TRUNCATE`, `DROP TABLE` and `ALTER COLUMN ... TYPE` succeed under the session's own open cursor, where PostgreSQL gives `55006`. The cursor gets its former rows or `0A000`, and a locking one on a truncated temp table gets none | Nothing checks which tables a session's cursors read | `known_issue_table_of_an_own_open_cursor_is_not_truncated` |
| Under `READ COMMITTED`, a locking cursor that waits for another's `ALTER COLUMN ... TYPE` gets `0A000` | Probably its `DECLARE` is described before the wait, and then compared like a prepared statement | `known_issue_locking_cursor_is_declared_after_a_type_change_that_it_waits_for` |

**Later.** The open wrong answer is now [an error](guards-for-late-and-early-cursors.md).
