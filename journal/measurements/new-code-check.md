# Fuzzing and reading of the code since 48f26e56

An independent reader fuzzed the new parsers, read the newest features, and tried each suspicion beside PostgreSQL 15.
No run lost a commit. Every wrong answer was in SQL's semantics.

## Findings

| Finding | Found by | State |
| --- | --- | --- |
| Joined `unnest` or `regexp_matches` calls escaped the memory limit and aborted a compute node | Large inputs under `RLIMIT_DATA` | Fixed |
| No `ON UPDATE` action ran when a `citext`, interval, array or composite key changed to an equal value | Comparison | Fixed |
| An index on a stored function failed with `0A000` once its table had 1 MiB | Comparison | Fixed |
| A trigger on `UPDATE OF` a generated column never fired | Comparison | Fixed |
| `BEGIN ATOMIC` bodies and parameter defaults used the caller's `search_path` or `TimeZone` | Comparison | Fixed or refused |
| Views and defaults kept a replaced function's defaults and volatility | Comparison | Refused |
| A `BEFORE` trigger could hide a domain's violation; a whole-row `WHEN` prevented `ADD COLUMN` | Comparison | Fixed |
| A deferred trigger had the settings of its statement instead of those at `COMMIT` | Comparison | Fixed |
| A write inside `WITH` ran all cascades before its first trigger | Generated writes | Fixed |
| In an exclusive transaction, a stable function saw the earlier writes of an `UPDATE` of a view | Generated writes | Refused |
| A transfer with a wrong position or size of notifications made the candidate panic | Fuzzing | Fixed |
| `string_agg(DISTINCT x, NULL)` gave NULL | Mutated statements | Reported as fixed; not tried again |
| A cursor keeps its first value of `current_setting` | Comparison | Open, and documented |
| `EXECUTE` passes a zero byte to `COMMENT` (`XX000`), an enum's label or a trigger in SQLite's syntax | Fuzzing | Open, without a test |

## Fuzzing

libFuzzer ran with 1,500 MB and 20 s for each input of at most 3,000 bytes. No input reached either limit. Only the Rust code
guided it, and there was no sanitizer.

| Targets | Inputs | Crashes |
| --- | --- | --- |
| `parameters`, `function-calls`, `routine-bodies`, `http-requests` | 811,931 | 0 |
| `catalog-values`, `followed-records`, `log-records` with staged ones, `layer-indexes`, `node-messages` | 767,204 | 0 |
| `transfer-parts` | 322,463 | 2, both in the notification queue |
| `scripts`, on an engine, with seeds from `tests/postgres/cases` | 37,198 | 0 |

The counts include inputs whose first byte selected no target. The mutations of `cargo test` then found the size of a transaction's notifications
and the zero byte, in about one run of five. After the fix, 450,000 mutated transfers passed, and so did 300,000 scripts without a zero byte.
That test now uses the same mutations in every run.

No target has seeds for the parts that are sent ahead of a freeze, for temp objects or for the last release's transfer. None covers the assembly
of a snapshot's chunks or a backup's JSON, only the catalog inside them.

SQLite was compiled with `SQLITE_DEBUG` and assertions that only log. A replay of the scripts failed ten of them. They are about buffered writes without a
write transaction, the omitted journal, opcodes that the patches reuse, the hidden terms of row sources, and `comparisonAffinity` on `IN (SELECT ...)`.
Reading showed no effect on a result, but the engine cannot run with SQLite's assertions.

## Valgrind

The 28 tests of `workers` and `index_changes` pass without a report. Each ran in its own process, with `--fair-sched=yes`. Some take over 5 minutes.
A first attempt reported invalid writes to stacks, because `TENURE_UNPOOLED_STACKS` was set for the run and not for the build.

## Through a gateway

| Check | Size | Result |
| --- | --- | --- |
| Deep nesting and large inputs | 83 forms, at up to 200,000 repetitions | Results or limit errors, except for the first finding |
| `POST /sql`, read-only logins and `db migrate` with unusual input | 31, 24 and 11 cases | No partial commit, and no write by a read-only login |
| Transfers with triggers, beside index builds, long queries, bulk writes and `VACUUM`, while nodes were killed or paused | 38,486 commits, 289 builds, 16 lost writers, at least 39 handoffs, 11 branches | Sums, acknowledged commits and integrity checks were right |
| Restores in place and branches, also inside staged commits, against a model | 54 restores, 20 branches, 28 undeletions, 66 killed nodes | Every state was right |
| A routine that waits for another transaction, half with a handoff | 368 schedules | Two differed, by the documented restart of a statement |
| Mutated statements of the comparison's cases | 29,317 compared | One finding. Most of the other 31 differences were row order or gaps in sequences; not each was traced |
| Generated `UPDATE` and `DELETE` with volatile calls | 1,377 | 63 refused. 62 joins differed under another plan or inside `DO`, and were not examined. Of the other 21, the 14 shortest gave two findings, and the rest of those depend on the plan |

## Reading

| Assumption | Outcome |
| --- | --- |
| No SQLite connection is used by two threads, as `SQLITE_THREADSAFE=2` requires | Holds: a worker opens its own, and gets only translations and immutable pages |
| A worker reads a published page only if that is current at its snapshot | Holds: it compares the page's first LSN, and the slot's number again under the lock |
| SQLite ignores the contents of free-list leaves, where an index is built | Holds while the trunk is reserved. `VACUUM` restarts the build |
| An acknowledgement follows its entry's sync, in order for each log | Holds: the gate queues replies under one lock |
| The standby never counts for a record that it has not acknowledged | Holds: only sending is delayed |
| A Raft snapshot's state matches its log id, and is durable before it is returned | Holds: both are cloned between two applications |
| A large object in a directory store appears whole and durable | Holds: it is staged, synced and renamed |

These rest on the project's code and the contracts in [the earlier audit](assumptions-audit.md). The sources of `openraft` and `object_store` were not
read again, and no S3 server was used. Of SQLite's patches, those for index builds, scan filters and row sources were read.
