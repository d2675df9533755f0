//! Undoes what an exception block has done, and decides whether its routine can go on.

use tenure_plpgsql::Host;
use tenure_protocol::{ErrorOrigin, SqlError};

use super::{NestedRunner, Result};
use crate::foreign_keys::DeferredPosition;
use crate::sequences::SequencePosition;
use crate::sqlite::{PageLogPosition, RawSubtransaction};
use crate::transaction::UnfetchedWrites;

pub struct Subtransaction {
    had_sqlite_transaction: bool,
    /// `None` if the block cannot write.
    positions: Option<Positions>,
}

/// Where each kind of effect stood at the start of the block.
struct Positions {
    /// Has the positions in the buffer and in the pages.
    raw: RawSubtransaction,
    deferred_position: Option<DeferredPosition>,
    sequence_position: SequencePosition,
    channel_action_count: usize,
    page_log_position: PageLogPosition,
    schema_version: u64,
    write_count: u64,
    unfetched_writes: UnfetchedWrites,
}

impl Subtransaction {
    pub(super) fn begin(runner: &NestedRunner<'_>) -> Result<Self> {
        let had_sqlite_transaction = !runner.connection.handle.is_autocommit();
        let can_write =
            had_sqlite_transaction && runner.permission.is_some() && runner.read_only_depth == 0;
        Ok(Self {
            had_sqlite_transaction,
            positions: can_write.then(|| Positions::save(runner)).transpose()?,
        })
    }

    pub(super) fn commit(self, runner: &NestedRunner<'_>) -> Result<()> {
        let handle = &runner.connection.handle;
        (self.positions).map_or(Ok(()), |it| handle.end_subtransaction(it.raw, false, false))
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
        if let (Some(positions), false) = (self.positions, is_transaction_lost) {
            // After a failure, the limits on memory and space let a rollback finish.
            task.failure.report_error(error.clone());
            rollback_result = positions.restore(runner);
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

impl Positions {
    fn save(runner: &NestedRunner<'_>) -> Result<Self> {
        let (context, handle) = (runner.context, &runner.connection.handle);
        let channel_actions = &context.task.environment.channel_actions;
        Ok(Self {
            raw: handle.begin_subtransaction()?,
            deferred_position: handle.use_deferred_checks(|checks| checks.get_position()),
            sequence_position: context
                .get_sequences()
                .save_nested_position(context.session),
            channel_action_count: channel_actions.borrow().as_ref().map_or(0, |it| it.len()),
            page_log_position: handle.get_page_log_position(),
            schema_version: runner.get_schema_version(),
            write_count: context.task.environment.nested.borrow().write_count,
            unfetched_writes: runner.unfetched_writes.clone(),
        })
    }

    fn restore(self, runner: &mut NestedRunner<'_>) -> Result<()> {
        let (context, handle) = (runner.context, &runner.connection.handle);
        let has_schema_change = self.schema_version != runner.get_schema_version();
        handle.end_subtransaction(self.raw, true, has_schema_change)?;
        if let Some(position) = self.deferred_position {
            handle.use_deferred_checks(|checks| checks.roll_back_to(&position));
        }
        (context.get_sequences()).roll_back_to(context.session, self.sequence_position);
        if let Some(actions) = &mut *context.task.environment.channel_actions.borrow_mut() {
            actions.truncate(self.channel_action_count);
        }
        handle.truncate_page_logs(self.page_log_position);
        context.task.environment.nested.borrow_mut().write_count = self.write_count;
        (runner.unfetched_writes).roll_back_to(&self.unfetched_writes);
        if has_schema_change {
            runner.connection.clear_plans();
        }
        Ok(())
    }
}
