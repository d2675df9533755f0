//! Keeps a cursor from showing the commits that follow its declaration.
//!
//! A write or a lock moves a transaction, and so its cursors, to a newer snapshot. A cursor cannot keep
//! the older rows, since a transaction must see one state. So its whole result is hashed in parts at both
//! snapshots, and a fetch fails with `40001` if it reaches a part that differs.

use tenure_protocol::SqlError;
use tenure_protocol::statement::{CursorId, Execution, RowLimit, Step};

use super::RunningRequest;
use super::replay::is_transient;
use crate::trace::{Inputs, TraceOptions};
use crate::transaction::{Cursor, CursorCheck, LoggedStep, Phase, Transaction};

/// A gateway declares a cursor by opening its query under this limit. The first fetch runs it again.
const DECLARATION_LIMIT: RowLimit = RowLimit {
    cursor: CursorId::UNUSED,
    row_count: 0,
};
/// A session has at most this many portals, but reports no close of one that it never fetched from.
const MAX_CHECK_COUNT: usize = 256;
/// Ends the hashing of an endless query. The buffer of a cursor holds fewer rows.
const MAX_UNREAD_ROW_COUNT: u64 = 8 << 20;

impl Transaction {
    /// Returns the index of the check of the cursor that `step` reads, and how many rows it requests.
    fn find_cursor_check(&self, step: &Step) -> Option<(usize, RowLimit)> {
        let mut checks = self.cursor_checks.iter();
        match step {
            Step::Fetch(limit) => Some((
                checks.position(|it| it.cursor == Some(limit.cursor))?,
                *limit,
            )),
            Step::Execute(execution) if execution.row_limit != Some(DECLARATION_LIMIT) => {
                let steps = &self.log.as_ref()?.steps;
                let index = checks.position(|check| {
                    check.cursor.is_none()
                        && matches!(&steps[check.step_index].step, Step::Execute(query)
                            if query.sql == execution.sql && query.parameters == execution.parameters)
                })?;
                let no_limit = RowLimit {
                    row_count: RowLimit::UNLIMITED,
                    ..DECLARATION_LIMIT
                };
                Some((index, execution.row_limit.unwrap_or(no_limit)))
            }
            _ => None,
        }
    }

    /// Returns the inputs of the declaration whose first fetch is `execution`, if that had `SKIP LOCKED`.
    pub(super) fn find_declared_rows(&self, execution: &Execution) -> Option<Inputs> {
        if self.cursor_checks.is_empty() {
            return None;
        }
        let (index, _) = self.find_cursor_check(&Step::Execute(execution.clone()))?;
        let inputs = &self.log.as_ref()?.steps[self.cursor_checks[index].step_index].inputs;
        inputs.locked_rows.is_some().then(|| inputs.clone())
    }

    /// Precedes the logging of `step`, which has succeeded.
    pub(super) fn update_cursor_checks(&mut self, step: &Step, inputs: &Inputs) {
        let cursors = &self.workspace.cursors;
        if let Some((index, limit)) = self.find_cursor_check(step) {
            let check = &mut self.cursor_checks[index];
            check.cursor = Some(limit.cursor);
            check.fetched_row_count += u64::from(limit.row_count);
        } else if let Step::Execute(Execution {
            row_limit: Some(limit),
            ..
        }) = step
        {
            (self.cursor_checks).retain(|check| check.cursor != Some(limit.cursor));
            let declares_locked_rows = *limit == DECLARATION_LIMIT && inputs.locked_rows.is_some();
            // Otherwise its snapshot never moves, or its key range is locked.
            if (declares_locked_rows
                || self.phase == Phase::Reading
                || self.phase == Phase::Locking && !self.locks_key_ranges())
                && let Some(log) = &self.log
                && matches!(cursors.last(), Some((id, Cursor::Streaming(_))) if *id == limit.cursor)
            {
                self.cursor_checks.push(CursorCheck {
                    cursor: (*limit != DECLARATION_LIMIT).then_some(limit.cursor),
                    step_index: log.steps.len(),
                    ..CursorCheck::default()
                });
            }
        }
        let checks = &mut self.cursor_checks;
        checks.retain(|check| {
            check
                .cursor
                .is_none_or(|cursor| cursors.iter().any(|(id, _)| *id == cursor))
        });
        if checks.len() > MAX_CHECK_COUNT
            && let Some(index) = checks.iter().position(|it| it.cursor.is_none())
        {
            checks.remove(index);
        }
    }
}

impl RunningRequest<'_> {
    /// Ends the transaction if `step` would fetch rows that may differ from those at the declaration.
    pub(super) fn check_cursor_rows(&mut self, step: &Step) -> Result<(), SqlError> {
        let transaction = self.get_transaction()?;
        if let Some((index, limit)) = transaction.find_cursor_check(step)
            && let check = &transaction.cursor_checks[index]
            && (check.unchanged_row_count)
                .is_some_and(|count| count < check.fetched_row_count + u64::from(limit.row_count))
        {
            return Err(self.abort_for_conflict());
        }
        Ok(())
    }

    /// Must precede a move to a snapshot with other contents.
    pub(super) async fn record_cursor_digests(&mut self) -> Result<(), SqlError> {
        let transaction = self.get_transaction()?;
        let is_pending = |check: &CursorCheck| check.digests.is_empty();
        if transaction.log.is_none() || !transaction.cursor_checks.iter().any(is_pending) {
            return Ok(());
        }
        (transaction.cursor_checks.iter_mut()).for_each(|check| check.is_active = true);
        // Only a replay can run a query without the transaction's later writes.
        self.session.discard_workspace(self.shared);
        Box::pin(self.rebuild_workspace_if_needed()).await
    }

    /// Precedes the replay of the step `logged` at `step_index`.
    pub(super) async fn compare_cursor_rows(
        &mut self,
        step_index: usize,
        logged: &LoggedStep,
        is_rebuild: bool,
    ) -> Result<(), SqlError> {
        let is_due = |check: &CursorCheck| {
            check.step_index == step_index
                && check.is_active
                && (!is_rebuild || check.digests.is_empty())
        };
        let Some(index) = self
            .get_transaction()?
            .cursor_checks
            .iter()
            .position(is_due)
        else {
            return Ok(());
        };
        let check = &self.get_transaction()?.cursor_checks[index];
        let last_part_start = (check.digests.last()).map_or(
            check.fetched_row_count + MAX_UNREAD_ROW_COUNT,
            |(start, _)| *start,
        );
        let digests = Box::pin(self.hash_query_parts(logged, last_part_start)).await?;
        let check = &mut self.get_transaction()?.cursor_checks[index];
        let difference = check
            .digests
            .iter()
            .zip(&digests)
            .find(|(old, new)| old != new);
        check.unchanged_row_count = difference.map(|((start, _), _)| *start);
        if check.digests.is_empty() {
            check.digests = digests;
        }
        Ok(())
    }

    /// Returns [`CursorCheck::digests`]. Each part has an eighth as many rows as all before it.
    async fn hash_query_parts(
        &mut self,
        logged: &LoggedStep,
        last_part_start: u64,
    ) -> Result<Vec<(u64, u64)>, SqlError> {
        let inputs = Inputs {
            time_us: self.task.state.get().transaction_time_us,
            random_seed: Some([0; 32]),
            ..logged.inputs.clone()
        };
        let (mut digests, mut start) = (Vec::new(), 0);
        while start <= last_part_start {
            let row_count = (start / 8).clamp(1, MAX_UNREAD_ROW_COUNT);
            let limit = RowLimit {
                row_count: row_count as u32,
                ..DECLARATION_LIMIT
            };
            let step = match &logged.step {
                Step::Execute(query) if start == 0 => Step::Execute(Execution {
                    row_limit: Some(limit),
                    ..query.clone()
                }),
                _ => Step::Fetch(limit),
            };
            let (result, footprint) =
                (self.trace_hidden_step(&step, inputs.clone(), TraceOptions::default())).await;
            if let Some(error) = result.err().filter(is_transient) {
                return Err(error);
            }
            digests.push((start, footprint.digest));
            start += row_count;
            if !(self.get_workspace()?.cursors.iter()).any(|(id, _)| *id == limit.cursor) {
                break;
            }
        }
        self.remove_cursor(CursorId::UNUSED);
        Ok(digests)
    }
}
