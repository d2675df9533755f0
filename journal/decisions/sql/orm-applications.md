# What unmodified ORM applications need

## Problem

Django, Alembic, Knex and Drizzle each sent a statement that Tenure refused, and no `pg_dump` loaded. I wrote one
application for each, ran it on PostgreSQL with `log_statement = all`, and added what the log showed. The list that I
had expected missed three features:

- Django's admin reads every choice list through a cursor `WITH HOLD`.
- Drizzle's relational queries are nested `LATERAL` subqueries around `json_agg`.
- Django's migrations send `SET CONSTRAINTS` for single keys, and `loaddata` calls `setval` on an aggregate.

## Decisions

| Feature | Chosen | Not built |
| --- | --- | --- |
| Schemas | The stored name is `s"."t`, so splitting it needs no lookup | `s.t` is also a valid name in `public`. An attached database would need a second log |
| Sequences | A part of the column's marker; the value stays in `sqlite_sequence` | General sequences, which must not roll back and so need their own durable state |
| An identity before its key | A provisional primary key, which the dump's `ADD CONSTRAINT` renames | Waiting for the key, which would copy each loaded table and leave `setval` without a row |
| `SET CONSTRAINTS` | The lookups that already enforce keys over orphans, with a mode for each key | `defer_foreign_keys`, which also defers keys that are not deferrable, and cannot make one immediate |
| `WITH HOLD` | The gateway keeps the rows | A temp table, which would postpone handoffs under `pin` |
| `LATERAL` | `json_each` over the subquery's rows, since a table function's argument can read earlier tables | A scalar subquery for each column: Drizzle's `LIMIT $1` proves no single row |

`search_path = other, public` was accepted because no other schema could exist. It is now refused.

The comparison with PostgreSQL showed that deferring a key did not defer a one-row `INSERT`. SQLite compiles an
immediate failure into that plan, so the engine now expires plans while such a key is deferred.

## Reflection with 500 tables

Each use of a catalog relation parsed every definition, some several times. A cache of descriptions, keyed by the text,
about halves the time. These are single runs of a test build on a busy machine, with 8 columns and 3 indexes in a table.

| Seconds | Without the cache, two runs | With it |
| --- | --- | --- |
| SQLAlchemy, `MetaData.reflect` | 3.8, 4.6 | 2.4 |
| Django, `get_constraints` of one table | 0.73, 1.13 | 0.43 |
| psql, `\d table` | 1.7, 2.6 | 1.1 |

The remaining profile is flat: SQLite's JSON functions, and materializing each relation for each use, at 60 ms for
`pg_class`. Going further needs virtual tables that receive the query's conditions on names and OIDs.
