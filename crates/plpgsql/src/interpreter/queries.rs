//! Prepares and runs the expressions and SQL statements of a program.

use std::rc::Rc;
use std::sync::Arc;

use smallvec::SmallVec;
use tenure_protocol::statement::TypeOid;
use tenure_protocol::{ErrorOrigin, SqlError, SqlState};
use tenure_sql::SearchPath;
use tenure_sql::builtins::Volatility;
use tenure_sql::routines::{
    ConflictPolicy, Datum, MemoryMeter, NestedStatement, RowSet, RowShape, Variables,
    translate_nested,
};
use tenure_sql::{CommandTag, Type, Value};

use super::variables::Slot;
use super::{Frame, Result, fail};
use crate::cache::PreparedSql;
use crate::program::{Program, Query, Scope, Sql, Target};
use crate::{CallingRoutine, FailedStatement, Host, RunOptions, StatementResult};

/// A trigger function needs one plan for each of its tables.
const MAX_PLAN_COUNT_PER_TEXT: usize = 128;

/// Which rows of a statement its caller needs.
#[derive(Clone, Copy)]
pub(super) enum RowDemand {
    /// The statement still runs to its end.
    None,
    First(u64),
    All,
    /// The statement is the `SELECT` of an expression.
    Value,
}

type RunResult = std::result::Result<StatementResult, FailedStatement>;
type PreparedQuery<P> = (Rc<PreparedSql<P>>, Option<DynamicArguments>);

struct ProgramVariables<'a> {
    program: &'a Program,
    scope: Scope,
    slots: &'a [Slot],
    creation_path: Option<&'a SearchPath>,
    has_ascii_collation: bool,
}

impl Variables for ProgramVariables<'_> {
    fn find_variable(&self, label: Option<&str>, name: &str) -> Option<(usize, &Datum)> {
        let slot = self.program.find_slot(self.scope, label, name)?;
        Some((slot, &self.slots[slot].datum))
    }

    fn get_conflict_policy(&self) -> ConflictPolicy {
        self.program.conflict_policy
    }

    fn find_domain_oid(&self, slot: usize) -> Option<TypeOid> {
        self.slots[slot].domain_oid
    }

    fn has_ascii_collation(&self) -> bool {
        self.has_ascii_collation
    }

    fn find_creation_path(&self) -> Option<&SearchPath> {
        self.creation_path
    }
}

/// The values after `USING`, which are `$1`, `$2` and so on.
pub(super) struct DynamicArguments {
    slots: Vec<Slot>,
    /// Counts them and the statement's text.
    _memory: MemoryMeter,
}

impl Variables for DynamicArguments {
    fn find_variable(&self, _: Option<&str>, name: &str) -> Option<(usize, &Datum)> {
        let index = name
            .strip_prefix('$')?
            .parse::<usize>()
            .ok()?
            .checked_sub(1)?;
        Some((index, &self.slots.get(index)?.datum))
    }

    fn get_conflict_policy(&self) -> ConflictPolicy {
        ConflictPolicy::UseColumn
    }

    fn find_domain_oid(&self, slot: usize) -> Option<TypeOid> {
        self.slots[slot].domain_oid
    }
}

fn prepare_text<H: Host>(
    host: &mut H,
    text: &str,
    variables: &dyn Variables,
    opens_cursor: bool,
) -> Result<Rc<PreparedSql<H::Plan>>> {
    let (translation, statement) =
        host.read_schema(|schema| translate_nested(text, variables, opens_cursor, schema))?;
    let plan = translation.map(|it| host.prepare_plan(it)).transpose()?;
    let divided = (plan.as_ref()).map_or(Ok(None), |it| host.divide_plan(it))?;
    Ok(Rc::new(PreparedSql {
        plan,
        divided: divided.map(Box::new),
        statement,
        text: text.into(),
        schema_version: host.get_schema_version(),
        search_path: host.get_search_path().clone(),
        has_ascii_collation: variables.has_ascii_collation(),
    }))
}

/// Like [`Host::run_plan`], for a statement of `caller`.
pub(super) fn run_plan<H: Host>(
    host: &mut H,
    caller: CallingRoutine,
    plan: &H::Plan,
    inputs: (&[Value<'_>], Option<RowSet>),
    options: RunOptions,
) -> RunResult {
    host.get_calling_routines().push(caller);
    let result = host.run_plan(plan, inputs, options);
    host.get_calling_routines().pop();
    result
}

/// Fails unless the statement of a cursor or a set has columns.
pub(super) fn check_columns(statement: &NestedStatement) -> Result<()> {
    if !statement.result.fields.is_empty() {
        return Ok(());
    }
    let message = format!("cannot open {} query as cursor", statement.tag.0);
    fail(SqlState::INVALID_CURSOR_DEFINITION, message)
}

impl<H: Host> Frame<'_, H> {
    pub(super) fn prepare_sql(
        &mut self,
        sql: &Sql,
        opens_cursor: bool,
    ) -> Result<Rc<PreparedSql<H::Plan>>> {
        let (plans, schema_version) = (
            &self.compiled.plans[sql.index],
            self.host.get_schema_version(),
        );
        let is_valid = |prepared: &&Rc<PreparedSql<H::Plan>>| {
            prepared.schema_version == schema_version
                && prepared.has_ascii_collation == self.has_ascii_collation
                && prepared
                    .statement
                    .parameters
                    .iter()
                    .all(|it| it.accepts_datum(&self.slots[it.slot].datum))
                && prepared.search_path == *self.host.get_search_path()
        };
        if let Some(prepared) = plans.borrow().iter().rfind(is_valid) {
            return Ok(prepared.clone());
        }
        let variables = ProgramVariables {
            program: &self.compiled.program,
            scope: sql.scope,
            slots: &self.slots,
            has_ascii_collation: self.has_ascii_collation,
            creation_path: (self.definition.has_standard_body)
                .then_some(&self.definition.creation_path),
        };
        let prepared = prepare_text(self.host, &sql.text, &variables, opens_cursor)?;
        let mut plans = plans.borrow_mut();
        plans.retain(|it| it.schema_version == schema_version);
        if plans.len() == MAX_PLAN_COUNT_PER_TEXT {
            plans.remove(0);
        }
        plans.extend(
            prepared
                .statement
                .is_data_statement()
                .then(|| prepared.clone()),
        );
        Ok(prepared)
    }

    /// The parameters are in `arguments`, or else in `slots`, which are the frame's own.
    pub(super) fn read_parameters<'s>(
        &self,
        statement: &NestedStatement,
        slots: &'s [Slot],
        arguments: Option<&'s DynamicArguments>,
    ) -> Result<SmallVec<[Value<'s>; 8]>> {
        if statement.can_write && self.definition.volatility != Volatility::Volatile {
            let message = format!(
                "{} is not allowed in a non-volatile function",
                statement.tag.0
            );
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                .with_origin(ErrorOrigin::Program));
        }
        let (slots, mut values) = (arguments.map_or(slots, |it| &it.slots), SmallVec::new());
        for parameter in &statement.parameters {
            let datum = &slots[parameter.slot].datum;
            if self.host.get_schema_version() != self.initial_schema_version {
                datum.check_nested_rows(self.environment)?;
            }
            values.push(parameter.read_value(datum, self.environment)?);
        }
        Ok(values)
    }

    pub(super) fn create_run_options(&self, demand: RowDemand) -> RunOptions {
        RunOptions {
            max_row_count: match demand {
                RowDemand::First(count) => count,
                RowDemand::Value => 2,
                RowDemand::None | RowDemand::All => u64::MAX,
            },
            max_size: usize::MAX,
            keeps_rows: !matches!(demand, RowDemand::None),
            uses_outer_snapshot: self.definition.volatility != Volatility::Volatile,
            opens_cursor: false,
        }
    }

    pub(super) fn describe_caller(
        &self,
        statement_text: Option<Rc<str>>,
        allows_commit: bool,
    ) -> CallingRoutine {
        CallingRoutine {
            allows_commit,
            routine: self.compiled.routine.clone(),
            location: self.location,
            statement_text,
        }
    }

    fn run_prepared(
        &mut self,
        prepared: &PreparedSql<H::Plan>,
        arguments: Option<&DynamicArguments>,
        demand: RowDemand,
    ) -> RunResult {
        let allows_commit =
            arguments.is_none() && self.subtransaction_depth == 0 && self.could_commit();
        let values = self.read_parameters(&prepared.statement, &self.slots, arguments)?;
        let Some(plan) = &prepared.plan else {
            return Ok(StatementResult::default());
        };
        let text = (!matches!(demand, RowDemand::Value)).then(|| prepared.text.clone());
        let (caller, options) = (
            self.describe_caller(text, allows_commit),
            self.create_run_options(demand),
        );
        run_plan(self.host, caller, plan, (&values, None), options)
    }

    pub(super) fn run_query(
        &mut self,
        query: &Query,
        demand: RowDemand,
    ) -> Result<(Rc<PreparedSql<H::Plan>>, StatementResult)> {
        let (prepared, arguments) = self.prepare_query(query, false)?;
        let result = self.run_prepared(&prepared, arguments.as_ref(), demand);
        Ok((prepared, result.map_err(|it| it.error)?))
    }

    /// Runs all but the last statement of `query`. The arguments are those of `EXECUTE`.
    pub(super) fn prepare_query(
        &mut self,
        query: &Query,
        opens_cursor: bool,
    ) -> Result<PreparedQuery<H::Plan>> {
        Ok(match query {
            Query::Static(sql) => (self.prepare_sql(sql, opens_cursor)?, None),
            Query::Dynamic { text, arguments } => {
                let Some(text) = self.evaluate_text(text)? else {
                    return fail(
                        SqlState::NULL_VALUE_NOT_ALLOWED,
                        "query string argument of EXECUTE is null",
                    );
                };
                let (mut slots, mut memory) = (Vec::new(), MemoryMeter::default());
                memory.add_size(text.len(), self.environment)?;
                for argument in arguments {
                    let datum =
                        (self.evaluate_expression(argument)?).expand_row(self.environment)?;
                    memory.add_size(datum.get_size(), self.environment)?;
                    slots.push(Slot {
                        datum,
                        domain_oid: self.find_expression_domain(argument)?,
                        ..Slot::UNDECLARED
                    });
                }
                let arguments = DynamicArguments {
                    slots,
                    _memory: memory,
                };
                let mut texts = Vec::from_iter(tenure_sql::split_statements(&text));
                let last_text = texts.pop().unwrap_or_default();
                for text in texts {
                    let prepared = prepare_text(self.host, text, &arguments, false)?;
                    self.run_prepared(&prepared, Some(&arguments), RowDemand::None)
                        .map_err(|it| it.error)?;
                }
                (
                    prepare_text(self.host, last_text, &arguments, opens_cursor)?,
                    Some(arguments),
                )
            }
        })
    }

    /// Returns all rows of `query`, which must have columns, or those that precede an error.
    pub(super) fn try_read_rows(&mut self, query: &Query) -> Result<(Arc<RowShape>, RunResult)> {
        let (prepared, arguments) = self.prepare_query(query, false)?;
        let result = self.run_prepared(&prepared, arguments.as_ref(), RowDemand::All);
        if result.is_ok() {
            check_columns(&prepared.statement)?;
        }
        Ok((prepared.statement.result.clone(), result))
    }

    pub(super) fn evaluate_expression(&mut self, sql: &Sql) -> Result<Datum> {
        if let Some(slot) = sql.variable_slot {
            self.environment
                .record_work(self.slots[slot].datum.get_size())?;
            return Ok(self.slots[slot].datum.clone());
        }
        let prepared = self.prepare_sql(sql, false)?;
        let fields = &prepared.statement.result.fields;
        let [field] = &fields[..] else {
            return fail(
                SqlState::SYNTAX_ERROR,
                format!("query returned {} columns", fields.len()),
            );
        };
        let mut result = self
            .run_prepared(&prepared, None, RowDemand::Value)
            .map_err(|it| it.error)?;
        if result.row_count > 1 {
            return fail(
                SqlState::CARDINALITY_VIOLATION,
                "query returned more than one row",
            );
        }
        Ok(Datum::Value(
            field.data_type,
            result.rows.take_first_value(),
        ))
    }

    fn find_expression_domain(&mut self, sql: &Sql) -> Result<Option<TypeOid>> {
        Ok(match sql.variable_slot {
            Some(slot) => self.slots[slot].domain_oid,
            None => (self
                .prepare_sql(sql, false)?
                .statement
                .result
                .fields
                .first())
            .and_then(|it| it.domain_oid),
        })
    }

    /// NULL is false.
    pub(super) fn evaluate_condition(&mut self, sql: &Sql) -> Result<bool> {
        Ok(self
            .evaluate_expression(sql)?
            .into_value_of(Type::Bool, self.environment)?
            == Value::Integer(1))
    }

    /// `subject` names the expression in the error for NULL.
    pub(super) fn evaluate_integer(&mut self, sql: &Sql, subject: &str) -> Result<i64> {
        match self
            .evaluate_expression(sql)?
            .into_value_of(Type::Int4, self.environment)?
        {
            Value::Integer(integer) => Ok(integer),
            _ => fail(
                SqlState::NULL_VALUE_NOT_ALLOWED,
                format!("{subject} cannot be null"),
            ),
        }
    }

    pub(super) fn evaluate_text(&mut self, sql: &Sql) -> Result<Option<String>> {
        self.evaluate_expression(sql)?.format_text(self.environment)
    }

    pub(super) fn run_perform(&mut self, query: &Query) -> Result<()> {
        self.row_count = self.run_query(query, RowDemand::None)?.1.row_count;
        self.set_found(self.row_count > 0);
        Ok(())
    }

    /// Runs a SQL statement or `EXECUTE`, and assigns its first row to `targets`.
    pub(super) fn run_into(
        &mut self,
        query: &Query,
        targets: &[Target],
        is_strict: bool,
    ) -> Result<()> {
        let is_static = matches!(query, Query::Static(_));
        let demand = match (is_static, targets) {
            (true, _) => RowDemand::First(if is_strict { 2 } else { 1 }),
            (false, []) => RowDemand::None,
            (false, _) => RowDemand::All,
        };
        let (prepared, mut result) = self.run_query(query, demand)?;
        let (statement, row) = (&prepared.statement, result.rows.take_row(0));
        if is_static && statement.tag == CommandTag::CALL {
            return self.assign_call_outputs(statement, row);
        }
        self.row_count = result.row_count;
        if is_static && statement.is_data_statement() {
            self.set_found(result.row_count > 0);
        }
        match (
            targets.is_empty(),
            statement.result.fields.is_empty(),
            result.row_count,
        ) {
            (true, false, _) if is_static => {
                let error = SqlError::new(
                    SqlState::SYNTAX_ERROR,
                    "query has no destination for result data",
                );
                Err(error.with_hint(
                    "If you want to discard the results of a SELECT, use PERFORM instead.",
                ))
            }
            (true, ..) => Ok(()),
            (false, true, _) => fail(
                SqlState::SYNTAX_ERROR,
                "INTO used with a command that cannot return data",
            ),
            (.., 0) if is_strict => fail(SqlState::NO_DATA_FOUND, "query returned no rows"),
            (.., 2..) if is_strict || is_static && statement.tag != CommandTag::SELECT => {
                fail(SqlState::TOO_MANY_ROWS, "query returned more than one row")
            }
            _ => self.assign_row(targets, &statement.result, row),
        }
    }

    fn assign_call_outputs(
        &mut self,
        call: &NestedStatement,
        row: Option<Vec<Value<'static>>>,
    ) -> Result<()> {
        for ((slot, field), value) in call
            .output_slots
            .iter()
            .zip(&call.result.fields)
            .zip(row.into_iter().flatten())
        {
            let Some(slot) = slot.filter(|it| !self.compiled.program.variables[*it].is_constant)
            else {
                let message = format!(
                    "procedure parameter \"{}\" is an output parameter but corresponding argument is not writable",
                    field.name
                );
                return fail(SqlState::SYNTAX_ERROR, message);
            };
            self.assign_slot(slot, Datum::Value(field.data_type, value))?;
        }
        Ok(())
    }
}
