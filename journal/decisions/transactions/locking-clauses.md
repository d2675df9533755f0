# Locking a row when the query returns it

## Problem

A clause first ran a second query for its rowids, locked those, and then ran the statement. The two could differ through random values or a
cursor's partial fetches. Views, `WITHOUT ROWID` tables, correlated subqueries and large results had no such query, and locked ranges instead.

## Decision

The translator wraps the query, and calls a function for each row above the sorter and below `OFFSET` and `LIMIT`. A condition inside the query
would lock every row that the sorter reads. The cost is that of PostgreSQL's plan: a sort without an index keeps all rows, not only the first.

A view is expanded from its source, if that still translates to the stored query. After a rename it may not, and the clause then locks the
database, as it does for a virtual table.

## A changed row in a later fetch

| Option | Outcome |
| --- | --- |
| Restart at a new snapshot, and skip the keys that were returned | Not built. The cursor would return later inserts, out of order |
| Replace the row after SQLite has returned it | Not built. `LIMIT` would have counted a row that no longer matches |
| Select the row again by its keys, record the result, and open the query again | Chosen for `READ COMMITTED`. The record also lets the cursor move in a handoff |

Each fetch that meets a changed row costs one more run of the query up to its position. So single-row fetches over many changed rows take quadratic
time; this was not measured. A waiting clause inside a subquery has no such recheck, and locks all its rows at the first fetch.

## A mistake

The recheck bound its parameters once, but a reset clears them. Every changed row after the first was then left out. The test with a join found it.

## Plain cursors under `hybrid`

Locking a cursor's reads only as they were fetched broke the promise of `hybrid`: the interleaving test had 54 aborts without a conflict in 28 seeds, and all 13
that were examined had a cursor. Locking the trees that the query has opened would lock a whole table for each driver's single-row portal. So the query now runs
up to 1 MiB past its first rows and discards those. A later fetch opens it again.
