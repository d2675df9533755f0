//! SQLite's own transaction on a connection.
//!
//! On the main database it lasts for one statement, whose writes end up in a buffer or in private pages.
//! The temp database has neither, so after a write there it stays open until the client's transaction ends.
//! Rollbacks and savepoints read only memory, and need no coroutine.

use std::sync::Arc;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::schema::Namespace;
use tenure_transaction::RowWrite;

use super::Connection;
use crate::sequences::Values;
use crate::sqlite::Handle;

/// What the running statement has opened, and its failure therefore rolls back.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StatementScope {
    Transaction,
    /// SQLite's transaction was open before the statement.
    Savepoint,
}

#[derive(Default)]
pub(super) struct SqliteSavepoints {
    statement: Option<StatementScope>,
    /// A finished statement has left writes in SQLite's transaction.
    has_kept_writes: bool,
    /// The first of the client's savepoints that SQLite has. Its transaction started after the earlier ones.
    first_index: Option<usize>,
}

impl Connection {
    /// Returns whether it has anything that no other connection can see.
    pub fn has_private_state(&self) -> bool {
        self.temp.has_objects
            || self.has_uncommitted_schema
            || self.savepoints.has_kept_writes
            || !self.handle.is_autocommit()
    }

    /// Fails if SQLite has rolled back the writes of earlier statements, as it does after some errors.
    pub fn check_kept_writes(&self) -> Result<(), SqlError> {
        if !self.savepoints.has_kept_writes || !self.handle.is_autocommit() {
            return Ok(());
        }
        let message = "an error has rolled back the transaction's writes to temp objects";
        Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message))
    }

    /// Precedes each use by a transaction that has changed the schema. After a handoff, another connection has
    /// made that change.
    pub fn adopt_uncommitted_schema(&mut self) {
        if !self.has_uncommitted_schema {
            self.begin_schema_change();
            self.discard_uncommitted_schema();
        }
    }

    /// Precedes a statement that writes.
    pub fn begin_statement(&mut self) -> Result<(), SqlError> {
        self.check_kept_writes()?;
        self.view.finish_removal()?;
        if self.handle.is_autocommit() {
            // SQLite can report an interrupt after `BEGIN` has taken effect.
            self.savepoints.statement = Some(StatementScope::Transaction);
            self.handle.execute_cached("BEGIN")?;
        } else {
            self.handle.execute_cached("SAVEPOINT statement")?;
            self.savepoints.statement = Some(StatementScope::Savepoint);
        }
        // A small statement writes its pages only in SQLite's commit, which cannot spill.
        self.view.spill_excess_pages()
    }

    /// Makes virtual tables write what they have postponed, and ends SQLite's transaction on the main
    /// database. Runs on a coroutine.
    pub fn flush_statement(&self) -> Result<(), SqlError> {
        if self.savepoints.statement == Some(StatementScope::Savepoint)
            || self.has_uncommitted_temp_objects()
        {
            self.handle.commit_main_database()
        } else {
            self.commit_sqlite_transaction()
        }
    }

    /// Follows [`Self::flush_statement`], or with `is_undone` a failure. After an error, the uncommitted
    /// writes to temp objects are lost.
    pub fn end_statement(&mut self, is_undone: bool) -> Result<(), SqlError> {
        if is_undone {
            self.discard_uncommitted_schema();
        }
        match (self.savepoints.statement.take(), is_undone) {
            (None, _) => self.check_kept_writes(),
            (Some(StatementScope::Transaction), false) => {
                self.savepoints.has_kept_writes = !self.handle.is_autocommit();
                Ok(())
            }
            (Some(StatementScope::Transaction), true) => self.roll_back_sqlite_transaction(),
            (Some(StatementScope::Savepoint), false) => {
                self.handle.execute_cached("RELEASE statement")
            }
            (Some(StatementScope::Savepoint), true) => {
                // After a failed commit, the main database could not roll back to a savepoint.
                self.handle.roll_back_main_database();
                self.handle.execute_cached("ROLLBACK TO statement")?;
                self.handle.execute_cached("RELEASE statement")?;
                self.handle.roll_back_main_database();
                Ok(())
            }
        }
    }

    /// `index` is the number of savepoints that the client's transaction has.
    pub fn create_savepoint(&mut self, index: usize) -> Result<(), SqlError> {
        if !self.handle.is_autocommit() {
            self.handle
                .execute_trusted(&format!("SAVEPOINT s{index}"))?;
            self.savepoints.first_index.get_or_insert(index);
        }
        Ok(())
    }

    /// Releases the savepoint at `index`, which must exist, and all later ones.
    pub fn release_savepoint(&mut self, index: usize) -> Result<(), SqlError> {
        let Some(first_index) = self.savepoints.first_index else {
            return Ok(());
        };
        self.savepoints.first_index.take_if(|first| index <= *first);
        self.handle
            .execute_trusted(&format!("RELEASE s{}", index.max(first_index)))
    }

    pub fn roll_back_to_savepoint(&mut self, index: usize) -> Result<(), SqlError> {
        self.discard_uncommitted_schema();
        match self
            .savepoints
            .first_index
            .is_some_and(|first| first <= index)
        {
            true => self
                .handle
                .execute_trusted(&format!("ROLLBACK TO s{index}")),
            false => self.roll_back_sqlite_transaction(),
        }
    }

    fn roll_back_sqlite_transaction(&mut self) -> Result<(), SqlError> {
        self.savepoints = SqliteSavepoints::default();
        if std::mem::take(&mut self.temp.may_have_new_objects) || self.temp.has_objects {
            self.handle.temp_types.uncommitted.take();
        }
        match self.handle.is_autocommit() {
            true => Ok(()),
            false => self.handle.execute_cached("ROLLBACK"),
        }
    }

    /// Runs on a coroutine.
    pub fn commit_sqlite_transaction(&self) -> Result<(), SqlError> {
        match self.handle.is_autocommit() {
            true => Ok(()),
            false => self.handle.execute_cached("COMMIT"),
        }
    }

    /// Writes `changes` and `sequence_values` to the head, which the view must have open for writes, and commits them together
    /// with any writes to temp objects. Runs on a coroutine.
    pub fn commit_changes(
        &mut self,
        changes: &[Arc<Vec<RowWrite>>],
        sequence_values: &Values,
    ) -> Result<(), SqlError> {
        self.commit_with(|handle| {
            (changes.iter()).try_for_each(|changes| handle.apply_changes(changes))?;
            handle.write_sequence_values(Namespace::Main, sequence_values)
        })
    }

    /// Like [`Self::commit_changes`], for whatever `write` writes.
    pub fn commit_with(
        &mut self,
        write: impl FnOnce(&Handle) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        self.synchronize_schema()?;
        self.check_kept_writes()?;
        if self.handle.is_autocommit() {
            self.handle.execute_cached("BEGIN")?;
        }
        write(&self.handle)?;
        self.commit_sqlite_transaction()?;
        self.finish_commit();
        Ok(())
    }

    /// Follows the commit of the client's transaction. Runs on a coroutine.
    pub fn finish_commit(&mut self) {
        self.savepoints = SqliteSavepoints::default();
        self.refresh_temp_state();
        if std::mem::take(&mut self.has_uncommitted_schema) {
            self.schema_lsn = None;
        }
    }

    /// Lets the view move to another snapshot, unless a statement is running.
    pub fn end_read(&self) {
        if self.view.is_locked() {
            self.handle.roll_back_main_database();
        }
        if !self.view.is_locked() {
            self.view.close();
        }
    }

    /// Rolls back SQLite's transaction, if it has one, and releases the snapshot. No statement may be
    /// running. After a failure the connection must be closed.
    pub fn release_snapshot(&mut self) -> Result<(), SqlError> {
        self.discard_uncommitted_schema();
        self.has_uncommitted_schema = false;
        self.roll_back_sqlite_transaction()?;
        self.end_read();
        if self.view.is_locked() {
            let message = "SQLite holds a snapshot after the end of its transaction";
            return Err(SqlError::new(SqlState::INTERNAL_ERROR, message));
        }
        Ok(())
    }
}
