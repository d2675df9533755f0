# Audit of the assumptions about SQLite, the protocol, `openraft`, `object_store` and S3

## Problem and method

Tests written with the code share its author's beliefs about what lies below it. So each belief was listed
from the calls and comments, and checked against its source: SQLite 3.55.0, `openraft` 0.10.2,
`object_store` 0.14.3, `pgwire` 0.45.0 and Amazon's documentation. For the protocol, 100 message sequences
were sent to PostgreSQL 15 and to Tenure, and the replies and the table's final rows were compared.

Eight faults were found. Each has a test that failed before its fix. Rows without a named test or a
comparison rest on reading alone.

## Faults

| Assumption | What settles it | Effect | Test |
| --- | --- | --- | --- |
| A statement that is the only `Execute` before its `Sync` may commit by itself | PostgreSQL rolls it back if a later `Parse` fails | The client got an error, and the write was committed | `write_is_rolled_back_by_a_parse_error_before_its_sync` |
| An unnamed statement is checked by its execution | PostgreSQL fails the `Parse`, executed or not | No error, and the transaction committed | `unnamed_statement_is_checked_even_if_it_is_never_executed` |
| A refused `Parse` changes nothing | PostgreSQL drops the unnamed statement first | A later `Bind` ran the previous statement again | `refused_parse_drops_the_previous_unnamed_statement` |
| A `Query`'s last tag may precede its commit | PostgreSQL sends either that tag or the commit's error | `COPY 1`, and then an error | `failed_commit_replaces_the_last_command_tag_of_a_query` |
| A lookup that fails needs no handling, since its task fails too | The template cache outlives the task | After two failed page reads, a shared plan stored timestamps and `bytea` literals unconverted | `plan_is_not_shared_if_its_column_types_could_not_be_read` |
| A failure while rows are encoded prevents the commit | `sqlite3VdbeHalt` commits in the step that returns `SQLITE_DONE`, which sampling had reached | `42804` for a committed `RETURNING` write | `write_is_rolled_back_if_a_sampled_row_cannot_be_encoded` |
| Only a write changes what a suspended read sees | `ROLLBACK TO` saves cursors and lets them go on | One result mixed two states of a table | `cursor_does_not_see_a_rollback_to_a_savepoint` |
| `get_ranges` returns an error for a short object | `coalesce_ranges` slices past a shortened S3 response | A truncated object ended the page server | `truncated_s3_object_is_reported_as_corrupt` |

The expected faults were in the VFS and in Raft's storage, and none was there. Seven of the eight are in
shortcuts above them, on paths that only an error or a rollback reaches.

Closing the cursors at `ROLLBACK TO`, as PostgreSQL does, was rejected: a cursor starts at its first fetch,
so the writer cannot tell whether it was declared before the savepoint. They are buffered instead, if the
transaction has written.

## SQLite

| Assumption | Source | Outcome |
| --- | --- | --- |
| `COMMIT_PHASETWO` follows every write and truncation of a commit, and no rollback | `pager_end_transaction` | Holds, also with `synchronous = OFF` |
| An I/O error from it discards SQLite's cache | `sqlite3PagerCommitPhaseTwo`, `pager_unlock` | Holds |
| A temp file's writes cannot fail after the main file has committed | `vdbeCommit` runs every first phase first | Holds |
| `xUnlock` ends every write transaction | `pager_end_transaction`, `pager_unlock` | Holds without exclusive locking, which clients cannot set |
| Only bytes 24 to 39 decide whether the cache is kept | `sqlite3PagerSharedLock`, `readDbPage` | Holds; a failed read of page 1 forces a reset |
| A short read is filled with zeros | `readDbPage` | Holds |
| Every page read passes through whole-page `xRead` | `sqlite3PagerDirectReadOk` | Holds while the VFS omits `IOCAP_SUBPAGE_READ` |
| Freed pages and the lock page may never be written | `pager_write_pagelist`, `pager_truncate` | Holds; a commit logs zeros for each such new page |
| There are no pointer maps and no WAL | The import's header checks; the PRAGMA list | Holds |
| Page 1's unallocated space has no meaning | File format | Holds; freeblocks are in the compared part |
| `SQLITE_INTERRUPT` spares a reader's transaction; I/O, memory and size errors may end it | `sqlite3VdbeHalt` | Holds; the engine asks `sqlite3_get_autocommit` afterwards |
| No mutex is held where a coroutine yields, allocations included | `sqlite3Malloc`, `pcache1Alloc`, `pcache1Init` | Holds while memory statistics are off |
| A cached `PRAGMA defer_foreign_keys` takes effect again | A flag PRAGMA ends with `OP_Expire` | Holds |
| Rust and SQLite parse a real of up to 19 characters alike | 60,000 random literals, a third near a tie, stored both ways | No difference |
| A copy within a page reads the delta's base, also after composition | `PageDelta::apply`, `Composer::add_delta` | Holds; independent of SQLite, and checksummed |
| An error means that nothing was committed | `OE_Fail` in `sqlite3VdbeHalt`; tried | Not for `OR FAIL`, by SQLite's definition; now in docs/sql.md |
| Deferred violations stop a commit | `sqlite3Pragma` clears their count at `defer_foreign_keys = OFF`; tried | SQLite's meaning; now in docs/sql.md |

## PostgreSQL protocol

| Assumption | Source | Outcome |
| --- | --- | --- |
| After an error, messages are skipped until `Sync`; `Flush` commits nothing | Comparison | Same |
| `Describe`, `Bind` and `Execute` of a missing object fail, and `Close` does not | Comparison | Same |
| Empty queries; suspension, also at exactly the last row; portals end with their transaction | Comparison | Same |
| `BEGIN`, `COMMIT` and `ROLLBACK` within a pipeline or a script | Comparison | Same |
| `COPY` in the extended protocol ignores `Sync`, and fails as a whole | Comparison | Same; a foreign key is checked for each row |
| Version 3.2 and `_pq_.` options are negotiated, and 4.0 is refused | Comparison | The same bytes |
| SCRAM refuses a downgrade, and binds to the certificate's hash | `pgwire`'s `scram.rs`; psql with `channel_binding=require` in `tests/isolation` | Holds. `pgwire` uses SHA-256 for a signature algorithm that it does not know, such as RSA-PSS; not tried |
| A cancel key has 8 bytes | Protocol 3.0, the only version offered | Holds |
| An error may come later than in PostgreSQL | Comparison | The SQLSTATE and the rows are the same, with the exceptions below |

The comparison was repeated after the fixes. These differences remain besides those in docs/sql.md:

- An unknown format code closes the connection, and surplus result formats of an undescribed statement are ignored.
- The values of a portal that is never executed are not checked.
- Another `Execute` of a finished, undescribed `RETURNING` portal fails with `55000`.
- A `Query` that follows a failing `Parse` without a `Sync` is not run, but gets a `ReadyForQuery`.
- `Describe` of a write in a failed block, `COPY` of a write's rows and `SET TRANSACTION READ ONLY` after a query are refused.
- `default_transaction_read_only` applies already to the rest of the `Query` that sets it.

## `openraft`

| Assumption | Source | Outcome |
| --- | --- | --- |
| The stores meet the storage contract | `testing::log::Suite`, which now runs as a test | Passes |
| A vote is durable on return; entries are readable on return and durable at the callback; writes keep their order | `RaftLogStorage` | Holds: one queue, one thread |
| A purge need not wait for its sync, and never precedes its snapshot | `Command::PurgeLog` waits for `Condition::Snapshot` | Holds |
| Conflicting entries are gone before a snapshot is installed | `install_full_snapshot` | Holds, because the truncation waits for its sync |
| `ForwardToLeader` means that nothing was appended | `ClientWriteError` | Holds; `LogEntryDiscarded` is reported as an unknown outcome |
| The commit index need not be stored | `save_committed` | Holds: a leader serves only after it has applied an entry of its own term |
| A restarted leader does not lead or campaign early | `enable_leader_restore` | Holds with that option off |
| A follower's log may shrink | `allow_log_reversion` adds no safety check | The restart rules supply it |
| A call may outlast the heartbeat interval | `RaftNetworkV2`, "RPC timeouts" | Holds; each call has its own timeout |
| Zeros after the log's frames are not a frame | The CRC-32 of eight zero bytes is not zero | Holds |

## `object_store` and S3

| Assumption | Source | Outcome |
| --- | --- | --- |
| A put to a directory is durable | `local.rs`, `with_fsync` | Holds for the file and the directories that the put creates |
| `PutMode::Create` never replaces | `hard_link`; `If-None-Match: *` | Holds. A server that ignores the header is not detected |
| A failed put may have taken effect | `retry.rs` repeats a conditional put after a 5xx, which can then fail on its own object | The uploader rereads the store. A branch, import or restore fails and must be repeated |
| A listing shows every finished put | S3's consistency model | Holds |
| A listing has no order and is no snapshot | `ObjectStore::list` | Callers take the maximum. The newest validated index is never deleted during a successor's listing |
| A put is atomic, and no multipart limit applies | S3's consistency model; parts have about 16 MiB | Holds. A part must upload within the client's 30 s timeout |

No request was sent to Amazon's S3.
