//! PostgreSQL's transaction states over the writer's transactions.
//!
//! The writer's transaction starts as late as possible and is skipped where it can be: `BEGIN` goes
//! with the first statement, and a statement that is alone before its `Sync` commits by itself.

use std::mem::take;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tenure_protocol::statement::{CursorId, Execution, RowLimit, Step, TransactionMode};
use tenure_protocol::{ClusterVersion, SqlError, SqlState};
use tenure_sql_core::routines::may_call_stored_routine;
use tenure_sql_core::settings::TRANSACTION_AGE_ENTRY;
use tenure_sql_core::{
    BOUND_NAMES_DIRECTIVE, BOUND_PATH_ENTRY, CommandTag, Statement, TransactionOptions,
};

use super::Session;
use super::batch::{Response, StepOutput};
use super::prepared::LiteralContext;
use crate::wire::backend::TransactionStatus;
use crate::wire::{Interrupt, Outcome};

/// A shorter delay is like that of a network, and not worth a copy of the settings for each transaction.
const MIN_REPORTED_AGE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Transaction {
    Idle,
    /// The batch has the first statement since the last `Sync`, and no `Begin` before it yet.
    Lone {
        step_index: usize,
    },
    /// A transaction that ends at the next `Sync`, or with its `Query`.
    Implicit,
    /// A block whose `Begin` waits for its first statement.
    Declared(TransactionMode),
    Open,
    /// A block after an error. The writer has its transaction only if that has a savepoint.
    Failed,
}

impl Transaction {
    /// Returns whether the client has begun a transaction block and not ended it.
    pub fn is_block(self) -> bool {
        matches!(self, Self::Declared(_) | Self::Open | Self::Failed)
    }

    pub fn get_status(self) -> TransactionStatus {
        match self {
            Self::Failed => TransactionStatus::Failed,
            _ if self.is_block() => TransactionStatus::Open,
            _ => TransactionStatus::Idle,
        }
    }
}

impl Session {
    pub(super) fn get_literal_context(&self) -> LiteralContext {
        LiteralContext {
            can_check_expressions: self.handle.get_cluster_version() >= ClusterVersion(7),
            time_zone: self.parameters.get_time_zone(),
            transaction_number: self.transaction_number,
            transaction_time_us: self.state.transaction_time_us,
        }
    }

    pub(super) fn push_step(&mut self, mut step: Step, output: StepOutput) {
        if let Step::Execute(Execution { sql, settings, .. })
        | Step::Describe { sql, settings, .. } = &mut step
        {
            let has_bound_path = settings.get(BOUND_PATH_ENTRY).is_some();
            // The entries that the step already has take precedence.
            *settings = match self.create_settings(sql) {
                current if settings.0.is_empty() => current,
                current => settings.iter().chain(current.iter()).collect(),
            };
            if has_bound_path {
                *sql = [BOUND_NAMES_DIRECTIVE.as_bytes(), sql].concat().into();
            }
        }
        // Any later step can fail, even a `Describe`, and must then roll the statement back.
        if matches!(self.transaction, Transaction::Lone { step_index }
            if step_index < self.batch.steps.len())
        {
            self.wrap_lone_statement();
        }
        (self.batch).push_step(step, output, self.transaction.is_block());
    }

    /// Adds a step that belongs to the current transaction, and starts that if necessary.
    pub(super) fn push_transactional_step(
        &mut self,
        mut step: Step,
        output: StepOutput,
        can_write: bool,
    ) {
        if !self.open_cursors.is_empty() {
            self.invalidate_cursors_with_other_settings();
        }
        if can_write {
            self.open_bound_queries();
        }
        match self.transaction {
            Transaction::Idle if self.parameters.is_read_only_by_default() => {
                self.begin_implicit_transaction(TransactionMode::ReadOnly);
            }
            Transaction::Idle => {
                self.is_transaction_read_only = false;
                let step_index = self.batch.steps.len();
                self.transaction = Transaction::Lone { step_index };
            }
            Transaction::Declared(mode) => {
                self.send_begin(mode);
                self.add_transaction_age(&mut step);
            }
            _ => {}
        }
        if !self.has_write
            && (can_write || matches!(&step, Step::Execute(it) if may_call_stored_routine(&it.sql)))
        {
            self.has_write = true;
            self.first_write_settings = self.parameters.get_settings().clone();
        }
        self.push_step(step, output);
    }

    /// Keeps a lone statement from committing by itself, because more may follow before the `Sync`.
    pub(super) fn wrap_lone_statement(&mut self) {
        if let Transaction::Lone { step_index } = self.transaction {
            (self.batch).insert_step(step_index, Step::Begin(TransactionMode::Deferred));
            self.transaction = Transaction::Implicit;
        }
    }

    pub(super) fn end_implicit_transaction(&mut self, output: StepOutput) {
        if !self.transaction.is_block() {
            self.push_commit(output);
        }
    }

    pub(super) fn check_not_failed(&self) -> Outcome {
        match self.transaction {
            Transaction::Failed => Err(Interrupt::create_error(
                SqlState::IN_FAILED_SQL_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block",
            )),
            _ => Ok(()),
        }
    }

    /// Refuses, in a failed block, every statement that does not end it or return to a savepoint.
    pub(super) fn check_allowed(&self, statement: &Statement) -> Outcome {
        match statement {
            Statement::Empty
            | Statement::Commit { .. }
            | Statement::Rollback { .. }
            | Statement::RollbackToSavepoint(_) => Ok(()),
            _ => self.check_not_failed(),
        }
    }

    pub(super) fn is_read_only(&self) -> bool {
        match self.transaction {
            Transaction::Idle => self.parameters.is_read_only_by_default(),
            _ => self.is_transaction_read_only,
        }
    }

    pub(super) async fn begin_block(&mut self, options: TransactionOptions) -> Outcome {
        self.handle.set_lease_retained(true);
        if self.transaction == Transaction::Idle && self.handle.is_lease_released() {
            Box::pin(self.reacquire_lease()).await?;
        }
        self.wrap_lone_statement();
        self.set_isolation(options).await?;
        match self.transaction {
            Transaction::Idle => {
                self.block_started_at = Some(Instant::now());
                self.declare_block(options);
            }
            // As in PostgreSQL, the block takes over the statements since the last `Sync`.
            Transaction::Implicit => {
                self.set_access_mode(options)?;
                self.transaction = Transaction::Open;
            }
            _ => {
                let message = "there is already a transaction in progress";
                self.push_warning(SqlState::ACTIVE_SQL_TRANSACTION, message);
                self.set_access_mode(options)?;
            }
        }
        Ok(())
    }

    pub(super) async fn set_transaction_options(&mut self, options: TransactionOptions) -> Outcome {
        self.set_isolation(options).await?;
        self.set_access_mode(options)
    }

    fn set_access_mode(&mut self, options: TransactionOptions) -> Outcome {
        match self.transaction {
            // As in PostgreSQL, the options apply to any statements that follow before the `Sync`.
            Transaction::Idle => {
                self.warn_outside_block("SET TRANSACTION");
                self.begin_implicit_transaction(options.to_mode(self.is_read_only()));
            }
            Transaction::Declared(_) => self.declare_block(options),
            _ if options
                .is_read_only
                .is_none_or(|it| it == self.is_read_only()) => {}
            _ => {
                return Err(Interrupt::create_error(
                    SqlState::ACTIVE_SQL_TRANSACTION,
                    "transaction read-write mode must be set before any query",
                ));
            }
        }
        Ok(())
    }

    /// Runs `COMMIT` or `ROLLBACK`, and returns the tag that says which of them took place.
    pub(super) async fn end_block(
        &mut self,
        is_commit: bool,
        is_chained: bool,
    ) -> Outcome<CommandTag> {
        if is_commit && self.transaction == Transaction::Failed && self.transaction_loss.is_some() {
            // Its `Commit` step fails.
            self.transaction = Transaction::Open;
        }
        let is_commit = is_commit && self.transaction != Transaction::Failed;
        let options = TransactionOptions {
            isolation: self.get_isolation().transaction,
            is_read_only: Some(self.is_read_only()),
            is_immediate: false,
        };
        if is_chained {
            self.check_in_block("AND CHAIN")?;
        } else if !self.transaction.is_block() {
            let message = "there is no transaction in progress";
            self.push_warning(SqlState::NO_ACTIVE_SQL_TRANSACTION, message);
        }
        if is_commit {
            self.push_commit(StepOutput::Discard);
            if self.parameters.has_uncommitted_changes()
                || self.transaction_isolation.is_some()
                || self.transaction_timer.is_some()
            {
                self.run_batch().await?;
                self.transaction_isolation = None;
                self.parameters.commit_changes();
            }
        } else {
            self.run_batch().await?;
            self.roll_back_transaction().await?;
        }
        self.drop_portals();
        self.transaction_timer = None;
        if is_chained {
            self.begin_block(options).await?;
        }
        Ok(CommandTag(if is_commit { "COMMIT" } else { "ROLLBACK" }))
    }

    /// Runs a `Savepoint`, `ReleaseSavepoint` or `RollbackToSavepoint` step.
    pub(super) async fn run_savepoint_step(&mut self, step: Step) -> Outcome {
        self.check_in_block("a savepoint")?;
        if matches!(step, Step::Savepoint(_)) {
            self.savepoints.reserve_memory(self.batch.steps.len() + 1)?;
        }
        if self.transaction == Transaction::Failed {
            if self.state.transaction.is_none() && self.transaction_loss.is_none() {
                return Err(Interrupt::create_error(
                    SqlState::INVALID_SAVEPOINT_SPECIFICATION,
                    "the savepoint does not exist; the whole transaction has been rolled back",
                ));
            }
            self.transaction = Transaction::Open;
        }
        let parameter_step = (self.parameters.has_uncommitted_changes()).then(|| step.clone());
        let portal_step = self.is_tracking_savepoints().then(|| step.clone());
        self.push_transactional_step(step.clone(), StepOutput::Bookkeeping(step.into()), false);
        if let Some(step) = portal_step {
            self.run_batch().await?;
            self.apply_savepoint_step_to_portals(&step);
        }
        if let Some(step) = parameter_step {
            self.run_batch().await?;
            self.parameters.apply_savepoint_step(step);
        }
        Ok(())
    }

    /// Handles an error that has been reported. The batch is empty.
    pub(super) async fn abort_transaction(&mut self, state: SqlState) -> Outcome {
        if !self.transaction.is_block() {
            return self.roll_back_transaction().await;
        }
        // A cancel or a timeout must not wait for a writer.
        if state != SqlState::QUERY_CANCELED
            && self.state.transaction.is_some()
            && self.transaction != Transaction::Failed
        {
            // The error is the gateway's own. A step that fails makes the writer release the locks since
            // the last savepoint, or else all of them.
            let limit = RowLimit {
                cursor: CursorId::UNUSED,
                row_count: 0,
            };
            self.push_step(Step::Fetch(limit), StepOutput::Discard);
            match self.run_batch().await {
                Ok(()) | Err(Interrupt::Error(_)) => {}
                Err(interrupt) => return Err(interrupt),
            }
        }
        self.transaction = Transaction::Failed;
        self.parameters.roll_back_innermost_changes();
        self.drop_unconfirmed_portals();
        Ok(())
    }

    async fn roll_back_transaction(&mut self) -> Outcome {
        self.transaction = Transaction::Idle;
        self.transaction_number = self.transaction_number.wrapping_add(1);
        self.has_write = false;
        self.transaction_isolation = None;
        self.transaction_loss = None;
        self.savepoints.clear();
        self.parameters.roll_back_changes();
        self.portals.retain(|_, portal| !portal.is_uncommitted);
        self.drop_portals();
        if self.state.transaction.is_some() {
            self.push_step(Step::Rollback, StepOutput::Discard);
            match self.run_batch().await {
                // A transaction that was lost with its writer is rolled back as well.
                Ok(()) | Err(Interrupt::Error(_)) => self.state.transaction = None,
                Err(interrupt) => return Err(interrupt),
            }
        }
        Ok(())
    }

    /// Warns about a statement whose effect ends at once, because no transaction contains it.
    pub(super) fn warn_outside_block(&mut self, subject: &str) {
        if !self.is_running_script
            && let Err(Interrupt::Error(warning)) = self.check_in_block(subject)
        {
            self.batch.push_response(Response::Warning(warning.into()));
        }
    }

    fn begin_implicit_transaction(&mut self, mode: TransactionMode) {
        self.push_step(Step::Begin(mode), StepOutput::Discard);
        self.transaction = Transaction::Implicit;
        self.is_transaction_read_only = mode == TransactionMode::ReadOnly;
    }

    fn declare_block(&mut self, options: TransactionOptions) {
        let mode = options.to_mode(self.is_read_only());
        self.is_transaction_read_only = mode == TransactionMode::ReadOnly;
        match mode {
            TransactionMode::Immediate => self.send_begin(mode),
            _ => self.transaction = Transaction::Declared(mode),
        }
    }

    /// Lets `now()` date from the client's `BEGIN`, by the writer's clock. `step` is the first of its block.
    fn add_transaction_age(&mut self, step: &mut Step) {
        let age = self.block_started_at.take().map(|it| it.elapsed());
        if let Some(age) = age.filter(|it| *it >= MIN_REPORTED_AGE)
            && let Step::Execute(Execution { settings, .. }) | Step::Describe { settings, .. } =
                step
        {
            let age_us = age.as_micros().to_string();
            *settings = settings
                .iter()
                .chain([(TRANSACTION_AGE_ENTRY, &*age_us)])
                .collect();
        }
    }

    fn send_begin(&mut self, mode: TransactionMode) {
        self.transaction = Transaction::Open;
        self.push_step(Step::Begin(mode), StepOutput::Discard);
    }

    fn push_commit(&mut self, output: StepOutput) {
        let previous = std::mem::replace(&mut self.transaction, Transaction::Idle);
        self.transaction_number = self.transaction_number.wrapping_add(1);
        if matches!(previous, Transaction::Declared(_)) && self.batch.steps.is_empty() {
            // An empty block commits even without a lease. Any step is that of an earlier block, which must still fail.
            self.transaction_loss = None;
        }
        if matches!(previous, Transaction::Implicit | Transaction::Open) {
            // Deferred triggers need the current settings, which `Step::Commit` lacks. Each change reallocates them.
            if self.has_write
                && self.first_write_settings.0.as_ptr() != self.parameters.get_settings().0.as_ptr()
                && !self.is_transaction_read_only
            {
                let execution = Execution::new("SET CONSTRAINTS ALL IMMEDIATE".into());
                let output = match output {
                    StepOutput::ImplicitCommit => StepOutput::ImplicitCommit,
                    _ => StepOutput::Discard,
                };
                self.push_step(Step::Execute(execution), output);
            }
            self.push_step(Step::Commit, output);
        }
        self.batch.may_commit |= take(&mut self.has_write);
    }

    pub(super) fn check_in_block(&self, subject: &str) -> Outcome {
        if self.transaction.is_block() {
            return Ok(());
        }
        let message = format!("{subject} can only be used in transaction blocks");
        Err(Interrupt::create_error(
            SqlState::NO_ACTIVE_SQL_TRANSACTION,
            message,
        ))
    }

    pub(super) fn push_warning(&mut self, state: SqlState, message: &str) {
        let warning = Box::new(SqlError::new(state, message));
        self.batch.push_response(Response::Warning(warning));
    }
}
