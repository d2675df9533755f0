# Snapshots and conflicts in the engine

## Problem

Drivers send `BEGIN` before plain reads, so a transaction cannot take the write lock when it starts. In
SQLite's WAL mode, a transaction that has read fails its first write if anyone has committed since, which at
3,000 writes/s is nearly always. The engine must fail it only if something that it read has changed.

## Design

A transaction reads a snapshot and records the pages that it reads. When it gets the write lock, it
compares their last-written LSNs with its snapshot, and continues at the head if none is newer.

- **SQLite's own cache hides reads** from the VFS, so it is dropped when such a transaction starts. Without
  that, the write skew test and the differential test both fail.
- **Page 1's page count and free list** change whenever any table grows, and do not count as a conflict.
  SQLite reads them only when it starts a transaction, so the engine ends SQLite's transaction and starts
  another at the head, with the same savepoints. That would lose uncommitted writes to temp tables, so a
  transaction that has read the main database and written a temp table gets `40001` in this case. Taking the
  lock at the first temp write would avoid that, but would let a report that writes only temp tables block
  every writer.
- **Old versions are only a cache,** of at most a quarter of the page budget. A snapshot that misses fetches
  the page at its own LSN, so a transaction can stay open for as long as page servers retain that LSN.
- **Last-written LSNs** are exact for cached pages and for at least the 7,000 most recently written uncached
  pages. The rest share one upper bound. A hashed array would be smaller, but its collisions would be false
  conflicts. A snapshot older than that bound conflicts on every uncached page.

The VFS refuses a write with `SQLITE_BUSY` until the engine allows it, and the overlay and the read set belong
to the connection. So optimistic execution can be added by allowing writes on a snapshot and making the same
check at `COMMIT`.

## What went wrong

The differential test replays concurrent histories serially on plain SQLite. It passed its 12 default seeds
at once, and failed at seed 124 of a longer run. A transaction had seen "no such column", rolled back to a
savepoint, and committed after another had added that column. A compile error reads no page, because SQLite
keeps the schema in memory, so it started no snapshot. Transactions now record the schema version that such an
outcome depended on. Starting a snapshot at every first statement would also have worked, but would expose
transactions that begin with a temp write to the `40001` above.

After the fix, 1,200 seeds passed: 218,914 commits, 28,973 conflicts, 60,736 cancels, aborts and failed
fetches, and 4.1 million fetches. The workload has no temp tables or cursors, which have only scripted tests.

SQLite calls the progress handler once more after a commit, and an interrupt then reports a committed
statement as failed. The engine ignores interrupts from the commit hook onward; a test fails without that.

## Limits

The first memory limit was for each statement. It missed the journals of savepoints, which grow across
statements, and the sum over sessions, so each allocation is now charged to its database. Temp tables and
sorts use in-memory files of the VFS with a quota, because `temp_store = MEMORY` has no limit.

SQLite limits expression depth and subquery depth separately, but a chain of 48 views with 900-term expressions
already used 2 MiB of stack. Past that depth the allocator fails, which ends the recursion with `54001`. Stacks are
32 MiB of address space, for later passes that recurse without allocating. That margin is a guess, not a proof.
