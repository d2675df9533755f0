# Narrowing a read to its comparisons and columns

## Problem

A cursor's key range is coarser than the earlier check of results. A scan without an index covers its table, and a range scan covers the
first entry past its bound. Unlike the earlier lock targets, a filter that is too narrow breaks serializability.

## Options

| Source of the conditions | Outcome |
| --- | --- |
| The translator's key conditions | Deleted. They did not reach views or triggers, could not be tied to one cursor, and were written to be only approximately right |
| `SQLITE_ENABLE_CURSOR_HINTS` | Not built. It passes whole expression trees, which the engine would have to interpret |
| The planner's own terms, reported when a loop opens its cursor | Chosen. A term qualifies only if SQLite could search an index with it, so affinity and outer joins follow rules that SQLite already relies on |

A write affects a read if the old or the new record passes the conditions, and it inserts, deletes, or changes a field that the query uses.
A field that a record lacks counts as matching and as changed. Conditions are built only if the statement records its reads.

## What stays coarse

- Comparisons under a collation, which includes `numeric`, and those with an expression or with a column of another table of the join.
- The columns of an `UPDATE` or `DELETE`, which reads more than its text names.

## Check

`result_changes_only_with_an_entry_that_its_query_has_read` runs 36,000 random queries before and after random writes. None may change its result
unless a write affects one of its filtered reads.
