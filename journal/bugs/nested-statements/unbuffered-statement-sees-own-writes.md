# A statement without a write buffer read its own writes

**Found by** an independent tester of storage (a model), in five forms.

**Symptom.** `WITH moved AS (DELETE ... RETURNING id) INSERT INTO archive SELECT ... FROM moved JOIN a_view` archived 1,000 rows. With 100,000 rows, after a
schema change or on temp tables, it deleted them all, archived none and committed. The same happened if a function, a trigger or a cascade made the write,
and a `STABLE` function in a trigger's `WHEN` saw the statement's rows.

**Cause.** Only the write buffer could hide a write from a read. Without one, the engine refused a statement if the translator's lists of read and written
tables overlapped. Those lists lacked the tables of views, triggers, cascades and enclosing queries.

**Options.**

| Option | Outcome |
| --- | --- |
| Longer lists | Each of the five forms needs another one, and a forgotten form loses rows again |
| Fail a cursor whose B-tree was written after the snapshot | Safe, but it refuses statements that were right, such as a backfill whose trigger changes other rows of a table that it reads |
| Copy a tree before its first write | Quadratic if a function runs such a statement for each row |
| An undo log of rows, merged like the buffer | It cannot spill, and the large statements are those that need it |
| Save each page before its first change | Chosen |

**Fix.** A statement with nested ones opens a snapshot of the pages. The pager copies each page to a temp file before its first change. A read cursor stays on
the current B-tree until that is written, and then moves to a read-only one over the saved and the unchanged pages. So it gives PostgreSQL's result where it used to
be wrong or refused, and the lists are gone. A statement also keeps its snapshot when SQLite compiles it again, which dropped that of the buffer too.

Two reads still get `0A000`: that of a virtual table which the statement has written without a buffer, and that of a table which its function has redefined,
if it has also written rows.

**Wrong guesses.** Saving only the trees that the statement can read would spare little, since an `UPDATE` with a trigger reads its own table. A test that a
statement never fails for pages that it does not read was wrong: they share their limit with its journal.

**Cost.** One more copy of each existing page that such a statement changes, in memory up to 16 MiB and then in the spill directory. A `DO`, a `CALL` or a
`SELECT f()` without a table makes none itself, and neither does a buffered write. No format changes.

**Tests.** `page_snapshots` in the suite `engine` compares 490 combinations of a write, a read and a statement in the three modes. `write_modes` in the suite `postgres`
runs the fixed cases, with `statement_snapshots.sql`, after a schema change and on temp tables.
