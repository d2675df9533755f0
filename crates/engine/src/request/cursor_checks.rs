//! Keeps a cursor from showing the commits that follow its declaration.
//!
//! A write or a lock moves a transaction, and so its cursors, to a newer snapshot. A cursor cannot keep
//! the older rows, since a transaction must see one state. So its whole result is hashed in parts at both
//! snapshots, and a fetch fails with `40001` if it reaches a part that differs or was not hashed.
//!
//! A gateway declares a cursor by opening it for no rows and closing it in the next step. The first fetch
//! opens it again under the same id.

use tenure_protocol::statement::{CursorId, Execution, RowLimit, Step, TransactionMode};
use tenure_protocol::{Revision, SessionId, SqlError};

use super::RunningRequest;
use super::replay::{ReplayBase, is_transient};
use crate::pages::{ReadSet, Snapshot};
use crate::session::Session;
use crate::trace::{Inputs, TraceOptions};
use crate::transaction::{
    Cursor, CursorCheck, DeferredBase, LoggedStep, Phase, StepLog, Transaction, Workspace,
};

/// Ends the hashing of an endless query. The buffer of a cursor holds fewer rows.
const MAX_UNREAD_ROW_COUNT: u64 = 8 << 20;
/// The same for a portal that was opened for one row, until its next fetch. Drivers open such a portal
/// to ignore all further rows.
const MAX_IGNORED_ROW_COUNT: u64 = 64;
/// A transaction with a larger cursor goes without its predicted locks.
const MAX_PREDICTING_ROW_COUNT: u64 = 20_000;
/// Hashes a cursor's rows outside its transaction. No gateway has this incarnation.
const HASHING_SESSION: SessionId = SessionId {
    gateway: Revision(0),
    sequence: 1,
};

impl Transaction {
    /// Returns the index of the check that must be completed before the fetch `step`.
    pub(super) fn find_deferred_check(&self, step: &Step) -> Option<usize> {
        let (index, _) = self.find_cursor_check(step)?;
        (self.cursor_checks[index].deferred_base.is_some()).then_some(index)
    }

    /// Returns the index of the check of the cursor that `step` reads, and how many rows it requests.
    fn find_cursor_check(&self, step: &Step) -> Option<(usize, RowLimit)> {
        let (limit, is_declared) = match step {
            Step::Fetch(limit) => (*limit, false),
            Step::Execute(execution) => (execution.row_limit?, true),
            _ => return None,
        };
        let is_match =
            |it: &CursorCheck| (it.cursor, it.is_declared) == (limit.cursor, is_declared);
        Some((self.cursor_checks.iter().position(is_match)?, limit))
    }

    /// Returns the inputs of the declaration whose first fetch is `execution`, if they chose its locks.
    pub(super) fn find_declared_rows(&self, execution: &Execution) -> Option<Inputs> {
        let cursor = execution.row_limit?.cursor;
        let check = self
            .cursor_checks
            .iter()
            .find(|it| it.cursor == cursor && it.is_declared)?;
        let inputs = &self.log.as_ref()?.steps[check.step_index].inputs;
        check.is_locked.then(|| inputs.clone())
    }

    /// Precedes the logging of `step`, which has succeeded.
    pub(super) fn update_cursor_checks(&mut self, step: &Step, inputs: &Inputs) {
        let (cursors, step_index) = (
            &self.workspace.cursors,
            self.log.as_ref().map(|log| log.steps.len()),
        );
        if let Some((index, limit)) = self.find_cursor_check(step) {
            let check = &mut self.cursor_checks[index];
            check.is_declared = false;
            check.fetched_row_count += u64::from(limit.row_count);
        } else if let Step::CloseCursor(cursor) = step {
            for check in self
                .cursor_checks
                .iter_mut()
                .filter(|it| it.cursor == *cursor)
            {
                check.is_declared =
                    check.fetched_row_count == 0 && Some(check.step_index + 1) == step_index;
            }
        } else if let Step::Execute(Execution {
            row_limit: Some(limit),
            ..
        }) = step
        {
            (self.cursor_checks).retain(|check| check.cursor != limit.cursor);
            let declares_locked_rows = limit.row_count == 0
                && self.phase == Phase::Locking
                && self.locks_key_ranges()
                && (inputs.locked_rows.is_some() || inputs.random_seed.is_some());
            // Otherwise its snapshot never moves, or its key range is locked.
            if (declares_locked_rows
                || self.phase == Phase::Reading
                || self.phase == Phase::Locking && !self.locks_key_ranges())
                && let Some(step_index) = step_index
                && matches!(cursors.last(), Some((id, Cursor::Streaming(_))) if *id == limit.cursor)
            {
                self.cursor_checks.push(CursorCheck {
                    cursor: limit.cursor,
                    is_declared: false,
                    step_index,
                    fetched_row_count: limit.row_count.into(),
                    is_active: false,
                    is_locked: declares_locked_rows,
                    digests: Vec::new(),
                    random_query_pages: None,
                    unchanged_row_count: None,
                    deferred_base: None,
                });
            }
        }
        (self.cursor_checks)
            .retain(|check| check.is_declared || cursors.iter().any(|(id, _)| *id == check.cursor));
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

    /// Returns whether the pages of a cursor's unread rows are missing from the read set.
    pub(super) fn has_unhashed_cursor(&self) -> bool {
        (self.session.transaction.as_ref()).is_some_and(|it| {
            it.log.is_some()
                && it
                    .cursor_checks
                    .iter()
                    .any(|check| !check.is_locked && check.digests.is_empty())
        })
    }

    /// Must precede a move to a snapshot with other contents. Returns false if that cannot happen.
    pub(super) async fn record_cursor_digests(&mut self) -> Result<bool, SqlError> {
        let (true, Some(snapshot)) = (
            self.has_unhashed_cursor(),
            self.get_workspace()?.snapshot.clone(),
        ) else {
            return Ok(true);
        };
        (self.get_transaction()?.cursor_checks.iter_mut())
            .for_each(|check| check.is_active = !check.is_locked);
        // Only a replay can run a query without the transaction's later writes.
        let base = Snapshot::open(
            &self.shared.store,
            snapshot.get_version(),
            snapshot.copy_read_set(),
        );
        let previous = Box::pin(self.replay_log(ReplayBase::SameVersion(base))).await;
        (self
            .session
            .transaction
            .iter_mut()
            .flat_map(|it| &mut it.cursor_checks))
        .for_each(|check| check.is_active = !check.digests.is_empty());
        Ok(previous?.is_some())
    }

    /// Precedes the replay of the step `logged` at `step_index`. Returns false if the replay must end.
    pub(super) async fn compare_cursor_rows(
        &mut self,
        step_index: usize,
        logged: &LoggedStep,
        is_rebuild: bool,
    ) -> Result<bool, SqlError> {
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
            return Ok(true);
        };
        let is_deferred = self.can_defer_hashing(&logged.step);
        let check = &self.get_transaction()?.cursor_checks[index];
        let is_deferred = is_deferred && check.fetched_row_count == 1;
        let max_row_count = match is_deferred {
            true => MAX_IGNORED_ROW_COUNT,
            false => MAX_UNREAD_ROW_COUNT,
        };
        let last_part_start = (check.digests.last())
            .map_or(check.fetched_row_count + max_row_count, |(start, _)| *start);
        let (is_predicting, store) = (self.is_predicting, &self.shared.store);
        let max_part_start = if is_predicting {
            last_part_start.min(2 * MAX_PREDICTING_ROW_COUNT)
        } else {
            last_part_start
        };
        self.commit_privately().await?;
        let snapshot = self.get_workspace()?.snapshot.clone();
        let snapshot = snapshot.unwrap_or_else(|| Snapshot::open_at_head(&self.shared.store));
        snapshot.start_step();
        let (digests, is_random, first_unhashed_row) =
            Box::pin(self.hash_query_parts(logged, max_part_start)).await?;
        let check = &mut self.get_transaction()?.cursor_checks[index];
        let difference = check
            .digests
            .iter()
            .zip(&digests)
            .find(|(old, new)| old != new);
        let unchanged_row_count = match &check.random_query_pages {
            Some(pages) if !snapshot.has_same_pages(pages) => Some(0),
            _ => difference.map(|((start, _), _)| *start),
        };
        let is_large = first_unhashed_row.is_some()
            || digests
                .last()
                .is_some_and(|(start, _)| *start > MAX_PREDICTING_ROW_COUNT);
        if is_predicting && (is_large || unchanged_row_count.is_some()) {
            self.get_transaction()?.has_expired_prediction = true;
            return Ok(false);
        }
        if check.digests.is_empty() {
            check.digests = digests;
            check.random_query_pages = is_random.then(|| snapshot.take_step_pages()).flatten();
            let version = snapshot.get_version();
            check.deferred_base =
                (is_deferred && first_unhashed_row.is_some()).then(|| DeferredBase {
                    version,
                    snapshot: Some(Snapshot::open(store, version, ReadSet::default())),
                });
        } else {
            check.unchanged_row_count = unchanged_row_count.or(first_unhashed_row);
        }
        Ok(true)
    }

    /// Returns whether `step` opens a portal for one row, whose result another session can reproduce.
    fn can_defer_hashing(&mut self, step: &Step) -> bool {
        let pragmas = self.task.state.get().pragmas;
        matches!(step, Step::Execute(it) if it.row_limit.is_some_and(|limit| limit.row_count == 1))
            && self.id != HASHING_SESSION
            && self.session.temp_objects.is_none()
            && !self.may_depend_on_writes(step)
            && (self.get_log()).is_some_and(|log| log.initial_state.pragmas == pragmas)
    }

    /// Compares all rows of the check at `index`, at its `deferred_base` and at the transaction's version.
    /// An error leaves the transaction unchanged.
    pub(super) async fn complete_deferred_check(&mut self, index: usize) -> Result<(), SqlError> {
        let (shared, current_version) = (self.shared, self.get_snapshot_version());
        let transaction = self.get_transaction()?;
        let mut check = transaction.cursor_checks[index].clone();
        let (Some(base), Some(log)) = (check.deferred_base.take(), &transaction.log) else {
            let last_part_start = check.digests.last().map(|(start, _)| *start);
            check.unchanged_row_count = check.unchanged_row_count.or(last_part_start);
            transaction.cursor_checks[index] = check;
            return Ok(());
        };
        let (step_index, logged) = (check.step_index, log.steps[check.step_index].clone());
        let log = StepLog::new(log.initial_state, log.digest_key);
        check.digests.clear();
        // Requests that each hold one slot and wait for another would deadlock.
        (self.session.connection.iter_mut()).for_each(|it| it.release_pool_slot());
        let mut reader = Self::new(
            shared,
            HASHING_SESSION,
            self.task.clone(),
            Session::default(),
        );
        let state = self.task.state.replace(log.initial_state);
        let snapshots = [base.version, current_version]
            .map(|version| Snapshot::open(&shared.store, version, ReadSet::default()));
        let compare = async {
            reader.begin_transaction(TransactionMode::ReadOnly).await?;
            let transaction = reader.get_transaction()?;
            (transaction.log, transaction.cursor_checks) = (Some(log), vec![check]);
            for snapshot in &snapshots {
                let workspace = Workspace {
                    snapshot: Some(snapshot.clone()),
                    ..Workspace::default()
                };
                reader.session.replace_workspace(shared, workspace);
                reader
                    .compare_cursor_rows(step_index, &logged, false)
                    .await?;
            }
            Ok(reader.get_transaction()?.cursor_checks.remove(0))
        };
        let result: Result<_, SqlError> = compare.await;
        self.task.state.set(state);
        let transaction = self.get_transaction()?;
        transaction.cursor_checks[index] = result?;
        if let (Some(snapshot), Some(pages)) = (
            &transaction.workspace.snapshot,
            snapshots[1].take_step_pages(),
        ) {
            snapshot.add_reads(&pages);
        }
        Ok(())
    }

    /// Returns [`CursorCheck::digests`], whether the query draws random values, and the index of the first
    /// row that `last_part_start` has excluded. Each part has an eighth as many rows as all before it.
    async fn hash_query_parts(
        &mut self,
        logged: &LoggedStep,
        last_part_start: u64,
    ) -> Result<(Vec<(u64, u64)>, bool, Option<u64>), SqlError> {
        let inputs = Inputs {
            time_us: self.task.state.get().transaction_time_us,
            random_seed: Some([0; 32]),
            ..logged.inputs.clone()
        };
        let (mut digests, mut start, mut is_random) = (Vec::new(), 0, false);
        while start <= last_part_start {
            let row_count = (start / 8).clamp(1, MAX_UNREAD_ROW_COUNT);
            let limit = RowLimit {
                row_count: row_count as u32,
                cursor: CursorId::UNUSED,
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
            digests.push((start, footprint.digest ^ footprint.random_size as u64));
            is_random |= footprint.random_size > 0;
            start += row_count;
            if !(self.get_workspace()?.cursors.iter()).any(|(id, _)| *id == limit.cursor) {
                return Ok((digests, is_random, None));
            }
        }
        self.remove_cursor(CursorId::UNUSED);
        Ok((digests, is_random, Some(start)))
    }
}
