# One call of SQLite stalled or ended a compute node

**Found by** an independent tester of isolation (a model). Another database got `08007`, or the watchdog ended the node.

| Trigger | Cause | Fix |
| --- | --- | --- |
| `ORDER BY rank` with 1,000 phrases | `bm25` merged all instances, in time of phrases × instances | It counts each phrase by itself |
| `snippet` as the ranking function | Only the authorizer refused it, and FTS5 does not ask that | The function itself refuses |
| A `tokenchars` option of 1.6 MB | An insertion sort | One sort |
| Renaming a column with 54,000 references | A list search, a selection sort and a move of the text for each | A hash table, a merge sort and one pass |
| A `CASE` of 60,000 branches, which ignored its timeout | Each constant was compared with all earlier ones, and code generation saw no interrupt | The latest 100 are searched, and each expression checks for progress |

The common cause is that SQLite yielded only at jumps and allocations. The patches add a third point, a call into the
engine, which FTS5's loops over rows, positions and tokens now make too: phrases, `NEAR` and `detail=none` had the same fault.
A search with 30 more shapes of large statements found it in 50,000 window calls and in the list of open cursors, which are patched too.

Failing an allocation to stop a compilation was rejected. After `SQLITE_NOMEM` in a nested read, SQLite rolls back the whole
transaction, which an interrupt for a handoff must not do.

**Cost.** One counter update for each step of those loops, not measured. A constant that recurs after 100 others gets a second register.

**Tests.** `tests/isolation/stalls.rs`, and the engine's `ranking.rs`, whose expected score also holds without the patch.
