//! The position to which a restarted statement, a savepoint or an exception block returns.
//!
//! Each effect that a rollback undoes is a log, and a [`Checkpoint`] has the length of each. Locks and SQLite's
//! pages are not among them: a restarted statement keeps its locks, and each level has its own undo log for pages.

use tenure_transaction::ChannelActions;

use super::UnfetchedWrites;
use crate::foreign_keys::{DeferredChecks, DeferredPosition};
use crate::sequences::SequencePosition;
use crate::sqlite::PageLogPosition;

/// Gives access to the logs of a transaction, which a running statement has taken from it.
pub trait UndoLogs {
    fn get_buffer_length(&self) -> usize;

    fn truncate_buffer(&mut self, length: usize);

    /// Returns `None` if the running statement cannot notify.
    fn with_channel_actions<T>(
        &mut self,
        action: impl FnOnce(&mut ChannelActions) -> T,
    ) -> Option<T>;

    /// Returns `None` if the running statement cannot defer a check.
    fn with_deferred_checks<T>(
        &mut self,
        action: impl FnOnce(&mut DeferredChecks) -> T,
    ) -> Option<T>;

    fn save_sequence_position(&self) -> SequencePosition;

    fn roll_back_sequences(&mut self, position: SequencePosition);

    fn get_page_log_position(&self) -> PageLogPosition;

    fn truncate_page_logs(&mut self, position: PageLogPosition);

    fn get_unfetched_writes(&mut self) -> &mut UnfetchedWrites;
}

#[derive(Clone)]
pub struct Checkpoint {
    pub buffer_length: usize,
    pub(super) channel_action_count: usize,
    pub(super) deferred_position: DeferredPosition,
    pub(super) sequence_position: SequencePosition,
    pub(super) page_log_position: PageLogPosition,
    pub(super) unfetched_writes: UnfetchedWrites,
}

impl Checkpoint {
    pub fn new(logs: &mut impl UndoLogs) -> Self {
        Self {
            buffer_length: logs.get_buffer_length(),
            channel_action_count: logs.with_channel_actions(|it| it.len()).unwrap_or(0),
            deferred_position: (logs.with_deferred_checks(|it| it.get_position()))
                .unwrap_or_default(),
            sequence_position: logs.save_sequence_position(),
            page_log_position: logs.get_page_log_position(),
            unfetched_writes: logs.get_unfetched_writes().clone(),
        }
    }

    /// Undoes all later entries of `logs`. The checkpoint stays valid.
    pub fn roll_back(&self, logs: &mut impl UndoLogs) {
        // A new field does not compile until it is undone too.
        let Self {
            buffer_length,
            channel_action_count,
            ref deferred_position,
            sequence_position,
            page_log_position,
            ref unfetched_writes,
        } = *self;
        logs.truncate_buffer(buffer_length);
        logs.with_channel_actions(|it| it.truncate(channel_action_count));
        logs.with_deferred_checks(|it| it.roll_back_to(deferred_position));
        logs.roll_back_sequences(sequence_position);
        logs.truncate_page_logs(page_log_position);
        logs.get_unfetched_writes().roll_back_to(unfetched_writes);
    }

    pub fn get_sequence_position(&self) -> SequencePosition {
        self.sequence_position
    }
}
