//! Savepoints: positions in the undo log of the private pages, or SQLite's own while it is attached.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::truncate_savepoint_name;

use super::RunningRequest;
use super::replay::is_transient;
use crate::connection::Connection;
use crate::transaction::Savepoint;

impl RunningRequest<'_> {
    pub(super) async fn create_savepoint(&mut self, name: &str) -> Result<(), SqlError> {
        let max_count = self.shared.config.limits.max_savepoint_count;
        let index = self.get_workspace()?.savepoints.len();
        if index >= max_count {
            let message = format!("a transaction may have at most {max_count} savepoints");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.control_savepoint("SAVEPOINT", index).await?;
        if let Some(connection) = &mut self.session.connection {
            let position = connection.deferred_checks.get_position();
            connection.deferred_positions.truncate(index);
            connection.deferred_positions.resize(index + 1, position);
        }
        let workspace = self.get_workspace()?;
        let undo_position = (workspace.snapshot.as_ref()).map(|it| it.create_savepoint());
        workspace.savepoints.push(Savepoint {
            name: name.to_owned(),
            undo_position: undo_position.unwrap_or_default(),
            write_count: workspace.write_set.get_rows().len(),
        });
        Ok(())
    }

    pub(super) async fn release_savepoint(&mut self, name: &str) -> Result<(), SqlError> {
        let index = self.find_savepoint(name)?;
        self.control_savepoint("RELEASE", index).await?;
        self.get_id_floors().release_savepoints(self.id, index);
        let (session, workspace) = (self.id, self.get_workspace()?);
        (workspace.temp_ids.floors).release_savepoints(session, index);
        workspace.savepoints.truncate(index);
        if let (0, Some(snapshot)) = (index, &workspace.snapshot) {
            snapshot.release_savepoints();
        }
        Ok(())
    }

    pub(super) async fn roll_back_to_savepoint(&mut self, name: &str) -> Result<(), SqlError> {
        let index = self.find_savepoint(name)?;
        // A suspended read would see the rollback, or be aborted by that of a schema change.
        if self.get_workspace()?.get_private_page_count() > 0
            || (self.session.connection.as_deref()).is_some_and(Connection::has_uncommitted_writes)
        {
            self.buffer_cursors().await?;
        }
        if let Some(connection) = &mut self.session.connection {
            connection.discard_uncommitted_schema();
        }
        self.control_savepoint("ROLLBACK TO", index).await?;

        // The ids are all published then, and may belong to a sequence that is being undone.
        if self.get_id_floors().has_schema_change(self.id) {
            self.clear_generated_ids();
        }
        self.get_id_floors().restore_floors(self.id, index + 1);
        if let Some(connection) = &mut self.session.connection
            && let Some(position) = connection.deferred_positions.get(index)
        {
            connection.deferred_checks.roll_back_to(position);
        }
        let (session, workspace) = (self.id, self.get_workspace()?);
        (workspace.temp_ids.floors).restore_floors(session, index + 1);
        workspace.savepoints.truncate(index + 1);
        (workspace.write_set).roll_back_to(workspace.savepoints[index].write_count);
        if let Some(snapshot) = &workspace.snapshot {
            snapshot.roll_back_to(workspace.savepoints[index].undo_position);
            self.session.release_connection(self.shared);
        }
        let result = Box::pin(self.rewrite_rolled_back_sequences()).await;
        // The log lacks this step after an interrupt.
        match (&result, self.get_log()) {
            (Ok(()), _) => {}
            (Err(error), Some(_)) if is_transient(error) => {
                self.session.discard_workspace(self.shared)
            }
            (Err(_), _) => self.end_transaction(),
        }
        result
    }

    /// The last release's gateway truncates no name, and can exchange a session with one that does.
    fn find_savepoint(&mut self, name: &str) -> Result<usize, SqlError> {
        let mut savepoints = self.get_workspace()?.savepoints.iter();
        savepoints
            .rposition(|other| {
                truncate_savepoint_name(&other.name) == truncate_savepoint_name(name)
            })
            .ok_or_else(|| {
                SqlError::new(
                    SqlState::INVALID_SAVEPOINT_SPECIFICATION,
                    format!("savepoint \"{name}\" does not exist"),
                )
            })
    }

    async fn control_savepoint(&mut self, command: &str, index: usize) -> Result<(), SqlError> {
        self.task.progress.is_writing.set(true);
        if self.writes_privately() {
            return self.commit_privately().await;
        }
        let result = (self.execute_if_attached(&format!("{command} s{index}"))).await;
        // It is then unknown which savepoints SQLite has, and only a replay can restore them.
        if (result.as_ref()).is_err_and(|error| !is_transient(error) || self.get_log().is_none()) {
            self.end_transaction();
        }
        result
    }
}
