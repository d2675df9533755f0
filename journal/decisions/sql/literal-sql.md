# Statements with literals

## Problem

psycopg2, Rails without prepared statements, dumps and `pgbench -M simple` write values into the text. Each
such statement was translated and compiled anew, which cost more than running it.

## Options

- **Replace every literal, in the gateway** (not built). A literal and a parameter differ in too many positions: in a
  result column's name, in `ORDER BY 1`, in a cast's modifiers, in `j ->> 'k' = '1'`, in a format string. The
  gateway also cannot see which indexes exist.
- **Translate each statement, and share only SQLite's plan** (not built). It is the simplest to trust, but keeps
  the cost of translation.
- **Replace literals in a few positions, in the engine, and check the result.** Chosen.

## Design

[`Template`](../../../crates/sql/src/template.rs) replaces a literal only if it is a value in `VALUES`, `SET`,
`WHERE` or `ON`, or an argument of one of five common functions there. Four rules keep the replies the same:

1. A statement without a shared plan is compiled as written, so errors describe the client's text. The
   template is compiled when it occurs a second time, so statements that never repeat pay only for one more
   pass of the lexer.
2. The template's translation must have the tokens of that statement's, and the same result columns.
3. A string is converted by the function that converts it as a literal. If that fails, the statement is
   compiled as written.
4. A `WHERE` keeps its literals if they could choose the plan: on a table with a partial index, an expression
   index or samples from `ANALYZE`, and if they are -1, 0 or 1, which SQLite takes for flags. Such statements
   are as slow as before.

A test sends 15 statement forms with 39 literals on 11 column types to two engines, of which one never shares
a plan, and compares the replies.
With the conversion of strings switched off, it fails.

## Measurements

`commit_cost`, an update with two literals, in µs. The runs alternated on a busy machine, and the second build
also has [the allocator's stacks](../engine/allocator.md).

| | Before | After | A write with parameters, after |
| --- | --- | --- | --- |
| One database | 9.9-16.8 | 4.6-7.6 | 3.5-6.5 |
| 100 databases | 33.0-35.3 | 6.3-20.4 | 6.7-9.9 |
