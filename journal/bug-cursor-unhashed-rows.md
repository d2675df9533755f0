# A portal with a fetch size of 1 returned a later commit

Found by an independent tester of [the cursor fixes](bug-cursor-declaration-regressions.md) (a model). With asyncpg's `prefetch=1` and an insert
for each row, row 200 had a value that another session committed after the first fetch.

**Cause.** Such a portal is hashed for 64 unread rows, and any cursor for 8 million. A fetch past the last digest passed unchecked.

**Fix.** Once the snapshot has moved, such a fetch gets `40001`. No query takes a predicted lock beside such a portal, so a transaction that only reads keeps its snapshot.
An earlier attempt hashed all rows, which made a lock after `fetchrow` on 2 million rows take 5.5 s.

**Cost.** The conflict can be false. On a busy database, a loop that writes with a fetch size of 1 can fail at every retry, and needs a larger size or `DECLARE`.

**Test.** `portal_with_a_fetch_size_of_one_sees_no_later_commit` in `crates/engine/tests/engine/private_pages.rs`.
