//! A transaction whose commit is in the same request may take the write lock at its first write.
//!
//! That assumes that it waits for no client. If its outputs grow large enough for a partial, all steps
//! since that write are undone before any of their outputs is sent, and run again on private pages.
//! A freeze undoes them too, since no later request could.

use tenure_protocol::statement::SessionState;

use super::RunningRequest;
use crate::id_floors::IdFloors;
use crate::locks::LockMode;
use crate::transaction::{CursorCheck, Phase};

#[derive(Default)]
pub(super) enum EarlyLock {
    #[default]
    Allowed,
    Held(Box<Checkpoint>),
    /// For the rest of the request.
    Refused,
}

/// The request and its transaction before the step that took the lock.
pub(super) struct Checkpoint {
    state: SessionState,
    output_position: usize,
    step_count: u32,
    log_length: usize,
    id_floors: IdFloors,
    cursor_checks: Vec<CursorCheck>,
}

impl RunningRequest<'_> {
    /// Follows the acquisition of the write lock by a step that does not need it.
    pub(super) fn record_early_lock(&mut self) {
        if let Some(transaction) = &self.session.transaction
            && let Some(log) = &transaction.log
        {
            self.early_lock = EarlyLock::Held(Box::new(Checkpoint {
                state: self.task.state.get(),
                output_position: self.outputs.get_position(),
                step_count: transaction.step_count,
                log_length: log.steps.len(),
                cursor_checks: transaction.cursor_checks.clone(),
                id_floors: self.get_id_floors().clone(),
            }));
        }
    }

    /// Follows the end of the transaction or of its log.
    pub(super) fn discard_checkpoint(&mut self) {
        if let EarlyLock::Held(_) = self.early_lock {
            self.early_lock = EarlyLock::Allowed;
        }
    }

    pub(super) fn must_release_early_lock(&self) -> bool {
        matches!(self.early_lock, EarlyLock::Held(_)) && self.outputs.is_full()
    }

    /// Returns the number of finished steps that it has undone.
    pub(super) fn release_early_lock(&mut self) -> usize {
        let early_lock = std::mem::replace(&mut self.early_lock, EarlyLock::Refused);
        let (EarlyLock::Held(checkpoint), Some(transaction)) =
            (early_lock, &mut self.session.transaction)
        else {
            return 0;
        };
        if let Some(log) = &mut transaction.log {
            let mut steps = std::mem::take(&mut log.steps);
            steps.truncate(checkpoint.log_length);
            log.replace_steps(steps, &self.task.context.memory_account);
            log.revision += 1;
        }
        let step_count = std::mem::replace(&mut transaction.step_count, checkpoint.step_count);
        transaction.phase = Phase::Reading;
        transaction.cursor_checks = checkpoint.cursor_checks;
        self.session.discard_workspace(self.shared);
        self.session.write_guard = None;
        self.shared.release_schema_lock(self.id, LockMode::Write);
        self.outputs.truncate(checkpoint.output_position);
        self.task.state.set(checkpoint.state);
        *self.get_id_floors() = checkpoint.id_floors;
        step_count.wrapping_sub(checkpoint.step_count) as usize
    }
}
