# A materialized view is a table beside a hidden view

## Problem

Six of 29 sampled application schemas have a materialized view. It needs a table's indexes and a view's dependencies.

## Options

| Option | Result |
| --- | --- |
| A table with the query in its marker | Not built: renames, drops, type changes and dumps each find their dependents among SQLite's views, and would each need a second search |
| A view over a hidden table | Not built: index statements, the planner's rules for tables and `pg_index` would each need to see through the view |
| **A table with a flag, and a view that no client can name** | Chosen. A drop takes both parts, a rename renames both, and about ten statements refuse the flag |

The hidden view's name is the table's with a suffix of over 63 bytes, so it needs no stored link, and no client's name collides with it.

An unpopulated view is detected when SQLite compiles a statement, from the tables that the authorizer saw. A check in the resolver would miss
a read through a view, which SQLite expands by itself.

`pg_dump` orders refreshes by the dependencies of rules in `pg_rewrite`, which was empty. Views now have such rows while any materialized view exists.

## What it costs

`REFRESH` is exclusive, also with `CONCURRENTLY`. As a buffered write it would not be much better under the default level, since its reads of the base tables
would be locked or validated. Running the query at a snapshot of its own, and holding the write lock only for the replacement, is the next step. It was not built.

The first version refused a `REFRESH` in a trigger, like any definition. One that keeps the view populated changes only rows, and now runs there.
