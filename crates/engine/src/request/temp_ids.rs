//! Connects transactions to [`crate::temp_ids`].

use tenure_protocol::SqlError;
use tenure_sql::schema::Namespace;

use super::RunningRequest;
use super::id_floors::{NULL_ROW, read_sequences, write_sequences};
use super::statement::Effect;
use crate::connection::{Connection, Plan};
use crate::id_floors::{SEQUENCE_TABLE, SequenceState};
use crate::locks::TableKey;
use crate::task::Task;
use crate::temp_ids::TempIds;

impl RunningRequest<'_> {
    /// Follows a write that has succeeded. `setval` is an insert into `sqlite_sequence` with a `result`.
    pub(super) fn record_temp_ids(&mut self, plan: &Plan, result: &[u8]) {
        let Some(transaction) = &mut self.session.transaction else {
            return;
        };
        let ids = &mut transaction.workspace.temp_ids;
        let sequence_use = self.task.temp_sequence_use.take();
        ids.generated_count += sequence_use.generated_count;
        for (table, id) in sequence_use.last_ids {
            ids.floors.raise_floor(table, id);
        }
        for (table, id) in self.task.temp_sequence_writes.take() {
            if result.is_empty() || !plan.table_use.is_insert() {
                ids.floors.remove_floor(table);
            } else if result != NULL_ROW {
                ids.floors.assign_floor(table, id, self.id);
            }
        }
        if (plan.table_use.get_cleared_table())
            .is_some_and(|it| it == TableKey::new(SEQUENCE_TABLE))
            && !plan.effects.writes_main_database
        {
            ids.floors.clear_floors();
        }
    }

    pub(super) fn can_redefine_temp_sequences(&self, plan: &Plan) -> bool {
        (plan.translation.is_definition || plan.is_script())
            && self.session.transaction.is_some()
            && (self.session.temp_objects.is_some() || self.session.has_uncommitted_temp_writes())
    }

    /// Precedes a schema change, and returns the argument for [`Self::finish_temp_redefinition`].
    pub(super) async fn start_temp_redefinition(&mut self) -> Result<Box<SequenceState>, SqlError> {
        let sequences = self.read_sequence_state(Namespace::Temp).await?;
        let (session, workspace) = (self.id, self.get_workspace()?);
        (workspace.temp_ids.floors).mark_stored(session, workspace.savepoints.len());
        Ok(sequences.into())
    }

    pub(super) async fn finish_temp_redefinition(
        &mut self,
        old_sequences: &SequenceState,
    ) -> Result<(), SqlError> {
        let new_sequences = self.read_sequence_state(Namespace::Temp).await?;
        (self.get_workspace()?.temp_ids.floors).record_redefinitions(old_sequences, &new_sequences);
        Ok(())
    }

    pub(super) async fn write_temp_sequences(&mut self, ids: &TempIds) -> Result<(), SqlError> {
        self.prepare_plan(b"", &[], &Default::default()).await?;
        self.buffer_cursors().await?;
        let assigned_values = ids.floors.list_assigned_floors(Some(self.id));
        let write = |connection: &mut Connection, _: &Task| {
            let floors = ids.list_raised_values(&read_sequences(connection, Namespace::Temp)?);
            write_sequences(connection, Namespace::Temp, &floors, &assigned_values)
        };
        self.run_in_transaction(Effect::Write, write).await
    }
}
