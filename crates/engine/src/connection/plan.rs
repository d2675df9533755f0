//! A client's statement, translated and compiled, and the cache that keeps it.

use std::cell::{Cell, OnceCell, RefCell};
use std::hash::BuildHasher;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use hashlink::LinkedHashMap;
use hashlink::linked_hash_map::RawEntryMut;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tenure_protocol::statement::{Column, TypeOid, checksum_names};
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::memory::ProgramCharge;
use tenure_sql::routines::{RowSet, Step};
use tenure_sql::schema::{Namespace, Schema};
use tenure_sql::sequence_calls::TARGET_LOOKUP;
use tenure_sql::{
    ParameterSource, SearchPath, Translation, checksum_modifiers, format_with_initial_rowid, oid,
};
use tenure_transaction::TreeId;

use super::variants::Variant;
use super::{Connection, DispatchPlan, PlanDescriptor};
use crate::sqlite::{
    Effects, Explanation, ProgramUse, SCHEMA_TREE, STATISTICS_PREFIX, Statement, TableUse,
    VIEW_AND_TRIGGER_TREE,
};
use crate::statistics::{
    EstimateSource, Estimator, Parameters, PlanBasis, SensitiveQuestion, UnknownParameters,
};
use crate::task::{Placement, with_current_task};

/// A statement that is described without parameter types takes two entries.
const MAX_CACHED_PLAN_COUNT: usize = 4096;
const MAX_CACHED_SQL_SIZE: usize = 1 << 20;
/// A short query of a large view compiles to hundreds of kilobytes, so the limits above do not bound this.
const MAX_CACHED_PROGRAM_SIZE: usize = 64 << 20;
/// The limit on those programs while the database or the node has no spare memory, or its plans exceed their allowance.
const LOW_MEMORY_PROGRAM_SIZE: usize = 1 << 20;
pub(super) const PLANS_PER_DROP: usize = 32;

/// A statement as its client sent it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HotStatement {
    pub sql: Bytes,
    pub parameter_types: Vec<TypeOid>,
}

pub struct Plan {
    pub translation: Rc<Translation>,
    /// `None` if there is nothing to run, or a script whose statements are compiled one at a time.
    pub(super) statement: Option<RefCell<Statement>>,
    /// One for each of [`Translation::get_steps`].
    pub steps: Vec<Rc<Plan>>,
    /// The plans of [`Translation::fetched_calls`], from its first cursor on.
    pub(super) fetch_plans: [OnceCell<Rc<Plan>>; 2],
    /// The bytes of `statement` after its compilation.
    program_charge: Option<ProgramCharge>,
    /// A column of unknown type is described as text, which can represent any value.
    pub columns: Rc<[Column]>,
    pub(super) untyped_column_indexes: Vec<usize>,
    /// The [`checksum_names`] and both [`checksum_modifiers`] of `columns`.
    pub(super) column_checksums: [u32; 3],
    pub effects: Effects,
    pub(super) descriptor: OnceCell<PlanDescriptor>,
    pub(super) program_use: ProgramUse,
    pub table_use: Rc<TableUse>,
    pub is_read_only: bool,
    pub needs_write_lock: bool,
    /// How many more executions must not join a batch.
    pub batch_exclusion_count: Cell<u8>,
    /// Where its last execution should have run.
    pub placement: Cell<Placement>,
    /// Equal for the plans of one statement on all connections.
    pub statement_hash: u64,
    shared_translation: OnceCell<Arc<Translation>>,
    pub(super) dispatch_plan: OnceCell<Option<Rc<DispatchPlan>>>,
    /// `None` if its plan depends on no estimate.
    pub(super) basis: Option<Box<PlanBasis>>,
    pub(super) variants: RefCell<Vec<Variant>>,
    pub(super) is_running: Cell<bool>,
    pub(super) rows_before_error: Cell<RowSet>,
}

impl Plan {
    /// Compiles `sql`, which is one of the statements of `translation`.
    pub(super) fn compile(
        connection: &Connection,
        translation: Rc<Translation>,
        sql: Option<&str>,
    ) -> Result<Self, SqlError> {
        let plan =
            Self::compile_unchecked(connection, translation, sql, (&UnknownParameters, &[]))?;
        connection.check_not_importing(&plan)?;
        let schema = Schema::new(connection, &connection.relations.schema);
        (plan.table_use.nested_names.iter())
            .try_for_each(|name| schema.check_stored_query(name))?;
        if !plan.effects.changes_schema {
            (plan.table_use.read_main_tables.iter())
                .try_for_each(|name| schema.check_populated(name))?;
        }
        if !plan.translation.is_definition {
            if plan.has_nested_statements() || sql.is_some_and(|it| it.contains(TARGET_LOOKUP)) {
                schema.request_sequence_migrations()?;
            }
            for (is_temp, table) in &plan.table_use.inserted_tables {
                let namespace = if *is_temp {
                    Namespace::Temp
                } else {
                    Namespace::Main
                };
                connection.handle.load_serial_key(namespace, table)?;
            }
        }
        Ok(plan)
    }

    /// Does not check for views and triggers that an earlier release has stored. The planner estimates for the values of `parameters`,
    /// and may assume what `checked_questions` say of them.
    pub(super) fn compile_unchecked(
        connection: &Connection,
        translation: Rc<Translation>,
        sql: Option<&str>,
        (parameters, checked_questions): (&dyn Parameters, &[SensitiveQuestion]),
    ) -> Result<Self, SqlError> {
        let handle = &connection.handle;
        let context = with_current_task(|task| task.context.clone());
        let estimator = Estimator::new(match (&translation.estimates, &context) {
            (None, Some(context)) => {
                EstimateSource::Statistics(&context.statistics, parameters, checked_questions)
            }
            (estimates, _) => EstimateSource::Recorded(estimates.clone().unwrap_or_default()),
        });
        let has_volatile_call =
            (translation.nested_use.as_ref()).is_some_and(|it| it.has_volatile_call);
        let explanation = translation.explain.map(Explanation::new);
        let prepare_statement = |sql: &str| {
            let prepare = || handle.prepare_client_statement(sql, has_volatile_call);
            handle.with_estimator(&estimator, || match &explanation {
                Some(explanation) => explanation.record_compilation(handle, prepare),
                None => prepare(),
            })
        };
        let (mut statement, mut effects) = match sql {
            Some(sql) => prepare_statement(sql)?,
            None => Default::default(),
        };
        if effects.reads_rowid
            && let Some(sql) = sql.and_then(format_with_initial_rowid)
        {
            (statement, _) = prepare_statement(&sql)?;
        }
        let basis = estimator.finish().map(Box::new);
        if let Some((statement, basis)) = statement.as_mut().zip(basis.as_ref()) {
            statement.keep_estimates(basis.estimates.clone());
        }
        let table_use = Rc::new(handle.take_table_use());
        if let Some((statement, explanation)) = statement.as_mut().zip(explanation) {
            connection
                .find_explained_names(&mut explanation.recorder.borrow_mut(), &translation)?;
            statement.set_explanation(explanation);
        }
        let mut program_use =
            (statement.as_ref()).map_or_else(ProgramUse::default, Statement::find_program_use);
        if statement.as_ref().is_some_and(Statement::is_explain) {
            (effects, program_use) = Default::default();
        }
        // That setting belongs to the transaction, and not to the connection.
        if effects.has_pragma
            && (statement.as_ref())
                .is_some_and(|it| it.list_column_names() == ["defer_foreign_keys"])
            && with_current_task(|task| task.environment.defers_foreign_keys.get()) == Some(true)
        {
            (statement, _) =
                handle.prepare_client_statement("SELECT 1 AS defer_foreign_keys", false)?;
        }
        let sqlite_columns = statement
            .as_ref()
            .map(Statement::list_column_names)
            .unwrap_or_default();
        // The authorizer must allow it, because full-text search uses it.
        if effects.has_pragma && sqlite_columns == ["data_version"] {
            let message = "PRAGMA data_version is not allowed, because sessions share connections";
            return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
        }
        let mut columns = translation.describe_columns(&sqlite_columns);
        let mut untyped_column_indexes = Vec::new();
        for (index, column) in columns.iter_mut().enumerate() {
            if column.type_oid == TypeOid::UNSPECIFIED {
                column.type_oid = oid::TEXT;
                untyped_column_indexes.push(index);
            }
        }
        let is_read_only = statement.as_ref().is_none_or(Statement::is_read_only);
        let compile_step = |step: &Step| {
            connection
                .compile_translation(step.translation.clone().into())
                .map(Rc::new)
        };
        let steps: Vec<_> = translation
            .get_steps()
            .iter()
            .map(compile_step)
            .collect::<Result<_, _>>()?;
        Ok(Self {
            needs_write_lock: translation.needs_write_lock
                || steps.iter().any(|it| it.needs_write_lock)
                || (!is_read_only && effects.writes_main_database),
            translation,
            program_charge: statement.as_ref().and_then(|statement| {
                let size = statement.measure_memory();
                with_current_task(|task| ProgramCharge::new(&task.context.memory_account, size))
            }),
            statement: statement.map(RefCell::new),
            steps,
            fetch_plans: Default::default(),
            column_checksums: [
                checksum_names(&columns),
                checksum_modifiers(&columns, false),
                checksum_modifiers(&columns, true),
            ],
            columns: columns.into(),
            untyped_column_indexes,
            effects,
            descriptor: OnceCell::new(),
            program_use,
            table_use,
            is_read_only,
            batch_exclusion_count: Cell::new(0),
            placement: Cell::default(),
            statement_hash: FxBuildHasher.hash_one(sql),
            shared_translation: OnceCell::new(),
            dispatch_plan: OnceCell::new(),
            basis,
            variants: RefCell::default(),
            is_running: Cell::new(false),
            rows_before_error: Cell::default(),
        })
    }

    /// Returns whether it is a query whose result the pages of its snapshot can determine.
    pub fn can_run_on_worker(&self) -> bool {
        self.is_read_only
            && self.is_plain_statement()
            && self.translation.locks.clauses.is_empty()
            && !self.effects.reads_pragma_table
            && !self.effects.reads_sequence_table
    }

    /// Returns whether it may produce its rows in parts, and run again.
    pub fn is_streamable_query(&self) -> bool {
        self.is_read_only
            && !self.is_script()
            && !self.effects.uses_sequence
            && !self.effects.sends_notification
            && !self.may_have_nested_write()
    }

    /// The result compiles to the same plan on any connection with the same schema.
    pub fn share_translation(&self) -> Arc<Translation> {
        let estimates = || Some(self.get_estimates().cloned().unwrap_or_default());
        let copy_translation = || Arc::new(self.copy_translation(estimates()));
        self.shared_translation
            .get_or_init(copy_translation)
            .clone()
    }

    /// Returns the tree that stands for the definitions on which its result can depend, beyond those of the
    /// tables that it reads.
    pub fn find_definition_tree(&self) -> Option<TreeId> {
        let shows_schema = self.effects.has_pragma
            || self.effects.reads_pragma_table
            || self.translation.is_definition
            || self.uses_routine();
        match shows_schema {
            true => Some(SCHEMA_TREE),
            false => (!self.table_use.nested_names.is_empty()).then_some(VIEW_AND_TRIGGER_TREE),
        }
    }

    /// It is the only write for which the authorizer reports no action.
    pub fn is_vacuum(&self) -> bool {
        let Effects {
            writes_rows,
            changes_schema,
            has_pragma,
            ..
        } = self.effects;
        !(self.is_read_only || writes_rows || changes_schema || has_pragma)
    }

    /// Returns whether it is known to make changes that no write buffer can hold.
    pub fn writes_pages(&self) -> bool {
        self.is_vacuum()
            || self.changes_statistics()
            || !self.is_read_only && self.needs_write_lock && self.effects.changes_schema
            || self.can_redefine_sequences() && self.needs_write_lock
    }

    pub fn can_redefine_sequences(&self) -> bool {
        self.translation.is_definition || self.effects.writes_sequence_table
    }

    /// Returns whether it can give a row of the main database a value of a sequence.
    pub fn may_generate_ids(&self) -> bool {
        self.effects.inserts_rows
            || self.effects.writes_main_database && self.effects.uses_sequence
            || self.steps.iter().any(|it| it.may_generate_ids())
    }

    /// Returns whether it writes or drops a table from which connections load the planner's statistics.
    pub fn changes_statistics(&self) -> bool {
        let translation = &self.translation;
        let is_drop = |sql: &String| sql.starts_with("DROP ") && sql.contains(STATISTICS_PREFIX);
        matches!(&translation.written_table, Some((Namespace::Main, name)) if name.starts_with(STATISTICS_PREFIX))
            || self.effects.has_statistics_trigger
            || self.steps.iter().any(|it| it.changes_statistics())
            || translation.is_definition && translation.statements.iter().any(is_drop)
    }

    pub fn is_script(&self) -> bool {
        self.translation.statements.len() > 1
    }

    /// Returns whether this is an `INSERT`, `UPDATE` or `DELETE`.
    pub fn is_row_change(&self) -> bool {
        !self.is_read_only && self.effects.writes_rows && !self.effects.changes_schema
    }

    /// Returns whether its whole execution is one run of its SQLite statement. That excludes DDL, `COPY`,
    /// PRAGMAs and explicit locks.
    pub fn is_plain_statement(&self) -> bool {
        self.statement.is_some()
            && self.translation.parameter_source != ParameterSource::CopyRows
            && !self.translation.needs_write_lock
            && self.translation.advisory_call.is_none()
            && self.translation.locks.tables.is_none()
            && !self.can_redefine_sequences()
            && !self.changes_statistics()
            && !self.effects.uses_sequence
            && !self.effects.sends_notification
            && !self.has_nested_statements()
            && !self.effects.has_pragma
            && (self.is_read_only || self.is_row_change() && self.effects.writes_main_database)
    }

    /// SQLite computes the result of many PRAGMAs when it compiles them, and translation converts the
    /// literals of a definition with the session's time zone and clock.
    pub(super) fn is_reusable(&self) -> bool {
        !self.effects.has_pragma
            && !self.effects.checks_integrity
            && !self.effects.changes_schema
            && !self.translation.is_definition
            && !self.is_running.get()
            && !self.is_outdated()
    }
}

pub(super) trait ProgramSize {
    /// Returns the charge of the SQLite program that this value keeps alive. The result must not change.
    fn get_program_charge(&self) -> Option<&ProgramCharge>;

    fn get_program_size(&self) -> usize {
        self.get_program_charge().map_or(0, |charge| charge.size)
    }
}

impl ProgramSize for Rc<Plan> {
    fn get_program_charge(&self) -> Option<&ProgramCharge> {
        self.program_charge.as_ref()
    }
}

impl ProgramSize for Rc<Translation> {
    fn get_program_charge(&self) -> Option<&ProgramCharge> {
        None
    }
}

/// Keeps a value for each recently used statement.
pub(super) struct StatementCache<T> {
    /// From least to most recently used.
    entries: LinkedHashMap<(HotStatement, SearchPath), T>,
    sql_size: usize,
    /// A program counts once for each entry that shares it.
    program_size: usize,
}

impl<T> Default for StatementCache<T> {
    fn default() -> Self {
        Self {
            entries: LinkedHashMap::default(),
            sql_size: 0,
            program_size: 0,
        }
    }
}

impl<T: ProgramSize> StatementCache<T> {
    pub fn get(
        &mut self,
        sql: &[u8],
        parameter_types: &[TypeOid],
        search_path: &SearchPath,
    ) -> Option<&T> {
        // This tuple hashes like a key, and needs no allocation.
        let hash = self
            .entries
            .hasher()
            .hash_one((sql, parameter_types, search_path));
        let is_match = |(key, path): &(HotStatement, SearchPath)| {
            key.sql == sql && path == search_path && key.parameter_types == parameter_types
        };
        let RawEntryMut::Occupied(mut entry) =
            self.entries.raw_entry_mut().from_hash(hash, is_match)
        else {
            return None;
        };
        entry.to_back();
        Some(entry.into_mut())
    }

    pub fn insert(
        &mut self,
        sql: &[u8],
        parameter_types: &[TypeOid],
        search_path: &SearchPath,
        value: T,
    ) {
        if sql.len() > MAX_CACHED_SQL_SIZE / 16 {
            return;
        }
        // The copy keeps the cache from holding on to a whole network buffer.
        let key = HotStatement {
            sql: Bytes::copy_from_slice(sql),
            parameter_types: parameter_types.to_vec(),
        };
        self.program_size += value.get_program_size();
        match self.entries.insert((key, search_path.clone()), value) {
            Some(old_value) => self.program_size -= old_value.get_program_size(),
            None => self.sql_size += sql.len(),
        }
        while self.entries.len() > MAX_CACHED_PLAN_COUNT || self.sql_size > MAX_CACHED_SQL_SIZE {
            self.remove_oldest(1);
        }
    }

    /// Removes up to `PLANS_PER_DROP` statements while the programs exceed their size limit. The most
    /// recently used statement stays. Returns whether it removed any.
    pub fn evict_excess_programs(&mut self, has_spare_memory: bool) -> bool {
        if self.program_size <= LOW_MEMORY_PROGRAM_SIZE {
            return false;
        }
        let charge = self.entries.values().find_map(T::get_program_charge);
        let is_allowance_exceeded = charge.is_some_and(ProgramCharge::is_allowance_exceeded);
        let max_size = match has_spare_memory && !is_allowance_exceeded {
            true => MAX_CACHED_PROGRAM_SIZE,
            false => LOW_MEMORY_PROGRAM_SIZE,
        };
        let old_count = self.entries.len();
        let min_count = old_count.saturating_sub(PLANS_PER_DROP).max(1);
        while self.program_size > max_size && self.entries.len() > min_count {
            self.remove_oldest(1);
        }
        self.entries.len() < old_count
    }

    /// Removes up to `max_count` statements. Returns false if there were none.
    pub fn remove_oldest(&mut self, max_count: usize) -> bool {
        let had_statements = !self.entries.is_empty();
        for ((key, _), value) in std::iter::from_fn(|| self.entries.pop_front()).take(max_count) {
            self.program_size -= value.get_program_size();
            self.sql_size -= key.sql.len();
        }
        had_statements
    }

    pub fn count_statements(&self) -> usize {
        self.entries.len()
    }

    /// Omits those with another `search_path` than the default.
    pub fn iter_hot_statements(&self) -> impl Iterator<Item = &HotStatement> {
        (self.entries.keys().rev())
            .filter_map(|(statement, path)| (*path == SearchPath::DEFAULT).then_some(statement))
    }
}
