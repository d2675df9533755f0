//! Logs the marks of sequences, and the floor of OIDs, in a commit of their own.
//!
//! That cannot wait for a transaction that writes pages, which may be the one that needs it. So it bypasses
//! that transaction's write lock, whose commit then replaces the changed pages and stores every mark again.
//! The mark lock keeps such a transaction from starting or committing meanwhile.

use std::rc::Rc;

use tenure_pages::Snapshot;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::statement::SessionState;
use tenure_protocol::{Revision, SessionId, SqlError};
use tenure_runtime::task::is_suspension_error;
use tenure_sql::schema::Namespace;

use super::scope::RequestContext;
use crate::commit::try_queue_marks;
use crate::connection::Connection;
use crate::locks::LockWaiter;
use crate::sequences::SequenceHighWaterMarks;
use crate::state::DatabaseState;
use crate::task::Task;

/// No gateway has this incarnation.
const ENGINE_SESSION: SessionId = SessionId {
    gateway: Revision(0),
    sequence: 0,
};

/// Lowers the marks to their counters, so that the next writer leaves no gap.
pub async fn log_exact_marks(shared: &DatabaseState) -> Result<(), SqlError> {
    let context = &RequestContext {
        shared,
        session: ENGINE_SESSION,
        task: Rc::new(Task::new(
            shared.task_context.clone(),
            SessionState::default(),
        )),
        waiter: LockWaiter::new(shared.get_locks(), ENGINE_SESSION, 0, None),
    };
    let Some(_mark_guard) = shared.get_locks().mark_lock.try_acquire(ENGINE_SESSION) else {
        return Ok(());
    };
    let result = try_log_marks(context, None, |connection| {
        if context.get_sequences().counters.has_floors() {
            let tables = connection.handle.read_sequence_tables(Namespace::Main)?;
            context
                .get_sequences()
                .counters
                .resolve_floors(tables.iter().map(|(name, it)| (name, it.value)));
        }
        let counters = &mut context.get_sequences().counters;
        counters.discard_inexact_marks();
        Ok(counters.list_due_marks())
    });
    match result.await {
        Err(error) if !is_suspension_error(&error) => {
            shared.has_failed_exact_marks.set(true);
            Err(error)
        }
        _ => Ok(()),
    }
}

/// Returns once every value that was taken or assigned before the call is in the log.
pub async fn log_due_marks(context: &RequestContext<'_>) -> Result<(), SqlError> {
    if try_queue_marks(context.shared, &context.task).await? {
        return Ok(());
    }
    let _mark_guard = context.acquire_mark_lock().await?;
    let list_marks = |_: &Connection| Ok(context.get_sequences().counters.list_due_marks());
    while context.get_sequences().counters.has_unlogged_value() {
        if try_log_marks(context, None, list_marks).await? {
            break;
        }
    }
    Ok(())
}

/// Returns once the log has the floor of OIDs.
pub async fn log_floor_mark(context: &RequestContext<'_>) -> Result<(), SqlError> {
    let (_mark_guard, floor) = (
        context.acquire_mark_lock().await?,
        &context.task.context.oid_floor,
    );
    while !try_log_marks(context, Some(floor.get_first_oid()), |_| {
        Ok(SequenceHighWaterMarks::default())
    })
    .await?
    {}
    floor.is_unlogged.set(false);
    Ok(())
}

/// Needs the mark lock. Returns false, with no effect, if the transaction that it bypassed has ended.
async fn try_log_marks(
    context: &RequestContext<'_>,
    oid_floor: Option<u32>,
    list_marks: impl FnOnce(&Connection) -> Result<SequenceHighWaterMarks, SqlError>,
) -> Result<bool, SqlError> {
    let (
        RequestContext {
            shared,
            task,
            waiter,
            ..
        },
        write_lock,
    ) = (context, &context.get_locks().write_lock);
    let write_guard = match write_lock.can_be_bypassed() {
        true => None,
        false => Some(waiter.acquire_write_lock(task).await?),
    };
    let snapshot = Snapshot::open_at_head(&shared.store);
    let mut connection = context
        .take_connection(snapshot.get_version().schema_lsn)
        .await?;
    connection.view.open_transaction_snapshot(&snapshot, true);
    let prepare_commit = async {
        let marks = write_private_marks(&mut connection, task, list_marks).await?;
        if let Some(first_oid) = oid_floor {
            if snapshot.get_version().page_count == 0 {
                let create_header = |it: &mut Connection| {
                    it.begin_statement()?;
                    it.handle.execute_trusted("PRAGMA user_version = 0")?;
                    it.flush_statement()
                };
                run_private_write(&mut connection, task, create_header).await?;
            }
            (connection.run(task, |it| it.view.write_oid_floor(&snapshot, first_oid))).await?;
        }
        Ok::<_, SqlError>((
            marks,
            connection.run(task, |_| snapshot.prepare_commit()).await?,
        ))
    };
    let result = prepare_commit.await;
    shared.return_connection(connection);
    let (marks, commit) = result?;
    context.suspend_if_frozen()?;
    if write_guard.is_none() && !write_lock.can_be_bypassed() || shared.is_closed.get() {
        return task.check_interrupt().map(|()| false);
    }
    let mut sequences = context.get_sequences();
    sequences.mark_pages.extend(
        snapshot
            .get_private_pages()
            .iter_pages()
            .map(|(number, _)| *number),
    );
    snapshot.publish_commit(commit, || RecordOrigin::Internal)?;
    shared.last_mark_lsn.set(shared.store.get_head().lsn);
    sequences.counters.confirm_marks(marks);
    Ok(true)
}

/// Stores the result of `list_marks` in the private pages that the view of `connection` has open.
pub async fn write_private_marks(
    connection: &mut Connection,
    task: &Task,
    list_marks: impl FnOnce(&Connection) -> Result<SequenceHighWaterMarks, SqlError>,
) -> Result<SequenceHighWaterMarks, SqlError> {
    let write_marks = |connection: &mut Connection| {
        connection.synchronize_schema()?;
        let marks = list_marks(connection)?;
        if !marks.values.is_empty() {
            connection.begin_statement()?;
            (connection.handle).write_sequence_values(Namespace::Main, &marks.values)?;
            connection.flush_statement()?;
        }
        Ok(marks)
    };
    run_private_write(connection, task, write_marks).await
}

async fn run_private_write<T>(
    connection: &mut Connection,
    task: &Task,
    write: impl FnOnce(&mut Connection) -> Result<T, SqlError>,
) -> Result<T, SqlError> {
    let was_committing = task.is_committing();
    let result = connection.run(task, write).await;
    if !was_committing {
        task.postpone_commit();
    }
    connection.end_statement(result.is_err())?;
    result
}
