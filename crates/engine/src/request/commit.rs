//! Commits a transaction.
//!
//! One that has written nothing is serialized at its snapshot. Any other is serialized at its commit: its
//! locks have kept the keys that it writes unchanged, and under `SERIALIZABLE` its reads are validated.

use std::cell::Cell;
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tenure_pages::HEADER_PAGE;
use tenure_protocol::SqlError;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::statement::Execution;
use tenure_runtime::memory::free_memory;
use tenure_sql::schema::Namespace;
use tenure_transaction::{LockRequest, RowWrite};
use tokio::time::{Instant, sleep, timeout_at};

use super::notifications::{check_channel_actions, publish_channel_actions};
use super::reordering::ReorderedCommit;
use crate::commit::{
    are_all_deletions, is_backlog, is_batchable_transaction, is_queue_open, queue_transaction,
    restore_reads, wait_for_commits,
};
use crate::connection::Connection;
use crate::ddl::migration::MIGRATION_SESSION;
use crate::ddl::oids::keep_oid_floor;
use crate::execution::{run_command, start_statement};
use crate::sequences::SequenceHighWaterMarks;
use crate::sqlite::SCHEMA_TREE;
use crate::state::CommitState;
use crate::statement::attempts::Attempts;
use crate::statement::high_water_marks::write_private_marks;
use crate::statement::scope::{RequestContext, TransactionScope};
use crate::statement::sequences::{finish_sequence_use, log_statement_marks};
use crate::statement::snapshots::{abort_for_conflict, are_reads_current, has_inconsistent_reads};
use crate::statement::table_locks::list_rewritten_trees;
use crate::transaction::{PageChanges, create_conflict_error};

/// A commit waits for any further page under the write lock, which guarantees its progress.
const MAX_DEFERRED_MISS_COUNT: usize = 16;
/// How long a [`ReorderedCommit`] waits for a moment without an open reader that it cannot advance.
const MAX_READER_WAIT: Duration = Duration::from_secs(1);
const READER_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(PartialEq, Eq)]
pub enum CommitOutcome {
    Committed,
    /// Another commit has changed what the transaction read.
    Conflict,
}

/// Keeps a commit without a record from lending its origin to a later record.
struct RecordOriginGuard<'a>(&'a Cell<RecordOrigin>);

impl Drop for RecordOriginGuard<'_> {
    fn drop(&mut self) {
        self.0.take();
    }
}

/// Fires the deferred triggers and runs the deferred checks. Any error but a suspension must end the transaction.
pub async fn run_deferred_work(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    let context = scope.context;
    scope.forbid_recovery();
    scope.transaction.unfetched_writes.check_empty()?;
    if !scope.transaction.portals.is_empty() {
        (scope.transaction.portals.drain(..)).for_each(|it| context.shared.close_portal(it));
        // A query on the session's connection has kept its view from moving to the head.
        scope.connection.iter().for_each(|it| it.end_read());
    }
    if scope.transaction.deferred_checks.has_trigger_event() {
        Box::pin(run_own_statement(
            scope,
            "SET CONSTRAINTS ALL IMMEDIATE".into(),
        ))
        .await?;
    }
    if !scope.transaction.deferred_checks.is_empty() {
        Box::pin(run_command(scope, |it, checks| {
            checks.check_all(&*it.handle)
        }))
        .await?;
    }
    Ok(())
}

/// Any error but a suspension must end the transaction. Nothing can fail after the commit has taken effect.
/// `is_partial` says that a failed autocommit statement keeps its earlier writes, so its client is not told that it committed.
pub async fn commit_transaction(
    scope: &mut TransactionScope<'_>,
    is_partial: bool,
) -> Result<CommitOutcome, SqlError> {
    let context = scope.context;
    run_deferred_work(scope).await?;
    if (scope.connection.as_ref()).is_some_and(|it| it.may_have_transaction_tables()) {
        Box::pin(drop_transaction_tables(scope)).await?;
    }
    let has_temp_objects =
        (scope.connection.as_ref()).is_some_and(|it| it.has_uncommitted_temp_objects());
    let has_session_state = has_temp_objects || scope.transaction.channel_actions.has_listen();
    let origin = match context.session {
        MIGRATION_SESSION => RecordOrigin::Internal,
        _ if is_partial => RecordOrigin::FailedStatement,
        session if has_session_state => RecordOrigin::CommitWithSessionState(session),
        session => RecordOrigin::Commit(vec![session]),
    };
    context.task.record_origin.set(origin);
    let _origin_guard = RecordOriginGuard(&context.task.record_origin);
    let has_channel_action = !scope.transaction.channel_actions.is_empty();
    if has_channel_action {
        check_channel_actions(scope)?;
    }
    let changes = Arc::new(Vec::from_iter(scope.transaction.buffer.iter_changes()));
    if scope.transaction.page_writes.is_none() && changes.is_empty() {
        if has_inconsistent_reads(scope) {
            return Ok(CommitOutcome::Conflict);
        }
        // This commit stores no mark.
        log_statement_marks(scope).await?;
        if has_channel_action {
            context.wait_for_log_capacity().await?;
            context.suspend_if_frozen()?;
            context.task.begin_commit()?;
        } else if scope.transaction.is_autocommit {
            context.task.record_irreversible_effect()?;
        }
    }
    let mut outcome = CommitOutcome::Committed;
    if let Some(page_changes) =
        (scope.transaction.page_writes.as_ref()).map(|it| it.changes.clone())
    {
        // The rows that it has read and written in pages are unknown.
        if scope.has_missed_commit() {
            return Err(abort_for_conflict(scope));
        }
        Box::pin(commit_pages(scope, &page_changes, &changes)).await?;
    } else if !changes.is_empty() {
        outcome = commit_buffer(scope, &changes, !is_partial && !has_session_state).await?;
    } else if has_temp_objects {
        Box::pin(commit_temp_objects(scope)).await?;
    }
    if outcome == CommitOutcome::Committed && changes.is_empty() {
        if scope.transaction.is_autocommit || !scope.transaction.buffer.is_empty() {
            scope.transaction.log_reads(context.get_locks());
        }
        context
            .shared
            .confirm_sequences(&[context.session], SequenceHighWaterMarks::default());
    }
    if outcome == CommitOutcome::Committed && has_channel_action {
        publish_channel_actions(scope);
    }
    let change_count = changes.len();
    free_memory(changes, change_count);
    Ok(outcome)
}

/// Drops the temp tables with `ON COMMIT DROP`.
async fn drop_transaction_tables(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    let (task, snapshot) = (&scope.context.task, scope.get_snapshot());
    let connection = scope.open_connection(&snapshot).await?;
    match connection.run(task, |it| it.render_commit_drop()).await? {
        Some(sql) => run_own_statement(scope, sql.into()).await,
        None => Ok(()),
    }
}

async fn run_own_statement(scope: &mut TransactionScope<'_>, sql: Bytes) -> Result<(), SqlError> {
    let execution = Execution::new(sql);
    let mut attempts = Attempts::start(scope);
    let result = start_statement(scope, &mut attempts, &execution, 0).await;
    finish_sequence_use(scope, result).await?.portal.map(drop)
}

/// Follows a commit that has stored `marks`, which cover the values of its own statement.
fn confirm_marks(context: &RequestContext<'_>, marks: SequenceHighWaterMarks) {
    context.shared.confirm_sequences(&[context.session], marks);
    (context.task.environment.sequences.borrow_mut().iter_mut())
        .for_each(|it| it.has_unlogged_value = false);
}

/// Waits for a transaction that has locked its scans, until `deadline` at most.
async fn wait_for_scan_lock(
    context: &RequestContext<'_>,
    (request, deadline): (LockRequest, Instant),
) -> Result<(), SqlError> {
    let RequestContext { task, waiter, .. } = context;
    waiter.finish_step(context.get_locks(), None);
    (timeout_at(deadline, waiter.wait_before_restart(task, &request)).await).unwrap_or_else(|_| {
        task.progress.is_waiting_for_lock.set(false);
        waiter.finish_step(context.get_locks(), None);
        Ok(())
    })
}

/// Commits `changes` together with others, if it would otherwise wait for the write lock. Returns false if it
/// has had no effect.
async fn try_commit_in_queue(
    scope: &mut TransactionScope<'_>,
    changes: &Arc<Vec<RowWrite>>,
) -> Result<bool, SqlError> {
    let (shared, task) = (scope.context.shared, &scope.context.task);
    scope.release_connection();
    if !is_queue_open(shared)
        || scope.connection.is_some()
        || task.is_login_read_only
        || !is_batchable_transaction(scope.transaction)
    {
        return Ok(false);
    }
    let session = scope.context.session;
    let commits = [queue_transaction(
        shared,
        task,
        session,
        scope.transaction,
        changes.clone(),
    )];
    task.progress.is_waiting_for_lock.set(true);
    let result = task.control.wait(wait_for_commits(shared, &commits)).await;
    task.progress.is_waiting_for_lock.set(false);
    restore_reads(scope.transaction, &commits[0]);
    // An interrupt can follow the commit.
    match commits[0].get_state() {
        CommitState::Committed => Ok(true),
        _ => result.map(|()| false),
    }
}

/// The record of a queued commit names its session as committed.
async fn commit_buffer(
    scope: &mut TransactionScope<'_>,
    changes: &Arc<Vec<RowWrite>>,
    can_join_queue: bool,
) -> Result<CommitOutcome, SqlError> {
    let context @ RequestContext {
        shared,
        session,
        task,
        waiter,
    } = scope.context;
    let (mut miss_count, mut reader_deadline) = (0, None);
    let (mut may_join_queue, mut was_refused) = (can_join_queue, false);
    loop {
        context.suspend_if_frozen()?;
        // A wait for the write lock would be hidden from the detection of deadlocks.
        if context.get_locks().get_table().is_overtaken(*session) {
            scope.release_connection();
            Box::pin(waiter.acquire(task, &LockRequest::for_database(false))).await?;
        }
        let must_wait = context.get_locks().write_lock.get_holder().is_some();
        if (must_wait || is_backlog(shared, 1)) && std::mem::take(&mut may_join_queue) {
            if !Box::pin(try_commit_in_queue(scope, changes)).await? {
                was_refused = true;
                continue;
            }
            confirm_marks(context, SequenceHighWaterMarks::default());
            return Ok(CommitOutcome::Committed);
        } else if must_wait {
            scope.release_connection();
        }
        // A wait for the write lock refuses all queued commits, so the usual reasons of a refusal are checked without it.
        let mut write_guard = None;
        if !(std::mem::take(&mut was_refused) && must_wait) {
            write_guard = Some(waiter.acquire_write_lock(task).await?);
            context.wait_for_log_capacity().await?;
        }
        if context.get_locks().get_table().is_overtaken(*session) {
            continue;
        } else if scope.transaction.is_serializable() && !are_reads_current(scope) {
            return Ok(CommitOutcome::Conflict);
        } else if let Some(request) = context.get_locks().find_commit_conflict(*session, changes) {
            drop(write_guard);
            scope.release_connection();
            // No deadlock may take away the locks of an autocommit statement now.
            waiter.finish_step(context.get_locks(), None);
            Box::pin(waiter.wait_before_restart(task, &request)).await?;
            may_join_queue = can_join_queue;
            continue;
        } else if let Some(lock) = context.get_locks().find_scan_lock(*session, changes) {
            drop(write_guard);
            scope.release_connection();
            Box::pin(wait_for_scan_lock(context, lock)).await?;
            continue;
        }
        let Some(write_guard) = write_guard else {
            continue;
        };
        let Ok(reordered) = ReorderedCommit::prepare(scope, changes) else {
            return Ok(CommitOutcome::Conflict);
        };
        if reordered
            .as_ref()
            .is_some_and(|it| it.should_wait_for_readers())
            && *reader_deadline.get_or_insert_with(|| Instant::now() + MAX_READER_WAIT)
                > Instant::now()
        {
            drop(write_guard);
            scope.release_connection();
            Box::pin(task.control.wait(sleep(READER_POLL_INTERVAL))).await?;
            continue;
        }
        let head = shared.store.get_head();
        write_guard.add_running_commit(*session, changes.clone());
        if scope.connection.is_none() {
            let pragmas = task.environment.state.get().pragmas;
            *scope.connection = Some(shared.pool.take_connection(pragmas, head.schema_lsn)?);
        }
        // The cache would keep the replaced pages for the transaction's own snapshot.
        if scope.transaction.is_serializable() || scope.transaction.has_statement_snapshots() {
            scope.transaction.snapshot = None;
        }
        let connection = scope.get_connection();
        connection.view.allow_writes();
        task.set_miss_deferral(
            miss_count < MAX_DEFERRED_MISS_COUNT && !connection.has_private_state(),
        );
        let marks = context.get_sequences().list_commit_marks(&[*session]);
        task.defer_preemption();
        let was_limit_ignored = task.ignores_size_limit.get();
        (task.ignores_size_limit).set(was_limit_ignored || are_all_deletions(changes));
        if let Some(commit) = reordered.clone() {
            (task.commit_check).replace(Some(Box::new(move || commit.check_readers())));
        }
        let result = connection
            .run(task, |it| {
                it.commit_changes(slice::from_ref(changes), &marks.values)
            })
            .await;
        task.commit_check.take();
        task.set_miss_deferral(false);
        task.ignores_size_limit.set(was_limit_ignored);
        let (Err(error), miss) = (result, task.take_deferred_miss()) else {
            let mut reads = scope.transaction.copy_commit_reads(shared.get_locks());
            if let (Some(commit), Some(reads)) = (reordered, &mut reads) {
                reads.serial_lsn = Some(commit.serial_lsn);
                commit.advance_readers();
            }
            shared.record_commit(
                *session,
                head,
                (changes, reads),
                scope.transaction.list_removed_rows(),
            );
            confirm_marks(context, marks);
            return Ok(CommitOutcome::Committed);
        };
        connection.release_snapshot()?;
        scope.get_snapshot();
        drop(write_guard);
        scope.release_connection();
        if error == create_conflict_error() {
            return Ok(CommitOutcome::Conflict);
        }
        miss_count += 1;
        Box::pin(
            task.control
                .wait(shared.store.load_page(miss.ok_or(error)?)),
        )
        .await??;
    }
}

/// `changes` are those of the buffer, which the private pages include.
async fn commit_pages(
    scope: &mut TransactionScope<'_>,
    page_changes: &PageChanges,
    changes: &[RowWrite],
) -> Result<(), SqlError> {
    let context @ RequestContext { shared, task, .. } = scope.context;
    context.suspend_if_frozen()?;
    context.wait_for_log_capacity().await?;
    let snapshot = scope.get_snapshot();
    let removed_rows = scope.transaction.list_removed_rows();
    let reads = scope.transaction.copy_commit_reads(shared.get_locks());
    let connection = scope.open_connection(&snapshot).await?;
    let _mark_guard = context.acquire_mark_lock().await?;
    let list_marks = |_: &Connection| {
        let mut sequences = context.get_sequences();
        let (changes, counters) = sequences.get_changes(context.session, Namespace::Main);
        Ok(changes.list_all_marks(counters))
    };
    let marks = write_private_marks(connection, task, list_marks).await?;
    let mark_pages = context.get_sequences().mark_pages.clone();
    let commit = |connection: &mut Connection| {
        let mut trees = page_changes.list_changed_trees(&connection.handle)?;
        let rewritten_trees = list_rewritten_trees(context, &connection.handle, page_changes)?;
        if mark_pages.contains(&HEADER_PAGE) {
            keep_oid_floor(connection, &task.context, &snapshot)?;
        }
        let prepared_commit = match mark_pages.is_empty() {
            true => snapshot.prepare_commit()?,
            false => {
                snapshot.prepare_overwriting_commit(connection.view.copy_pages(&mark_pages)?)?
            }
        };
        task.begin_commit()?;
        connection.commit_sqlite_transaction()?;
        let base = shared.store.get_head();
        snapshot.publish_commit(prepared_commit, || task.record_origin.take())?;
        task.context.oid_floor.is_unlogged.set(false);
        confirm_marks(context, marks);
        let head = shared.store.get_head();
        trees.extend((head.schema_lsn != base.schema_lsn).then_some(SCHEMA_TREE));
        shared.record_commit(context.session, base, (changes, reads), removed_rows);
        trees.iter().for_each(|it| shared.request_tree_sample(*it));
        let mut commits = context.get_locks().commits.borrow_mut();
        if page_changes.has_rewritten_database {
            commits.remove_before(head.content_lsn);
            task.context.counters.visit_totals(|it| it.trees.clear());
        } else if head.content_lsn != base.content_lsn {
            trees
                .into_iter()
                .for_each(|tree| commits.record_tree_change(head.content_lsn, tree));
            for tree in rewritten_trees {
                (context.get_locks().table_changes).record_rewrite(tree, head.content_lsn);
            }
            for &tree in &page_changes.removals.unknown_trees {
                commits
                    .removals
                    .record_unknown_removals(head.content_lsn, tree);
            }
        }
        drop(commits);
        connection.view.allow_writes();
        connection.finish_commit();
        Ok(())
    };
    connection.run(task, commit).await
}

async fn commit_temp_objects(scope: &mut TransactionScope<'_>) -> Result<(), SqlError> {
    let (task, snapshot) = (&scope.context.task, scope.get_snapshot());
    let commit = |it: &mut Connection| it.commit_sqlite_transaction().map(|()| it.finish_commit());
    let connection = scope.open_connection(&snapshot).await?;
    // A kept step that waited for a time slice would postpone a freeze.
    task.begin_commit()?;
    connection.run(task, commit).await
}
