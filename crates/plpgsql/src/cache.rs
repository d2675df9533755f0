//! The programs of one connection, with the plans of their statements.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use hashlink::LinkedHashMap;
use tenure_protocol::SqlError;
use tenure_protocol::statement::TypeOid;
use tenure_sql::routines::{MemoryReservation, NestedStatement, RowShape, StoredRoutine};
use tenure_sql::{Environment, SearchPath, Type};

use crate::DividedQuery;
use crate::program::Program;

/// The limit on the expressions and statements of all cached routines.
const MAX_CACHED_SQL_COUNT: usize = 4096;
/// The limit on their [`CompiledProgram::size`].
const MAX_CACHED_SIZE: usize = 4 << 20;

pub struct PreparedSql<P> {
    /// `None` if the statement has no effect in Tenure.
    pub plan: Option<P>,
    /// Only the query of a cursor or a loop can have this.
    pub divided: Option<Box<DividedQuery<P>>>,
    pub statement: NestedStatement,
    pub text: Rc<str>,
    pub schema_version: u64,
    pub search_path: SearchPath,
    pub has_ascii_collation: bool,
}

pub struct CompiledProgram<P> {
    pub routine: Arc<StoredRoutine>,
    pub program: Program,
    /// By [`Sql::index`](crate::program::Sql::index). A text has one plan for each combination of its variables' types.
    pub plans: Vec<RefCell<Vec<Rc<PreparedSql<P>>>>>,
    /// The type that each variable declares, with the schema version in which its name was resolved.
    pub declared_types: Vec<Cell<Option<(u64, VariableType)>>>,
    /// `None` unless the result is composite.
    pub result_shape: OnceCell<Option<Arc<RowShape>>>,
    /// The bytes of `program` and of the routine's body.
    size: usize,
    _reservation: MemoryReservation,
}

impl<P> CompiledProgram<P> {
    pub fn new(
        routine: Arc<StoredRoutine>,
        program: Program,
        program_size: usize,
        environment: &dyn Environment,
    ) -> Result<Self, SqlError> {
        let size = program_size + routine.definition.body.len();
        Ok(Self {
            size,
            _reservation: environment.reserve_memory(size)?,
            plans: (0..program.sql_count).map(|_| RefCell::default()).collect(),
            declared_types: vec![Cell::new(None); program.variables.len()],
            result_shape: OnceCell::new(),
            routine,
            program,
        })
    }
}

pub struct RoutineCache<P> {
    /// By OID, from least to most recently used.
    programs: LinkedHashMap<u32, Rc<CompiledProgram<P>>>,
    sql_count: usize,
    size: usize,
}

impl<P> Default for RoutineCache<P> {
    fn default() -> Self {
        Self {
            programs: LinkedHashMap::default(),
            sql_count: 0,
            size: 0,
        }
    }
}

impl<P> RoutineCache<P> {
    pub(crate) fn find_program(&mut self, oid: u32) -> Option<Rc<CompiledProgram<P>>> {
        self.programs.to_back(&oid).cloned()
    }

    pub(crate) fn insert_program(&mut self, compiled: Rc<CompiledProgram<P>>) {
        self.sql_count += compiled.plans.len() + 1;
        self.size += compiled.size;
        while (self.sql_count > MAX_CACHED_SQL_COUNT || self.size > MAX_CACHED_SIZE)
            && let Some((_, oldest)) = self.programs.pop_front()
        {
            self.sql_count -= oldest.plans.len() + 1;
            self.size -= oldest.size;
        }
        self.programs.insert(compiled.routine.oid, compiled);
    }
}

/// A type, and the domain whose base type it is.
pub(crate) type VariableType = (Type, Option<TypeOid>);
