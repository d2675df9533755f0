//! Connects inserts to the sequences of [`crate::rowids`].

use std::rc::Rc;

use tenure_protocol::{ConcurrencyControl, Lsn, SessionId, SqlError};

use super::RunningRequest;
use super::admission::{Admission, Readiness};
use super::id_floors::list_overtaking_floors;
use super::transaction::create_conflict_error;
use crate::connection::{Connection, InsertForm, Plan, RowidKind};
use crate::database::Shared;
use crate::locks::TableKey;
use crate::rowids::{RowidSource, Sequence};
use crate::task::Task;
use crate::trace::StatementTraits;
use crate::transaction::{GeneratedRowids, WriteSet};

impl RunningRequest<'_> {
    /// Returns the table for which a private execution of `plan` needs a sequence. Under `hybrid` that
    /// is so only for `RETURNING`, which keeps the rowids of other tables in commit order.
    pub(super) async fn find_sequence_table(
        &mut self,
        plan: &Plan,
    ) -> Result<Option<TableKey>, SqlError> {
        let is_hybrid = self.get_transaction()?.mode == ConcurrencyControl::Hybrid;
        if !plan.is_row_change() || is_hybrid && plan.columns.is_empty() {
            return Ok(None);
        }
        let form = self.get_transaction()?.insert_form;
        let (connection, task) = self.get_connection();
        let target = connection.find_insert_target(task, plan, form).await?;
        Ok(target
            .filter(|target| matches!(target.rowid_kind, RowidKind::Reservable(_)))
            .map(|target| target.table))
    }

    /// Also gives the transaction's earlier inserts their rowids from the sequences.
    pub(super) async fn start_sequences(
        &mut self,
        admission: &mut Admission,
    ) -> Result<Readiness, SqlError> {
        let (sequences, mut readiness) = (&self.shared.rowid_sequences, Readiness::Ready);
        while let Some(table) = admission.missing_sequences.pop() {
            if sequences.find_sequence(table).is_none()
                && self.shared.write_lock.get_holder().is_some()
            {
                readiness = Readiness::Restart;
                // The next holder starts its statement only after this task has yielded.
                drop(self.acquire_write_lock().await?);
            }
            let sequence = sequences.start_sequence(table, self.shared.store.get_head().lsn);
            if self.get_snapshot_version().lsn < sequence.start_lsn
                || self.must_renumber_before_showing(&[table])
            {
                readiness = Readiness::Restart;
                self.refresh_snapshot().await?;
            }
        }
        Ok(readiness)
    }

    /// Like [`Self::has_bypassed_sequence`], but leaves the floors of all but `tables` to the commit.
    pub(super) fn must_renumber_before_showing(&self, tables: &[TableKey]) -> bool {
        (self.session.transaction.as_ref()).is_some_and(|it| {
            let writes = &it.workspace.write_set;
            has_unreserved_rows_in_sequence(self.shared, writes)
                || list_overtaking_floors(self.shared, writes)
                    .keys()
                    .any(|it| tables.contains(it))
        })
    }

    pub(super) fn has_bypassed_sequence(&self) -> bool {
        (self.session.transaction.as_ref())
            .is_some_and(|it| has_bypassed_sequence(self.shared, &it.workspace.write_set))
    }
}

/// Returns whether the rows of `writes` can have rowids that others have reserved or seen.
pub(super) fn has_bypassed_sequence(shared: &Shared, writes: &WriteSet) -> bool {
    has_unreserved_rows_in_sequence(shared, writes)
        || !list_overtaking_floors(shared, writes).is_empty()
}

fn has_unreserved_rows_in_sequence(shared: &Shared, writes: &WriteSet) -> bool {
    (writes.get_unreserved_tables().iter()).any(|(table, rowids)| {
        *rowids == GeneratedRowids::Reservable
            && shared.rowid_sequences.find_sequence(*table).is_some()
    })
}

/// Returns the plan to run for `plan`, which is another one for an insert into a table that has
/// a sequence, and describes the statement to the trace.
pub(super) async fn choose_plan(
    shared: &Shared,
    id: SessionId,
    connection: &mut Connection,
    task: &Task,
    plan: Rc<Plan>,
    form: InsertForm,
) -> Result<Rc<Plan>, SqlError> {
    let sequences = &shared.rowid_sequences;
    let mut traits = StatementTraits {
        reads_rowid: plan.effects.reads_rowid,
        table_use: Some(plan.table_use.clone()),
        insert_target: None,
    };
    let mut chosen_plan = None;
    if let Some(target) = connection.find_insert_target(task, &plan, form).await? {
        let rowids = task.trace.list_recorded_rowids();
        let required_use = task.trace.get_required_sequence_use();
        // A replay repeats the recorded rowids, also after their sequence has ended.
        let sequence = (sequences.find_sequence(target.table))
            .filter(|sequence| connection.view.get_lsn() >= sequence.start_lsn)
            .filter(|_| required_use != Some(false))
            .or_else(|| required_use?.then(|| Sequence::start(Lsn::ZERO)));
        if let Some(sequence) = &sequence {
            chosen_plan = (connection.find_reserving_plan(task, &plan, &target)).await?;
            // SQLite takes a reserved rowid for the client's own key, so a conflict clause would
            // replace or update the row that has it now.
            if (connection.contains_any_rowid(task, &plan, &target, &rowids)).await? {
                return Err(create_conflict_error());
            }
            let source = (chosen_plan.is_some())
                .then(|| RowidSource::new(target.table, sequence.clone(), id));
            task.rowid_source.replace(source);
        }
        let generated_rowids = match target.rowid_kind {
            _ if chosen_plan.is_some() => None,
            RowidKind::Hidden => Some(GeneratedRowids::Hidden),
            RowidKind::Reservable(_) if sequence.is_none() => Some(GeneratedRowids::Reservable),
            _ => Some(GeneratedRowids::Unreservable),
        };
        traits.insert_target = Some((target.table, generated_rowids));
    }
    task.trace.record_traits(traits);
    Ok(chosen_plan.unwrap_or(plan))
}
