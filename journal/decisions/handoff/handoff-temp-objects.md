# Moving large temp databases

## Problem

A session's temp database moved as one message, copied and installed without yielding. A table of 100 MB
made every session wait 0.2 s. One of 300 MB passed the size limit of a message, which closed the connection
that all handoffs between two threads share, and a drain retried that for ever.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Send the temp file's changed blocks, like the log | The file is not the database. SQLite's pager keeps committed temp pages dirty in its cache, and `sqlite3_db_cacheflush` works only inside a write transaction |
| Give the candidate's connection a finished file | The pager never asks a temp file for its size, and `sqlite3_deserialize` refuses `temp`. Growing the file through SQL and then replacing its bytes would rest on pager internals |
| Attach the copy under another name | A temp name would no longer hide one of `main`, and temp triggers could not refer to `main` |
| `sqlite3_backup_step` in steps of 64 pages, on both sides | Chosen |

The backup writes page 1 last, and the import needs it first. So the candidate collects all pages, and further
empty parts then pace its import. It frees each collected page as the import reads it, so the copy is not
held twice. Temp files now grow in blocks of 16 KiB, because doubling a vector of 256 MiB copies it.

## What it does not solve

SQLite restarts a backup of a temp database at each commit. The freeze copies what has changed since it was
sent, whole, and is postponed while that exceeds 2 MiB. For a session that never stops writing, the limit
doubles every 500 ms up to 128 MiB, so the handoff completes with a longer freeze. A larger temp database
postpones the handoff until it has been unchanged for as long as its copy takes.

## Result

With 500 MiB beside 3,000 writes a second, on an idle 32-core machine, six handoffs in three runs had longest waits of
4.6-5.7 ms and completed in about 1.5 s. The earlier build could not move that size.
