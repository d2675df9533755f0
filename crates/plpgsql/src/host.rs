//! What the interpreter needs from the engine.

use std::rc::Rc;

use tenure_protocol::SqlError;
use tenure_protocol::statement::{CursorId, NoticeLevel, Settings};
use tenure_sql::routines::{FetchedCalls, RowSet};
use tenure_sql::schema::Schema;
use tenure_sql::{Environment, SearchPath, Translation, Value};

use crate::{CallingRoutine, RoutineCache};

#[derive(Clone, Copy)]
pub struct RunOptions {
    /// A query stops after this many rows. A write always runs to its end.
    pub max_row_count: u64,
    /// A query also stops once the rows that it keeps exceed this many bytes.
    pub max_size: usize,
    pub keeps_rows: bool,
    /// The routine is not volatile, so the statement sees only what its caller's statement does.
    pub uses_outer_snapshot: bool,
    /// The routine passes each row to [`Host::lock_cursor_row`] before it uses it.
    pub opens_cursor: bool,
}

#[derive(Default)]
pub struct StatementResult {
    pub rows: RowSet,
    /// The rows that a write has changed, or that a query has produced.
    pub row_count: u64,
    /// With [`RunOptions::opens_cursor`], how many rows PostgreSQL would have fetched by the last write of the query.
    pub required_count: u64,
}

/// The plans with which a cursor makes the calls of its query at each fetch.
pub struct DividedQuery<P> {
    pub calls: FetchedCalls,
    pub input: P,
    pub output: Rc<P>,
}

pub struct FailedStatement {
    pub error: SqlError,
    /// What it has produced before `error`.
    pub rows: RowSet,
    /// It may have left writes that only the rollback of a block undoes.
    pub may_have_written: bool,
}

impl From<SqlError> for FailedStatement {
    fn from(error: SqlError) -> Self {
        Self {
            error,
            rows: RowSet::default(),
            may_have_written: false,
        }
    }
}

/// Runs statements inside the client's statement.
pub trait Host {
    type Plan;
    type Subtransaction;
    type CursorLocks;

    fn get_environment(&self) -> &'static dyn Environment;

    /// The host empties it when the schema changes.
    fn get_cache(&mut self) -> &mut RoutineCache<Self::Plan>;

    /// The result changes with the schema. A plan is valid only until then.
    fn get_schema_version(&self) -> u64;

    fn get_search_path(&self) -> &SearchPath;

    /// `function` may take milliseconds and megabytes of stack.
    fn read_schema<T>(
        &self,
        function: impl FnOnce(Schema<'_>) -> Result<T, SqlError>,
    ) -> Result<T, SqlError>;

    /// Runs `convert`, which may evaluate a domain's check that calls a routine.
    fn run_conversion<T>(&mut self, convert: impl FnOnce() -> T) -> T;

    fn prepare_plan(&mut self, translation: Translation) -> Result<Self::Plan, SqlError>;

    fn divide_plan(
        &mut self,
        plan: &Self::Plan,
    ) -> Result<Option<DividedQuery<Self::Plan>>, SqlError>;

    /// Compiles a [`DividedQuery::output`] again, after a schema change.
    fn recompile_plan(&mut self, plan: &Self::Plan) -> Result<Self::Plan, SqlError>;

    /// `inputs` are the parameters, and the rows for [`DividedQuery::output`].
    fn run_plan(
        &mut self,
        plan: &Self::Plan,
        inputs: (&[Value<'_>], Option<RowSet>),
        options: RunOptions,
    ) -> Result<StatementResult, FailedStatement>;

    /// Follows a run with [`RunOptions::opens_cursor`]. Returns `None` if its query has no locking clause.
    fn take_cursor_locks(&mut self) -> Option<Self::CursorLocks>;

    /// Locks the row at `index` of a cursor's result. Returns false if the cursor must omit it.
    fn lock_cursor_row(
        &mut self,
        locks: &Self::CursorLocks,
        index: usize,
    ) -> Result<bool, SqlError>;

    /// Makes the client's statement fail unless the returned cursor requests [`StatementResult::required_count`] rows.
    fn add_unfetched_writes(&mut self, required_count: u64) -> CursorId;

    fn record_fetch(&mut self, cursor: CursorId, requested_count: u64);

    fn begin_subtransaction(&mut self) -> Result<Self::Subtransaction, SqlError>;

    fn commit_subtransaction(
        &mut self,
        subtransaction: Self::Subtransaction,
    ) -> Result<(), SqlError>;

    /// Returns the cause of `error`, and fails instead if the routine must not go on.
    fn roll_back_subtransaction(
        &mut self,
        subtransaction: Self::Subtransaction,
        error: SqlError,
    ) -> Result<SqlError, SqlError>;

    /// Returns whether the client's statement can write, and its transaction does not end with it.
    fn is_in_transaction_block(&self) -> bool;

    /// Only the interpreter changes the list.
    fn get_calling_routines(&mut self) -> &mut Vec<CallingRoutine>;

    /// `settings` apply until the matching [`Self::pop_settings`].
    fn push_settings(&mut self, settings: Settings);

    fn pop_settings(&mut self);

    fn send_notice(&mut self, level: NoticeLevel, notice: SqlError);
}
