# What a connection keeps from an older snapshot

## Problem

Eight clients with an R*Tree trigger and occasional constraint errors kept 2,773 of 3,875 acknowledged increments.

R*Tree reads its nodes through a blob handle, which SQLite counts as a running statement. A failed autocommit write
rolls back the B-tree before the virtual table closes that handle, so the B-tree keeps its read transaction. The
connection is then in autocommit mode, which was all that the pool checked. Its next user skipped the check of the
page cache that starts a transaction, read old pages and committed them over newer ones.

## Decisions

- The engine asks the file, not SQLite, whether a snapshot is held: the VFS sees the shared lock. An empty
  `BEGIN; ROLLBACK` releases a leftover one. Closing the connection was the alternative, but a session with temp
  objects cannot give up its own, and each constraint error would cost a parse of the schema.
- The view records the LSN at which that lock was taken. Any read, write or call into SQLite at another version fails,
  and the store refuses a commit unless no page has changed since that LSN. I first meant to compare each changed
  page's last-written LSN. That is only an upper bound for uncached pages, and it misses a stale page that was
  read but not written.
- FTS5 caches its list of segments. Queries and writes revalidate it, but the integrity check does not, so the engine
  queries each such table first.
- A replay checks that the rowids which it recorded are still free. SQLite takes a reserved rowid for the client's own key, so
  a conflict clause replaced the row that had it. Choosing another rowid would avoid the `40001`, but could put a transaction's ids out of
  order. An explicit key in text or as a real number had also bypassed the sequence.
- `like()` no longer reads `PRAGMA case_sensitive_like`. A function cannot tell whether an index or a statement calls it.

A statement that itself moves a row to a rowid which one of its later rows is about to be given can still meet
that row with its conflict clause. A PostgreSQL sequence behaves in the same way.

## Evidence that the tests find these

The generators had no virtual table, and no explicit key among generated ones. With those added:

| Build | Differential test | Interleaving test |
| --- | --- | --- |
| Without the release of the lock and the base check | Fails in all three modes, by seed 1 | Fails in all three modes, by seed 10 |
| Without the check of recorded rowids | Passes: it has no concurrent generated ids | Fails in both modes that replay, by seed 4 |
| Fixed | 300 further seeds pass in each mode | The same |

## Memory checker

Valgrind 3.19 reported no error in 174 of the engine's 175 tests, with two seeds for each random one. The test of deep nesting
did not finish in 150 s. One test turned out to depend on a time slice, and now sets its own.
