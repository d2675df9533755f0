//! Runs a program. This module has the entry points, and each of the others one group of statements.

mod context;
mod control;
mod cursor_calls;
mod cursors;
mod errors;
mod queries;
mod results;
mod triggers;
mod variables;

use std::rc::Rc;
use std::sync::Arc;

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::routines::{
    Callee, Datum, Language, MemoryMeter, RoutineDefinition, RoutineResult, RowSet, StoredRoutine,
    measure_retained_size,
};
use tenure_sql::schema::Schema;
use tenure_sql::{Environment, Value, check_domain_value};

pub use self::context::CallingRoutine;
use self::cursors::OpenCursor;
pub use self::triggers::{TriggerEvent, call_trigger};
use self::variables::Slot;
use crate::Host;
use crate::cache::CompiledProgram;
use crate::parser::parse_body;
use crate::program::{FIRST_PARAMETER_SLOT, Query, StatementKind};

type Result<T> = std::result::Result<T, SqlError>;

/// One running call.
struct Frame<'a, H: Host> {
    host: &'a mut H,
    environment: &'static dyn Environment,
    compiled: &'a CompiledProgram<H::Plan>,
    definition: &'a RoutineDefinition,
    slots: Vec<Slot>,
    /// The host's schema version when the call began.
    initial_schema_version: u64,
    /// Counts the values of `slots`.
    memory: MemoryMeter,
    cursors: Vec<OpenCursor<H>>,
    /// The errors of the running handlers, the innermost last.
    caught_errors: Vec<SqlError>,
    /// How many of its running blocks have handlers.
    subtransaction_depth: usize,
    /// The number of rows that the last SQL statement processed.
    row_count: u64,
    /// The line number and the name of the running statement.
    location: (usize, &'static str),
    /// The error that is being returned already has this call in its context.
    has_added_context: bool,
    /// The value of `RETURN`.
    returned: Option<Datum>,
    result: RowSet,
    /// A composite result has one column for each field.
    expands_result: bool,
    /// See [`Callee::has_ascii_collation`].
    has_ascii_collation: bool,
}

/// Returns one row, or any number for a set-returning function. With `expands_result`, a composite result has a
/// column for each field. `arguments` has the values of the input parameters.
pub fn call_routine<H: Host>(
    host: &mut H,
    callee: Callee,
    arguments: &[Value<'_>],
    expands_result: bool,
) -> Result<RowSet> {
    let compiled = load_program(host, callee.oid)?;
    let mut frame = Frame::new(host, &compiled);
    frame.has_ascii_collation = callee.has_ascii_collation;
    frame.expands_result = expands_result;
    frame.check_execute_privilege()?;
    frame.check_argument_domains(arguments)?;
    if frame.definition.is_strict && arguments.contains(&Value::Null) {
        frame.add_null_result()?;
    } else {
        frame.set_arguments(arguments)?;
        frame.run_program(Frame::add_final_result)?;
    }
    Ok(frame.result)
}

/// Runs `DO`.
pub fn run_block<H: Host>(host: &mut H, body: &str) -> Result<()> {
    let compiled = compile_program(host, |_| Ok(StoredRoutine::for_block(body).into()), true)?;
    Frame::new(host, &compiled).run_program(|_| Ok(()))
}

/// Checks the body of a new routine as PostgreSQL does: the syntax of PL/pgSQL, and the names and types of SQL.
pub fn check_routine<H: Host>(host: &mut H, definition: RoutineDefinition) -> Result<()> {
    let compiled = compile_program(
        host,
        |_| Ok(StoredRoutine { oid: 0, definition }.into()),
        true,
    )?;
    let mut frame = Frame::new(host, &compiled);
    if frame.definition.language == Language::Plpgsql {
        return frame
            .apply_settings(|frame| frame.check_declarations(&compiled.program.statements));
    } else if compiled.program.statements.is_empty()
        && frame.definition.result != RoutineResult::Void
    {
        return Err(frame.create_result_type_error());
    }
    frame.set_arguments(&[])?;
    frame.apply_settings(|frame| {
        compiled
            .program
            .statements
            .iter()
            .try_for_each(|statement| match &statement.kind {
                StatementKind::Perform(Query::Static(sql))
                    if !tenure_sql::is_definition(&sql.text) =>
                {
                    frame.prepare_sql(sql, false).map(drop)
                }
                StatementKind::ReturnResult(Query::Static(sql)) => {
                    let prepared = frame.prepare_sql(sql, false)?;
                    frame.check_final_query(&prepared.statement.result)
                }
                _ => Ok(()),
            })
    })
}

fn compile_program<H: Host>(
    host: &H,
    load_routine: impl FnOnce(Schema<'_>) -> Result<Arc<StoredRoutine>>,
    checks_sql_syntax: bool,
) -> Result<CompiledProgram<H::Plan>> {
    let environment = host.get_environment();
    host.read_schema(|schema| {
        let routine = load_routine(schema)?;
        let parse_program = || parse_body(&routine.definition, checks_sql_syntax);
        let (program, size) = measure_retained_size(environment, parse_program)?;
        CompiledProgram::new(routine, program, size, environment)
    })
}

fn load_program<H: Host>(host: &mut H, oid: u32) -> Result<Rc<CompiledProgram<H::Plan>>> {
    if let Some(compiled) = host.get_cache().find_program(oid) {
        return Ok(compiled);
    }
    let compiled = Rc::new(compile_program(
        host,
        |schema| schema.get_routine(oid),
        false,
    )?);
    host.get_cache().insert_program(compiled.clone());
    Ok(compiled)
}

impl<'a, H: Host> Frame<'a, H> {
    fn new(host: &'a mut H, compiled: &'a CompiledProgram<H::Plan>) -> Self {
        let mut frame = Self {
            initial_schema_version: host.get_schema_version(),
            environment: host.get_environment(),
            host,
            compiled,
            definition: &compiled.routine.definition,
            slots: vec![Slot::UNDECLARED; compiled.program.variables.len()],
            memory: MemoryMeter::default(),
            cursors: Vec::new(),
            caught_errors: Vec::new(),
            subtransaction_depth: 0,
            row_count: 0,
            location: (0, ""),
            has_added_context: false,
            returned: None,
            result: RowSet::default(),
            expands_result: false,
            has_ascii_collation: false,
        };
        frame.set_found(false);
        frame
    }

    fn check_execute_privilege(&mut self) -> Result<()> {
        let definition = self.definition;
        if !definition.is_execute_revoked
            || !self.environment.is_login_read_only()
            || (self.host.get_calling_routines().iter())
                .any(|it| it.routine.definition.is_security_definer)
        {
            return Ok(());
        }
        let (noun, name) = (definition.get_noun(), &definition.name);
        fail(
            SqlState::INSUFFICIENT_PRIVILEGE,
            format!("permission denied for {noun} {name}"),
        )
    }

    fn check_argument_domains(&mut self, arguments: &[Value<'_>]) -> Result<()> {
        (self.definition.iter_inputs().zip(arguments))
            .try_for_each(|(parameter, value)| self.check_domain(value, parameter.domain_oid))
    }

    fn check_domain(&mut self, value: &Value<'_>, domain_oid: Option<TypeOid>) -> Result<()> {
        match domain_oid {
            Some(_) => (self.host)
                .run_conversion(|| check_domain_value(value, domain_oid, self.environment)),
            None => Ok(()),
        }
    }

    /// A missing argument is NULL.
    fn set_arguments(&mut self, arguments: &[Value<'_>]) -> Result<()> {
        let mut arguments = arguments.iter();
        for (parameter, slot) in self
            .definition
            .parameters
            .iter()
            .zip(FIRST_PARAMETER_SLOT..)
        {
            let argument = parameter
                .mode
                .is_input()
                .then(|| arguments.next())
                .flatten();
            let value = argument.map_or(Value::Null, |it| it.clone().into_owned());
            self.declare_slot(
                slot,
                parameter.data_type,
                Datum::Value(parameter.data_type.without_modifier(), value),
            )?;
            self.slots[slot].domain_oid = parameter.domain_oid;
        }
        Ok(())
    }

    /// `finish` converts the result.
    fn run_program<T>(&mut self, finish: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let statements = &self.compiled.program.statements;
        let result = self.apply_settings(|frame| {
            frame.run_statements(statements)?;
            frame.location = (0, "");
            finish(frame)
        });
        result.map_err(|error| self.add_context(error))
    }

    /// Runs `function` under the routine's `SET` clauses.
    fn apply_settings<T>(&mut self, function: impl FnOnce(&mut Self) -> T) -> T {
        if self.definition.settings.is_empty() {
            return function(self);
        }
        let outer_settings = self.environment.get_settings();
        let own_settings = self
            .definition
            .settings
            .iter()
            .map(|(name, value)| (&**name, &**value));
        let is_kept = |(name, _): &(&str, &str)| own_settings.clone().all(|it| it.0 != *name);
        self.host.push_settings(
            outer_settings
                .iter()
                .filter(is_kept)
                .chain(own_settings.clone())
                .collect(),
        );
        let result = function(self);
        self.host.pop_settings();
        result
    }
}

fn fail<T>(state: SqlState, message: impl Into<String>) -> Result<T> {
    Err(SqlError::new(state, message))
}
