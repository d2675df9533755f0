# The SQL front end

Superseded by the [typed pipeline](sql-pipeline.md).

## Problem

Clients are PostgreSQL drivers and the engine is SQLite. Two gaps follow.

1. Drivers ask for parameter and result types before a statement runs, and most refuse a value of
   another type. SQLite knows a type only for a result column that is a plain table column.
2. SQLite accepts some PostgreSQL syntax with another meaning and no error. `$2, $1` bind in the wrong
   order, `$1::int` is one parameter name, `CAST('2024-05-06' AS timestamp)` is 2024, and a `serial`
   primary key stores NULL.

## Options

Only the last was built. The others were rejected by reasoning, so they have no numbers.

| Option | Why not |
| --- | --- |
| Parse PostgreSQL's grammar and print SQLite's | The dialect would no longer be SQLite's, and stored DDL would be reformatted |
| Parse SQLite's grammar and print the tree | Its tokenizer misreads `$1::int` as SQLite's does, so tokens need a pass first anyway |
| Take types from the first row | `Describe` comes before any row, and later rows can differ |
| **Rewrite tokens in place, then parse the result for types** | Chosen. Text that needs no change reaches SQLite byte for byte, and a statement that the parser crate rejects still runs, with SQLite's declared types |

## Decisions

**One stored form for each type.** Timestamps are text in SQLite's own layout, in UTC and without
trailing zeros, so they sort in time order and equal `datetime()`. That is worth little unless literals
get the same form, so inference also converts a string that meets a typed column.

**Checked casts are SQL functions.** `tenure_cast` is deterministic, so SQLite evaluates a constant
cast once and an index still applies. The cost is that a view or CHECK with a cast needs that function
wherever the file is opened.

**The catalog is a set of common table expressions** prefixed to the query that names them. Virtual
tables would need `unsafe` code and state on each engine connection, and temp views would pin the
session. A few fixed queries of psql, pgbench and asyncpg use arrays; they are recognized by their
first words and adapted.

**COPY adds nothing to the protocol.** The engine translates its text to a one-row INSERT or a SELECT,
and the gateway converts the stream without knowing any type.

## Measurements

`cargo bench -p tenure-sql` on an AMD EPYC that other jobs were loading. Each figure is the fastest of
20 batches; the range is over three runs.

| Statement with literals | split and classify | translate | SQLite's prepare |
| --- | --- | --- | --- |
| pgbench's UPDATE | 69-121 ns | 2.8-3.0 µs | 1.3-1.5 µs |
| pgbench's SELECT | 65-103 ns | 2.6-2.7 µs | 1.3 µs |
| INSERT of four values | 65-96 ns | 4.4-4.6 µs | 1.1-1.7 µs |

| Change | Alone, in three alternating runs |
| --- | --- |
| `split_statements` does not tokenize a query without an inner semicolon | split and classify of the UPDATE: 193-402 ns before, 58-90 ns after. Kept |
| A lookup table for identifier bytes, with a `match` for operators | No gain: translating the UPDATE took 1.9-2.1 times SQLite's prepare before and 1.8-2.1 after. The table was removed |

Translation costs two to four times SQLite's own compilation. The profile is flat: the largest entries
are `memmove` (11% of the whole benchmark) and the tokenizer (12%), which runs twice. A statement with
parameters pays this once, but literal SQL pays it every time. The next step is for the engine to turn
literals into parameters before its cache lookup, which would skip both costs. That is untried.

## What went wrong

- I planned to locate literals by the addresses of the syntax tree's strings. `sqlite3-parser` copies
  every token into its arena. The parser now gets a copy of the statement in which each string and
  parameter holds its own index, which is the second tokenizer pass.
- I guessed 128 KiB of stack at the nesting limit. A test build overflowed 200 KiB and fit in 256.
- Converting literals for `boolean` was at first strict. The property test that compares random
  expressions with SQLite found `true < 'x'`, which SQLite accepts. SQLite's own types now keep a
  string that does not convert.
- The table-driven tests passed while three statements gave wrong answers on a running cluster:
  `at = date '2024-05-06'` was false at midnight, `5.00 / 2` in a `numeric(10, 2)` column was 2, and
  `CREATE TABLE ... AS SELECT count(*)` made a column of unknown type. Each now has a rewrite and a test.
- Dropping the word `CASCADE` from `DROP TABLE` looked harmless. SQLite deletes a table's rows before it
  drops it, so `ON DELETE CASCADE` emptied the referencing table, which PostgreSQL leaves alone.
  `TRUNCATE` had the same flaw. Both now start with a query that refuses that case.
