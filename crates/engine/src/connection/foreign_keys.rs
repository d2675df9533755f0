//! Enforces foreign keys in a database that may have orphans, where SQLite's count of violations is
//! unreliable.
//!
//! There the engine discards that count after each statement, and looks up every key value that the
//! statement changed. A database whose keys are all validated runs none of this, except after `SET
//! CONSTRAINTS`, since SQLite cannot change when one key is checked.

use std::cell::OnceCell;
use std::sync::Arc;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql::ParameterSource;
use tenure_sql::schema::{ConstraintMode, KeyCheck, KeyEnd, Schema, invalidate_foreign_keys};

use super::{Connection, Plan, Progress};
use crate::locks::TableKey;
use crate::sqlite::{ChangedKeys, TransactionState, are_foreign_keys_enabled, record_keys};
use crate::task::Task;

/// What a plan needs besides SQLite's own checks.
#[derive(Default)]
pub enum KeyEnforcement {
    #[default]
    None,
    /// It writes to the tables of these keys, and some key is not validated.
    Lookup(Vec<Arc<KeyCheck>>),
    /// It runs with `foreign_keys` off, so afterwards no key counts as validated.
    Invalidation,
    /// It may rename or drop what a pending violation refers to, or add a key that is not validated.
    SchemaChange,
}

#[derive(Default)]
pub(super) struct KeyCache {
    checks: OnceCell<Vec<Arc<KeyCheck>>>,
    /// Unlike `checks`, also if every key is validated.
    all_checks: OnceCell<Vec<Arc<KeyCheck>>>,
    has_validated_key: OnceCell<bool>,
}

/// The violations of deferred keys in SQLite's open transaction. Later writes may have repaired them.
#[derive(Default)]
pub struct PendingViolations {
    changes: Vec<ChangedKeys>,
    /// The transaction's `SET CONSTRAINTS` statements.
    modes: Vec<ConstraintMode>,
    /// The lengths of `changes` and `modes` at each savepoint. Missing ones are zero.
    savepoint_lengths: Vec<(usize, usize)>,
}

impl PendingViolations {
    pub fn create_savepoint(&mut self, index: usize) {
        self.savepoint_lengths.resize(index, (0, 0));
        self.savepoint_lengths
            .push((self.changes.len(), self.modes.len()));
    }

    pub fn roll_back_to(&mut self, index: usize) {
        let (change_count, mode_count) = self
            .savepoint_lengths
            .get(index)
            .copied()
            .unwrap_or_default();
        self.changes.truncate(change_count);
        self.modes.truncate(mode_count);
    }

    fn is_deferred(&self, check: &KeyCheck) -> bool {
        let mode = self.modes.iter().rfind(|mode| mode.applies_to(check));
        mode.map_or(check.is_deferred, |mode| mode.is_deferred)
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }
}

impl Plan {
    pub fn invalidates_foreign_keys(&self) -> bool {
        matches!(self.key_enforcement, KeyEnforcement::Invalidation)
    }

    fn select_lookups(&self, checks: &[Arc<KeyCheck>]) -> Option<KeyEnforcement> {
        let checks = (checks.iter())
            .filter(|check| self.writes_to(&check.child) || self.writes_to(&check.parent));
        let checks = Vec::from_iter(checks.cloned());
        (!checks.is_empty()).then_some(KeyEnforcement::Lookup(checks))
    }

    fn writes_to(&self, end: &KeyEnd) -> bool {
        (self.table_use.written_tables).contains(&TableKey::new(end.table_name.as_bytes()))
    }
}

/// These run on a coroutine.
impl Connection {
    /// `plan` was compiled from `sql`.
    pub(super) fn choose_key_enforcement(
        &self,
        plan: &Plan,
        sql: &str,
    ) -> Result<KeyEnforcement, SqlError> {
        let changes_schema = plan.effects.changes_schema;
        if plan.is_read_only || !plan.is_row_change() && !changes_schema {
            return Ok(KeyEnforcement::None);
        }
        let enforcement = if !are_foreign_keys_enabled(self.pragmas) {
            let cell = &self.relations.keys.has_validated_key;
            (changes_schema || *self.load_once(cell, |it| it.has_validated_foreign_key())?)
                .then_some(KeyEnforcement::Invalidation)
        } else if changes_schema {
            (sql.starts_with("ALTER") || sql.starts_with("DROP"))
                .then_some(KeyEnforcement::SchemaChange)
        } else {
            plan.select_lookups(self.list_key_checks()?)
        };
        Ok(enforcement.unwrap_or_default())
    }

    /// Runs `write`, which executes `plan`. `defers_all` is the value of `PRAGMA defer_foreign_keys`.
    pub fn enforce_foreign_keys(
        &mut self,
        task: &Task,
        plan: &Plan,
        defers_all: bool,
        write: impl FnOnce(&Self) -> Result<Progress, SqlError>,
    ) -> Result<Progress, SqlError> {
        let write = |connection: &Self| {
            task.defers_foreign_keys.set(defers_all);
            let result = write(connection);
            task.defers_foreign_keys.set(false);
            result.inspect_err(|error| allow_partial_commit(task, plan, error))
        };
        let has_modes = !self.pending_violations.modes.is_empty() && !self.handle.is_autocommit();
        let lookups =
            match has_modes && plan.is_row_change() && are_foreign_keys_enabled(self.pragmas) {
                true => plan.select_lookups(self.list_all_key_checks()?),
                false => None,
            };
        match lookups.as_ref().unwrap_or(&plan.key_enforcement) {
            KeyEnforcement::None => write(self),
            KeyEnforcement::SchemaChange => self.check_schema_change().and_then(|()| write(self)),
            KeyEnforcement::Invalidation => self
                .run_atomically(|connection| (write(connection), connection.invalidate_all_keys())),
            KeyEnforcement::Lookup(checks) => {
                let (can_defer, account) =
                    (!self.handle.is_autocommit(), &task.context.memory_account);
                let create_changes =
                    |check: &Arc<KeyCheck>| ChangedKeys::new(check.clone(), account);
                let mut changes = Vec::from_iter(checks.iter().map(create_changes));
                // Deferral keeps SQLite from failing an update that leaves an orphan's key as it is. It
                // also disables `RESTRICT`.
                let defers_count = defers_all
                    || !(checks.iter())
                        .any(|it| it.has_restrict_action && plan.writes_to(&it.parent));
                // A plan that was compiled without deferral can fail at once. This expires it.
                if (checks.iter())
                    .any(|it| !it.is_deferred && self.pending_violations.is_deferred(it))
                {
                    self.handle
                        .execute_trusted("PRAGMA defer_foreign_keys = ON")?;
                }
                self.run_atomically(|connection| {
                    let handle = &connection.handle;
                    let result = (handle.set_foreign_key_deferral(defers_count))
                        .and_then(|()| record_keys(handle, &mut changes, || write(connection)));
                    let check_changes = || {
                        connection.handle.set_foreign_key_deferral(false)?;
                        if defers_all {
                            connection.handle.set_foreign_key_deferral(true)?;
                        }
                        changes.into_iter().try_for_each(|keys| {
                            let is_deferred = can_defer
                                && (defers_all
                                    || connection.pending_violations.is_deferred(&keys.check));
                            connection.check_changed_keys(keys, is_deferred)
                        })
                    };
                    (result, check_changes())
                })
            }
        }
    }

    /// Runs `SET CONSTRAINTS` in SQLite's open transaction.
    pub fn set_constraint_mode(&mut self, mode: &ConstraintMode) -> Result<(), SqlError> {
        // Lookups discard SQLite's count, which does not tell which keys are violated.
        if self.handle.has_deferred_violations() {
            let mut checks = self.list_all_key_checks()?.iter();
            if !(checks.clone()).any(|it| mode.applies_to(it) && it.is_deferred != mode.is_deferred)
            {
                return Ok(());
            } else if !mode.is_deferred && checks.all(|it| mode.applies_to(it) || !it.is_deferred) {
                let message = "FOREIGN KEY constraint failed";
                return Err(SqlError::new(SqlState::FOREIGN_KEY_VIOLATION, message));
            }
            let message = "this SET CONSTRAINTS is not supported while a deferred key is violated";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                .with_hint("Send it before the transaction's writes."));
        }
        for keys in &self.pending_violations.changes {
            if !mode.is_deferred && mode.applies_to(&keys.check) && keys.has_orphan(&self.handle)? {
                return Err(create_violation_error(&keys.check));
            }
        }
        self.pending_violations.modes.push(mode.clone());
        Ok(())
    }

    /// Fails if a deferred key is still violated. SQLite's `COMMIT` does not know of those.
    pub fn check_pending_violations(&self) -> Result<(), SqlError> {
        for keys in &self.pending_violations.changes {
            match keys.has_orphan(&self.handle) {
                Ok(true) => return Err(create_violation_error(&keys.check)),
                Ok(false) => {}
                // `check_schema_change` found it repaired before the name was changed.
                Err(error)
                    if [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_COLUMN]
                        .contains(&error.state) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn check_changed_keys(&mut self, keys: ChangedKeys, is_deferred: bool) -> Result<(), SqlError> {
        match keys.has_orphan(&self.handle)? {
            true if is_deferred => self.pending_violations.changes.push(keys),
            true => return Err(create_violation_error(&keys.check)),
            false => {}
        }
        Ok(())
    }

    fn check_schema_change(&self) -> Result<(), SqlError> {
        if self.handle.is_autocommit() {
            return Ok(());
        }
        match self.check_pending_violations() {
            Ok(())
                if self.handle.has_deferred_violations() && !self.list_key_checks()?.is_empty() => {
            }
            Err(error) if error.state == SqlState::FOREIGN_KEY_VIOLATION => {}
            result => return result,
        }
        let message = "cannot change the schema while a deferred foreign key is violated";
        Err(SqlError::new(SqlState::OBJECT_IN_USE, message).with_hint("Repair the rows first."))
    }

    /// `function` returns the results of a write and of its follow-up, whose failure undoes the write.
    /// A write that fails may keep rows, as with `OR FAIL`.
    fn run_atomically(
        &mut self,
        function: impl FnOnce(&mut Self) -> (Result<Progress, SqlError>, Result<(), SqlError>),
    ) -> Result<Progress, SqlError> {
        let rollback = match self.handle.is_autocommit() {
            true => "ROLLBACK",
            false => "ROLLBACK TO statement; RELEASE statement",
        };
        self.handle.execute_cached("SAVEPOINT statement")?;
        let (result, follow_up) = function(self);
        let end = follow_up.and_then(|()| self.handle.execute_cached("RELEASE statement"));
        if end.is_err()
            && !self.handle.is_autocommit()
            && self.handle.execute_trusted(rollback).is_err()
        {
            self.handle.execute_cached("ROLLBACK")?;
        }
        result.and_then(|progress| end.map(|()| progress))
    }

    fn invalidate_all_keys(&self) -> Result<(), SqlError> {
        ([c"main", c"temp"].into_iter())
            .filter(|schema| self.handle.get_transaction_state(schema) == TransactionState::Write)
            .try_for_each(|schema| {
                (self.handle).edit_tables(&schema.to_string_lossy(), invalidate_foreign_keys)
            })
    }

    fn list_key_checks(&self) -> Result<&Vec<Arc<KeyCheck>>, SqlError> {
        self.load_once(&self.relations.keys.checks, |it| it.list_key_checks(true))
    }

    fn list_all_key_checks(&self) -> Result<&Vec<Arc<KeyCheck>>, SqlError> {
        self.load_once(&self.relations.keys.all_checks, |it| {
            it.list_key_checks(false)
        })
    }

    fn load_once<'a, T>(
        &self,
        cell: &'a OnceCell<T>,
        load: impl FnOnce(Schema<'_>) -> Result<T, SqlError>,
    ) -> Result<&'a T, SqlError> {
        if let Some(value) = cell.get() {
            return Ok(value);
        }
        let value = load(Schema::new(&*self.handle, &self.relations.schema))?;
        Ok(cell.get_or_init(|| value))
    }
}

/// `OR FAIL` and `RAISE(FAIL)` keep the rows before `error`, which a task with a failure cannot commit.
/// After any other such error, SQLite has undone the statement.
fn allow_partial_commit(task: &Task, plan: &Plan, error: &SqlError) {
    if (error.state.as_str().starts_with("23") || error.state == SqlState::RAISE_EXCEPTION)
        && plan.translation.parameter_source != ParameterSource::CopyRows
        && let Some(other_failure) = task.take_failure().filter(|failure| failure != error)
    {
        task.report_failure(other_failure);
    }
}

fn create_violation_error(check: &KeyCheck) -> SqlError {
    let (name, table) = (&check.name, &check.child.table_name);
    let message = format!("FOREIGN KEY constraint failed: \"{name}\" of table \"{table}\"");
    SqlError::new(SqlState::FOREIGN_KEY_VIOLATION, message)
}
