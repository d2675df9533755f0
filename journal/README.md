# Journal

Each entry records its own time: a decision with the options that were tried, a measurement, or a bug with its cause, fix and test.
The [docs](../docs) describe the present. The bugs' causes are model-labelled. `scripts/update-journal-index` writes this page.

## decisions/control-plane

- [Replicating the catalog](decisions/control-plane/catalog-replication.md)
- [Restoring the catalog](decisions/control-plane/catalog-restore.md)
- [Cluster versions](decisions/control-plane/cluster-versions.md)
- [Deciding that a node is down](decisions/control-plane/controller-failure-detection.md)
- [Operations that a new leader resumes](decisions/control-plane/controller-planner.md)
- [Failover in batches](decisions/control-plane/failover-batches.md)
- [Migrating every database's schema](decisions/control-plane/fleet-migration.md)
- [Autoscaling, admission and the fleet scenarios](decisions/control-plane/fleet.md)
- [A restored catalog deletes nothing until the operator says so](decisions/control-plane/held-history.md)
- [Restoring a million databases](decisions/control-plane/large-restores.md)
- [Judging health by links](decisions/control-plane/link-health.md) (superseded)
- [The last hour of each database](decisions/control-plane/load-history.md)
- [Thousands of failovers at once](decisions/control-plane/mass-failovers.md)
- [The leader proposes placements](decisions/control-plane/proposed-placements.md)
- [A commit after the writer was cut off](decisions/control-plane/relay-bypass.md)
- [Restoring a database in place](decisions/control-plane/restore-in-place.md)
- [Ping the links in use, and a sample of the rest](decisions/control-plane/sampled-links.md)
- [A catalog that clones in constant time](decisions/control-plane/shared-catalog.md)
- [No cluster version below 4](decisions/control-plane/stopped-upgrades.md)
- [Balancing threads](decisions/control-plane/thread-balancing.md)
- [Usage accounting](decisions/control-plane/usage-accounting.md)
- [The round trips of a wake](decisions/control-plane/wake-round-trips.md)
- [A warm standby](decisions/control-plane/warm-standby.md)
- [The time without commits when a zone fails](decisions/control-plane/zone-outages.md)
- [Zones](decisions/control-plane/zones.md)

## decisions/engine

- [Reusing freed blocks](decisions/engine/allocator.md)
- [Bulk loads and cache misses](decisions/engine/bulk-loads-and-misses.md)
- [Several executors apply one batch of commits](decisions/engine/commit-parts.md)
- [One commit queue, and an executor that applies its batches](decisions/engine/commit-queue.md)
- [What a connection keeps from an older snapshot](decisions/engine/connection-reuse.md)
- [A cursor is one enum of states, and a repeated query has a checksum](decisions/engine/cursor-states.md)
- [Statements run on executors, and the writer replays their traces](decisions/engine/direct-path.md)
- [The engine's commit path](decisions/engine/engine-commit-path.md)
- [Snapshots and conflicts in the engine](decisions/engine/engine-isolation.md)
- [Huge pages on compute](decisions/engine/huge-pages.md)
- [The commit index keeps the keys of evicted commits](decisions/engine/key-log.md)
- [A second thread for a busy shard's sockets](decisions/engine/link-thread.md)
- [Notifications are a queue in the writer's memory, which sessions read by position](decisions/engine/notifications.md)
- [Warming a writer that has no predecessor](decisions/engine/prefetch.md)
- [Short reads that miss the cache](decisions/engine/read-misses.md)
- [Read-only logins and the size limit](decisions/engine/read-only-logins-and-size-limit.md)
- [CPU for each request outside the engine](decisions/engine/request-cpu.md)
- [Long statements wait in run queues](decisions/engine/run-queues.md)
- [One statement pipeline and one checkpoint](decisions/engine/statement-pipeline.md)
- [Isolating tenants that share a process](decisions/engine/tenant-isolation.md)
- [How many short reads go to a worker](decisions/engine/worker-batch-length.md)
- [Reads on worker threads](decisions/engine/worker-threads.md)
- [Writes that miss the cache](decisions/engine/write-misses.md)
- [The writer's cache misses](decisions/engine/writer-cache-misses.md)
- [The writer's CPU with write buffers](decisions/engine/writer-cpu.md)

## decisions/gateway

- [TLS and bursts of connections](decisions/gateway/connection-bursts.md)
- [Stock drivers](decisions/gateway/drivers.md)
- [Replacing a gateway](decisions/gateway/gateway-replacement.md)
- [Gateway routing](decisions/gateway/gateway-routing.md)
- [Gateway sessions](decisions/gateway/gateway-sessions.md)
- [An HTTP request is a session](decisions/gateway/http-queries.md)
- [Idle sessions release their leases](decisions/gateway/idle-leases.md)
- [Where sessions' activity and statement totals are kept](decisions/gateway/statement-activity.md)

## decisions/handoff

- [Many handoffs at once](decisions/handoff/concurrent-handoffs.md)
- [How much of the cache a handoff waits for](decisions/handoff/handoff-cache-copy.md)
- [The critical path of a handoff with write buffers](decisions/handoff/handoff-critical-path.md)
- [Handing off with open transactions](decisions/handoff/handoff-open-transactions.md) (superseded)
- [The round trips of a handoff](decisions/handoff/handoff-round-trips.md)
- [Schedules in which a transaction meets a handoff](decisions/handoff/handoff-schedules.md)
- [The longest handoff waits](decisions/handoff/handoff-tail.md)
- [Moving large temp databases](decisions/handoff/handoff-temp-objects.md)
- [Where a handoff under application traffic spent its time](decisions/handoff/handoff-warm-up.md)
- [A handoff with 48f26e56](decisions/handoff/handoff-with-the-last-release.md)
- [Who drives a handoff, and where requests wait](decisions/handoff/handoff.md)
- [Moving transactions as data](decisions/handoff/transactions-as-data.md)

## decisions/log

- [The acceptor's journal](decisions/log/acceptor-journal.md)
- [Acceptor recovery](decisions/log/acceptor-recovery.md)
- [Commit latency at a low rate](decisions/log/commit-latency.md)
- [Definite outcomes after a writer's loss](decisions/log/commit-outcomes.md)
- [What a reply waits for](decisions/log/output-gate.md)
- [Fewer wakeups of acceptors](decisions/log/standby-acceptor.md)
- [Term fencing](decisions/log/term-fencing.md)
- [CPU at half load](decisions/log/wakeup-coalescing.md)

## decisions/sql

- [Adding a column in constant time](decisions/sql/added-columns.md)
- [Single elements of an array](decisions/sql/array-elements.md)
- [Intervals and `jsonb` operators](decisions/sql/intervals.md)
- [A gin index is an ordinary index with one entry for each term](decisions/sql/inverted-indexes.md)
- [Legacy values keep their forms, and each read converts them](decisions/sql/legacy-migration.md)
- [Statements with literals](decisions/sql/literal-sql.md)
- [A materialized view is a table beside a hidden view](decisions/sql/materialized-views.md)
- [The translator rewrites, and SQLite's planner chooses](decisions/sql/optimizer.md)
- [What unmodified ORM applications need](decisions/sql/orm-applications.md)
- [A routine's statements run nested in their caller, and any wait repeats the whole statement](decisions/sql/routines.md)
- [A `ctid` is the rowid, and a match from outside is verified or refused](decisions/sql/row-addresses.md)
- [Storing and changing typed definitions](decisions/sql/schema-definitions.md)
- [The small forms that real schemas need](decisions/sql/small-forms.md)
- [The CPU of the typed pipeline](decisions/sql/sql-cpu.md)
- [The SQL front end](decisions/sql/sql-front-end.md) (superseded)
- [Ordered scans on nullable columns](decisions/sql/sql-ordered-scans.md)
- [The typed SQL pipeline](decisions/sql/sql-pipeline.md)
- [PostgreSQL's values in SQLite's storage classes](decisions/sql/sql-values.md)
- [Statistics, and plans for parameter values](decisions/sql/statistics.md)
- [The catalog is computed from the schema, and only OIDs and comments are stored](decisions/sql/system-catalog.md)
- [An enum is stored as its sort key, and a sequence as a counter](decisions/sql/user-types.md)

## decisions/storage

- [Cold caches and a remote object store](decisions/storage/cold-caches.md)
- [No periodic work for idle databases](decisions/storage/idle-ticks.md)
- [Importing a running PostgreSQL database](decisions/storage/import-from-postgresql.md)
- [Branches, imports and retention](decisions/storage/page-branches.md)
- [Freeing a deleted database's space](decisions/storage/page-deletion.md)
- [Moved bytes in the log](decisions/storage/page-deltas.md)
- [Fencing page servers](decisions/storage/page-generations.md)
- [Page layers](decisions/storage/page-layers.md)
- [Long runs and large databases](decisions/storage/page-long-runs.md)
- [Reads past the memory limit](decisions/storage/reads-past-the-memory-limit.md)
- [Transactions of any size](decisions/storage/staged-commits.md)
- [Retries that stay bounded](decisions/storage/storage-retries.md)
- [Who owns the object store, and what shows a deletion](decisions/storage/store-ownership.md)
- [Requests to the object store](decisions/storage/store-requests.md)
- [Stored formats apart from wire formats](decisions/storage/stored-formats.md)
- [Disk space and time for rewriting 10 GB](decisions/storage/ten-gigabyte-rewrites.md)
- [Uploads beside commits](decisions/storage/upload-pacing.md)

## decisions/testing

- [Fault tests on real processes](decisions/testing/fault-tests.md)
- [Checking every answer of a benchmark](decisions/testing/history-checker.md)
- [Simulating the whole cluster](decisions/testing/simulator.md)
- [Comparing the dialect with PostgreSQL](decisions/testing/sql-differential.md)

## decisions/transactions

- [Advisory locks](decisions/transactions/advisory-locks.md)
- [Batches of autocommit statements](decisions/transactions/autocommit-batches.md)
- [Indexes beside writes](decisions/transactions/concurrent-indexes.md)
- [Divided turns for a hot row](decisions/transactions/divided-turns.md)
- [Foreign keys over orphans](decisions/transactions/foreign-key-orphans.md) (superseded)
- [A queue for foreign key actions and checks](decisions/transactions/foreign-key-queue.md)
- [Why write buffers fell behind on a hot row](decisions/transactions/hot-row.md)
- [Intention locks stay with their sessions](decisions/transactions/intention-locks.md)
- [Interactive transactions across a network](decisions/transactions/interactive-transactions.md) (superseded)
- [Where a transaction's isolation level is chosen](decisions/transactions/isolation-settings.md)
- [Lock holders run before the turn](decisions/transactions/lock-holder-priority.md)
- [Why a backlog never cleared](decisions/transactions/lock-queues.md)
- [One lock table for keys, tables and reads](decisions/transactions/lock-table.md)
- [Locking a row when the query returns it](decisions/transactions/locking-clauses.md)
- [Serialization failures that PostgreSQL or 48f26e56 do not have](decisions/transactions/needless-serialization-failures.md)
- [Locks on rows instead of the database](decisions/transactions/row-locks.md) (superseded)
- [Narrowing a read to its comparisons and columns](decisions/transactions/scan-filters.md)
- [Sequences are counters outside transactions](decisions/transactions/sequences.md)
- [The CPU of interactive transactions](decisions/transactions/transaction-cpu.md)
- [A transaction is a value](decisions/transactions/transactions-as-values.md) (superseded)
- [Transactions as write buffers](decisions/transactions/write-buffers.md)

## measurements

- [What limits the application load](measurements/application-load.md)
- [Audit of the assumptions about SQLite, the protocol, `openraft`, `object_store` and S3](measurements/assumptions-audit.md)
- [Against the baseline and PostgreSQL 18](measurements/baseline-comparison.md)
- [The baseline](measurements/baseline.md)
- [What a commit costs outside the engine](measurements/commit-wakeups.md)
- [What grows in the controllers' memory](measurements/controller-memory.md)
- [What the fixes on the commit and handoff paths cost](measurements/correctness-costs.md)
- [What the fixes after fdb380dc cost on the commit and handoff paths](measurements/cost-of-the-fixes.md)
- [Measurements of earlier builds](measurements/earlier-measurements.md)
- [The main job with executors, and queries with the optimizer](measurements/executors-and-optimizer.md)
- [The final check of cluster version 5](measurements/final-check-of-version-5.md)
- [Final check of 5700839b](measurements/final-check-of-version-6.md)
- [73034af7 against the last release and PostgreSQL 18](measurements/final-comparison.md)
- [The promises at e82037e6, under faults and load](measurements/final-promise-check.md)
- [The main job after the first steps of version 7](measurements/first-steps-of-version-7.md)
- [The soak, and the fleet's latency targets](measurements/fleet-targets.md)
- [Where the time goes at full size: 92af5969](measurements/full-size-of-version-6.md)
- [Who times a handoff's phases](measurements/handoff-timeline.md)
- [The fixed hot row against the last release](measurements/hot-row-comparison.md)
- [Interfaces, database sizes and faults at the peak](measurements/interfaces-and-faults.md)
- [Runs that are newer than the published figures](measurements/latest-runs.md)
- [Fuzzing and reading of the code since 48f26e56](measurements/new-code-check.md)
- [Speed against the baseline, and the peak on many machines](measurements/peak.md)
- [PostgreSQL's regression tests](measurements/postgres-regression-tests.md)
- [Auditing the promises](measurements/promise-audit.md)
- [What separates each speed target from its roofline](measurements/roofline.md)
- [23ea805 against 765b528](measurements/round-comparison.md)
- [An independent check of routines, types and notifications](measurements/routines-types-notifications-check.md)
- [An independent check of the changes to stored data](measurements/stored-data-check.md)
- [A database of 10 GB](measurements/ten-gigabytes.md)
- [300 handoffs under application traffic](measurements/three-hundred-handoffs.md)
- [Where the time goes](measurements/where-the-time-goes.md)
- [Worker threads and a cheaper commit path against the last release](measurements/worker-threads-comparison.md)
- [Audit of transactions as write buffers](measurements/write-buffer-audit.md)
- [Review of the tests that write buffers loosened](measurements/write-buffer-test-review.md)
- [Write buffers against the last release](measurements/write-buffers.md)
- [A writer under load](measurements/writer-under-load.md)

## bugs/clocks

- [A branch at a time had the wrong commits after a clock step](bugs/clocks/branch-time-search.md)
- [A leader's clock ended a deletion's grace period](bugs/clocks/deletion-grace-clock.md)
- [An operator login outlived its 15 minutes](bugs/clocks/operator-login-from-a-fast-clock.md)
- [After an outage, a branch by time refused a retained state](bugs/clocks/outage-expires-branch-time.md)
- [A wrong clock during a restore in place made later times select the wrong state](bugs/clocks/restore-with-wrong-leader-clock.md)
- [One wrong clock deleted retained history](bugs/clocks/retention-clock.md)
- [A clock step that all nodes shared deleted retained history](bugs/clocks/shared-clock-step.md)
- [Clock steps of up to 30 s shortened the retention and grace periods](bugs/clocks/small-clock-steps.md)

## bugs/crashes

- [An `INSERT` that called a function crashed the node if its table had a trigger](bugs/crashes/insert-with-call-and-trigger.md)
- [A `DELETE` from a table without rowids crashed the node](bugs/crashes/queued-delete-trigger.md)
- [The patches failed SQLite's own assertions](bugs/crashes/sqlite-assertions.md)

## bugs/cursors-and-table-locks

- [`ACCESS SHARE` on a view locked nothing](bugs/cursors-and-table-locks/access-share-on-view.md)
- [`ACCESS SHARE` did not protect its table, and made `pg_dump` block writers](bugs/cursors-and-table-locks/access-share-permits-drop.md)
- [A holder of ACCESS SHARE and a migration stopped all writers](bugs/cursors-and-table-locks/access-share-stops-writers.md)
- [A function wrote for rows that were never fetched](bugs/cursors-and-table-locks/calls-for-unfetched-rows.md)
- [A write that a `ctid` guards changed a later version, or another row](bugs/cursors-and-table-locks/ctid-matches-a-later-row.md)
- [A cursor accepted a write inside WITH](bugs/cursors-and-table-locks/cursor-accepts-write.md)
- [A cursor evaluated a subquery in a branch that it did not take](bugs/cursors-and-table-locks/cursor-evaluates-unchosen-subquery.md)
- [A cursor skipped rows in a rolling upgrade](bugs/cursors-and-table-locks/cursor-moves-between-releases.md) (superseded)
- [A locking cursor returned rows that its transaction had deleted](bugs/cursors-and-table-locks/cursor-returns-own-deleted-row.md)
- [A cursor returned the results of calls that were undone](bugs/cursors-and-table-locks/cursor-returns-undone-results.md)
- [A locking cursor returned unlocked rows after `ROLLBACK TO`](bugs/cursors-and-table-locks/cursor-returns-unlocked-rows.md)
- [A cursor on the clock or on other sessions skipped and repeated rows](bugs/cursors-and-table-locks/cursor-skips-and-repeats-rows.md)
- [A cursor read as of its first fetch](bugs/cursors-and-table-locks/cursor-starts-at-fetch.md)
- [A `DELETE` with `ON DELETE SET NULL` failed above the size limit](bugs/cursors-and-table-locks/delete-refused-above-size-limit.md)
- [FETCH ignored the row limit of its execution](bugs/cursors-and-table-locks/fetch-ignores-row-limit.md)
- [A fetch resolved the names of its query again](bugs/cursors-and-table-locks/fetch-resolves-names-again.md)
- [The calls of a later fetch had the settings of the first](bugs/cursors-and-table-locks/fetched-call-uses-old-settings.md)
- [Cursors that started late or ran ahead gave wrong answers](bugs/cursors-and-table-locks/guards-for-late-and-early-cursors.md)
- [A handoff before `cluster upgrade` changed a transaction's outcome](bugs/cursors-and-table-locks/handoff-before-upgrade-drops-state.md)
- [A held cursor failed, and its writes committed](bugs/cursors-and-table-locks/held-cursor-commits-after-error.md)
- [The last round of `CREATE INDEX` held all writers for seconds](bugs/cursors-and-table-locks/index-last-round-blocks-writers.md)
- [A reader's `INSERT` got `40001` after a change under `LOCK TABLE`](bugs/cursors-and-table-locks/insert-fails-after-exclusive-change.md)
- [A locking cursor with a volatile call returned rows from after its `DECLARE`](bugs/cursors-and-table-locks/locking-cursor-starts-late.md)
- [A locking loop got 0A000 when memory was short](bugs/cursors-and-table-locks/locking-loop-hides-memory-limit.md)
- [A long insert kept the lock of a duplicate that it had ignored](bugs/cursors-and-table-locks/long-insert-keeps-lock.md)
- [A moved cursor ended its compute node](bugs/cursors-and-table-locks/moved-cursor-on-pooled-connection.md)
- [A moved reader overwrote a change that was made under `LOCK TABLE`](bugs/cursors-and-table-locks/moved-reader-overwrites-exclusive-change.md)
- [`REPEATABLE READ` referred to a parent that was newer than its snapshot](bugs/cursors-and-table-locks/newer-parent-after-key-reuse.md)
- [A cursor with a volatile call returned rows from after its DECLARE](bugs/cursors-and-table-locks/postponed-start-sees-later-commits.md)
- [A routine that raised `55P03` committed a write skew](bugs/cursors-and-table-locks/raised-lock-error-drops-reads.md)
- [A reader overwrote a change that was made under `LOCK TABLE`](bugs/cursors-and-table-locks/reader-overwrites-exclusive-change.md)
- [A `STABLE` function in a rechecked row sees later commits](bugs/cursors-and-table-locks/recheck-gives-function-newer-snapshot.md)
- [A routine got 40001 after it had waited for a migration](bugs/cursors-and-table-locks/restarted-routine-gets-conflict.md)
- [A locking cursor omitted a row that a rollback had restored](bugs/cursors-and-table-locks/rollback-leaves-row-omitted.md)
- [A routine's cursor locked all its rows when it opened](bugs/cursors-and-table-locks/routine-cursor-locks-unfetched-rows.md)
- [A `REPEATABLE READ` routine failed after a change of a definition that it did not use](bugs/cursors-and-table-locks/routine-fails-after-unused-change.md)
- [A routine missed the commit of a lock's previous holder](bugs/cursors-and-table-locks/routine-misses-previous-lock-holder.md)
- [A routine overwrote a change that was made under `LOCK TABLE`](bugs/cursors-and-table-locks/routine-overwrites-exclusive-change.md)
- [Results that depend on PostgreSQL's row versions](bugs/cursors-and-table-locks/row-versions.md)
- [Two schema changes beside a cursor differ from PostgreSQL](bugs/cursors-and-table-locks/schema-change-beside-cursor.md)
- [`SERIALIZABLE` committed a write skew through `SKIP LOCKED`](bugs/cursors-and-table-locks/skip-locked-commits-write-skew.md)
- [Write skews through SKIP LOCKED and a shared row or a third transaction](bugs/cursors-and-table-locks/skip-locked-shared-row.md)
- [A row that a write had skipped delayed a duplicate insert](bugs/cursors-and-table-locks/skipped-row-delays-insert.md)
- [A cursor beside a temp table failed after a statement without an effect, or failed its commit](bugs/cursors-and-table-locks/statement-aborts-private-cursor.md)
- [A cursor repeated rows after the statistics were cleared](bugs/cursors-and-table-locks/statistics-reorder-cursor.md)
- [A locking loop over a temp table returned deleted rows](bugs/cursors-and-table-locks/temp-loop-returns-deleted-rows.md)
- [A timeout gave a declared cursor a newer snapshot](bugs/cursors-and-table-locks/timeout-moves-cursor-snapshot.md)
- [An undone foreign key check was not validated](bugs/cursors-and-table-locks/undone-key-check-commits-write-skew.md)
- [A write beside an unfetched locking cursor got XX000](bugs/cursors-and-table-locks/unstarted-stream-fails-write.md)
- [A statement that found no row passed `LOCK TABLE`](bugs/cursors-and-table-locks/write-passes-table-lock.md)
- [A write repeated the error of a failed fetch](bugs/cursors-and-table-locks/write-repeats-fetch-error.md)
- [A cursor whose function writes did not lock its reads](bugs/cursors-and-table-locks/writing-cursor-locks-no-reads.md)

## bugs/earlier-releases

- [An earlier view kept column aliases as a row's keys](bugs/earlier-releases/aliased-whole-row.md)
- [A new foreign key cascaded another form past a view](bugs/earlier-releases/cascaded-legacy-form.md)
- [A loop of `COMMIT; BEGIN; SELECT` blocked a handoff from 48f26e56](bugs/earlier-releases/chained-transactions-block-handoff.md)
- [`tenure cluster update` failed until the controllers were upgraded](bugs/earlier-releases/cluster-update-sends-new-fields.md)
- [A definition with `current_schema()` was refused during a rolling upgrade](bugs/earlier-releases/current-schema-at-version-4.md)
- [A new definition failed on fdb380dc before `cluster upgrade`](bugs/earlier-releases/definition-fails-after-rollback.md)
- [The dump of an earlier domain had another default, or did not restore](bugs/earlier-releases/domain-default-in-dump.md)
- [A definition of deaca46 took a legacy boolean stored as text for false](bugs/earlier-releases/earlier-boolean-condition.md)
- [An earlier release's export was refused for a value without a stored form](bugs/earlier-releases/earlier-export-refused.md)
- [`ON CONFLICT` did not find an index of deaca46 on `lower(s COLLATE "C")`](bugs/earlier-releases/earlier-index-conflict-target.md)
- [A trigger of deaca46 with `SELECT *` stored NULL in added columns](bugs/earlier-releases/earlier-trigger-star.md)
- [Views and triggers of fdb380dc kept ignoring `COLLATE "C"`](bugs/earlier-releases/earlier-view-ignores-collation.md)
- [A trigger of deaca46 with `SELECT new.*` discarded a view's added column](bugs/earlier-releases/earlier-view-trigger-star.md)
- [A check of deaca46 rejected its own rows from before 1970](bugs/earlier-releases/earlier-zone-check.md)
- [An index of the last release missed times before 1970](bugs/earlier-releases/earlier-zone-index.md)
- [A correct history trigger of deaca46 failed every update after the upgrade](bugs/earlier-releases/explicit-list-refused.md)
- [An import failed or lost values for rows from before `ADD COLUMN`](bugs/earlier-releases/import-added-column-default.md)
- [An import stored objects of cluster version 5 before the upgrade was committed](bugs/earlier-releases/import-before-version-5.md)
- [The changelog's repair steps missed damage, or failed](bugs/earlier-releases/incomplete-repair-steps.md)
- [A write gave every row of a legacy column the same random value](bugs/earlier-releases/legacy-check-repeats-value.md)
- [Converting a legacy column changed its expressions and its rowids](bugs/earlier-releases/legacy-column-conversion.md)
- [A write stored a float in a legacy JSON or integer column](bugs/earlier-releases/legacy-column-writes.md)
- [A routine could not name a legacy column with upper-case letters](bugs/earlier-releases/legacy-field-letter-case.md)
- [The conversion of legacy forms misjudged definitions, and changed keys that it copied](bugs/earlier-releases/legacy-form-regressions.md)
- [`IN` over an indexed legacy column copied the whole table](bugs/earlier-releases/legacy-in-copies-table.md)
- [A legacy `numeric(10, 2)` column stored 1.239](bugs/earlier-releases/legacy-numeric-scale.md)
- [A partial index on a legacy timestamp was no longer used](bugs/earlier-releases/legacy-partial-index.md)
- [The scan of a legacy column never ended under a timeout, and was repeated](bugs/earlier-releases/legacy-scan-stalls.md)
- [A value that 0.1.0 stored was not found by its own value](bugs/earlier-releases/legacy-stored-forms.md)
- [A legacy trigger that only copied a column cost it its index](bugs/earlier-releases/legacy-upsert-loses-index.md)
- [Three kinds of legacy definition counted as writing stored forms](bugs/earlier-releases/legacy-writer-classification.md)
- [A long savepoint name was not found after a gateway's upgrade](bugs/earlier-releases/long-savepoint-name-in-upgrade.md)
- [A moved transaction missed a legacy value that a later commit had removed](bugs/earlier-releases/moved-snapshot-legacy-form.md)
- [A new unique key accepted one legacy value in two forms](bugs/earlier-releases/new-key-legacy-duplicates.md)
- [A new trigger blocked every update of a legacy table](bugs/earlier-releases/new-trigger-taken-for-outdated.md)
- [Stored views and triggers kept the translator's bugs](bugs/earlier-releases/outdated-stored-definitions.md)
- [A temp trigger moved to another table after another session's rename](bugs/earlier-releases/outdated-temp-trigger.md)
- [A legacy check accepted equal values](bugs/earlier-releases/parent-form-defeats-check.md)
- [A reused name went to the earlier of two recovered databases](bugs/earlier-releases/reused-name-before-version-4.md)
- [After a rollback, deaca46 could add a form that this release then missed](bugs/earlier-releases/rollback-adds-legacy-form.md)
- [Routines compared a legacy column's text instead of its value](bugs/earlier-releases/routine-reads-legacy-form.md)
- [Functions and the catalog ignored a session's settings before `cluster upgrade`](bugs/earlier-releases/settings-at-version-4.md)
- [A trigger kept an old key or default, or mistook a renamed table for an alias](bugs/earlier-releases/stale-trigger-text.md)
- [A trigger could not write the child of a legacy key in another form](bugs/earlier-releases/trigger-misses-parent-form.md)
- [`OLD` and `NEW` held a legacy column's text instead of its value](bugs/earlier-releases/trigger-reads-legacy-form.md)
- [A trigger's `*` stopped following added columns](bugs/earlier-releases/trigger-star-stale.md)
- [A policy depended on where the Raft snapshot ended](bugs/earlier-releases/upgrade-pin-policy.md)
- [Some time zones had another zone's offsets before 1970](bugs/earlier-releases/zone-history.md)

## bugs/exception-handlers

- [A handler caught an error of a row that its cursor never fetched](bugs/exception-handlers/cursor-fails-at-open.md)
- [A failed query aborted the other queries of its connection](bugs/exception-handlers/failed-query-aborts-others.md)
- [A transaction went on after half of a rollback](bugs/exception-handlers/failed-rollback-goes-on.md)
- [A handler undid writes from before its block](bugs/exception-handlers/full-text-write-reopens-savepoint.md)
- [An exception handler caught a foreign key violation that did not exist](bugs/exception-handlers/handler-catches-false-key-violation.md)
- [An exception handler caught the lock timeout of a long statement](bugs/exception-handlers/handler-catches-lock-timeout.md)
- [An exception handler caught Tenure's own refusals](bugs/exception-handlers/handler-catches-refusal.md)
- [An exception handler caught the wait of nextval](bugs/exception-handlers/handler-catches-sequence-wait.md)
- [A handler ran after SQLite had rolled back the whole transaction](bugs/exception-handlers/handler-outlives-transaction.md)
- [RETURN QUERY dropped the rows before a caught error](bugs/exception-handlers/return-query-drops-rows.md)
- [A caught error made the calling statement use a released page](bugs/exception-handlers/rollback-releases-callers-pages.md)
- [A locking cursor skipped a row whose deletion a handler had undone](bugs/exception-handlers/undone-removal-hides-row.md)

## bugs/fleet

- [Billing by id counted the totals again after a restore in place](bugs/fleet/billing-after-a-restore.md)
- [A branch waited for an uploader that had been replaced](bugs/fleet/branch-waits-for-replaced-uploader.md)
- [A busy gateway stayed on its relay, and a drain ignored it](bugs/fleet/busy-gateway-stays-on-relay.md)
- [A gateway that was cut off moved a pinned writer](bugs/fleet/cut-gateway-moves-pinned-writer.md)
- [A cut link to a spare blocked an acceptor's replacement](bugs/fleet/cut-link-blocks-acceptor-replacement.md)
- [A follower that was cut off from the leader refused admin calls](bugs/fleet/cut-off-follower-refuses-admin-calls.md)
- [A canceled large commit kept the object store full](bugs/fleet/discarded-run-keeps-store-full.md)
- [No database woke while its only live page server was draining](bugs/fleet/draining-page-server-is-never-used.md)
- [A failover waited for a page server that was down](bugs/fleet/failover-waits-for-a-down-page-server.md)
- [A writer without autoscaling never returned to its size](bugs/fleet/fixed-size-is-not-restored.md)
- [A former leader's probe gave a replaced acceptor its id back](bugs/fleet/former-leader-revives-replaced-node.md)
- [A lost writer's large commit kept the object store full](bugs/fleet/lost-writer-keeps-store-full.md)
- [Replacing a relayed gateway failed its open transactions](bugs/fleet/replaced-gateway-loses-its-relay.md)
- [A slow link kept a drain from migrating sessions](bugs/fleet/slow-link-blocks-migrating-drain.md)
- [A gateway that was replaced just after a cut had healed failed its transactions](bugs/fleet/stale-cut-closes-new-connection.md)
- [`trust-disk` applied to a controller's log after it was discarded](bugs/fleet/trust-outlives-discarded-log.md)
- [Uploads waited for up to 8 s after a full store could be freed](bugs/fleet/upload-keeps-its-retry-delay.md)
- [An uploader that could call no controller blocked stops and branches](bugs/fleet/uploader-without-controllers.md)

## bugs/foreign-keys

- [The order of two foreign key actions decided whether a row was deleted](bugs/foreign-keys/action-order.md) (superseded)
- [`CASCADE` on a parent key left a foreign key](bugs/foreign-keys/cascade-kept-foreign-key.md)
- [An action changed the wrong rows of a child named `old`](bugs/foreign-keys/child-named-old.md)
- [A legacy column with other forms could not be converted under a foreign key](bugs/foreign-keys/conversion-under-foreign-key.md)
- [REPEATABLE READ committed an orphan under a deferred key](bugs/foreign-keys/deferred-check-after-head-attempt.md)
- [A `DELETE` removed a row whose key differed only in case](bugs/foreign-keys/deletion-by-looser-collation.md)
- [`SET CONSTRAINTS` did not find an imported foreign key](bugs/foreign-keys/legacy-key-name.md)
- [A child whose primary key changed escaped its check](bugs/foreign-keys/moved-child.md)
- [An insert without a parent did not wait for its duplicate](bugs/foreign-keys/orphan-insert-skips-duplicate-wait.md)
- [Pending trigger events blocked changes of other tables](bugs/foreign-keys/pending-trigger-blocks-other-table.md)
- [`SET CONSTRAINTS` failed with `25006` in a read-only transaction](bugs/foreign-keys/read-only-set-constraints.md)
- [A cascade removed the row that `ON DELETE RESTRICT` should have protected](bugs/foreign-keys/restrict-after-cascade.md) (superseded)
- [`RESTRICT` failed a deletion whose trigger moves the child](bugs/foreign-keys/restrict-before-trigger-update.md) (superseded)
- [`RESTRICT` failed deletions that also remove the child](bugs/foreign-keys/restrict-false-errors.md) (superseded)
- [`SET NULL` committed an orphan if a trigger replaced the NULL](bugs/foreign-keys/set-null-trigger.md)
- [A key's change from -0 to 0 ran no action](bugs/foreign-keys/sign-of-zero-key.md)
- [`TRUNCATE ... CASCADE` took cubic time](bugs/foreign-keys/truncate-cascade-time.md)
- [An update of an orphan skipped a check that PostgreSQL makes](bugs/foreign-keys/unrecorded-orphan-update.md)

## bugs/gateway

- [A bound write was refused after a change of search_path](bugs/gateway/bound-write-refused.md)
- [A failover closed a session without state](bugs/gateway/commit-closed-stateless-session.md)
- [A large `COPY` was several statements](bugs/gateway/copy-has-several-statement-times.md)
- [An interrupted `COPY` gave later queries the previous one's rows](bugs/gateway/copy-has-two-ready-messages.md)
- [postgres.js got the previous query's rows after a cursor's commit failed](bugs/gateway/cursor-commit-with-changed-settings.md)
- [A custom parameter was NULL after its scope](bugs/gateway/custom-parameter-after-scope.md)
- [A binary `COPY` dropped all data after its trailer](bugs/gateway/data-after-binary-trailer.md)
- [A statement got the parameter types of another schema](bugs/gateway/description-of-other-search-path.md)
- [An empty block after a lost transaction's `COMMIT` confirmed it](bugs/gateway/empty-block-confirms-lost-commit.md)
- [A write committed after its `BEGIN` had failed](bugs/gateway/failed-begin.md)
- [A first statement waited as long again as its login](bugs/gateway/first-statement-waits-again.md)
- [An idle listener got nothing after psycopg's `executemany`](bugs/gateway/flush-after-sync.md)
- [A timeout during a handoff rolled back a transaction at `ROLLBACK TO`](bugs/gateway/held-savepoint-step.md)
- [A failed HTTP query committed rows at cluster version 4](bugs/gateway/http-write-at-version-4.md)
- [The request that restarts the idle timeout ignored interrupts](bugs/gateway/idle-request-ignores-interrupts.md)
- [An active transaction got the idle timeout](bugs/gateway/idle-timeout-of-active-client.md)
- [A pooler's next client got the previous one's temp table and lock](bugs/gateway/interrupted-discard.md)
- [An overloaded gateway refused logins after 20 s](bugs/gateway/late-refusal-in-overload.md)
- [A failed replacement left sessions without their leases](bugs/gateway/lease-after-failed-replacement.md)
- [A confirmed `LISTEN` was forgotten](bugs/gateway/listen-in-partial-result.md)
- [`db migrate` repeated a permanent error for 30 s](bugs/gateway/migration-retries-any-error.md)
- [pgJDBC's ping postponed every handoff](bugs/gateway/named-ping.md)
- [A notice of a cursor's function closed the connection](bugs/gateway/notice-after-fetch.md)
- [A notification arrived after its channel's `UNLISTEN`](bugs/gateway/notification-after-unlisten.md)
- [A busy listener got no notification](bugs/gateway/notifications-withheld-by-text.md)
- [The next writer reused the OID of a type that was rolled back](bugs/gateway/oid-reused-by-next-writer.md)
- [A message over the limit often ended its connection without an error](bugs/gateway/oversized-message-loses-its-error.md)
- [A pipeline ignored its SET TRANSACTION](bugs/gateway/pipeline-ignores-set-transaction.md)
- [A cursor read another schema's table](bugs/gateway/portal-with-later-search-path.md)
- [A prepared query kept a column's former scale](bugs/gateway/prepared-query-keeps-modifier.md)
- [`pg_catalog.pg_notify` was delivered in spite of `40001`](bugs/gateway/qualified-notify.md)
- [A write after an error committed before the `Sync`](bugs/gateway/query-after-failed-execute.md)
- [`UNLISTEN *; LISTEN` in one transaction lost notifications](bugs/gateway/renewed-listen.md)
- [A resumed portal ended with the tag `SHOW`](bugs/gateway/resumed-portal-tag.md)
- [asyncpg swapped the fields of a type that had an earlier type's OID](bugs/gateway/reused-type-oid.md)
- [`REVOKE ... FROM PUBLIC` silently did nothing](bugs/gateway/revoke-without-effect.md)
- [A routine behind a cursor had the path of the `DECLARE`](bugs/gateway/routine-with-path-of-declare.md)
- [`set_config` changed the names and literals of its own statement](bugs/gateway/set-config-changes-its-statement.md)
- [Statement totals and the status page hid what was slow](bugs/gateway/statement-totals-and-page.md)
- [Statement totals omitted or miscounted statements, and could show values](bugs/gateway/statement-totals-miscount.md)
- [A postponed handoff closed a session at its advisory unlock](bugs/gateway/timeout-of-request-held-by-writer.md)
- [A session without a lease had the wrong `statement_timeout`](bugs/gateway/timeouts-of-released-session.md)
- [A cancel over TLS was reported as failed](bugs/gateway/tls-cancel.md)
- [A vanished client kept its advisory lock for 945 s](bugs/gateway/vanished-client-keeps-its-lock.md)

## bugs/import-and-export

- [A table with a stored function and an added column could not be exported](bugs/import-and-export/added-column-beside-routine.md)
- [An import refused a trigger that compares whole rows](bugs/import-and-export/audit-trigger-refused.md)
- [An import changed comparisons with a constant in the stored form](bugs/import-and-export/boundary-and-boolean-comparisons.md)
- [An import converted a column, but not what its definitions compare it with](bugs/import-and-export/compared-column-conversion.md)
- [An import accepted a value that violates its column's domain](bugs/import-and-export/domain-check-substitute.md)
- [An export left its raw pages after SIGHUP](bugs/import-and-export/hangup-leaves-pages.md)
- [SQLite could not check or write an exported table with long numbers](bugs/import-and-export/inexact-substitutes.md)
- [A written export with an array, enum or composite value could not be imported](bugs/import-and-export/internal-forms-refused.md)
- [An import changed a view that compares a time with a literal of minutes](bugs/import-and-export/minute-literal-taken-for-date.md)
- [An export did not warn about two kinds of table that SQLite cannot use](bugs/import-and-export/missing-export-warnings.md)
- [An import kept SQLite's values of stored generated columns](bugs/import-and-export/substitute-generated-values.md)
- [A database with an application's own collation or function could not be exported](bugs/import-and-export/unknown-collation.md)
- [An export with a stored function in a virtual column could not be imported](bugs/import-and-export/virtual-routine-column.md)
- [An import dropped the offset of a time that SQLite wrote into an export](bugs/import-and-export/written-time-offsets.md)

## bugs/interruptions

- [A failed write corrupted a temp table that a handoff had moved](bugs/interruptions/failed-write-corrupts-moved-temp-table.md)
- [A handoff repeated `setval`](bugs/interruptions/handoff-repeats-setval.md)
- [A handoff applied a write twice](bugs/interruptions/handoff-repeats-write.md)
- [A handoff restarted a statement that had slept for long](bugs/interruptions/handoff-restarts-sleep.md)
- [A timeout or a memory error discarded earlier temp writes](bugs/interruptions/interrupt-discards-temp-writes.md)
- [A memory shortage panicked in the engine's own queries](bugs/interruptions/memory-shortage-panics-in-schema-read.md)
- [A moved session kept a schema that it had rolled back](bugs/interruptions/moved-session-keeps-rolled-back-schema.md)
- [A refused rollback made temp tables unusable](bugs/interruptions/refused-rollback-blocks-temp-tables.md)
- [A size limit ended a transaction in spite of its savepoint](bugs/interruptions/size-limit-ends-transaction.md)
- [A timeout ended a slow reader's transaction in spite of its savepoint](bugs/interruptions/slow-reader-loses-savepoints.md)
- [A stalled reader with a savepoint kept all its locks after its timeout](bugs/interruptions/stalled-reader-keeps-locks.md)
- [A failed page read discarded earlier temp writes](bugs/interruptions/storage-error-discards-temp-writes.md)
- [A suspended `COMMIT` lost the locks of its deferred work](bugs/interruptions/suspended-commit-loses-locks.md)
- [A suspended `COMMIT` lost effects of its deferred triggers](bugs/interruptions/suspended-commit-loses-trigger-effects.md)
- [A suspended step kept its page writes without their lock](bugs/interruptions/suspended-step-keeps-page-writes.md)
- [A suspended write could unlock the rows of a cursor](bugs/interruptions/suspended-write-unlocks-cursor-rows.md)
- [A statement got `57014` after its commit](bugs/interruptions/timed-out-statement-takes-effect.md)

## bugs/log-and-election

- [A lost candidate makes a database wait for its third acceptor (partly open)](bugs/log-and-election/candidate-lost-during-recovery.md)
- [Controllers that had been cut off closed every session](bugs/log-and-election/cut-off-controllers-revoke-gateways.md)
- [A reply without rows skipped the output gate](bugs/log-and-election/empty-reply-skips-gate.md)
- [Controllers that were all far apart passed leadership on, and a wake was refused](bugs/log-and-election/far-controllers-pass-leadership.md)
- [Waiters for a row of a large range were served out of order](bugs/log-and-election/former-holder-is-promoted.md)
- [Three errors that a handoff caused](bugs/log-and-election/handoff-errors.md)
- [A new successor could not renew past the next handoff's term](bugs/log-and-election/handoff-term-before-first-commit.md)
- [A handoff term that arrived after a renewal was not known to be unused](bugs/log-and-election/late-handoff-grant.md)
- [A late read redirected a page server to former acceptors](bugs/log-and-election/late-read-acceptors.md)
- [A collection after a stop ignored a former writer's read](bugs/log-and-election/late-read-after-stop.md)
- [A notification failed another session's large commit](bugs/log-and-election/notification-in-a-staged-commit.md)
- [One slow controller disk left the cluster without a leader](bugs/log-and-election/one-slow-disk-prevents-election.md)
- [Reading pages at a future LSN gave 503](bugs/log-and-election/pages-at-future-lsn.md)
- [A stopped writer appended a record beyond its seal](bugs/log-and-election/record-after-a-stop.md)
- [A restore without one zone left open logs in `starting`](bugs/log-and-election/restore-without-a-zone.md)
- [Returning controllers failed healthy writers over](bugs/log-and-election/returning-controllers-fail-over.md)
- [A large commit on a slow link ended its writer](bugs/log-and-election/slow-commit-ends-writer.md)
- [Controllers with slow disks elected no leader](bugs/log-and-election/slow-disks-prevent-election.md)
- [A slow link between controllers stopped failovers and logins](bugs/log-and-election/slow-link-stops-failovers.md)
- [A slow link between controllers stopped logins and wakes](bugs/log-and-election/slow-link-stops-wakes.md)
- [A large commit waited without limit for two absent acceptors](bugs/log-and-election/staged-commit-hides-stall.md)
- [A cancelled handoff's term blocked an acceptor's recovery](bugs/log-and-election/unused-term.md)
- [A wake during an acceptor's restart waited for the third acceptor](bugs/log-and-election/wake-during-acceptor-restart.md)
- [A zone's outage left a majority of each log in one zone](bugs/log-and-election/zone-majority.md)

## bugs/nested-statements

- [`ANALYZE` in a function made the calling write run twice](bugs/nested-statements/analyze-repeats-calling-write.md)
- [The function of a `CHECK` corrupted the table that it wrote](bugs/nested-statements/check-function-writes-table.md)
- [A `STABLE` function saw the earlier parts of its `COPY`](bugs/nested-statements/copy-snapshot.md)
- [A function's schema change failed under a query](bugs/nested-statements/definition-under-a-query.md)
- [After a routine's schema change, `FOR UPDATE` locked nothing](bugs/nested-statements/discarded-schema-disables-locks.md)
- [A write inside `WITH` missed the rows that an earlier part's function had changed](bugs/nested-statements/later-part-misses-changed-row.md)
- [A function's CREATE TABLE failed its query after a rollback](bugs/nested-statements/oid-skip-expires-caller.md)
- [A function in the end of an index range left the cursor without its page](bugs/nested-statements/range-end-moves-cursor.md)
- [`UPDATE OR REPLACE` corrupted an index if the replaced row was its parent](bugs/nested-statements/replace-action-changes-updated-row.md)
- [A `STABLE` function in a trigger had the wrong snapshot](bugs/nested-statements/stable-function-in-trigger.md)
- [An upsert in one of SQLite's triggers corrupted its table if its function removed the row](bugs/nested-statements/trigger-upsert-function.md)
- [A statement without a write buffer read its own writes](bugs/nested-statements/unbuffered-statement-sees-own-writes.md)

## bugs/other

- [An autocommit `nextval` got `40001`](bugs/other/autocommit-sequence-conflict.md)
- [A restarted node ended the benchmark](bugs/other/benchmark-restarted-node.md)
- [A branch of the head lacked a commit, and other branches were refused](bugs/other/branch-head.md)
- [A handoff's candidate never passed its link check](bugs/other/candidate-check-with-jitter.md)
- [A candidate missed a form that deaca46 wrote after its scan](bugs/other/candidate-misses-later-form.md)
- [A change beside a restore took effect, but got 404](bugs/other/change-beside-restore.md)
- [Some certificates failed every libpq login](bugs/other/channel-binding-hash.md)
- [`DROP INDEX` leaked pages of a file with reserved bytes](bugs/other/drop-index-leaks-overflow-pages.md)
- [An export contained deleted rows](bugs/other/export-contains-deleted-rows.md)
- [An index on a stored function failed on a large table](bugs/other/function-in-concurrent-index.md)
- [A failed HTTP request kept some of its rows](bugs/other/http-error-after-partial-write.md)
- [A forwarded admin call ran after its 503](bugs/other/late-admin-call.md)
- [A name could denote another relation than in PostgreSQL](bugs/other/late-bound-names.md)
- [Savepoint names differed after 63 bytes](bugs/other/long-savepoint-name.md)
- [One lost database of an earlier release kept every page server down](bugs/other/lost-database-of-earlier-release.md)
- [Derived columns and definitions lost their user's type](bugs/other/lost-user-types.md)
- [A migration that cleared every table ran again](bugs/other/migration-erases-its-record.md)
- [Three misleading reports to operators](bugs/other/misleading-operator-reports.md)
- [A new leader refused a forwarded change after it had answered a read](bugs/other/new-leader-refuses-change.md)
- [An operator login outlived the admin token](bugs/other/operator-login-outlives-token.md)
- [A command's error lacked the controllers' notices](bugs/other/refusal-without-notices.md)
- [Suspected bugs without a confirmed cause](bugs/other/remaining-leads.md)
- [A complete restore was reported as failed](bugs/other/restore-reported-as-failed.md)
- [A slow resolver prevented every connection](bugs/other/slow-resolver.md)
- [Transfers that made progress were timed out](bugs/other/slow-transfers.md)
- [A state that expired during its restore gave 400 or 503](bugs/other/state-expires-during-restore.md)
- [Statement totals showed literals in square brackets](bugs/other/statement-totals-brackets.md)
- [Statement totals showed the values after an unescaped apostrophe](bugs/other/statement-totals-misplaced-quote.md)
- [The status page hid four failures](bugs/other/status-page-hides-failures.md)
- [The status page misreported five states](bugs/other/status-page-misreports.md)
- [A database whose writer could not start could not be stopped](bugs/other/stop-needs-startup-image.md)
- [An undeletion returned an earlier database of that name](bugs/other/undeletion-order.md)
- [A transaction read sizes and sequence values of commits that were not durable](bugs/other/undurable-sizes-and-sequences.md)
- [A leader that accepted no connection stayed leader](bugs/other/unreachable-leader.md)
- [A sequence call in an unused column did not run](bugs/other/unused-volatile-column.md)
- [A `VACUUM` failed a concurrent `CREATE INDEX` as corrupt](bugs/other/vacuum-fails-index-build.md)
- [Checks that were weaker than the promises](bugs/other/weak-checks.md)

## bugs/replay-and-locks

- [One advisory lock counted as many](bugs/replay-and-locks/advisory-lock-count.md)
- [The first advisory lock call after a failover needed the controllers](bugs/replay-and-locks/advisory-lock-needs-controllers.md)
- [An advisory lock ended the validation of earlier reads](bugs/replay-and-locks/advisory-lock-skips-validation.md)
- [An advisory lock's holder missed the previous holder's commit](bugs/replay-and-locks/advisory-lock-stale-snapshot.md)
- [A locking loop skipped rows in a procedure that could not commit](bugs/replay-and-locks/atomic-procedure-skips-rows.md)
- [An autocommit FOR SHARE SKIP LOCKED skipped a shared row](bugs/replay-and-locks/autocommit-share-skips-shared-row.md)
- [A `BEFORE` trigger decided on a row that was not locked](bugs/replay-and-locks/before-trigger-lock.md)
- [`TRUNCATE` and `REINDEX` ran beside other writers](bugs/replay-and-locks/buffered-truncate-and-reindex.md)
- [The rows of a canceled query were never validated](bugs/replay-and-locks/canceled-read-not-validated.md)
- [A statement that was canceled during a handoff kept its locks](bugs/replay-and-locks/canceled-step-keeps-locks.md)
- [Three more bugs in declared cursors](bugs/replay-and-locks/cursor-check-after-failed-replay.md)
- [A cursor ignored SKIP LOCKED after its first fetch](bugs/replay-and-locks/cursor-ignores-skip-locked.md)
- [A locking cursor lost a row whose primary key changed](bugs/replay-and-locks/cursor-lost-a-moved-row.md)
- [A cursor saw commits after its DECLARE](bugs/replay-and-locks/cursor-snapshot.md)
- [A portal with a fetch size of 1 returned a later commit](bugs/replay-and-locks/cursor-unhashed-rows.md)
- [Dynamic SQL missed a table that is newer than its snapshot](bugs/replay-and-locks/dynamic-sql-misses-added-table.md)
- [An acceptor whose logs were removed blocked every restore](bugs/replay-and-locks/emptied-acceptor-blocks-restore.md)
- [An exemption from a read lock outlived its transaction](bugs/replay-and-locks/exemption-outlives-transaction.md)
- [Two small differences in locks](bugs/replay-and-locks/failed-block-keeps-locks.md)
- [A failed advisory lock call kept its effect](bugs/replay-and-locks/failed-lock-call-has-effect.md)
- [A failed query behind another result caused a false 40001](bugs/replay-and-locks/failed-query-digest.md)
- [Three errors without a reason](bugs/replay-and-locks/false-transaction-errors.md)
- [A handoff dropped the row exclusion of a shared range](bugs/replay-and-locks/handoff-drops-shared-range.md)
- [Frequent handoffs keep a dead gateway's advisory lock](bugs/replay-and-locks/handoffs-keep-dead-gateways-lock.md)
- [`CREATE INDEX` lasts as long as repeated updates of its whole table](bugs/replay-and-locks/index-build-follows-updates.md)
- [A read that outlasted an abandoned handoff lost its transaction](bugs/replay-and-locks/late-read-after-a-thaw.md)
- [Two first statements deadlocked on one key range](bugs/replay-and-locks/listed-and-unlisted-deadlock.md)
- [A first write got `40001` under `lock`](bugs/replay-and-locks/lock-mode-fails-first-write.md)
- [A locking cursor returns a row that its transaction has deleted (open)](bugs/replay-and-locks/locking-cursor-returns-deleted-row.md)
- [A locking loop in a transaction skipped rows](bugs/replay-and-locks/locking-loop-skips-rows.md)
- [A long statement got `40P01` instead of restarting](bugs/replay-and-locks/long-statement-deadlock.md)
- [A gateway that missed a failover blocked every advisory lock call](bugs/replay-and-locks/missed-failover-blocks-advisory-locks.md)
- [A view with a parenthesized join failed every rename](bugs/replay-and-locks/nested-join-blocks-rename.md)
- [Notifications of many open transactions failed a handoff](bugs/replay-and-locks/notifications-fail-handoff.md)
- [Two inserts of NULL into a unique column conflicted](bugs/replay-and-locks/null-key-read.md)
- [A deadlock of two exclusive requests was not detected](bugs/replay-and-locks/overtaking-waiter-hid-deadlock.md)
- [A cursor returned old rows after its transaction had moved on](bugs/replay-and-locks/page-writes-leave-cursor-behind.md)
- [A plain read got `55P03` for a predicted lock](bugs/replay-and-locks/predicted-lock-caused-timeout.md)
- [A predicted lock expired while its reply waited for the log](bugs/replay-and-locks/predicted-lock-expired-at-the-gate.md)
- [A query showed writes that a savepoint had undone](bugs/replay-and-locks/private-pages-after-a-wait.md)
- [ORDER BY random() FOR UPDATE locked other rows than it returned](bugs/replay-and-locks/random-choice-locks-other-rows.md)
- [A key range did not exclude locks on its rows](bugs/replay-and-locks/range-lock-ignores-row-locks.md)
- [A key range used another time zone than its statement](bugs/replay-and-locks/range-lock-time-zone.md)
- [READ COMMITTED used one snapshot](bugs/replay-and-locks/read-committed-used-one-snapshot.md)
- [Reads of definitions were both too wide and incomplete](bugs/replay-and-locks/reads-of-definitions.md)
- [A rebuilt transaction committed other rows than its client had read](bugs/replay-and-locks/rebuild-changes-rows.md)
- [Rebuilds after a handoff caused a statement timeout](bugs/replay-and-locks/rebuild-exceeds-gateway-timeout.md)
- [The work that a handoff deferred had no bound](bugs/replay-and-locks/rebuild-waits.md)
- [An uncommitted rename postponed a handoff](bugs/replay-and-locks/rename-postpones-handoff.md)
- [A `REPEATABLE READ` routine failed after an unrelated `CREATE`](bugs/replay-and-locks/repeatable-read-added-definitions.md)
- [A `REPEATABLE READ` transaction wrote by replaced definitions](bugs/replay-and-locks/repeatable-read-old-definitions.md)
- [A handoff between releases fails an open insert](bugs/replay-and-locks/replay-across-builds.md)
- [A replay used, and left behind, another time zone](bugs/replay-and-locks/replay-time-zone.md)
- [A resumed step forgot what it had done before the handoff](bugs/replay-and-locks/resumed-step-forgets-its-wait.md)
- [A deadlock after a handoff was not detected](bugs/replay-and-locks/resumed-waiter-hid-deadlock.md)
- [`ROLLBACK TO` kept row locks](bugs/replay-and-locks/rollback-to-kept-locks.md)
- [A write with RETURNING got 40001 although it had locked its row](bugs/replay-and-locks/row-lock-skips-running-write.md)
- [Two open transactions chose one rowid](bugs/replay-and-locks/rowid-chosen-twice.md)
- [An update to the same value left no trace](bugs/replay-and-locks/same-value-update.md)
- [An interrupted scan missed a row that a trigger moved](bugs/replay-and-locks/scan-misses-moved-row.md)
- [A schema change restarted for ever](bugs/replay-and-locks/schema-change-livelock.md)
- [Sequence functions ran in another order than PostgreSQL's](bugs/replay-and-locks/sequence-call-order.md)
- [`SET CONSTRAINTS` replaced the snapshot](bugs/replay-and-locks/set-constraints-replaces-snapshot.md)
- [A write of one row took no lock](bugs/replay-and-locks/single-row-write-took-no-lock.md)
- [A cursor with `SKIP LOCKED` returned rows that it had not locked](bugs/replay-and-locks/skip-locked-in-parts.md)
- [A write through SKIP LOCKED was committed to another row](bugs/replay-and-locks/skip-locked-own-rows.md)
- [A write with `SKIP LOCKED` on another table took no lock](bugs/replay-and-locks/skip-locked-write-takes-no-lock.md)
- [A slow cursor or a long statement postpones a handoff (open)](bugs/replay-and-locks/slow-cursor-postpones-handoff.md)
- [A slow client held the write lock while it read](bugs/replay-and-locks/slow-reader-holds-write-lock.md)
- [The result of a legacy column's scan became false](bugs/replay-and-locks/stale-scan-result.md)
- [Short statements postponed a handoff on a busy host](bugs/replay-and-locks/stalled-step-counts-as-long.md)
- [A handoff gave a first statement an old snapshot](bugs/replay-and-locks/suspended-first-snapshot.md)
- [Short writes to temp tables postponed a handoff on a busy host](bugs/replay-and-locks/temp-commit-postpones-handoff.md)
- [A trigger's DELETE ignored row locks](bugs/replay-and-locks/trigger-delete-ignores-locks.md)
- [A trigger's query took no lock on its statement's table](bugs/replay-and-locks/trigger-query-takes-no-lock.md)
- [An undone `DROP COLUMN` counted as a read of its table](bugs/replay-and-locks/undone-drop-column-is-a-read.md)
- [A write that waited for a schema change got `40001`](bugs/replay-and-locks/undone-schema-read.md)
- [Undone statements failed a commit under `optimistic`](bugs/replay-and-locks/undone-statements-fail-optimistic-commit.md)
- [Large locking clauses deadlock without a common row (partly fixed)](bugs/replay-and-locks/unlisted-range-false-deadlock.md)
- [Two large updates passed a row lock to each other for ever](bugs/replay-and-locks/unlisted-range-livelock.md)
- [A read whose wait had ended a deadlock passed a running commit](bugs/replay-and-locks/unlocked-read-passes-a-running-commit.md)
- [A rollback past a schema change left reads unlocked](bugs/replay-and-locks/unlocked-reads-after-exclusive-rollback.md)
- [An UPDATE to the snapshot's value had no effect](bugs/replay-and-locks/update-to-snapshot-value.md)
- [A waiter lost its turn in a handoff](bugs/replay-and-locks/waiter-loses-turn-in-handoff.md)

## bugs/routines

- [`CASCADE` put a dropped check of a domain back](bugs/routines/cascade-restores-domain-check.md)
- [A composite result skipped the check of its domain](bugs/routines/composite-result-skips-domain.md)
- [PG_CONTEXT named only the current routine](bugs/routines/context-lacks-callers.md)
- [COPY fired another table's DELETE trigger as an INSERT](bugs/routines/copy-fires-other-events-as-inserts.md)
- [A second COPY made deferred triggers fire out of order](bugs/routines/copy-reorders-deferred-triggers.md)
- [`CREATE TABLE AS` did not see a routine's variables](bugs/routines/create-table-as-ignores-variables.md)
- [A deferred trigger ran with the settings of a function that had returned](bugs/routines/deferred-trigger-settings.md)
- [A routine ignored the scale or length of a domain](bugs/routines/domain-modifier-in-signature.md)
- [`DROP FUNCTION ... CASCADE` ignored domains](bugs/routines/dropped-function-of-a-domain.md)
- [`plpgsql.extra_errors` was ignored](bugs/routines/extra-errors-ignored.md)
- [A function in an INSERT did not see the statement's earlier rows](bugs/routines/insert-calls-miss-earlier-rows.md)
- [PL/pgSQL's `MOVE FORWARD n` was a syntax error](bugs/routines/move-with-count.md)
- [The choice among overloads took a domain for its base type](bugs/routines/overload-ignores-domain.md)
- [A parameter hid the row of a table with its name](bugs/routines/parameter-hides-whole-row.md)
- [A write with a trigger ran again for locks on other rows](bugs/routines/repetition-for-unrelated-row-lock.md)
- [A routine's signature forgot its domains](bugs/routines/signature-without-domains.md)
- [A routine missed the commit whose lock its UPDATE had taken over](bugs/routines/snapshot-after-write-lock.md)
- [Each statement with a routine closed its SQLite connection](bugs/routines/snapshot-closes-connection.md)
- [An update of another column corrupted the index of a stored generated column](bugs/routines/update-recomputes-generated-column.md)
- [A variable kept the fields that its row type had lost](bugs/routines/variable-of-altered-type.md)

## bugs/schema-text

- [Five rare definitions differed from PostgreSQL](bugs/schema-text/alter-table-differences.md)
- [SQLAlchemy reflected no key or index through asyncpg](bugs/schema-text/asyncpg-reflection.md)
- [A `BEGIN ATOMIC` body made harmless migrations fail](bugs/schema-text/body-refuses-harmless-change.md)
- [Three regressions of the fixes for ORMs](bugs/schema-text/catalog-compatibility-regressions.md)
- [ActiveRecord stored the opposite boolean](bugs/schema-text/catalog-default-spelling.md)
- [The catalog differed from PostgreSQL's where ORMs read it](bugs/schema-text/catalog-differences.md)
- [The catalog omits an index's order of NULLs](bugs/schema-text/catalog-omissions.md)
- [A column's `COMPRESSION` clause was read as part of its type](bugs/schema-text/clause-read-as-type-name.md)
- [A binary `COPY` with a column list stored other values after a concurrent type change](bugs/schema-text/copy-type-change.md)
- [Leads on definitions that led to no fix](bugs/schema-text/definition-leads.md)
- [The deparser dropped two schemas that a dump needs](bugs/schema-text/deparser-drops-schemas.md)
- [A write was described with a replaced parameter type](bugs/schema-text/described-with-replaced-type.md)
- [A domain's default replaced that of a column](bugs/schema-text/domain-default-overrides-column.md)
- [An import kept acceptors that had been retired](bugs/schema-text/drain-ignores-import.md)
- [After `DROP COLUMN`, pgJDBC's `updateRow` wrote to another column](bugs/schema-text/dropped-column-shifts-numbers.md)
- [A dump had invalid text for some comparisons of `citext`](bugs/schema-text/dump-breaks-citext-rows.md)
- [The dump of an imported database restored with other results](bugs/schema-text/dump-changes-legacy-meaning.md)
- [A PostgreSQL copy compared `citext` by case](bugs/schema-text/dump-compares-citext-by-case.md)
- [A dump confused objects with one name](bugs/schema-text/dump-confuses-namesakes.md)
- [`pg_dump` failed for a table whose name starts with a non-ASCII letter](bugs/schema-text/dump-fails-on-non-ascii-name.md)
- [The dump of a column without a type restored as `text`, without an error](bugs/schema-text/dump-gives-untyped-column-a-type.md)
- [A dump lacked schemas, dependencies and collations](bugs/schema-text/dump-lacks-extension-schemas.md)
- [Loading a dump removed U+FEFF from a table's first value](bugs/schema-text/dump-loses-byte-order-mark.md)
- [A dump changed or rejected lists of `citext`, `ROW(t.*)` and namesakes](bugs/schema-text/dump-misreads-lists-and-rows.md)
- [A dump lost a sequence of 0.1.0, and failed on one of 48f26e56](bugs/schema-text/dump-of-earlier-sequences.md)
- [The copy of a legacy key without `AUTOINCREMENT` generated no ids](bugs/schema-text/dump-omits-legacy-key-sequence.md)
- [A view with a user's type in a column definition list fails its restore](bugs/schema-text/dump-omits-schema-in-column-list.md)
- [The times of a legacy definition took the zone of the restore](bugs/schema-text/dump-shifts-legacy-times.md)
- [A dumped trigger with a whole row tested another column](bugs/schema-text/dump-shifts-trigger-columns.md)
- [A dump restored without an error, but as another database](bugs/schema-text/dump-shows-stale-source.md)
- [A restored `BEGIN ATOMIC` body read a later column instead of its parameter](bugs/schema-text/dumped-body-binds-later-column.md)
- [A dumped `BEGIN ATOMIC` procedure emptied another schema's table](bugs/schema-text/dumped-body-lacks-schemas.md)
- [An empty `search_path` meant `public`](bugs/schema-text/empty-search-path.md)
- [SQLite 3.44 could not open an export, or computed other values from it](bugs/schema-text/export-in-old-sqlite.md)
- [Some exports could not be imported, and some databases not exported](bugs/schema-text/export-not-importable.md)
- [A change of type gave defaults, checks and indexes other functions](bugs/schema-text/expression-binds-again.md)
- [A `citext` column compared with letter case](bugs/schema-text/extension-types.md)
- [The schema generator declared a type that no longer exists](bugs/schema-text/generator-declares-unknown-type.md)
- [Unrelated legacy indexes, checks, triggers and views were dropped](bugs/schema-text/guessed-dependencies.md)
- [An import refused definitions that no conversion affects](bugs/schema-text/import-false-refusals.md)
- [An import left values, indexes and foreign keys that gave wrong answers](bugs/schema-text/import-missed-conversions.md)
- [An import lost a column of a live file, or created a database that could not be opened](bugs/schema-text/import-snapshot-and-limits.md)
- [A change of type in place corrupted tables and indexes](bugs/schema-text/in-place-type-change.md)
- [A Django migration dropped a unique index with `INCLUDE`](bugs/schema-text/included-columns.md)
- [A new `BEFORE INSERT` trigger outdated a trigger in SQLite's syntax](bugs/schema-text/insert-function-outdates-trigger.md)
- [An interrupted export left an empty hidden file](bugs/schema-text/interrupted-export-file.md)
- [A missing table with a long name in a schema gave `54001`](bugs/schema-text/long-missing-name-recurses.md)
- [A parallel restore fired triggers for the restored rows](bugs/schema-text/parallel-restore-fires-triggers.md)
- [A `Parse` of DDL failed against the schema of that moment](bugs/schema-text/parse-of-definition.md)
- [A change of another column overwrote stored generated values](bugs/schema-text/rebuild-recomputes-generated-column.md)
- [psql's `\d` failed for a table outside `public`](bugs/schema-text/regclass-of-oid.md)
- [A rename failed under a trigger whose common table reads the written table](bugs/schema-text/rename-in-triggers-common-table.md)
- [A view with `(table).*` could not be restored after a rename](bugs/schema-text/rename-loses-view-with-all-fields.md)
- [`RENAME COLUMN` also renamed a field in a check](bugs/schema-text/rename-replaces-field.md)
- [A check moved to another column after an export's columns were renamed in SQLite](bugs/schema-text/renamed-export-source.md)
- [After a function was replaced, updates changed generated values and skipped checks](bugs/schema-text/replaced-function-changes-rows.md)
- [Replacing a function left an index on a virtual column with old entries](bugs/schema-text/replaced-function-corrupts-index.md)
- [A connection kept a schema that had been rolled back](bugs/schema-text/rolled-back-schema.md)
- [A `BEGIN ATOMIC` body silently used other columns, tables and functions](bugs/schema-text/routine-body-binds-again.md)
- [Some answers of the catalog differed](bugs/schema-text/small-catalog-differences.md)
- [`DROP SCHEMA ... CASCADE` moved a table's values to other columns](bugs/schema-text/stale-definition-in-one-statement.md)
- [A suspended schema change kept its first edit](bugs/schema-text/suspended-schema-edit.md)
- [A table named like a PRAGMA function blocked schema changes](bugs/schema-text/table-hides-pragma-function.md)
- [Another session's change gave a temp view other rows, and a temp default wrong ids](bugs/schema-text/temp-object-after-foreign-change.md)
- [A temp view read a column that another session had dropped and added](bugs/schema-text/temp-view-reads-added-column.md)
- [`ADD COLUMN` gave a trigger in SQLite's syntax other labels and functions](bugs/schema-text/trigger-binds-again.md)
- [Only a trigger's first statement was bound to its types](bugs/schema-text/trigger-binds-first-statement.md)
- [An added column captured a name in a trigger](bugs/schema-text/trigger-name-capture.md)
- [A trigger named like a stub did not fire](bugs/schema-text/trigger-with-name-of-stub.md)
- [`TYPE any` made lookups miss stored rows](bugs/schema-text/type-any-loses-matches.md)
- [An unknown type name changed stored values](bugs/schema-text/unknown-type-name.md)
- [`USING` called the function of `public`](bugs/schema-text/using-ignores-search-path.md)
- [`DROP COLUMN ... CASCADE` dropped a view of the whole row](bugs/schema-text/whole-row-view-dropped.md)
- [A whole row in a view kept its former columns](bugs/schema-text/whole-rows-in-views.md)

## bugs/sequences

- [An ActiveRecord transaction returned normally and stored nothing](bugs/sequences/active-record-sequence-reset.md)
- [A `BEFORE INSERT` trigger made a table skip every second id](bugs/sequences/before-trigger-skipped-ids.md)
- [A sequence accepted a bound that excluded its value](bugs/sequences/bound-excludes-current-value.md)
- [ALTER TABLE ignored options of a column with a sequence](bugs/sequences/column-options-ignored.md)
- [A default did not find a sequence outside the first schema](bugs/sequences/default-outside-first-schema.md)
- [A domain outlived its sequence, and `CASCADE` dropped no default](bugs/sequences/defaults-of-a-dropped-sequence.md)
- [An explicit id moved a serial key's sequence](bugs/sequences/explicit-id-moves-serial.md)
- [A trigger never saw an explicit NULL in a serial key](bugs/sequences/explicit-null-before-trigger.md)
- [A failed INSERT moved a sequence past its explicit id](bugs/sequences/failed-insert-moves-sequence.md)
- [An omitted key was attached to an arbitrary parent](bugs/sequences/generated-key-references-a-row.md)
- [Floors outlived a rolled-back migration, and setval freed ids](bugs/sequences/id-floor-regressions.md) (superseded)
- [`ADD GENERATED` dropped the sequence that its column owned](bugs/sequences/identity-drops-owned-sequence.md)
- [A later action's identity numbered the existing rows](bugs/sequences/identity-fills-added-column.md)
- [`START WITH` was ignored when one statement turned a serial column into an identity](bugs/sequences/identity-start.md)
- [A function that a schema change called got stale and repeated ids](bugs/sequences/ids-during-schema-change.md)
- [A new increment gave another next value than PostgreSQL](bugs/sequences/increment-change.md)
- [Moving a primary key reset two sequences](bugs/sequences/key-moves-to-earlier-column.md)
- [Another session's open insert changed what an INSERT stored](bugs/sequences/last-insert-rowid-in-insert.md)
- [A dump's sequence was below its rows](bugs/sequences/last-value-after-snapshot.md)
- [`last_value` was above the last id](bugs/sequences/last-value-too-high.md)
- [`lastval` returned a value of a dropped sequence](bugs/sequences/lastval-of-dropped-sequence.md)
- [Ids committed out of order under `lock`](bugs/sequences/lock-mode-id-order.md)
- [An autocommit routine deadlocked on an advisory lock under `lock`](bugs/sequences/lock-mode-insert-deadlocks.md)
- [A rolled-back move to bigint exhausted the old sequence](bugs/sequences/migration-keeps-id-floor.md) (superseded)
- [A handoff to or from 48f26e56 moved a sequence back](bugs/sequences/mixed-handoff-resets-sequence.md)
- [`nextval` conflicted with a change of another table](bugs/sequences/nextval-conflicts-with-schema-change.md)
- [Reading a table with a `nextval` default counted as a write](bugs/sequences/reads-counted-as-writes.md)
- [A change of the primary key moved its sequence above the stored ids](bugs/sequences/rebuild-moves-sequence.md)
- [A restarted statement called `setval` again with another argument](bugs/sequences/restart-repeats-setval.md)
- [A restarted statement committed ids out of order](bugs/sequences/restart-reuses-ids-without-lock.md)
- [A rollback took back generated ids and setval](bugs/sequences/rollback-reissues-id.md) (superseded)
- [A rollback freed the ids of a temp table](bugs/sequences/rollback-reissues-temp-id.md) (superseded)
- [A rollback undid a setval that lowered a sequence](bugs/sequences/rollback-undoes-lowering-setval.md) (superseded)
- [setval renumbered its own transaction's rows](bugs/sequences/setval-renumbers-own-rows.md) (superseded)
- [An attempt that would be undone called `setval`](bugs/sequences/stale-attempt-calls-setval.md)
- [`last_value` was stale after any other sequence had been dropped](bugs/sequences/stale-last-value.md)
- [A clean stop freed a shown id and undid setval](bugs/sequences/stop-aborts-floor-commit.md) (superseded)
- [A column's type change broke its sequence and the other defaults that use it](bugs/sequences/type-change-alters-sequence.md)
- [An upsert overwrote a row that it had just inserted](bugs/sequences/upsert-with-generated-id.md)

## bugs/session-state

- [A cancel during a gateway's replacement dropped session state](bugs/session-state/cancel-during-replacement.md)
- [Without a writer, a cancel in an implicit transaction took 6 s](bugs/session-state/cancel-waits-for-rollback.md)
- [Frequent wakes cancelled every merge](bugs/session-state/cancelled-merges.md)
- [A commit took effect after its `08007`](bugs/session-state/commit-after-08007.md)
- [An error under a savepoint ended the transaction unnoticed](bugs/session-state/commit-after-lost-savepoint.md)
- [Drivers reported a commit for a transaction that was lost with its writer](bugs/session-state/commit-after-lost-writer.md)
- [A `COMMIT` ran before a later syntax error of its `Query`](bugs/session-state/commit-before-syntax-error.md)
- [`COPY FROM` ignored a cancel and `statement_timeout`](bugs/session-state/copy-ignores-cancel.md)
- [A cursor's rows were computed in a time zone that no fetch had](bugs/session-state/cursor-buffered-in-other-zone.md)
- [Declaring a cursor ran a table creation, and failed other queries](bugs/session-state/cursor-declaration-regressions.md)
- [psycopg raised `42P01` in place of a cursor's error](bugs/session-state/cursor-lookup-hides-error.md)
- [One gateway's cut link closed another gateway's pinned session](bugs/session-state/cut-gateway-ends-pinned-session.md)
- [`SET DateStyle = 'ISO, DMY'` was forgotten](bugs/session-state/date-style-order.md)
- [`ROLLBACK` did not undo a first `DISCARD TEMP`](bugs/session-state/discard-temp-rollback.md)
- [`DISCARD TEMP` kept a temp table of its own transaction](bugs/session-state/discard-temp-skipped.md)
- [A disconnect was missed behind a pipeline, and a half-close was taken for one](bugs/session-state/disconnect-detection.md)
- [A gateway's stop made asyncpg's pool raise for a committed write](bugs/session-state/drain-hides-pool-commit.md)
- [After a lost writer, postgres.js returned the previous query's rows](bugs/session-state/error-at-cursor-sync.md)
- [A committed write ended with only a fatal error](bugs/session-state/fatal-error-hides-commit.md)
- [A gateway's rollback raced with `cluster upgrade`](bugs/session-state/gateway-rollback-races-upgrade.md)
- [A forwarded cancel ended a later statement](bugs/session-state/late-forwarded-cancel.md)
- [A periodic statement could miss its timeout or cancel](bugs/session-state/missed-statement-timeout.md)
- [asyncpg's pool raised `40001` for a committed write](bugs/session-state/pool-reset-hides-commit.md)
- [One session's state reached another through a connection or a cache](bugs/session-state/pooled-connection-state.md)
- [A cursor or portal was empty after a failed or skipped first fetch](bugs/session-state/portal-empty-after-error.md)
- [A client got `ParameterStatus` before its authentication had ended](bugs/session-state/probe-before-authentication.md)
- [A successful `node replace` was reported as failed](bugs/session-state/replacement-reported-as-failed.md)
- [Three session statements ignored their implicit transaction](bugs/session-state/session-state-after-error.md)
- [The simulator reported a collection past the commit position](bugs/session-state/simulator-commit-oracle.md)
- [Session state that a partial result had confirmed was lost silently](bugs/session-state/state-in-partial-result.md)
- [A statement's tag was sent although its commit failed](bugs/session-state/tag-before-commit.md)
- [`now()` dated from the first statement after `BEGIN`](bugs/session-state/transaction-time-of-begin.md)
- [A deposed leader could serve a replaced password](bugs/session-state/unconfirmed-credentials.md)
- [A portal that was not executed at once differed from PostgreSQL](bugs/session-state/unexecuted-portal.md)

## bugs/shared-resources

- [An `ALTER TABLE` with hundreds of actions stalled other databases](bugs/shared-resources/alter-table-with-many-actions.md)
- [A bulk transaction stalled or ended its compute node](bugs/shared-resources/bulk-transaction-stall.md)
- [Each session with a temp table kept its own catalog](bugs/shared-resources/catalog-copies.md)
- [The default memory limit missed a service's control group](bugs/shared-resources/control-group-limit.md)
- [A table copied a domain's checks without a limit](bugs/shared-resources/domain-copies.md)
- [A row that grew in its encoding closed a link that databases share](bugs/shared-resources/encoded-row-closes-link.md)
- [Expressions failed below their documented limits](bugs/shared-resources/expression-limits.md)
- [The gateway did not charge parameters, nor count memory by database](bugs/shared-resources/gateway-memory-by-database.md)
- [A long session statement stalled or aborted the gateway](bugs/shared-resources/gateway-parses-without-limit.md)
- [A held cursor's query ran on after its rows had exceeded their limit](bugs/shared-resources/held-cursor-runs-past-limit.md)
- [HTTP requests and results multiplied in the gateway](bugs/shared-resources/http-parameters-and-results.md)
- [Idle HTTP connections exhausted a node's descriptors](bugs/shared-resources/idle-http-connections.md)
- [Idle reports overloaded a slow leader for good](bugs/shared-resources/idle-report-storm.md)
- [An import with a foreign key to an unindexed column took quadratic time](bugs/shared-resources/import-quadratic-orphans.md)
- [A large update kept every old page in memory](bugs/shared-resources/journal-in-memory.md)
- [The channels of listeners did not count](bugs/shared-resources/listen-channels.md)
- [A statement had no memory limit after its first refused allocation](bugs/shared-resources/memory-limit-after-refusal.md)
- [A small portal could keep a large input buffer](bugs/shared-resources/message-keeps-input-buffer.md)
- [Huge documents and statements stalled a node or outlasted their timeout](bugs/shared-resources/more-loops-without-yield.md)
- [A burst of notifications stalled other databases](bugs/shared-resources/notification-burst.md)
- [A short composite literal took gigabytes](bugs/shared-resources/padded-composite-fields.md)
- [A pending login used an outdated password and failure budget](bugs/shared-resources/pending-logins.md)
- [A huge FTS5 document still delayed other databases](bugs/shared-resources/pending-terms-freed-without-yield.md)
- [Cached plans filled a compute node's working memory](bugs/shared-resources/plan-cache-fills-memory.md)
- [A nearly idle neighbour made each large insert wait 5 s](bugs/shared-resources/quiet-neighbour-pauses-large-values.md)
- [Each raised SQLSTATE became a series of the gateway's metrics](bugs/shared-resources/raised-codes-in-metrics.md)
- [One database could take all of a gateway's connections](bugs/shared-resources/released-sessions-fill-gateway.md)
- [A rename under a large view held its writer's thread](bugs/shared-resources/rename-holds-the-thread.md)
- [Parsed routines did not count](bugs/shared-resources/routine-programs.md)
- [Values outside variables did not count in routines](bugs/shared-resources/routine-values.md)
- [Above its size limit, a database could not drop a column or a key](bugs/shared-resources/size-limit-refuses-drops.md)
- [One database's regular expressions delayed another's for minutes](bugs/shared-resources/slow-function-queue.md)
- [Slow syncs stalled a database behind one large commit](bugs/shared-resources/slow-syncs-stall-a-large-commit.md)
- [A sort of small rows slept for a light neighbour](bugs/shared-resources/sort-sleeps-for-neighbour.md)
- [One call of SQLite stalled or ended a compute node](bugs/shared-resources/sqlite-calls-without-yield.md)
- [A bulk insert or a cast overflowed a compute node's stack](bugs/shared-resources/statement-stack-overflow.md)
- [Throughput fell to a tenth once sessions outnumbered connections](bugs/shared-resources/throughput-falls-with-sessions.md)
- [A silent acceptor made every writer tick](bugs/shared-resources/ticks-for-silent-acceptor.md)
- [Deep expressions left uncharged stacks, and their translations took no turns](bugs/shared-resources/translation-stacks.md)
- [Batched updates took row locks without a limit](bugs/shared-resources/unbounded-row-locks.md)
- [A deadlock of two large updates stalled the compute node](bugs/shared-resources/unlisted-range-deadlock-stall.md)
- [Clients that did not read ended the gateway](bugs/shared-resources/unread-output-memory.md)
- [Memory without a reservation aborted a compute node](bugs/shared-resources/unreserved-memory-aborts-node.md)
- [Background uploads starved the reads of failovers](bugs/shared-resources/uploads-starve-failovers.md)

## bugs/sql-semantics

- [`(x).field` ignored column aliases](bugs/sql-semantics/aliased-row-has-other-fields.md)
- [The collation "C" was ignored](bugs/sql-semantics/ascii-collation-ignored.md)
- [Most functions ignored `COLLATE "C"`](bugs/sql-semantics/ascii-collation-in-functions.md)
- [Correct patterns under `COLLATE "C"` were refused](bugs/sql-semantics/ascii-collation-refuses-correct-patterns.md)
- [A built-in function hid a stored one](bugs/sql-semantics/built-in-hides-stored-function.md)
- [`'\101'::"char"` was a backslash](bugs/sql-semantics/char-octal-escape.md)
- [`$1 LIKE pattern` did not ignore the case of a `citext` pattern](bugs/sql-semantics/citext-pattern-keeps-case.md)
- [A collation hid a subquery from SQLite's planner](bugs/sql-semantics/collate-hides-subquery.md)
- [`COLLATE NOCASE` was lost in a `WITH` that has a write](bugs/sql-semantics/collation-beside-write.md)
- [Column aliases renamed the fields of a whole row](bugs/sql-semantics/column-aliases-rename-fields.md)
- [SQLite's conflict clauses decided in another order](bugs/sql-semantics/conflict-clause-order.md)
- [Statistics made a comparison with a constant fail](bugs/sql-semantics/constant-call-after-analyze.md)
- [Statements that PostgreSQL rejects had arbitrary results](bugs/sql-semantics/contradictory-statements-accepted.md)
- [`COPY FROM` counted the rows that a trigger skipped](bugs/sql-semantics/copy-counts-skipped-rows.md)
- [`COPY` stored values in other columns after a concurrent migration](bugs/sql-semantics/copy-during-migration.md)
- [`COPY` fired triggers and checked keys before its last row](bugs/sql-semantics/copy-events-before-last-row.md)
- [`COPY` stored other values than PostgreSQL around line endings](bugs/sql-semantics/copy-line-endings.md)
- [`COPY` into a view counted too few rows](bugs/sql-semantics/copy-view-count.md)
- [A correct view was refused as translated incorrectly](bugs/sql-semantics/correct-view-refused.md)
- [Routines, triggers and keys differed from PostgreSQL without an error](bugs/sql-semantics/definitions-follow-the-caller.md)
- [`DELETE ... USING` fired a view's trigger once for several matches](bugs/sql-semantics/delete-using-view.md)
- [`pg_typeof` named the base type for an array of a domain](bugs/sql-semantics/domain-array-type.md)
- [`information_schema.check_constraints` omitted domains](bugs/sql-semantics/domain-check-constraints.md)
- [A cast to a domain checked another value](bugs/sql-semantics/domain-check-reads-outer-column.md)
- [A parameter that is cast to a domain was truncated](bugs/sql-semantics/domain-parameter-truncated.md)
- [An argument of `EXECUTE` could name a column](bugs/sql-semantics/execute-argument-scope.md)
- [Five rare forms had other results](bugs/sql-semantics/five-rare-results.md)
- [Names and parameters lacked the `"C"` collation](bugs/sql-semantics/implicit-ascii-collation.md)
- [A handoff revealed an error that a handler catches](bugs/sql-semantics/interrupt-reveals-handled-error.md)
- [The interval `1_` was refused](bugs/sql-semantics/interval-punctuation.md)
- [Functions and casts accepted input that PostgreSQL rejects](bugs/sql-semantics/invalid-input-accepted.md)
- [`json_array` had SQLite's meaning](bugs/sql-semantics/json-array-has-sqlite-meaning.md)
- [`doc ->> 'k' = 'true'` matched the number 1 in an untyped column](bugs/sql-semantics/json-number-matched-boolean.md)
- [`now()` was the time of its first evaluation](bugs/sql-semantics/late-statement-time.md)
- [`pg_lsn` and `xid` were unchecked text](bugs/sql-semantics/log-position-sorts-as-text.md)
- [A comparison omitted a day in the first second after midnight](bugs/sql-semantics/midnight-comparison.md)
- [`cot` and the trigonometric functions in degrees were missing](bugs/sql-semantics/missing-trigonometry.md)
- [An added column's default of -0 read as 0](bugs/sql-semantics/missing-value-loses-sign.md)
- [`greatest` of a `char(n)` and a `name` kept the padding](bugs/sql-semantics/name-common-type.md)
- [`f = 0 AND f::text = '-0'` missed its row](bugs/sql-semantics/negative-zero-propagation.md)
- [The text of a comment ran as a statement after `ARRAY[['a]']]`](bugs/sql-semantics/nested-bracket-read-as-name.md)
- [Statistics changed where NULL sorts](bugs/sql-semantics/null-order-after-analyze.md)
- [A subquery that starts with a parenthesis was refused, and `interval(0) '...'` ignored its precision](bugs/sql-semantics/parser-gaps.md)
- [`json_populate_record` skipped the check of a domain](bugs/sql-semantics/populated-record-skips-domain.md)
- [`position` in a `bytea` counted characters after the first row](bugs/sql-semantics/position-in-bytea.md)
- [A user's query was taken for one of psql's](bugs/sql-semantics/queries-recognized-by-their-text.md)
- [A random value was drawn too rarely or too often](bugs/sql-semantics/random-evaluation-count.md)
- [Rare forms of SQL silently differed from PostgreSQL](bugs/sql-semantics/rare-sql-forms.md)
- [Regular expression groups, and six smaller wrong answers](bugs/sql-semantics/regexp-groups-and-records.md)
- [A rename and an import failed without need](bugs/sql-semantics/rename-and-import-refusals.md)
- [`REPEATABLE READ` saw newer rows after its own schema change](bugs/sql-semantics/repeatable-read-after-page-writes.md)
- [`CREATE OR REPLACE VIEW` changed the domain of a column](bugs/sql-semantics/replaced-view-changes-domain.md)
- [`CREATE TABLE AS` lost the domain of a function's result](bugs/sql-semantics/result-loses-domain.md)
- [A routine's statements shared one snapshot](bugs/sql-semantics/routine-shares-snapshot.md)
- [`ROW(NULL) IS DISTINCT FROM NULL` was false](bugs/sql-semantics/row-beside-null.md)
- [A catalog query with OR returned no rows](bugs/sql-semantics/row-source-arguments-tested-again.md)
- [`ROW(t.*)` compared NULLs as equal](bugs/sql-semantics/row-star-comparison.md)
- [`ON CONFLICT (id, tenant)` got `42P10`](bugs/sql-semantics/rowid-in-conflict-target.md)
- [A grouped query confused two subqueries](bugs/sql-semantics/similar-subqueries-confused.md)
- [A sorted subquery was read in another order](bugs/sql-semantics/sorted-subquery-loses-order.md)
- [postgres.js reordered two writes after an outdated literal](bugs/sql-semantics/stale-literal-retry.md)
- [`SELECT j [n]` returned all of `j`](bugs/sql-semantics/subscript-as-alias.md)
- [A statement overwrote the change of its trigger](bugs/sql-semantics/trigger-changes-target-row.md)
- [A full-text table kept a rank that was rolled back](bugs/sql-semantics/undone-rank-stays.md)
- [Differences in SQL that stay, and leads that did not show](bugs/sql-semantics/unfixed-differences.md)
- [In a view, `unnest` did not expand composite values](bugs/sql-semantics/unnest-of-composites-in-view.md)
- [`UPDATE ... SET id = NULL` got `42804`](bugs/sql-semantics/updated-key-set-to-null.md)
- [A view locked nothing beside a row of its table](bugs/sql-semantics/view-beside-its-table.md)
- [An insert into a view ignored a domain's default](bugs/sql-semantics/view-ignores-domain-default.md)
- [A write to a view reported no rows](bugs/sql-semantics/view-row-count.md)
- [A write to a view was acknowledged and stored nothing](bugs/sql-semantics/view-write-stores-nothing.md)
- [Some violations had no schema, table or constraint](bugs/sql-semantics/violation-fields.md)
- [A row with several violations named another constraint](bugs/sql-semantics/violation-order.md)
- [A `void` parameter shifted the arguments of a call](bugs/sql-semantics/void-parameter-shifts-arguments.md)
- [Volatile calls ran for other rows, and in another order, than in PostgreSQL](bugs/sql-semantics/volatile-call-count-and-order.md)
- [A volatile function missed its statement's earlier writes](bugs/sql-semantics/volatile-call-misses-earlier-writes.md)
- [Two parts of a `WITH` statement changed one row](bugs/sql-semantics/with-changes-row-twice.md)

## bugs/store-and-disk-identity

- [A node was known only by its address](bugs/store-and-disk-identity/address-reuse.md)
- [The next backup ended the recovery of a deleted database](bugs/store-and-disk-identity/backup-ends-recovery.md)
- [A backup waited for a paused follower](bugs/store-and-disk-identity/backup-paused-follower.md)
- [A node stayed in an empty catalog](bugs/store-and-disk-identity/compute-in-empty-catalog.md)
- [An abandoned restore broke the restored cluster](bugs/store-and-disk-identity/concurrent-restores.md)
- [A page server accepted an outdated copy while the acceptors were down](bugs/store-and-disk-identity/copy-accepted-without-acceptors.md)
- [A page server wrote to a current copy of the store while the others were paused](bugs/store-and-disk-identity/copy-beside-silent-page-server.md)
- [A copy of the store lacked a password reset](bugs/store-and-disk-identity/copy-without-access-record.md)
- [A corrupt fence list failed every later restore](bugs/store-and-disk-identity/corrupt-fence-list.md)
- [An undeletion lacked acknowledged commits](bugs/store-and-disk-identity/deletion-drops-log.md)
- [A directory store missed syncs](bugs/store-and-disk-identity/directory-store-syncs.md)
- [An empty acceptor confirmed an outdated copy of the store](bugs/store-and-disk-identity/empty-acceptor-confirms-copy.md)
- [A surviving writer hid that every acceptor was empty](bugs/store-and-disk-identity/empty-acceptors-live-writer.md)
- [A log started over beneath its uploads](bugs/store-and-disk-identity/empty-acceptors.md)
- [A scheduled backup replaced the only good one](bugs/store-and-disk-identity/empty-backup.md)
- [Empty logs counted as a second history](bugs/store-and-disk-identity/empty-logs-as-second-history.md)
- [A start on empty mount points made a restore refuse the original disks](bugs/store-and-disk-identity/empty-mount-replaces-disk.md)
- [An empty staged record stopped a database's uploads](bugs/store-and-disk-identity/empty-staged-layer.md)
- [An expired state got 503 after a catalog restore](bugs/store-and-disk-identity/expired-state-after-catalog-restore.md)
- [A cluster waited after a failed restore without saying why](bugs/store-and-disk-identity/failed-restore-without-notice.md)
- [Empty controllers committed a rolling upgrade](bugs/store-and-disk-identity/foreign-cluster-version.md)
- [A full bucket kept restarted page servers down](bugs/store-and-disk-identity/full-bucket-registration.md)
- [A full store was not freed](bugs/store-and-disk-identity/full-store.md)
- [An idle database's uploader missed the commits of a writer that could not reach it](bugs/store-and-disk-identity/idle-uploader-cut-off.md)
- [A restore applied discarded records that a page server could disprove](bugs/store-and-disk-identity/ingested-commits.md)
- [Version 4 of empty controllers still reached a cluster in a rolling upgrade](bugs/store-and-disk-identity/initial-version-marker.md)
- [A resumed controller never came up in one fault test](bugs/store-and-disk-identity/killed-paused-controller.md)
- [A page server that joined later recorded no password reset](bugs/store-and-disk-identity/later-page-server-records-nothing.md)
- [A restore ignored that the store had lost its disk records](bugs/store-and-disk-identity/lost-disk-records.md)
- [An upgraded acceptor's directory can get a peer's id](bugs/store-and-disk-identity/mislabeled-acceptor-directory.md)
- [An index write that took effect but reported a failure blocked progress](bugs/store-and-disk-identity/misreported-index-writes.md)
- [A controller without its file `origin` never rejoined](bugs/store-and-disk-identity/missing-origin.md)
- [One database without acceptors kept every page server from joining](bugs/store-and-disk-identity/one-log-keeps-page-servers-out.md)
- [Several outdated acceptors elect a writer](bugs/store-and-disk-identity/outdated-acceptors.md)
- [A large record on a full acceptor blocked the trims that free it](bugs/store-and-disk-identity/oversized-entry-on-full-disk.md)
- [A power loss could corrupt the owner that a restore had just replaced](bugs/store-and-disk-identity/owner-rename-power-loss.md)
- [A paged listing could miss the current index](bugs/store-and-disk-identity/paged-index-listing.md)
- [A catalog restore reported an interrupted import as a damaged database](bugs/store-and-disk-identity/partial-import-object.md)
- [The earlier states of a deleted database outlasted its grace period](bugs/store-and-disk-identity/predecessor-outlasts-deletion.md)
- [The store from before a move was accepted again](bugs/store-and-disk-identity/previous-store-accepted.md)
- [A waiting `COPY FROM` was sent `ParameterStatus`](bugs/store-and-disk-identity/probe-during-copy.md)
- [On a slow link, one S3 outage stopped large uploads for good](bugs/store-and-disk-identity/probe-starves-uploads.md)
- [A quiet database's commit was not uploaded](bugs/store-and-disk-identity/quiet-commit-upload.md)
- [Three gaps in the durability of a controller's disk](bugs/store-and-disk-identity/raft-durability.md)
- [Raft knew a member only by its index](bugs/store-and-disk-identity/raft-identity.md)
- [Read errors of one database kept every page server from joining](bugs/store-and-disk-identity/read-errors-keep-page-servers-out.md)
- [Reads of other databases hid a missing commit from the check of the store](bugs/store-and-disk-identity/reads-hide-rollback.md)
- [The recovery of a deleted database exported another one](bugs/store-and-disk-identity/recovery-names-successor.md)
- [A refused controller replacement disabled the leader](bugs/store-and-disk-identity/refused-controller-registers.md)
- [A rehearsal took the live store](bugs/store-and-disk-identity/rehearsal-on-live-store.md)
- [A rehearsal's changes outlasted the next restore](bugs/store-and-disk-identity/rehearsal-outlasts-restore.md)
- [A rehearsal on the live store marked a live acceptor as replaced](bugs/store-and-disk-identity/rehearsal-replaces-live-acceptor.md)
- [A power loss during a segment's release discarded the whole journal](bugs/store-and-disk-identity/released-segment.md)
- [A repeated rehearsal hid the objection to the first](bugs/store-and-disk-identity/repeated-rehearsal.md)
- [A repeated restore left out acceptors that the backup lacks](bugs/store-and-disk-identity/repeated-restore-acceptors.md)
- [A restore missed page servers that the backup lacks](bugs/store-and-disk-identity/restore-added-page-servers.md)
- [A restore failed after a rollback of the empty controllers](bugs/store-and-disk-identity/restore-after-controller-rollback.md)
- [A restore beside a deletion cut off all later states](bugs/store-and-disk-identity/restore-beside-deletion.md)
- [One corrupt access record failed every restore](bugs/store-and-disk-identity/restore-corrupt-access-record.md)
- [A restore missed that two of a log's acceptors were absent](bugs/store-and-disk-identity/restore-counts-former-member.md)
- [A restore counted a replaced disk that had no record](bugs/store-and-disk-identity/restore-counts-replaced-disk.md)
- [A restore counted a replaced acceptor that had restarted](bugs/store-and-disk-identity/restore-counts-restarted-replaced-acceptor.md)
- [A restore appended records that were never committed](bugs/store-and-disk-identity/restore-discarded-records.md)
- [A restore from a minority of acceptors reported nothing](bugs/store-and-disk-identity/restore-from-minority.md)
- [The restore's check for a majority refused intact disks and accepted empty ones](bugs/store-and-disk-identity/restore-misjudges-lost-disks.md)
- [A restore left out running acceptors](bugs/store-and-disk-identity/restore-omits-acceptors.md)
- [A restore failed on a full directory store](bugs/store-and-disk-identity/restore-on-full-store.md)
- [One repeated write failed a whole restore](bugs/store-and-disk-identity/restore-repeated-write.md)
- [A restore reinstated passwords, and recovered the wrong database of a name](bugs/store-and-disk-identity/restore-reverts-access.md)
- [A restore returned an id to a superseded acceptor](bugs/store-and-disk-identity/restore-revives-superseded-acceptor.md)
- [Restored databases had the size of the backup](bugs/store-and-disk-identity/restore-stale-size.md)
- [A restore told an acceptor's replacement that it was superseded](bugs/store-and-disk-identity/restore-supersedes-replacement.md)
- [A large restore was cancelled by its own command](bugs/store-and-disk-identity/restore-timeout.md)
- [A restore lost commits without asking](bugs/store-and-disk-identity/restore-without-acceptors.md)
- [A catalog restore reset settings without a report](bugs/store-and-disk-identity/restored-successor-settings.md)
- [A catalog restore revived a replaced database](bugs/store-and-disk-identity/revived-predecessor.md)
- [A rollback just after a branch escaped the other page servers](bugs/store-and-disk-identity/rollback-after-branch.md)
- [A rollback between a restart of the cluster and its first upload went unnoticed](bugs/store-and-disk-identity/rollback-after-restart.md)
- [A rollback soon after a verification went unnoticed if it kept every sampled index](bugs/store-and-disk-identity/rollback-outside-verified-sample.md)
- [A store that was rolled back while every page server was stopped was accepted](bugs/store-and-disk-identity/rollback-under-stopped-page-servers.md)
- [A rolled-back store was accepted while the acceptors of its missing upload were down](bugs/store-and-disk-identity/rollback-without-acceptors.md)
- [Removing a skipped database destroyed its branches](bugs/store-and-disk-identity/skipped-ancestor.md)
- [A skipped branch lost its ancestor's layers](bugs/store-and-disk-identity/skipped-branch-layers.md)
- [A slow listing, or writing only bundles, hid a rollback of the store](bugs/store-and-disk-identity/slow-listing-hides-rollback.md)
- [A restarted page server stayed down for half a minute or more](bugs/store-and-disk-identity/slow-registration.md)
- [A full disk left the empty catalog's id on an acceptor](bugs/store-and-disk-identity/stale-cluster-id-on-full-disk.md)
- [A database with a damaged index could not finish a stop](bugs/store-and-disk-identity/stop-with-damaged-index.md)
- [Ignored conditions and late writes in the object store](bugs/store-and-disk-identity/store-assumptions.md)
- [Page servers wrote to copies of the object store](bugs/store-and-disk-identity/store-copies.md)
- [A store move kept a deleted database's objects for ever](bugs/store-and-disk-identity/store-move-keeps-deleted-data.md)
- [Running page servers wrote to a store that had been rolled back](bugs/store-and-disk-identity/store-rollback.md)
- [A superseded process kept counting](bugs/store-and-disk-identity/superseded-process.md)
- [The sweep deleted a skipped database whose record was corrupt](bugs/store-and-disk-identity/sweep-ignores-corrupt-record.md)
- [`trust-disk` waited for the controller that was missing](bugs/store-and-disk-identity/trust-disk-silent-controller.md)
- [An acceptor that had discarded its journal could be trusted](bugs/store-and-disk-identity/trusted-corrupt-journal.md)
- [`trust-disk` accepted a journal with a corrupt last segment](bugs/store-and-disk-identity/trusted-corrupt-last-segment.md)
- [`trust-disk` accepted a controller that had not caught up](bugs/store-and-disk-identity/trusted-partial-controller-log.md)
- [`trust-disk` took a damaged last write for a torn one](bugs/store-and-disk-identity/trusted-torn-tail.md)
- [A restore mixed two histories](bugs/store-and-disk-identity/two-histories.md)
- [Any failed conditional write of `owner` led to an unconditional one](bugs/store-and-disk-identity/unconditional-owner-write.md)
- [An acceptor misjudged its own disk](bugs/store-and-disk-identity/unlisted-logs.md)
- [A restore misjudged disks that the store had no record of](bugs/store-and-disk-identity/unrecorded-disks.md)
- [A log was not trimmed after a page server restarted](bugs/store-and-disk-identity/untrimmed-log.md)
- [An acceptor that could not write stayed a member](bugs/store-and-disk-identity/unusable-acceptor.md)
- [An upgraded cluster adopted another's store](bugs/store-and-disk-identity/upgrade-foreign-store.md)
- [Each new uploader restarted the upload interval](bugs/store-and-disk-identity/upload-interval-restart.md)
- [A page server without the store stayed the uploader](bugs/store-and-disk-identity/uploader-without-store.md)
- [A page server whose writes failed or hung stayed the uploader](bugs/store-and-disk-identity/uploader-write-faults.md)

## bugs/volatile-calls

- [`AND` and `OR` made the call that they guard](bugs/volatile-calls/and-or-ignore-their-guard.md)
- [A call beside a set-returning function ran once less for each set](bugs/volatile-calls/call-after-a-set.md)
- [A check called its function twice](bugs/volatile-calls/check-calls-twice.md)
- [A volatile condition ran for all rows before the first output](bugs/volatile-calls/condition-before-late-calls.md)
- [Several translations copied a volatile operand](bugs/volatile-calls/copied-operands.md)
- [A trigger read the last row's `currval` in every row](bugs/volatile-calls/currval-of-the-last-row.md)
- [A subquery beside a volatile call ran in spite of its guard](bugs/volatile-calls/guarded-subquery.md)
- [A joined common table made calls beyond the limit](bugs/volatile-calls/joined-common-table.md)
- [A joined subquery repeated its volatile calls](bugs/volatile-calls/joined-subquery-runs-again.md)
- [`lag` evaluated its argument for every row](bugs/volatile-calls/lag-argument.md)
- [A view's column was computed for a row that a volatile condition rejects](bugs/volatile-calls/late-condition-computes-rejected-row.md)
- [`DISTINCT` omitted the calls of a left join](bugs/volatile-calls/omitted-left-join.md)
- [Equal volatile expressions shared one result](bugs/volatile-calls/shared-volatile-results.md)
- [Each function of a window computed a key with a subquery](bugs/volatile-calls/shared-window-key.md)
- [`to_json` called its argument twice](bugs/volatile-calls/to-json-repeats-its-argument.md)
- [An upsert computed the default of its key three times](bugs/volatile-calls/upsert-repeats-default.md)
