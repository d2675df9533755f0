# The CPU of the typed pipeline

## Problem

[The typed pipeline](sql-pipeline.md#cost) may add 5% to the CPU of a commit. Timings on a busy machine could not
resolve that, and `COPY` and untemplated statements were clearly slower.

## Method

Instructions for one request in the engine, counted by `callgrind` over 5,000 requests on the benchmark's `item`
table, without LTO. It counts each byte of a long `memset` or `memcpy`, which inflates the newer page code.

| Request | 0.1.0 | After the first change below | After all |
| --- | --- | --- | --- |
| `UPDATE ... RETURNING` | 43,300 | 53,200 | 49,900 |
| `INSERT` | 28,400 | 35,300 | 32,000 |
| Point read | 12,100 | 18,200 | 17,300 |
| The `UPDATE` with literals | 76,600 | 89,300 | 73,300 |
| Literals in a subquery | 188,500 | 291,600 | 49,600 |
| An `UPDATE` that no template covers | 176,400 | 390,600 | 331,000 |

The last column includes unrelated changes to the engine, so the next table has each change's own functions.

| Change | Alone |
| --- | --- |
| A value in its stored form is recognized instead of parsed and printed; a type is found by a table instead of a search | Compute CPU for a `COPY` of 500,000 rows with `varchar`, `numeric` and `timestamp`: 3.0-4.3 s before, 1.9-2.4 s after, in three alternating runs that also had the next change. Not measured without it |
| Scalar functions bypass `rusqlite`'s wrapper | The three calls of the `UPDATE`: 2,250 to 1,610 |
| Text arguments are read with `sqlite3_value_blob`, because `sqlite3_value_text` copies a bound parameter to terminate it | 1,610 to 1,080, with some inlining and a smaller error type |
| A template records the lengths between its literals, so binding does not lex the statement again | 32,500 to 20,600 |
| Templates cover subqueries, `ON`, `WITH`, patterns and five functions | The row with a subquery above |
| Overloads are found in a map, not by splitting every signature's names | 103,400 to 42,700, of a translation's 232,200 |

## What remains

Checks and checked arithmetic take 2.2% of the engine's instructions for the `UPDATE`, and 4.0% for the `INSERT`. The
engine is a fraction of a commit, so that is within the goal. I had guessed that the pipeline explained the slower point
read. It does not: all of its code takes 740 of those instructions, and the rest of the rise is in the engine, 3,100 of
it one `memset`.

The typed `COPY` takes 1.8 s of compute CPU in one run after all changes, and 0.7-1.2 s in 0.1.0, which checked nothing and
was built with LTO. Its profile is flat. Compiling its `INSERT` under `ignore_check_constraints` would remove seven of
nine calls for a row. That was not built, because a failure before the setting is restored would leave a connection
that checks nothing.

A statement that no template covers still takes 1.9 times the instructions of 0.1.0. The parser has 40% of its translation.
