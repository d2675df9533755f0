//! Connects inserts to the sequences of [`crate::rowids`].

use std::rc::Rc;

use tenure_protocol::{ConcurrencyControl, SqlError};

use super::RunningRequest;
use super::transaction::create_conflict_error;
use crate::connection::{Plan, RowidKind};
use crate::row_locks::TableKey;
use crate::rowids::RowidSource;
use crate::trace::StatementTraits;

impl RunningRequest<'_> {
    /// Returns the table for which an optimistic execution of `plan` needs a sequence. Under `hybrid`
    /// that is so only for `RETURNING`, which keeps the rowids of other tables in commit order.
    pub(super) async fn find_sequence_table(
        &mut self,
        plan: &Plan,
    ) -> Result<Option<TableKey>, SqlError> {
        let is_hybrid = self.shared.concurrency.mode.get() != ConcurrencyControl::Optimistic;
        if !plan.is_row_change() || is_hybrid && plan.columns.is_empty() {
            return Ok(None);
        }
        let (connection, task) = self.get_connection();
        let target = connection.find_insert_target(task, plan).await?;
        Ok(target
            .filter(|target| matches!(target.rowid_kind, RowidKind::Reservable(_)))
            .map(|target| target.table))
    }

    /// The transaction must be a writer. It may have another connection, or none, afterwards.
    pub(super) async fn start_sequence(&mut self, table: TableKey) -> Result<(), SqlError> {
        let sequences = &self.shared.concurrency.rowid_sequences;
        let sequence = match sequences.find_sequence(table) {
            Some(sequence) => sequence,
            None => {
                let _guard = self.wait_for_write_lock().await?;
                sequences.start_sequence(table, self.shared.store.get_head().lsn)
            }
        };
        if (self.session.connection.as_ref()).is_some_and(|connection| {
            connection.has_main_transaction() && connection.view.get_lsn() < sequence.start_lsn
        }) {
            self.request_replay();
        }
        Ok(())
    }

    /// Returns the plan to run for `plan`, which is another one for an insert into a table that has
    /// a sequence, and describes the statement to the trace.
    pub(super) async fn choose_plan(&mut self, plan: Rc<Plan>) -> Result<Rc<Plan>, SqlError> {
        let (sequences, id) = (&self.shared.concurrency.rowid_sequences, self.id);
        let mut traits = StatementTraits {
            is_query: plan.is_read_only,
            returns_rows: !plan.columns.is_empty(),
            reads_rowid: plan.effects.reads_rowid,
            ..StatementTraits::default()
        };
        let mut chosen_plan = None;
        let (connection, task) = self.get_connection();
        if plan.is_row_change()
            && let Some(target) = connection.find_insert_target(task, &plan).await?
        {
            if let Some(sequence) = sequences.find_sequence(target.table)
                && connection.view.get_lsn() >= sequence.start_lsn
            {
                chosen_plan = (connection.find_reserving_plan(task, &plan, &target)).await?;
                // SQLite takes a reserved rowid for the client's own key, so a conflict clause would
                // replace or update the row that has it now.
                let rowids = task.trace.list_recorded_rowids();
                if (connection.contains_any_rowid(task, &plan, &target, &rowids)).await? {
                    return Err(create_conflict_error());
                }
                traits.reserving_table = chosen_plan.is_some().then_some(target.table);
                let source = chosen_plan
                    .is_some()
                    .then(|| RowidSource::new(sequence, id));
                task.rowid_source.replace(source);
            }
            let has_stable_rowids =
                chosen_plan.is_some() || matches!(target.rowid_kind, RowidKind::Hidden);
            traits.stable_table =
                (has_stable_rowids && !target.has_conflict_clause).then_some(target.table);
        }
        task.trace.record_traits(traits);
        Ok(chosen_plan.unwrap_or(plan))
    }

    /// Returns whether the transaction's private rows can have rowids that others have reserved.
    pub(super) fn has_bypassed_sequence(&mut self) -> bool {
        let concurrency = &self.shared.concurrency;
        let has_sequence =
            |table: &TableKey| concurrency.rowid_sequences.find_sequence(*table).is_some();
        concurrency.get_writer_count() > 1
            && (self.get_log())
                .is_some_and(|log| log.write_set.unreserved_tables.iter().any(has_sequence))
    }
}
