//! Undoes what an exception block has done, and decides whether its routine can go on.

use tenure_plpgsql::Host;
use tenure_protocol::{ErrorOrigin, SqlError};
use tenure_transaction::ChannelActions;

use super::{NestedRunner, Result};
use crate::foreign_keys::DeferredChecks;
use crate::sequences::SequencePosition;
use crate::sqlite::{PageLogPosition, RawSubtransaction};
use crate::transaction::{Checkpoint, UndoLogs, UnfetchedWrites};

pub struct Subtransaction {
    had_sqlite_transaction: bool,
    /// `None` if the block cannot write.
    start: Option<BlockStart>,
}

/// The state at the start of an exception block.
struct BlockStart {
    /// Undoes SQLite's pages.
    raw: RawSubtransaction,
    checkpoint: Checkpoint,
    schema_version: u64,
    write_count: u64,
}

impl Subtransaction {
    pub(super) fn begin(runner: &mut NestedRunner<'_>) -> Result<Self> {
        let had_sqlite_transaction = !runner.connection.handle.is_autocommit();
        let can_write =
            had_sqlite_transaction && runner.permission.is_some() && runner.read_only_depth == 0;
        Ok(Self {
            had_sqlite_transaction,
            start: can_write.then(|| BlockStart::save(runner)).transpose()?,
        })
    }

    pub(super) fn commit(self, runner: &NestedRunner<'_>) -> Result<()> {
        let handle = &runner.connection.handle;
        (self.start).map_or(Ok(()), |it| handle.end_subtransaction(it.raw, false, false))
    }

    /// Returns the cause of `error`, and fails instead if no handler may run.
    pub(super) fn roll_back(
        self,
        runner: &mut NestedRunner<'_>,
        error: SqlError,
    ) -> Result<SqlError> {
        let (task, handle) = (&runner.context.task, runner.connection.handle.clone());
        let cause = task.failure.take_error().unwrap_or(error);
        let error = runner
            .connection
            .get_session_schema()
            .insert_type_names(cause);
        let is_transaction_lost = self.had_sqlite_transaction && handle.is_autocommit();
        let mut rollback_result = Ok(());
        if let (Some(start), false) = (self.start, is_transaction_lost) {
            // After a failure, the limits on memory and space let a rollback finish.
            task.failure.report_error(error.clone());
            rollback_result = start.restore(runner);
            task.failure.take_error();
        }
        if error.get_origin() == ErrorOrigin::Tenure {
            return Err(error);
        }
        // A handler might have caught `error`, so whatever prevents this takes its place.
        task.check_interrupt()?;
        rollback_result.map_err(|it| it.with_origin(ErrorOrigin::Tenure))?;
        match is_transaction_lost || task.has_deferred_miss() || handle.must_repeat_at_head(&error)
        {
            true => Err(error.with_origin(ErrorOrigin::Tenure)),
            false => Ok(error),
        }
    }
}

impl BlockStart {
    fn save(runner: &mut NestedRunner<'_>) -> Result<Self> {
        let write_count = runner.context.task.environment.nested.borrow().write_count;
        Ok(Self {
            raw: runner.connection.handle.begin_subtransaction()?,
            checkpoint: Checkpoint::new(runner),
            schema_version: runner.get_schema_version(),
            write_count,
        })
    }

    fn restore(self, runner: &mut NestedRunner<'_>) -> Result<()> {
        let has_schema_change = self.schema_version != runner.get_schema_version();
        (runner.connection.handle).end_subtransaction(self.raw, true, has_schema_change)?;
        self.checkpoint.roll_back(runner);
        runner
            .context
            .task
            .environment
            .nested
            .borrow_mut()
            .write_count = self.write_count;
        if has_schema_change {
            runner.connection.clear_plans();
        }
        Ok(())
    }
}

impl UndoLogs for NestedRunner<'_> {
    fn get_buffer_length(&self) -> usize {
        self.connection.handle.find_buffer_length().unwrap_or(0)
    }

    fn truncate_buffer(&mut self, length: usize) {
        // The end of SQLite's subtransaction has truncated it, and has invalidated the cursors on it.
        debug_assert!(self.get_buffer_length() <= length);
    }

    fn with_channel_actions<T>(
        &mut self,
        action: impl FnOnce(&mut ChannelActions) -> T,
    ) -> Option<T> {
        (self
            .context
            .task
            .environment
            .channel_actions
            .borrow_mut()
            .as_mut())
        .map(action)
    }

    fn with_deferred_checks<T>(
        &mut self,
        action: impl FnOnce(&mut DeferredChecks) -> T,
    ) -> Option<T> {
        self.connection.handle.use_deferred_checks(action)
    }

    fn save_sequence_position(&self) -> SequencePosition {
        (self.context.get_sequences()).save_nested_position(self.context.session)
    }

    fn roll_back_sequences(&mut self, position: SequencePosition) {
        (self.context.get_sequences()).roll_back_to(self.context.session, position);
    }

    fn get_page_log_position(&self) -> PageLogPosition {
        self.connection.handle.get_page_log_position()
    }

    fn truncate_page_logs(&mut self, position: PageLogPosition) {
        self.connection.handle.truncate_page_logs(position);
    }

    fn get_unfetched_writes(&mut self) -> &mut UnfetchedWrites {
        &mut self.unfetched_writes
    }
}
