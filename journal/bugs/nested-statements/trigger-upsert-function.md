# An upsert in one of SQLite's triggers corrupted its table if its function removed the row

**Found by** an independent tester of writes (a model).

**Symptom.** A function in the `WHERE` of `DO UPDATE` deleted or moved the conflicting row. The statement succeeded, and an index had the wrong number of entries.

**Cause.** A write got a tracker of changed rows only for a call in the client's text, and never inside a trigger's program.

**Fix.** If the compiled program has a volatile call anywhere, each of its updates, deletions and upserts gets a tracker and finds its rows first. That tracker records only the writes
of functions that the write itself calls, because SQLite lets a trigger change any row of its statement.

SQLite's assertions then showed that the search of such a write, which has no snapshot, stored a NULL rowid for a row that its function had just deleted. It now skips that row.

**Cost.** Such a write in a trigger fails with `27000` at a row that its function has changed, like a client's.

**Test.** `a_function_that_writes_the_target_never_corrupts_it` in the suite `engine` crosses keys, call sites, writes and interfering statements, directly and in a trigger.
