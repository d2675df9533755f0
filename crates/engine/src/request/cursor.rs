//! Sending a statement's rows, all at once or a limited number at a time.
//!
//! A read streams its rows from SQLite. A write runs to its end first, so that it never waits for the
//! client while it is half done. A suspended read is also run to its end before its transaction
//! writes: SQLite leaves undefined whether it would see the write, and in PostgreSQL it does not.

use std::time::Duration;

use bytes::{Buf, Bytes};
use tenure_protocol::statement::{CursorId, Output, RowLimit, Step};
use tenure_protocol::{SqlError, SqlState};

use super::RunningRequest;
use crate::config::create_limit_error;
use crate::connection::Progress;
use crate::pages::Snapshot;
use crate::trace::TraceOptions;
use crate::transaction::{Cursor, Phase};
use crate::{Limits, OutputSink, coroutine, memory};

/// Holds a typical row without growing.
pub(super) const INITIAL_BUFFER_SIZE: usize = 256;
/// A cursor keeps its connection if opening it exceeded both limits. The time alone would make each
/// stall of the thread cost a connection.
const MAX_EVICTED_CURSOR_TIME: Duration = Duration::from_millis(5);
const MAX_EVICTED_CURSOR_CHECK_COUNT: u32 = 100;

impl RunningRequest<'_> {
    /// Outputs rows up to `limit` and ends the step. Keeps the cursor if the transaction can fetch more.
    pub(super) async fn send_rows(
        &mut self,
        mut cursor: Cursor,
        limit: Option<RowLimit>,
        sink: &mut impl OutputSink,
    ) -> Result<(), SqlError> {
        let limit = limit.filter(|limit| limit.row_count != RowLimit::UNLIMITED);
        let max_row_count = limit.map_or(u64::MAX, |limit| limit.row_count.into());
        let mut row_count = 0;
        while row_count < max_row_count {
            self.flush_outputs(sink).await?;
            let max_size = self.outputs.get_free_size();
            let done_count = match &mut cursor {
                Cursor::Streaming(plan) => {
                    let mut buffer = Vec::with_capacity(INITIAL_BUFFER_SIZE);
                    let write_rows =
                        || plan.write_rows(&mut buffer, max_size, &mut row_count, max_row_count);
                    let progress = coroutine::run(&self.task, write_rows).await?;
                    self.outputs.push_rows(self.reserve_rows(buffer));
                    check_read_progress(progress)?.then_some(row_count)
                }
                Cursor::Evicted(_) => {
                    let message = "an evicted cursor was not reopened";
                    return Err(SqlError::new(SqlState::INTERNAL_ERROR, message));
                }
                Cursor::Buffered { rows, change_count } => {
                    self.outputs.push_rows(split_rows(
                        rows,
                        max_size,
                        &mut row_count,
                        max_row_count,
                    ));
                    rows.is_empty().then(|| change_count.unwrap_or(row_count))
                }
            };
            self.output_row_count = row_count;
            if let Some(row_count) = done_count {
                self.outputs.push(Output::Done { row_count });
                return Ok(());
            }
        }
        if let (Some(transaction), Some(limit)) = (&mut self.session.transaction, limit) {
            let max_count = self.shared.config.limits.max_cursor_count;
            if transaction.workspace.cursors.len() >= max_count {
                let message = format!("a transaction may have at most {max_count} open cursors");
                return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
            }
            transaction.workspace.cursors.push((limit.cursor, cursor));
        }
        self.outputs.push(Output::Suspended);
        Ok(())
    }

    pub(super) async fn fetch_rows(
        &mut self,
        limit: RowLimit,
        sink: &mut impl OutputSink,
    ) -> Result<(), SqlError> {
        let cursor = self.remove_cursor(limit.cursor).ok_or_else(|| {
            SqlError::new(
                SqlState::INVALID_CURSOR_NAME,
                format!("cursor {} does not exist", limit.cursor.0),
            )
        })?;
        self.send_rows(cursor, Some(limit), sink).await
    }

    pub(super) fn close_cursor(&mut self, id: CursorId) {
        self.remove_cursor(id);
        if let (Some(transaction), None) =
            (&mut self.session.transaction, &self.session.write_guard)
        {
            (transaction.workspace.snapshot)
                .get_or_insert_with(|| Snapshot::open_at_head(&self.shared.store))
                .record_header_read();
        }
    }

    pub(super) fn remove_cursor(&mut self, id: CursorId) -> Option<Cursor> {
        let cursors = &mut self.session.transaction.as_mut()?.workspace.cursors;
        let index = cursors.iter().position(|(other, _)| *other == id)?;
        Some(cursors.swap_remove(index).1)
    }

    pub(super) fn reserve_rows(&self, rows: Vec<u8>) -> Bytes {
        memory::reserve_rows(&self.task.context.memory_account, rows)
    }

    /// Returns how many more bytes of rows the session may buffer.
    pub(super) fn get_free_buffer_size(&self) -> usize {
        let transaction = self.session.transaction.as_ref();
        let used_size = transaction.map_or(0, |it| it.workspace.get_buffered_size());
        self.shared
            .config
            .limits
            .max_buffered_rows_size_bytes
            .saturating_sub(used_size)
    }

    /// Frees the connection of the cursor that the last logged step has opened. Some drivers open one
    /// for every query of a single row, and never fetch from it.
    pub(super) fn evict_new_cursor(&mut self, step: &Step, cpu_time: Duration) {
        if let (Step::Execute(execution), Some(transaction)) = (step, &mut self.session.transaction)
            && let (Some(limit), Some(log)) = (execution.row_limit, &transaction.log)
            && let Some((id, cursor @ Cursor::Streaming(_))) =
                transaction.workspace.cursors.last_mut()
            && *id == limit.cursor
            && (cpu_time <= MAX_EVICTED_CURSOR_TIME
                || self.task.progress.check_count.get() <= MAX_EVICTED_CURSOR_CHECK_COUNT)
            && transaction.phase != Phase::Exclusive
            && let Some(logged) = log.steps.last()
        {
            *cursor = Cursor::Evicted(Box::new(logged.clone()));
        }
    }

    /// Must precede a fetch, and any step that could change what the cursors read.
    pub(super) async fn reopen_evicted_cursors(
        &mut self,
        replaced_cursor: Option<CursorId>,
    ) -> Result<(), SqlError> {
        let find_step = |(id, cursor): &(CursorId, Cursor)| match cursor {
            Cursor::Evicted(logged) if Some(*id) != replaced_cursor => Some(logged.clone()),
            _ => None,
        };
        while let Some(mut logged) = self.get_workspace()?.cursors.iter().find_map(find_step) {
            match Box::pin(self.replay_step(&mut logged, TraceOptions::default())).await {
                Ok(true) => {}
                Ok(false) => return Err(self.abort_for_conflict()),
                Err(error) => {
                    self.session.discard_workspace(self.shared);
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Precedes every change, and runs each suspended read to its end. One that fails is closed.
    pub(super) async fn buffer_cursors(&mut self) -> Result<(), SqlError> {
        self.suspend_if_frozen()?;
        self.task.progress.is_writing.set(true);
        let is_streaming =
            |(_, cursor): &mut (CursorId, Cursor)| matches!(cursor, Cursor::Streaming(_));
        while let Some((id, Cursor::Streaming(mut plan))) = (self.session.transaction.as_mut())
            .and_then(|transaction| {
                transaction
                    .workspace
                    .cursors
                    .extract_if(.., is_streaming)
                    .next()
            })
        {
            let (mut buffer, max_size) = (Vec::new(), self.get_free_buffer_size());
            let progress = coroutine::run(&self.task, || {
                plan.write_rows(&mut buffer, max_size, &mut 0, u64::MAX)
            })
            .await?;
            if !check_read_progress(progress)? {
                return Err(create_buffer_error(
                    &self.shared.config.limits,
                    "the size of the rows that open cursors have left",
                )
                .with_hint("Close the cursors before writing, or read them in another session."));
            }
            let cursor = Cursor::Buffered {
                rows: self.reserve_rows(buffer),
                change_count: None,
            };
            self.get_workspace()?.cursors.push((id, cursor));
        }
        Ok(())
    }
}

pub(super) fn create_buffer_error(limits: &Limits, subject: &str) -> SqlError {
    create_limit_error(
        SqlState::PROGRAM_LIMIT_EXCEEDED,
        subject,
        limits.max_buffered_rows_size_bytes as u64,
    )
}

/// Returns whether the read is done.
fn check_read_progress(progress: Progress) -> Result<bool, SqlError> {
    match progress {
        Progress::Done => Ok(true),
        Progress::Paused => Ok(false),
        Progress::NeedsWriteLock => Err(SqlError::new(
            SqlState::READ_ONLY_SQL_TRANSACTION,
            "a read-only statement attempted a write",
        )),
    }
}

/// Splits messages off `rows`, under the same limits as `RunningPlan::write_rows`.
fn split_rows(rows: &mut Bytes, max_size: usize, row_count: &mut u64, max_row_count: u64) -> Bytes {
    let mut size = 0;
    while size < rows.len() && size <= max_size && *row_count < max_row_count {
        // A type byte, then a length that includes itself.
        size += 1 + (&rows[size + 1..]).get_u32() as usize;
        *row_count += 1;
    }
    rows.split_to(size)
}
