# The patches failed SQLite's own assertions

**Found by** a check of new code (a model), which judged them harmless by reading. But no test could then run with `SQLITE_DEBUG`, and that would have shown [two](insert-with-call-and-trigger.md) [crashes](queued-delete-trigger.md) at once.

**Method.** The suites `engine`, `sql` and `postgres` ran with an `assert` that only logs. Thirteen assertions failed.

| Assertions | Cause | Change |
| --- | --- | --- |
| A jump has a target | The instructions of foreign keys reuse a jump's opcode | They get the next address |
| An input register is valid | The lookup of a sequence reuses `OP_MemMax` for an output | The register is set first |
| A shallow copy is current | An event was loaded without telling the checker | It tells it |
| `comparisonAffinity` gets no subquery | A scan's filter passed `IN (SELECT ...)` | It passes the equality with one value, as the planner does |
| Two in `sqlite3WhereAddLimit` | A row source's hidden terms looked like decomposed vectors | They count as ordinary terms |
| A simple `DELETE` needs one pass | One that calls a routine scans first | It counts as complex |
| Three on the pager's journal | A commit omits the journal | Widened. A rollback to a savepoint did nothing in that state; no caller is known to need one, and it now fails the transaction |
| A statement journal has a write transaction | A buffered statement only reads the file | Widened |
| The flags of a read cursor | The hint for a key-share lock | Widened |
| A window belongs to its call | A cancelled compilation skips the search | Widened |

**Cost.** One instruction for each statement that uses a sequence. The assertions make the engine's suite several times slower, and add instructions that one test counts, so they are a second run in CI.

**Test.** `scripts/check-assertions`.

`generated_triggers` in the suite `engine` mixes both kinds of trigger, routines, key actions, tables without rowids and conflict clauses. It checks the indexes and the keys after each statement.
Its first runs found the `UPDATE OR REPLACE` that corrupted an index, in 1 of 250 schemas, and with the two crashes restored it crashes within 2 s.
After the fixes, several thousand schemas passed with the assertions, and 12 also under Valgrind.
