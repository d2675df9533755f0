# A cursor is one enum of states, and a repeated query has a checksum

**Problem.** A portal had an optional query and optional pending rows with 14 fields, 6 of them optional. Their combinations stood for
seven states, and 50 bugs of one round were in them. A portal that had given up its stream ran its query again and skipped rows by
their number, so any other order of rows would skip or repeat some without an error. Plans are about to depend on more than the text.

**Decision.** `CursorState` names the states, and each has only its own data. A query keeps the CRC-32 of the messages that it has
produced, and a repeated one must reproduce it.

A handoff must cause no error, so the repeated query needs its first plan. In one build a plan depends on the snapshot, with its
statistics, and on the cluster version. The options for the second were:

| Option | Result |
| --- | --- |
| Move SQLite's text with the cursor | Its parameters depend on whether the connection used a template, which differs between connections. It also doubles the cursor's size in the freeze |
| Record the version at the query's start | The plan may come from a cache that is older than the version |
| Decline a handoff from 92af5969 while a cursor has started | A long cursor would stop a rolling upgrade |
| **Try the cached plan, and after a mismatch that of each supported version** | Chosen. It needs no state, and costs nothing while the rows match |

A cursor from 92af5969 has no checksum. It is translated for version 6, and gets its checksum from that run. This replaces the search of
`EXPLAIN QUERY PLAN` for plans that fdb380dc ordered differently, which would have failed cursors from 92af5969 for no reason.
One change of order is not tied to the version: a query with `ctid` can now use a covering index. Such a cursor fails.

**A false mismatch.** `changes()`, `total_changes()` and `last_insert_rowid()` had the values of each row's fetch, and those of the query's start
when it was repeated. A test of every value that no snapshot fixes showed that as a `40001` after a handoff. They now always have those of the start.

**Not tested.** No plan differs between versions 6 and 7 yet, so no test reaches a match after a mismatch.

**Also found.** A declared query was never closed before its first fetch, since its `CloseCursor` looks like the one that ends its declaration.
It kept its snapshot until the transaction ended. The portal now knows which of the two it awaits, also after a handoff.
