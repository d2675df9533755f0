# Importing a running PostgreSQL database

## Problem

A move meant downtime for the whole copy, and no dump of `pg_dump` 17 or 18 loaded. The goal was a pause of under 2 s at 1,000 commits/s.

## Decisions

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| Reading the schema | Queries on the source's catalog | `pg_dump` must be at least as new as the source, adds a primary key with `ALTER TABLE`, which costs a second B-tree here, and its text names no objects for a report |
| Finding refusals | Running every statement in a scratch database, until a pass makes no progress | A list of unsupported features in the command would drift from the server. The passes also give an order of creation, so no graph of dependencies is needed |
| Indexes and foreign keys | Before the copy, with checks and triggers off in the import's sessions | Afterwards is probably faster for random keys, but each build or validation is a long statement that postpones a handoff |
| Triggers off, and no other writer | One bit of `PragmaSet`, and a table whose existence refuses other sessions' writes | A plan already belongs to one schema and one set of PRAGMAs, so both are decided at compilation and no execution pays. A flag in the catalog could not commit together with the last change |
| Exactly once | The stream's position commits with each batch, and the slot learns only committed positions | |
| A large transaction | Divided at 4 MiB, with a count of changes in the position | Whole, it would spill, and postpone a handoff until its end |
| Catching up | A message through the source's log, from `pg_logical_emit_message` | A keepalive's LSN says nothing of asynchronous commits that are not flushed, and gives no lag without comparing clocks |
| The stream | The replication protocol | `pg_logical_slot_peek_changes` decodes from the slot's restart position at each call, and exports no snapshot |
| The client | `tokio-postgres`, which also authenticates the replication socket, and a decoder of 150 lines with a fuzz target | `pgwire-replication` 0.5 creates no slot with a snapshot. `pg_walstream` 0.10 does, but brings a second URI parser and TLS policy, has no Unix sockets, and changes a feature of `smallvec` for every crate |
| A kill during the copy | The copy starts over | Keeping finished tables needs a snapshot and a starting position for each table |

The formats were checked against PostgreSQL's `proto.c`, and by runs against versions 15 to 18.

## Wrong guesses

- The first fingerprint had each constraint's `xmin`, which `REINDEX CONCURRENTLY` changes. It now has the constraint's columns. A table's columns keep their `xmin`, since
  `ALTER COLUMN ... TYPE ... USING` to the same type rewrites all rows and sends none.
- The checksum failed for a first row that starts with a byte order mark, which Tenure escapes in its output.
- Materialized views were first refreshed after the copy. That gave other rows than the source's, in a statement that postponed a handoff. They are now copied like tables.
- Rows without a key were matched with `num_nonnulls`, which takes no array here.
- A dropped client keeps its locks until its `COPY` has ended, so a copy that yields to a schema change terminates its sessions.

## Limits

PostgreSQL refuses updates of a published table without a replica identity. A publication cannot exclude that in advance, so dropping a primary key
fails the table's updates until the import has noticed it.

The quiet period of 1 s is most of the pause. A shorter one would miss more writers.

## Measurements

`scripts/bench-import` moves a pgbench database under its `tpcb` load, and compares the totals. These are single runs of a debug build, on a machine that was compiling.
In the second, the source, its load and the cluster shared six cores. **5 GB and a release build were not measured.**

| Source | Commits/s | Copy and verification | Catching up | Lag afterwards | Writes paused |
| --- | --- | --- | --- | --- | --- |
| 23 MB | 95 | 2.3 s | 0.1 s | 7-19 ms | 1.19 s |
| 965 MB | 1,003 | 99 s | 84 s | 9-24 ms | 1.18 s |

The pause lasts from the end of the load to a commit in Tenure, and reads no rows, so it should not grow with the size. Three handoffs during the second copy took 96-174 ms each.

Catching up applied about 8,700 changes a second in one session, about twice the source's rate. Where that time goes was not profiled.
A schema of 300 tables and about 2,100 statements took 65 s in the scratch database, and as long again for its creation and copy, since each schema change takes longer in a larger schema.
