# Foreign keys over orphans

Superseded by [the foreign key queue](foreign-key-queue.md).

## Problem

SQLite does not remember which rows violate a foreign key. It keeps a count, which all keys share. A write that
removes or repairs an old orphan decrements that count, so `DELETE FROM t WHERE id <> 2` could delete a referenced
parent together with an orphan, and succeed. The opposite also happened: `SET parent = parent` on an orphan failed,
which PostgreSQL accepts. The first response was to refuse `NOT VALID` over orphans. It broke documented use, and left
`PRAGMA foreign_keys = OFF`, imports and the data of 0.1.0 exposed.

## Options

Only the last was built. The others were rejected from SQLite's source, without measurements.

| Option | Why not |
| --- | --- |
| Fail when an orphan is removed while the count is not zero | No interface reads the count of immediate keys, and one row can add and remove a violation before any hook runs |
| Compare `foreign_key_check` before and after | It scans the table at each write |
| Generated triggers | They run for each row, while a key is checked at the end of the statement |
| Look up every changed key, in every database | Right without stored state, but everyone pays, and deleting a parent scans an unindexed child again |
| The same lookups, only while some key lacks a *validated* marker | Chosen |

The marker is positive, so old and foreign tables lack it without a migration. It is in the table's text, so it is
cached with the schema and needs no read at execution. A write with `foreign_keys` off removes all markers in its own
transaction, and an import removes those that `foreign_key_check` contradicts.

My first plan selected the lookups for each key. That is wrong: the count is shared, so an orphan of one key hides a
violation of a validated one, and for deferred keys across statements.

The lookups go by key value and not by row, because a row can change its rowid or have none. The price is a false
`23503` if a transaction adds and then deletes an orphan whose value an old orphan has.

## Results

14,000 random writes, with triggers, savepoints and every conflict clause, ran on one database of each mode. They
exposed one defect in the lookups: `OR FAIL` lost its earlier rows, because the commit now follows the error.

Seconds for 300,000 rows in three alternating runs, with the test profile on a heavily loaded machine:

| Statement | Validated | Lookups |
| --- | --- | --- |
| Insert into the child | 0.16 / 0.20 / 0.24 | 0.48 / 0.62 / 0.32 |
| Delete the parents, with a cascade | 0.69 / 0.50 / 0.57 | 0.77 / 1.22 / 0.57 |
