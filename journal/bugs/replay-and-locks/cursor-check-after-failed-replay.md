# Three more bugs in declared cursors

Found by independent testers of clients and of the core (models).

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a lookup beside a second, large cursor, the first returned a later commit | A replay that gave up restored the workspace, with its read set, but kept the new digests | A failed replay restores the cursors' checks too |
| `DECLARE` ignored `lock_timeout`, and its cursor saw later commits | The timeout had the SQLSTATE that defers a declaration's locks | A timeout fails the `DECLARE` |
| Transactions that declared and fetched two `FOR UPDATE` cursors in one order deadlocked | `DECLARE` took only the free locks, so in another order than the fetches | A transaction releases the locks that only declarations have requested before it waits, so no cycle can include one |

**Cost.** A cursor whose locks were released sees the commits before its first fetch. Those of `SKIP LOCKED` and of unlisted ranges are not released.

**Not chosen.** Buffering a cursor before its snapshot moves would be simpler than the checks. But a transaction that then writes what it has fetched
would commit on rows that no longer exist, and so be not serializable.

**Test.** `crates/engine/tests/engine/cursor_snapshots.rs`. Its random test compares each fetch with the rows at the declaration, and permits `40001` only after they have changed.

## Why a cursor on locked rows sees later inserts (open)

B holds row 1. A declares a cursor `FOR UPDATE` on the table. B updates row 1, inserts row 2 and commits. A then fetches.

| Choice | Result |
| --- | --- |
| `DECLARE` waits for B | Tried: a program that ends B only after A's `DECLARE` hangs |
| The old row 1 | A holds the lock on a row whose current value it has not seen, and its update must fail |
| The new row 1 alone, as under PostgreSQL's `READ COMMITTED` | A sees half of B's commit, which is not serializable |
| `40001`, as under PostgreSQL's `SERIALIZABLE` | A transaction that starts with a locking clause fails, which the manual rules out and the last release never did |
| Both rows | Strictly serializable, as if `DECLARE` had run at the fetch |

Each breaks a promise, so no fix is possible. The last is the mildest.
