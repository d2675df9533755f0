# Intervals and `jsonb` operators

## The stored form of `interval`

An interval has months, days and microseconds, and `1 mon` equals `720:00:00` although the two add differently. That is
the problem of `1.0` and `1.00`, and it has [the same answer](sql-values.md): PostgreSQL's text under a collation. An
integer of microseconds loses the parts, and a blob that sorts by its bytes gives one key two values. Neither was built.
An `interval` column of 0.1.0 held any value, so it stays untyped.

An export first replaced each collated interval with its length in seconds. That is right in a check or an index, but a
view's result columns carry the collation too, and showed 5184000 for `2 mons`. Views and triggers now keep the collation,
and the export warns.

## Syntax that SQLite uses

`?` is SQLite's parameter and `[` starts its quoted name. Neither can directly follow an operand there, other than as an
alias or a type, so the lexer looks at the previous token. Doing that in the parser would have hidden `[$1]` from `EXECUTE`
and split `['a];']` in two.

Interval overloads would have made `$1 * $2` ambiguous, as it is in PostgreSQL, although it ran before. An untyped argument
therefore takes `interval` last, unless the other operand is a `time`.

## Against PostgreSQL

Seeds 300,000 to 300,299 had 61,474 statements and two mismatches:

- A cast from `varchar` to `interval` failed for an `UPDATE` of no rows. PostgreSQL does not fold a stable cast.
- `power(0.0001, -1.25)` had one digit too few, which predates intervals. PostgreSQL takes the scale from an estimate of
  eight digits, which falls on either side of a power of ten. Tenure now rounds its estimate alike.

Seeds 400,000 to 400,499 and 500,000 to 500,599 then had 225,373 statements, of which 239 were refused, and no wrong
result. Seed 500,552 ended a test build's compute node, which failed three statements. Its schema filled page 1 to within
four bytes, and an assertion on page stamps then took a change counter for a changed page.
