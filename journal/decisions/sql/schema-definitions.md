# Storing and changing typed definitions

## Problem

The resolver needs each column's PostgreSQL type, and must tell a new `integer` (`int4`) from one that
0.1.0 stored (`int8`). SQLite stores neither. `ALTER TABLE` was rewritten token by token, without a look at the
schema: `DROP TABLE` ran `ON DELETE CASCADE`, a foreign key found its parent by an index's name, and the
actions of one statement did not see each other.

## Where the types live

- **A metadata table** (not built). Every statement that SQLite runs by itself, such as a rename in an
  exported file, would leave it stale. It would also show up in `sqlite_schema` and need a twin for temp objects.
- **A word in the declared type** (not built). The rowid must be declared as exactly `INTEGER`, and views and
  indexes have no declared types.
- **Comments in the stored text.** Chosen. They move with the definition through a transaction, a branch, a
  handoff and `VACUUM`. Each column has its own, so a column that is added to an old table is typed.

Each typed column also has `CHECK (pg_check(...))`. Translated statements convert their values anyway; the
check catches `ON UPDATE CASCADE` and old triggers. `STRICT` tables were the alternative, but they check only
the storage class, and not a range, a length or a date.

## The grammar of definitions

`sqlparser` parses every expression and query. The clauses around them have a grammar of their own, because
`ALTER TABLE` must also read what SQLite stored, including the comments, and write it back with the same
meaning. A foreign file may have `DEFAULT abc`, constraints without commas, or `INTEGER PRIMARY KEY DESC`,
which is not the rowid although the equivalent table constraint is.

## Changing a table

SQLite's manual rebuilds a table with `foreign_keys` off, which a transaction cannot set. Instead the
foreign keys to the table are removed from their definitions, and put back afterwards. `DROP` and `TRUNCATE`
do the same, which also replaced the ordering of tables by their keys and its failure on cycles.

`SET DEFAULT` looks like an edit of the text. It is not: rows that are older than an added column store no value
for it and read the current default. So such a column is marked, and changing its default rebuilds the table.

The fixed cases passed before seeded migrations were compared with PostgreSQL. Those found five more differences:

| Found | Resolution |
| --- | --- |
| PostgreSQL omits a `UNIQUE` that repeats a key of the same definition | The same |
| After `numeric` becomes `integer`, `CHECK (n / 2 <> 1)` still divides exactly, because PostgreSQL keeps the cast of `2`. Translating the source again, which was my assumption of what it does, truncated | The column is cast to its old type |
| A new column's check may read a column that the same statement adds later | Constraints apply at the end of their pass |
| `USING` may read a column that the same statement drops | Refused |
| `DELETE` counts a matching row that its own cascade deleted first | A function counts the matches, in tables on a cycle of cascades |

The generator at first missed a planted defect (no rebuild for `SET DEFAULT`), because its tables were mostly
empty. With rows inserted at the start it finds that defect, and found the last difference above.

A later review wrote about 650 statements by hand, and 8,400 random writes over foreign key cycles. It found:

| Found | Resolution |
| --- | --- |
| Translating a source again reads its literals again: `DEFAULT '007'` became `007` after a change from `int` to `text`, and a `timestamptz` literal moved with the session's zone | A default is cast to its old type. A check or index whose literal would change is refused |
| Only a key to the table itself counted as a cascade, so `DELETE ... RETURNING` lost rows on a cycle of two tables | The actions are followed through every table, by column |
| Whether a `RESTRICT` key or a `CASCADE` key to the same parent runs first | Left: PostgreSQL orders them by trigger name, and both results satisfy every key |

## NULL order in indexes

An index on `(a IS NULL, a)` has PostgreSQL's order, but SQLite would not use it for `a = 1`. Indexes stay
plain. SQLite reads the NULLs of the first sort column in a second pass, so only a later nullable column
needs a sort, within each group of the earlier ones.

A view outlives a `NOT NULL`. Writing `NULLS LAST` on every key of a view kept it correct, but turned
`ORDER BY a, b, id LIMIT 5` from an index scan into a sort of the table. So a comment marks each omitted clause,
and `DROP NOT NULL` adds them to the views and triggers of that table.

## Views of 0.1.0

Their types were inferred at each use. Passing their text through the resolver would have changed them: it
makes `sum(bigint)` a `numeric`, and rejects a column that is missing from `GROUP BY`. So the result rules of
0.1.0 remain, frozen, in `schema/legacy_view`.

## Names in brackets and backticks

At first they meant the same as double quotes, so after `CREATE TABLE [Album]`, `SELECT * FROM Album` failed.

| Option | Why not |
| --- | --- |
| Fold them to lower case | Result columns lose their spelling, and `[Name]` misses `"Name"` |
| Ignore case whenever no exact match exists | `DROP TABLE IF EXISTS album` would drop `"Album"`, unlike in PostgreSQL |

So a name ignores case if either its definition or the reference has these quotes, and a marker stores that.

## Export and import

An export replaces Tenure's functions and collations, and keeps the original text in a comment with a
checksum of the replacement. A comment for each replaced call would survive more edits in SQLite, but nested calls
make it unreadable. A `numeric` column stays text in an export, because a real would lose digits.

An import refuses Unix times in a `datetime` column: seconds, milliseconds and Julian days cannot be told apart
without guessing. It lets SQLite respell double-quoted strings, by renaming a column in an empty copy of the
schema, since only name resolution tells a string from a column.
