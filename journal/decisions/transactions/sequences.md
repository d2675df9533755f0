# Sequences are counters outside transactions

## Problem

A sequence was a row of `sqlite_sequence`, which each transaction changed. [Floors](../../bugs/sequences/rollback-reissues-id.md) kept a rollback
from freeing the ids that a client *may have seen*, and every new way to see one was another bug. Three were still open, and a failover lost all floors.
With write buffers, that row would also have made all inserts into a table wait for each other.

## Decision

The writer has a counter for each sequence, and the row holds a high-water mark. `crates/engine/src/sequences/mod.rs` has the three rules.

| Question | Choice | Not chosen |
| --- | --- | --- |
| Where is the mark? | In `sqlite_sequence`. Every release, branch and export already continues above that, so nothing is migrated | A field of the log record changes a stored format |
| How is it logged beside an open schema change, which holds the write lock? | The mark commits past that lock. The schema change's commit overwrites the pages that marks changed, and stores all marks again | Waiting deadlocks when that transaction needs the mark. Overwriting the integer in place fails for a missing or growing row. No block reserved beforehand is large enough |
| How large is a block? | A quarter of the values that this writer has given, at most 32. Commits renew it at the half. 3,300 values without a commit take under 120 records | A fixed 32, as in PostgreSQL, gives the second row of a branch the id 34 |
| How are renames, restarts and drops followed? | The statement starts with exact values in its `sqlite_sequence`, and the tables are compared before and after. That also covers a client's own write to the table | SQLite's row hook reports nothing for a table without a row. Calls in the translator's scripts miss those writes |
| Plain rowids? | A galloping search over the lock table and the commit index: about 2 log2(n) probes for n concurrent rows | The design's shared counter needs state to move and to expire, must learn explicit ids, and loses SQLite's ids without concurrency |
| A statement that restarts? | It reuses its values and skips its repeated `setval` | New values leave a gap at each page miss or lock wait |
| An explicit id of 2,147,483,646, then a generated one, then a rollback? | The sequence does not follow a distant id near a type's maximum, as PostgreSQL ignores every id | Following it exhausts the sequence. 48f26e56 gave the following ids again |
| Where is `currval`? | On the writer, with a use count in the session's state that detects an outdated copy | Tried first: 16 values in the session's state. A reply grew to 472 bytes, and the limit would show |

A restart creates a counter that only its transaction has, so a rollback discards it. A free-standing sequence needs only a row under its own name, and
an increment in `take_value`.

## Costs

- Ids follow the order of inserts. Under `hybrid`, 48f26e56 renumbered unseen ids into commit order.
- A stop logs one more record if a mark is above its counter. A statement that logs a mark postpones a freeze until it has.
- Each schema change reads the definitions of the `AUTOINCREMENT` tables two or three times. In one run on a busy machine, creating 1,000 tables with
  a `serial` key took 13.4 s against 7.4 s with an `int` key, in a debug build. A release build of 48f26e56 took 6.4 and 5.2 s.
- An insert no longer scans `sqlite_sequence`. That was not timed.

## Mistakes

- The first stop after logging exact marks was refused, because the log had not drained. That would have hit almost every database, so the stop now waits for the commit.
- An insert at a snapshot from before `TRUNCATE ... RESTART IDENTITY` would have moved the new counter past the old rows. It now leaves the counter alone.

Both were found by reading, before any test.

## Tests

`sequences/tests.rs` runs 500 seeds of crashes, stops and dead candidates, and finds a repeated value if rule 2 or 3 is left out.
`crates/engine/tests/engine/sequences.rs` checks the log as of each reply. `tests/main_job/lifecycle.rs` kills and moves writers, and
`tests/recovery/released_upgrade.rs` hands off to and from 48f26e56.
