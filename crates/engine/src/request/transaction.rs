//! Transactions, savepoints and the write lock.
//!
//! A transaction that only reads is serialized at its snapshot. One that writes is serialized at its
//! commit: it takes the write lock at its first write, or later if it is `optimistic`, and whatever it
//! read before that must be unchanged when it gets the lock.

use std::future::poll_fn;
use std::time::Duration;

use tenure_protocol::statement::TransactionMode;
use tenure_protocol::{ConcurrencyControl, SqlError, SqlState};

use super::{RunningRequest, StepLog};
use crate::connection::Connection;
use crate::pages::Staleness;
use crate::session::Transaction;
use crate::write_lock::WriteGuard;

impl Transaction {
    /// Starts SQLite's transaction, if that has not happened yet. Runs on a coroutine.
    pub(super) fn start(
        &mut self,
        connection: &Connection,
        holds_write_lock: bool,
    ) -> Result<(), SqlError> {
        if self.is_started {
            return Ok(());
        }
        self.is_started = true;
        if !self.is_read_only && !holds_write_lock {
            connection.view.track_reads();
        }
        let replay_steps = || {
            connection.handle.execute_cached("BEGIN")?;
            for index in 0..self.savepoints.len() {
                connection
                    .handle
                    .execute_cached(&format!("SAVEPOINT s{index}"))?;
            }
            match self.defers_foreign_keys {
                true => connection
                    .handle
                    .execute_trusted("PRAGMA defer_foreign_keys = ON"),
                false => Ok(()),
            }
        };
        // Without its savepoints, the transaction is rolled back by the error.
        replay_steps().inspect_err(|_| self.savepoints.clear())
    }
}

impl RunningRequest<'_> {
    pub(super) fn get_transaction(&mut self) -> Result<&mut Transaction, SqlError> {
        self.session.transaction.as_deref_mut().ok_or_else(|| {
            SqlError::new(
                SqlState::NO_ACTIVE_SQL_TRANSACTION,
                "there is no transaction in progress",
            )
        })
    }

    pub(super) async fn begin_transaction(
        &mut self,
        mode: TransactionMode,
    ) -> Result<(), SqlError> {
        if self.session.transaction.is_some() {
            return Ok(());
        }
        // A replay would have to undo and repeat the writes to temp tables, and a script has the lock.
        let is_optimistic = mode == TransactionMode::Deferred
            && self.shared.concurrency.mode.get() != ConcurrencyControl::Lock
            && self.session.temp_objects.is_none()
            && self.session.write_guard.is_none();
        self.session.transaction = Some(Box::new(Transaction {
            id: self.shared.create_state_id(),
            is_read_only: mode == TransactionMode::ReadOnly,
            is_started: false,
            has_schema_change: false,
            observed_schema_lsn: None,
            defers_foreign_keys: false,
            savepoints: Vec::new(),
            cursors: Vec::new(),
            log: is_optimistic.then(|| StepLog::new(self.task.state.get())),
            writer: None,
            row_guards: Vec::new(),
        }));
        match mode {
            TransactionMode::Immediate => self.acquire_write_lock().await,
            TransactionMode::Deferred | TransactionMode::ReadOnly => Ok(()),
        }
    }

    pub(super) async fn commit_transaction(&mut self) -> Result<(), SqlError> {
        if let Some(transaction) = &mut self.session.transaction {
            transaction.cursors.clear();
        }
        let result = self.execute_in_transaction("COMMIT").await;
        self.end_transaction();
        result
    }

    pub(super) fn end_transaction(&mut self) {
        self.has_ended_transaction = true;
        self.has_committed |= self.task.is_committing();
        self.session.end_transaction(self.shared);
    }

    pub(super) async fn create_savepoint(&mut self, name: &str) -> Result<(), SqlError> {
        let max_count = self.shared.config.limits.max_savepoint_count;
        let index = self.get_transaction()?.savepoints.len();
        if index >= max_count {
            let message = format!("a transaction may have at most {max_count} savepoints");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.control_savepoint("SAVEPOINT", index).await?;
        self.get_transaction()?.savepoints.push(name.to_owned());
        Ok(())
    }

    pub(super) async fn release_savepoint(&mut self, name: &str) -> Result<(), SqlError> {
        let index = self.find_savepoint(name)?;
        self.control_savepoint("RELEASE", index).await?;
        self.get_transaction()?.savepoints.truncate(index);
        Ok(())
    }

    pub(super) async fn roll_back_to_savepoint(&mut self, name: &str) -> Result<(), SqlError> {
        let index = self.find_savepoint(name)?;
        // A suspended read would see the rollback, or be aborted by that of a schema change.
        if (self.session.connection.as_deref()).is_some_and(Connection::has_uncommitted_writes) {
            self.buffer_cursors().await?;
        }
        if self.get_transaction()?.has_schema_change {
            self.session
                .connection
                .iter_mut()
                .for_each(|connection| connection.clear_plans());
        }
        self.control_savepoint("ROLLBACK TO", index).await?;
        self.get_transaction()?.savepoints.truncate(index + 1);
        Ok(())
    }

    fn find_savepoint(&mut self, name: &str) -> Result<usize, SqlError> {
        self.get_transaction()?
            .savepoints
            .iter()
            .rposition(|other| other == name)
            .ok_or_else(|| {
                SqlError::new(
                    SqlState::INVALID_SAVEPOINT_SPECIFICATION,
                    format!("savepoint \"{name}\" does not exist"),
                )
            })
    }

    /// A failure leaves it unknown which savepoints SQLite has, so it ends the transaction.
    async fn control_savepoint(&mut self, command: &str, index: usize) -> Result<(), SqlError> {
        let result = self
            .execute_in_transaction(&format!("{command} s{index}"))
            .await;
        result.inspect_err(|_| self.end_transaction())
    }

    pub(super) async fn defer_foreign_keys(&mut self, is_deferred: bool) -> Result<(), SqlError> {
        if let Some(transaction) = &mut self.session.transaction {
            transaction.defers_foreign_keys = is_deferred;
        }
        self.execute_in_transaction(&format!("PRAGMA defer_foreign_keys = {is_deferred}"))
            .await
    }

    /// Does nothing unless SQLite's transaction has started.
    async fn execute_in_transaction(&mut self, sql: &str) -> Result<(), SqlError> {
        match &mut self.session.connection {
            Some(connection) if !connection.handle.is_autocommit() => {
                connection
                    .run(&self.task, |connection| {
                        connection.handle.execute_cached(sql)
                    })
                    .await
            }
            _ => Ok(()),
        }
    }

    /// Takes the write lock for a statement or a transaction that has no log. The session may have a
    /// different connection, or none, afterwards.
    pub(super) async fn acquire_write_lock(&mut self) -> Result<(), SqlError> {
        if let Some(transaction) = &mut self.session.transaction {
            if transaction.is_read_only {
                let message = "cannot write in a read-only transaction";
                return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
            }
            transaction.log = None;
            self.buffer_cursors().await?;
            self.exclude_writers().await?;
        }
        let guard = self.wait_for_write_lock().await?;
        self.accept_write_lock(guard)
    }

    pub(super) async fn wait_for_write_lock(&mut self) -> Result<WriteGuard, SqlError> {
        let guard = match self.shared.write_lock.try_acquire(self.id) {
            Some(guard) => guard,
            None => {
                self.session.release_connection(self.shared);
                self.wait_for_lock(self.shared.write_lock.acquire(self.id))
                    .await?
            }
        };
        let storage = &self.shared.store.storage;
        self.task
            .wait(poll_fn(|context| storage.poll_write_capacity(context)))
            .await?;
        Ok(guard)
    }

    /// The transaction must have no streaming cursor, unless its reads are current.
    pub(super) fn accept_write_lock(&mut self, guard: WriteGuard) -> Result<(), SqlError> {
        self.validate_reads()
            .inspect_err(|_| self.end_transaction())?;
        self.session.write_guard = Some(guard);
        Ok(())
    }

    /// Awaits any lock, within the session's `lock_timeout`.
    pub(super) async fn wait_for_lock<T>(
        &self,
        acquisition: impl Future<Output = T>,
    ) -> Result<T, SqlError> {
        let acquire = self.task.wait(acquisition);
        if self.lock_timeout_ms == 0 {
            return acquire.await;
        }
        let timeout = Duration::from_millis(self.lock_timeout_ms.into());
        // Boxed to keep the timer out of every request's future.
        let result = Box::pin(tokio::time::timeout(timeout, acquire)).await;
        result.map_err(|_| {
            SqlError::new(
                SqlState::LOCK_NOT_AVAILABLE,
                "canceling statement due to lock timeout",
            )
        })?
    }

    /// Makes a transaction that has read a snapshot ready to continue at the head.
    fn validate_reads(&mut self) -> Result<(), SqlError> {
        let (Some(transaction), Some(connection)) =
            (&mut self.session.transaction, &self.session.connection)
        else {
            return Ok(());
        };
        let staleness = match connection.has_main_transaction() {
            true => connection.view.check_reads(),
            false => Staleness::Current,
        };
        match staleness {
            Staleness::Current => connection.view.allow_writes(),
            // SQLite reads the page count and the free list only when it starts a transaction. There
            // is nothing to lose by starting again, unless the transaction has written a temp table.
            Staleness::CountersChanged if !connection.has_uncommitted_temp_writes() => {
                connection.handle.execute_cached("ROLLBACK")?;
                transaction.is_started = false;
            }
            Staleness::CountersChanged | Staleness::Conflict => {
                return Err(create_conflict_error());
            }
        }
        Ok(())
    }

    /// Records that the client has learned something about the schema of the open view.
    pub(super) fn observe_schema(&mut self) {
        if let (Some(transaction), Some(connection)) =
            (&mut self.session.transaction, &self.session.connection)
        {
            transaction
                .observed_schema_lsn
                .get_or_insert(connection.view.get_schema_lsn());
        }
    }

    /// Ends a transaction whose view has moved to another schema than the one that it observed.
    pub(super) fn validate_schema(&mut self) -> Result<(), SqlError> {
        if let (Some(transaction), Some(connection)) =
            (&self.session.transaction, &self.session.connection)
            && transaction
                .observed_schema_lsn
                .is_some_and(|lsn| lsn != connection.view.get_schema_lsn())
        {
            self.end_transaction();
            return Err(create_conflict_error());
        }
        Ok(())
    }
}

pub fn create_conflict_error() -> SqlError {
    let message = "could not serialize access: another transaction changed data that this one read";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint(
        "Retry the transaction, or start it with BEGIN IMMEDIATE or SELECT ... FOR UPDATE.",
    )
}
