//! Decides whether the outputs of a step that has run can be sent.
//!
//! Under `hybrid`, a transaction that has written shows its client only values that it has locked, and
//! that were current when it got the lock. The exceptions are the row count and the error of a write to
//! a single row, so that such a write needs no lock until its commit.

use tenure_protocol::statement::{Execution, Output, Step};
use tenure_protocol::{SqlError, SqlState};

use super::RunningRequest;
use super::admission::Admission;
use super::replay::is_transient;
use super::transaction::Attempt;
use crate::connection::Plan;
use crate::id_floors::SEQUENCE_TABLE;
use crate::locks::{LockMode, LockRequest, LockTarget, RowWrite, TableKey};
use crate::task::{Interrupt, create_suspension_error};
use crate::trace::Footprint;
use crate::transaction::GeneratedRowids;

pub(super) enum Verdict {
    Keep,
    /// Undo the step, and admit it again.
    Retry,
    RefreshAndRetry,
    RetryExclusively,
}

impl RunningRequest<'_> {
    /// After an error, the attempt is undone and not logged.
    pub(super) fn evaluate_attempt(
        &mut self,
        step: &Step,
        attempt: &Attempt,
        admission: &mut Admission,
    ) -> Result<Verdict, SqlError> {
        let footprint = &attempt.footprint;
        let is_lock_missing = std::mem::take(&mut self.is_lock_missing);
        match &attempt.result {
            Err(error) if self.session.transaction.is_none() => return Err(error.clone()),
            // The freeze was allowed for the transaction as it was before this step.
            _ if self.task.get_interrupt() == Some(Interrupt::Suspend) => {
                return Err(create_suspension_error());
            }
            _ if is_lock_missing || footprint.is_too_large => return Ok(Verdict::RetryExclusively),
            Err(error) if is_transient(error) && !footprint.has_large_result => {
                return Err(error.clone());
            }
            _ => {}
        }
        let verdict = match (step, admission.plan.take()) {
            (Step::Execute(execution), Some(plan)) if !admission.has_large_result => {
                self.evaluate_private_statement((&plan, execution), attempt, admission)?
            }
            _ => Verdict::Keep,
        };
        match (&verdict, &attempt.result) {
            (Verdict::Keep, Err(error)) if !self.can_recover() => {
                self.end_transaction();
                Err(error.clone())
            }
            _ => Ok(verdict),
        }
    }

    fn evaluate_private_statement(
        &mut self,
        (plan, execution): (&Plan, &Execution),
        attempt: &Attempt,
        admission: &mut Admission,
    ) -> Result<Verdict, SqlError> {
        admission.has_large_result = attempt.footprint.has_large_result;
        let outputs = self.outputs.get_since(attempt.output_position);
        // A row that was committed after the snapshot may be what the statement lacks.
        let may_lack_row = attempt.result.is_err()
            || !plan.is_read_only && outputs.last() == Some(&Output::Done { row_count: 0 });
        let has_unread_rows = plan.is_read_only && outputs.last() == Some(&Output::Suspended);
        let is_complete = match admission.has_large_result {
            true => !plan.is_read_only,
            false => attempt.result.is_ok() && !has_unread_rows,
        };
        if !check_random_choices(&attempt.footprint, is_complete, admission)? {
            return Ok(Verdict::Retry);
        }
        let mut requests = match plan.is_read_only {
            true => Vec::new(),
            false => self.choose_write_locks((plan, execution), attempt, admission)?,
        };
        let shown_rowids = self.list_shown_rowids(plan, attempt, admission)?;
        admission.shown_id_tables = shown_rowids.iter().map(|(table, _)| *table).collect();
        let shows_taken_rowid = !shown_rowids.is_empty()
            && self.must_renumber_before_showing(&admission.shown_id_tables);
        for (table, rowids) in shown_rowids {
            match rowids {
                GeneratedRowids::Reservable => admission.missing_sequences.push(table),
                _ => requests.push(LockRequest::for_own_write(LockTarget::Inserts(table))),
            }
        }
        if !self.try_acquire_step_locks(&mut requests, admission) {
            admission.missing_locks = requests;
            return Ok(Verdict::Retry);
        } else if admission.has_large_result || !admission.missing_sequences.is_empty() {
            return Ok(Verdict::Retry);
        }
        let is_outdated = (admission.has_locks || may_lack_row)
            && self.get_snapshot_version().lsn < admission.required_lsn
            && (has_unread_rows || self.get_workspace()?.is_step_outdated());
        // A replay would give the earlier rows larger rowids than this one.
        let breaks_rowid_order = matches!(attempt.footprint.traits.insert_target, Some((table, None)) if self.must_renumber_before_showing(&[table]));
        Ok(
            match is_outdated || breaks_rowid_order || shows_taken_rowid {
                true => Verdict::RefreshAndRetry,
                false => Verdict::Keep,
            },
        )
    }

    /// Returns what must not change for a write to give the same outputs in a replay.
    fn choose_write_locks(
        &mut self,
        (plan, execution): (&Plan, &Execution),
        attempt: &Attempt,
        admission: &mut Admission,
    ) -> Result<Vec<LockRequest>, SqlError> {
        let has_locking_clause = self.get_transaction()?.has_locking_clause;
        let locks_key_ranges = self.get_transaction()?.locks_key_ranges();
        let is_penalized = admission.is_penalized == Some(true);
        let is_insert = plan.table_use.is_insert();
        let changes_several_rows =
            !is_insert && attempt.result.is_ok() && self.task.state.get().change_count > 1;
        let Some(&table) = plan.table_use.written_tables.first() else {
            return Ok(Vec::new());
        };
        let needs_locks = !plan.columns.is_empty()
            || is_penalized
            || has_locking_clause
            || locks_key_ranges && changes_several_rows;
        if !needs_locks {
            return Ok(Vec::new());
        }
        let budget =
            *(admission.row_lock_budget).get_or_insert_with(|| self.compute_row_lock_budget());
        // SQLite reports no row of a table that it empties as a whole.
        let rows = ((attempt.writes).list_changed_rows(&LockTarget::Table(table), budget))
            .filter(|rows| !rows.is_empty() || plan.table_use.get_cleared_table().is_none());
        let has_unlisted_rows = rows.is_none();
        let needs_scan_lock = is_penalized
            || (rows.as_ref())
                .is_none_or(|rows| locks_key_ranges && (is_insert || rows.len() != 1));
        let targets = rows.into_iter().flatten().map(LockTarget::Row);
        let mut requests = Vec::from_iter(targets.map(LockRequest::for_own_write));
        let lacks_row_lock = |write: &RowWrite| {
            let (locks, row) = (self.shared.get_locks(), LockTarget::Row(write.row));
            write.row.table == table
                && !write.is_insert
                && !locks.holds_lock(self.id, &row, LockMode::Exclusive)
        };
        // `SKIP LOCKED` has fixed the rows that the statement can find, but may have locked others.
        if needs_scan_lock
            && (attempt.footprint.inputs.locked_rows.is_none()
                || has_unlisted_rows && attempt.writes.get_rows().iter().any(lacks_row_lock))
        {
            let scans = plan.list_scan_targets(execution, &self.task).into_iter();
            requests.extend((scans.filter(|it| it.is_written)).map(|it| {
                LockRequest::for_own_write(it.target).with_unlisted_rows(has_unlisted_rows)
            }));
        }
        if is_penalized && is_insert && requests.is_empty() {
            requests.push(LockRequest::for_own_write(LockTarget::Inserts(table)));
        }
        Ok(requests)
    }

    /// Returns the tables in which SQLite chose rowids that the statement may show or copy.
    fn list_shown_rowids(
        &mut self,
        plan: &Plan,
        attempt: &Attempt,
        admission: &Admission,
    ) -> Result<Vec<(TableKey, GeneratedRowids)>, SqlError> {
        let (earlier, current) = (&self.get_workspace()?.write_set, &attempt.writes);
        let returns_rows = !plan.columns.is_empty();
        let shows_any_rowid =
            returns_rows && (earlier.has_exposed_rowid() || plan.effects.reads_rowid);
        let shows_copy_of = |table: TableKey| {
            plan.is_read_only
                && plan
                    .table_use
                    .read_tables
                    .contains(&TableKey::new(SEQUENCE_TABLE))
                || (admission.read_targets.iter())
                    .any(|target| earlier.has_id_copy_in(table, target))
        };
        let shows_insert_into = |table: TableKey| {
            let reads = (admission.read_targets.iter()).map(LockTarget::extend_to_smaller_rowids);
            let writes = if returns_rows {
                current.get_rows()
            } else {
                &[]
            };
            (reads.chain(writes.iter().map(|write| LockTarget::Row(write.row))))
                .any(|target| target.get_table() == Some(table) && earlier.has_insert_in(&target))
        };
        let earlier_tables = earlier
            .get_unreserved_tables()
            .iter()
            .filter(|(table, rowids)| {
                let assigns_sequence =
                    (current.get_generated_ids().get(table)).is_some_and(|it| it.is_shown);
                shows_any_rowid
                    || assigns_sequence
                    || *rowids == GeneratedRowids::Reservable && shows_copy_of(*table)
                    || *rowids != GeneratedRowids::Hidden && shows_insert_into(*table)
            });
        let current_tables = current
            .get_unreserved_tables()
            .iter()
            .filter(|(table, rowids)| {
                let is_target = plan.table_use.written_tables.first() == Some(table);
                returns_rows && is_target && (shows_any_rowid || *rowids != GeneratedRowids::Hidden)
            });
        Ok(earlier_tables.chain(current_tables).copied().collect())
    }
}

/// Returns false if the statement must run again, because its random values may have selected other rows
/// than it has locked. Fails if no further attempt would select those rows.
fn check_random_choices(
    footprint: &Footprint,
    is_complete: bool,
    admission: &mut Admission,
) -> Result<bool, SqlError> {
    if admission.is_declaration {
        return Ok(true);
    }
    let has_other_values = (admission.required_digests.iter().flatten())
        .any(|(table, digest)| footprint.skip_digests.get(table) != Some(digest));
    let mut random_sizes = (admission.clause_random_sizes.iter().flatten()).filter(|it| **it > 0);
    let are_digests_sufficient = is_complete
        && footprint.inputs.locked_rows.is_some()
        && admission.required_digests.len() == random_sizes.clone().count();
    if admission.needs_same_random_values
        && (has_other_values
            || !are_digests_sufficient && random_sizes.any(|size| *size != footprint.random_size))
    {
        match footprint.inputs.locked_rows {
            Some(_) => admission.selects_only_locked_rows = true,
            None => admission.has_unpredictable_rows = true,
        }
        return Ok(false);
    } else if has_other_values && is_complete && footprint.random_size > 0 {
        let message = "SKIP LOCKED with this random condition is not supported";
        return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_hint(
            "Compare random values only with constants, parameters and columns of the locked table, in WHERE.",
        ));
    }
    Ok(true)
}
