# PostgreSQL's values in SQLite's storage classes

## Problem

SQLite has integers, reals, text and blobs. Release 0.1.0 stored `numeric` as a real, so three debits of
0.10 from 0.30 left 0.09999999999999998. It used SQLite's operators, so `1 / 0` was NULL and an integer
that overflowed became a real. Each type needs a stored form whose equality and order are PostgreSQL's,
because unique constraints and index ranges see nothing else.

## The stored form of `numeric`

Only the last option was built. The others were rejected by reasoning, so they have no numbers.

| Option | Why not |
| --- | --- |
| An integer scaled by the column's scale | Ends at 18 digits, has no scale for a plain `numeric` or a quotient, and an export shows 1250 for 12.50 |
| A real up to 15 digits, and text above | Two forms for each operator, and SQLite sorts all text after all numbers |
| A blob that sorts by its bytes | Unreadable in an export, and 1.0 and 1.00 must be one key with two spellings |
| **Text as PostgreSQL prints it, under a collation** | Chosen. It keeps the scale, has any precision, and an export shows the value |

The collation is named `decimal`, as in the `sqlite3` shell. `jsonb` has one too, and `char(n)` uses
SQLite's `RTRIM`. This has two costs. The SQLite library lacks the first two, so an export removes them. And
SQLite passes an explicit `COLLATE` upward through calls and `CASE`, so text computed from a numeric
comparison would compare as a number. `Type::collate` overrides that at each comparison. One site, the
candidates of a simple `CASE`, was missed, and 400,000 generated statements did not find it: it needs the
texts `1.0` and `1.00` on both sides. A case written for the leak found it.

Arithmetic is `bigdecimal`'s. `rust_decimal` ends at 28 digits, which the product of two 18-digit values
exceeds. The scale of each result, division, and the series for `ln`, `exp` and `power` are ours,
because PostgreSQL derives the scale from estimates in base 10,000. One operation cannot be interrupted,
so a value has at most 2,000 digits on each side of the point; PostgreSQL allows 131,072 before it.

## Other decisions

**One table of signatures.** `routines` has each operator's and function's overloads with the SQLite text
to generate, and PostgreSQL's steps for choosing among them. Integer arithmetic stays SQLite's inside a
range check. `LIKE` becomes `GLOB`, which no PRAGMA changes. New run-time functions are named `pg_*`, so
those that old indexes call keep their values.

**The session's time zone is used, not refused.** pgJDBC sends the JVM's zone at login, so a refusal would
have failed every Java program outside UTC. The zone travels with each request as a `Copy` id, and a replay
uses the zone that each step first saw. The zone database is compiled in, so that two writers agree.

**Comparing a `timestamp` column with `now()` keeps its index.** PostgreSQL casts the column. Casting the
other side instead is wrong for an hour at each change of offset, so the comparison stays and gains a
range on the bare column that it implies.

**Regular expressions are translated for each text's alphabet.** `regex-lite` has only ASCII classes, and
`regex` would compile a Unicode class on the database's thread. Each set is written out as its members among
ASCII and the text's other characters.

## Wrong guesses

- That a `jsonb` column of 0.1.0 could receive normalized values. Its generated columns cut the text and
  its unique indexes compare it, so the recorded answers of the release changed. Such a column keeps the text.
- That SQLite's JSON functions could return `json`. That type has no equality and reads `'$.a'` as a key,
  so `json_object('a', 1) ->> '$.a'` would be NULL. They return a dynamic type that clients see as `json`.
- That casting constants at plan time is free. `'a'::char(10000000)` has 19 bytes and its value 10 MB, which
  no limit counted. A constant that grows by more than about 400 bytes is now cast at run time.
- That `REAL` affinity stores -0 as the integer 0. On that belief the generator added 0 to each stored float, the
  manual listed the loss, a refusal was built and reverted, and columns without affinity were written. Then the test
  that should have failed first passed: the bundled SQLite 3.55 checks the sign in `sqlite3VdbeIntegerAffinity`. Only
  the tests remain, and the generator now stores -0.

## What still differs

- NaN, and an infinite `numeric`, are refused. SQLite stores NaN as NULL.
- Dates are read only as ISO 8601, in the years 1 to 9999.
- A row of a `COPY` cannot reference a later row unless the key is deferred, since each row is one `INSERT`.
