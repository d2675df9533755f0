# A portal with a fetch size of 1 returned a later commit

Found by an independent tester of [the cursor fixes](../session-state/cursor-declaration-regressions.md) (a model). With asyncpg's `prefetch=1` and an insert
for each row, row 200 had a value that another session committed after the first fetch.

**Cause.** Such a portal is hashed for 64 unread rows, and any cursor for 8 million. A fetch past the last digest passed unchecked.

**Fix.** The portal keeps its first snapshot open. Its next fetch hashes the whole result there and at the transaction's version, on another connection.
A portal that follows a write, a `PRAGMA` or a temp object is hashed whole at once, since that connection could not reproduce it. A fetch past 8 million
rows gets `40001`. No query takes a predicted lock beside such a portal, so a transaction that only reads keeps its snapshot.

**Failed attempts.** Hashing all rows at the move made a lock after `fetchrow` on 2 million rows take 5.5 s. Failing every fetch past the 64 rows made
loops fail at each retry on a busy database. Two more testers (models) found that it also failed a lone
session, and missed a transaction that became exclusive without a replay.

**Cost.** The second fetch runs the query twice, and an unfetched portal retains old page versions until it closes.

**Test.** `crates/engine/tests/engine/single_row_portals.rs`.
