# Comparing the dialect with PostgreSQL

## Problem

The dialect promises PostgreSQL's result or an error. Expected values in a test show only what its author
believed, and release 0.1.0 passed such tests with dozens of silent wrong results. So `tests/postgres` starts
PostgreSQL 15 and a cluster, sends both the same statements, and compares the bytes of every row, the column
names, types and type modifiers, the parameter types, the tags, the SQLSTATEs and the final tables.

| Part | What it runs |
| --- | --- |
| Fixed cases | Each known wrong result of 0.1.0 that a statement reproduces, and edge cases, in five ways: simple, unnamed and prepared, the last two in text and binary |
| Overloads | 63 operators, functions and casts on every combination of 18 types and an untyped parameter: about 12,000 statements |
| Generated scripts | For each seed, three tables and about 200 queries, changes, `COPY`s, cursors and DDL statements, under six time zones. CI runs 100 seeds |

## Giving each statement one correct outcome

SQL leaves open which of two equal values a group shows (`1.0` or `1.00`), and whether an expression that
fails is evaluated for a row that a filter removes. Tolerating those differences in the comparison would also
hide real ones. So the generator avoids them: its templates are either total, and go anywhere, or fallible,
and go only where every row evaluates them. A group's key is printed in one spelling, and a limit follows a
total order.

Two tolerances remain, only for statements with fallible parts, and each is counted and bounded:

- Both servers refuse the data with different SQLSTATEs, or PostgreSQL fails on a constant while Tenure
  touches no row. The bound is 1%.
- Tenure fails on an operand that PostgreSQL skips beside a constant NULL, or on a repeated key in an upsert
  whose `WHERE` updates no row. This counts as a refusal, with `0A000`. The bound is 2%.

## Results

Seeds 200,000 to 204,999, in 20 runs on three consecutive builds:
`TENURE_FIRST_SEED=200000 TENURE_SEED_COUNT=250 cargo test --test postgres generated_statements_match -- --nocapture`.

| Outcome | Statements |
| --- | --- |
| The same answer, with 2,702,387 rows in all | 859,939 |
| The same SQLSTATE | 162,482 |
| Another order of evaluation | 2,150 (0.21%) |
| Refused | 1,344 (0.13%) |
| Mismatch | 2 |
| Total | 1,025,917 |

Of the refusals, 893 were NaN or an infinite `numeric`, 245 a repeated key in an upsert, 199 an operand that
PostgreSQL skips, and 7 lookaround in a pattern. The generator writes only documented syntax, so the rate
says nothing about SQL outside it.

Both mismatches were the type modifier of a column that `CREATE TABLE AS` made from `coalesce(NULL, a, b)`. PostgreSQL
describes that statement without a modifier, but its planner removes the NULL, and a portal or a new table then gets the
modifier of `a`. Matching that needs its constant folding, so `CREATE TABLE AS` is now refused where a constant in the
expression may decide such a branch. A constant that comes from a subquery or view is not noticed. Where a portal's columns differ, the test
expects those of PostgreSQL's description of the statement.

Before modifiers were compared, seeds 0 to 5,009 ran twice, with no mismatch in the second run. The first had 7, none of
them a wrong result. In five, an
`UPDATE` of no rows failed because a constant date was too long for its text column; PostgreSQL does not fold
that cast, and now neither does Tenure. In two, the generator let a subquery capture a bare column name, and
the servers refused the resulting cast with different SQLSTATEs; it now qualifies the name.

## The comparison can fail

CI plants ten differences by editing the text that Tenure receives, such as `<` for `<=`, `ILIKE` for `LIKE`
and `ROLLBACK` for `COMMIT`. Each must cause a mismatch within the 100 seeds.

Against release 0.1.0, all 100 scripts stopped at a mismatch, after 442 statements together. The fixed cases
had 171 mismatches in 373 statements, and the overloads 8,806 in 12,122.

## What found what

| Source | Defects |
| --- | --- |
| Generated scripts | The tag of `CREATE TABLE AS`; `= ANY` of a constant array in a `CHECK` or a partial index; the folded date |
| Overloads | `greatest` on `json`; the type of `$1` in `date($1)` |
| About 90 statements written against suspected weak points | A collation that leaked into a simple `CASE`; `json_object` on arrays; digits of other scripts in `\w`; `\u0000` in a `json` member; three malformed dates that were accepted |

The last row came after a run of 285,000 generated statements without a mismatch. The wrong guess was that a
clean run of that size leaves little to find: the generator's values were too ordinary to reach those cases.

Not generated: `serial` values, whose gaps may differ, the clock, `random()`, binary `COPY FROM`, and most
forms of `ALTER TABLE`. The fixed cases and the drivers' suites cover those. SQLite is the reference for its own
syntax, in `tests/differential.rs` and `crates/sql/tests`.
