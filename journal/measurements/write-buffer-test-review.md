# Review of the tests that write buffers loosened

A model that wrote none of those changes compared these tests with those of 48f26e56. It read the others only in their authors' summaries.

| Test | Loosened form | Verdict |
| --- | --- | --- |
| `tests/faults`, `tests/main_job`, `upgrades.rs` | Any `40P01` | Tightened. Writes lock rows, so PostgreSQL's deadlocks occur. Each must now have a cycle in the key orders of concurrent transactions |
| `tests/audit` | `40P01` after `BEGIN IMMEDIATE` | Restored. It stays permitted for the kinds that update accounts in a random order, as in PostgreSQL |
| `tests/audit` | Any `40001` after `ROLLBACK TO` | [System fixed](../decisions/transactions/needless-serialization-failures.md). Still looser: it permits one that names a deadlock, and one after all writes were undone |
| `interleaving` | An abort after `ROLLBACK TO` | Restored, with that fix |
| `interleaving` | An abort in a cycle with a schema change; any member of a cycle as its victim | Accepted. 48f26e56 documented the first, and PostgreSQL promises no victim |
| `commit_batches` | The coverage thresholds counted two modes together | Each mode has its own. `optimistic` had 78 of the 80 conflicts, so both run 12 seeds instead of 8. `hybrid` needs 20, since its locks prevent most |
| `declaration_after_a_write_locks_its_rows` | Only fetched rows | Restored, and passes |
| `query_beside_a_cursor_keeps_its_snapshot_and_loses_no_update` | `40001` instead of a predicted lock | Restored later, as `query_beside_an_unchanged_cursor_takes_a_predicted_lock` |
| Other cursor tests | `ROLLBACK TO` closes a later cursor; a cursor delays no insert and waits for no row that it only reads | PostgreSQL's behavior |
| `random_transactions_never_see_one_id_on_two_rows` | `40001` after `CREATE VIEW` | Narrowed to a `CREATE VIEW` that `ROLLBACK TO` has undone with all other writes |
| `upgrades.rs` | No refusal before the cluster version rises | Restored, with `default_isolation` |
| `batched_updates_take_a_bounded_number_of_locks` | 300,000 locks instead of 11,000; a claim beside 25,000 rows instead of 60,000 | A lock for each row is PostgreSQL's behavior. The claim was restored later, beside 120,000 rows |
| `interrupted_transfers`, `isolation::limits` | No unstaged record of 64 MB; no limit on a transaction's size | Restored later, at cluster version 4 |
| `lock_waiter_whose_buffer_cannot_be_sent_ahead_moves_with_the_final_part` | No limit of 30 kB on the final part | Restored later, as `buffer_of_a_lock_waiter_goes_ahead_of_the_freeze` |
| `catalog_is_restored_while_the_bucket_is_full` | The bucket accepts writes once the reserve is deleted | Accepted. It was an expected failure, and a quota behaves that way. A bucket that refuses every write has no test of a restore |
| 31aab213 | Retries a freeze | The test's race. A freeze may be refused during a commit, and a handoff retries it |
| d89b60cc | Retries a probe | Accepted by reading. A probe may fail while its node registers, and the test still requires a newer incarnation |
