# The typed SQL pipeline

## Problem

[The first front end](sql-front-end.md) rewrote tokens and inferred types where it could. What it did not
understand went to SQLite, which often accepts PostgreSQL's text with another meaning. A review found a `DELETE`
that took every row because a cast had renamed a column, and an `UPDATE` that read its own writes. Each fix was
one more rewrite, and no reference said what the mixed dialect should do.

Now every name is bound and every type resolved by PostgreSQL's rules, and SQLite gets text that leaves it no
choice: each expression is one operand, and each column has a qualifier that is unique in the statement.

## The parser

Each parser got the scripts without DDL in `crates/sql/tests/sql/cases`.

| Parser | Of 239 in PostgreSQL's syntax | Of 32 with SQLite's syntax or functions | Needs |
| --- | --- | --- | --- |
| `pg_query` 18.1 | 239 | 17 | libclang |
| `sqlparser` 0.64, PostgreSQL dialect | 229 | 21 | Rust only |
| The same, SQLite dialect | 214 | 29 | |
| The same, generic dialect | 226 | 25 | |
| **The same, with our dialect and tokens** | 239 | 32 | |

`pg_query` did not build on a machine with only the README's requirements: `bindgen` found no libclang. Its row
is from PostgreSQL 15's own parser, an older version of the grammar that it embeds. That grammar cannot be extended,
so `INSERT OR REPLACE` would need a second parser. The last row is not an independent result, since failures on
these scripts were fixed.

`sqlparser` cost more than expected:

- Its precedence is not PostgreSQL's for `~`, a sign before `^`, or `OPERATOR(...)`. `~ 1 + 1` gave -1 instead of -3.
- It parses other dialects' clauses, such as `TOP` and `QUALIFY`, in every dialect. Our tokens make those words
  plain names, so the resolver cannot overlook them.
- It lacks expressions in `ON CONFLICT` and `FETCH`, frame exclusions and two locking modes.
- Its recursion limit misses `1 + 1 + ...`, whose tree is dropped recursively, and its stack guard assumes a
  thread's stack. The tokenizer estimates the depth first.
- It backtracks: 98 parentheses around a 14 KB query with a syntax error took 0.6 s in a test build. The dialect's
  hooks now count work.
- A `SELECT` takes about 12 KB. My first estimate of 600 bytes a token was four times too low for a list of subqueries.

## Where SQLite evaluates differently

| PostgreSQL | Generated text | Rejected |
| --- | --- | --- |
| `SET` subqueries see the old rows | `UPDATE ... FROM (SELECT NULL)`, for which SQLite computes all values first | |
| A volatile column of a subquery has one value | `OFFSET 0`, which stops flattening and push-down | |
| A scalar subquery fails on a second row | An aggregate, unless a unique key or a limit proves one row | The aggregate everywhere, which every lookup would pay for |
| An upsert fails on a repeated key | The rows are materialized and grouped by the key | State in a function, which cannot see the rows that were inserted. The cost is `21000` also if `WHERE` would skip both rows |
| `x <> ALL(NULL)` is NULL | A NULL array becomes `[null]` | A `CASE` around the test, which hides the index |
| A `RETURNING` subquery sees the old rows | Refused if the statement can change its table | |

What only SQLite resolves, such as `rowid` or an alias in `WHERE`, is tried after PostgreSQL's rules have failed
in every enclosing query.

A parameter without a type changed its meaning when psycopg began to prepare a statement, because the gateway
sent the `text` of its own description. It now does so only if the client asked for that description.

## Cost

The commit before the switch and the switch itself ran alternately, four times each, on an otherwise idle
32-core AMD EPYC virtual machine. Each cell is the median and the range.

| | Before | After |
| --- | --- | --- |
| `tenure-bench commit --rate peak --duration 10`, CPU µs per commit | 51 (41-60) | 49 (47-59) |
| The same, `--statements literal` | 55 (52-69) | 50 (49-65) |
| The same, `--workload transactions` | 856 (803-950) | 913 (852-1,006) |
| `commit_cost`, a write, µs | 5.0 (4.8-5.4) | 6.5 (5.5-8.2) |
| The same, with literals | 7.3 (6.8-12.6) | 8.2 (7.5-9.0) |
| `COPY` of a million rows, s | 2.6 (2.1-3.3) | 3.6 (3.0-3.9) |

The cluster's runs vary too much to resolve the goal of 5%. The engine's own rise of 1 to 1.5 µs is 2 to 3% of a
commit. The median for transactions is 7% higher, inside the earlier range. `COPY` is slower by about a third; [a later
entry](sql-cpu.md) has the profile and what was won back.

One translation of a pgbench statement takes 7 to 14 µs on a busy machine (`cargo bench -p tenure-sql`), and took 3
to 5. The profile is flat, with allocation and `memmove` at a quarter. A statement whose literals
[no template](literal-sql.md) covers pays that each time, an estimated 10% of a commit, which misses the goal. So
templates now also cover the casts that drivers write, as in `'2024-05-06'::date`. They no longer compare
tokens: a literal's parameter has the literal's type, so the two translations mean the same.

## Against PostgreSQL

[The comparison](../testing/sql-differential.md) has its own entry. A further run on other seeds, 100,000 to 105,199, had
1,059,492 statements, of which 0.14% were refused and 5 mismatched:

- One was a wrong result. A view's integer column was computed from a `numeric` comparison and inherited its
  collation, which `CAST` to text keeps, so that text sorted as numbers. Every type now drops an inherited collation.
- Three had the two causes that the first run of that entry found.
- In one, seed 102,695, both servers refuse a statement with two bad constants, each for another one. Without a
  table, such a cast now fails in the order of evaluation.

All five seeds pass now. The whole range was not run again.
