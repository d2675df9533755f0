//! One execution of a plan: its parameters, its result types and the encoding of its rows.
//!
//! A column without a declared or inferred type takes the type that the client was told. If the client
//! has not been told yet, a small result is read whole first, so that a column of integers can be
//! described as one. The first row alone would not do, since SQLite types values and not columns.

use std::collections::VecDeque;
use std::rc::Rc;

use tenure_protocol::statement::{
    Column, Description, Execution, Format, Output, Settings, TypeOid,
};
use tenure_protocol::{SqlError, SqlState};
use tenure_runtime::coroutine::report_failure;
use tenure_runtime::limits::create_limit_error;
use tenure_runtime::memory::MIN_RESERVED_SIZE;
use tenure_sql::routines::RowSet;
use tenure_sql::{
    CopyRow, Environment, Literals, ParameterSource, RowWriter, Value, decode_parameter, oid,
};

use super::Plan;
use crate::counters::CallMeter;
use crate::sqlite::{Handle, StepResult, SystemEnvironment};
use crate::task::with_current_task;

const MAX_SAMPLE_SIZE: usize = 256 << 10;
/// The values of one row.
const MAX_ROW_SIZE: usize = 64 << 20;
/// Their encoding can be many times as large. With the rows before it, it must fit in a message between nodes.
const MAX_ENCODED_ROW_SIZE: usize = 160 << 20;

/// Why [`RunningPlan::write_rows`] returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    Done,
    /// A row or size limit was reached, and more rows may follow.
    Paused,
}

/// Dropping it resets the statement.
pub struct RunningPlan {
    plan: Rc<Plan>,
    columns: Rc<[Column]>,
    result_formats: Vec<Format>,
    settings: Settings,
    /// Rows that were read ahead to choose the types.
    sample: VecDeque<Vec<Value<'static>>>,
    /// How the statement ended, if it did while it was sampled.
    last_step: Option<StepResult>,
    meter: Option<CallMeter>,
}

impl Plan {
    /// Passes the index and the value of each of the first `max_count` parameters to `consume`.
    pub(super) fn decode_parameters(
        &self,
        execution: &Execution,
        max_count: usize,
        environment: &dyn Environment,
        mut consume: impl FnMut(usize, &Value<'_>) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        let types = &self.translation.parameter_types;
        let types = &types[..types.len().min(max_count)];
        match self.translation.parameter_source {
            ParameterSource::Client => {
                for (index, (data, type_oid)) in execution.parameters.iter().zip(types).enumerate()
                {
                    let format = Format::select(&execution.parameter_formats, index);
                    let value = decode_parameter(*type_oid, format, data.as_deref(), environment)?;
                    consume(index, &value)?;
                }
            }
            ParameterSource::Literals => {
                let literals = Literals::read(&execution.sql, &self.translation)
                    .expect("the plan was found by this statement's template");
                for (index, value) in literals.convert_literals(types, environment).enumerate() {
                    consume(index, &value?)?;
                }
            }
            ParameterSource::CopyRows => {}
        }
        Ok(())
    }

    pub fn check_execution(&self, execution: &Execution) -> Result<(), SqlError> {
        let supplied_count = execution.parameters.len();
        let required_count = match self.translation.parameter_source {
            ParameterSource::CopyRows => 1,
            ParameterSource::Literals => 0,
            ParameterSource::Client => self.translation.parameter_types.len(),
        };
        if supplied_count != required_count {
            let message = format!(
                "the request supplies {supplied_count} parameters, but the statement requires {required_count}"
            );
            return Err(SqlError::new(SqlState::PROTOCOL_VIOLATION, message));
        }
        let has_types = |types: &Vec<TypeOid>| {
            let has_type = |index: usize| {
                self.columns[index].type_oid == types[index]
                    || self.untyped_column_indexes.contains(&index)
            };
            types.len() == self.columns.len() && (0..types.len()).all(has_type)
        };
        if !execution.result_types.as_ref().is_none_or(has_types)
            || (execution.result_name_checksum)
                .is_some_and(|checksum| !self.column_checksums.contains(&checksum))
        {
            return Err(create_stale_plan_error(
                "cached plan must not change result type",
            ));
        }
        if execution.has_time_zone_changed
            && self.translation.has_local_time_literal(&execution.sql)
        {
            let message =
                "a literal of this prepared statement depends on TimeZone, which has changed";
            return Err(create_stale_literal_error(message).with_hint(
                "Prepare the statement again, or write the literal with a UTC offset.",
            ));
        }
        Ok(())
    }

    /// Precedes the first step of its statement. Runs on a coroutine.
    pub fn start_execution(&self, execution: &Execution) -> Result<(), SqlError> {
        self.check_clock_literal(execution)?;
        apply_settings(&execution.settings);
        Ok(())
    }

    /// Runs on a coroutine, which has the transaction's time.
    fn check_clock_literal(&self, execution: &Execution) -> Result<(), SqlError> {
        if let Some(literal) = self.translation.clock_literal
            && let Some(time_s) = execution.prepare_time_s
            && literal.has_changed_since(time_s, &SystemEnvironment)
        {
            let message = "a literal of this prepared statement, such as 'now' or 'today', \
                has changed its value since the statement was prepared";
            return Err(create_stale_literal_error(message).with_hint("Use now() or CURRENT_DATE."));
        }
        Ok(())
    }
}

pub fn describe_plan(plan: &Plan, columns: &[Column]) -> Output {
    Output::Description(Description {
        parameter_types: plan.translation.describe_parameters(),
        columns: columns.to_vec(),
    })
}

fn apply_settings(settings: &Settings) {
    with_current_task(|task| {
        let mut current = task.environment.settings.borrow_mut();
        if *current != *settings {
            *current = settings.clone();
        }
    });
}

/// Drivers prepare a statement again when they see this error's routine.
fn create_stale_plan_error(message: &str) -> SqlError {
    let mut error = SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message);
    error.routine = Some("RevalidateCachedQuery".into());
    error
}

/// PostgreSQL has no such error. With this routine pgJDBC still prepares the statement again, and
/// postgres.js does not: it would repeat the statement behind the later ones of its pipeline.
fn create_stale_literal_error(message: &str) -> SqlError {
    let mut error = create_stale_plan_error(message);
    error.routine = Some("RevalidateCachedPlan".into());
    error
}

impl RunningPlan {
    /// Runs on a coroutine. `execution` has passed [`Plan::check_execution`].
    pub fn start(plan: Rc<Plan>, execution: &Execution) -> Result<Self, SqlError> {
        Self::start_with_limit(plan, execution, u64::MAX)
    }

    /// Like [`Self::start`], if only the first `max_row_count` rows may be computed.
    pub fn start_with_limit(
        plan: Rc<Plan>,
        execution: &Execution,
        max_row_count: u64,
    ) -> Result<Self, SqlError> {
        let mut running_plan = Self::bind_plan(plan, execution)?;
        if !running_plan.plan.untyped_column_indexes.is_empty() {
            running_plan.choose_types(execution, max_row_count)?;
        }
        Ok(running_plan)
    }

    /// Like [`Self::start`], for a query that has already produced all of its `rows`.
    pub fn from_values(
        plan: Rc<Plan>,
        execution: &Execution,
        rows: &RowSet,
    ) -> Result<Self, SqlError> {
        let mut running_plan = Self::bind_plan(plan, execution)?;
        running_plan.sample = rows.iter().cloned().collect();
        running_plan.last_step = Some(StepResult::Done);
        running_plan
            .choose_types(execution, u64::MAX)
            .map(|()| running_plan)
    }

    /// Returns whether it has computed more than its next row, to choose the types of its columns.
    pub fn has_read_ahead(&self) -> bool {
        self.sample.len() > 1
    }

    /// Returns the values of the next row.
    pub fn read_next_row(&mut self) -> Result<Option<Vec<Value<'static>>>, SqlError> {
        if self.sample.is_empty() {
            self.read_sample(1)?;
        }
        Ok(self.sample.pop_front())
    }

    pub(super) fn bind_plan(plan: Rc<Plan>, execution: &Execution) -> Result<Self, SqlError> {
        plan.start_execution(execution)?;
        let clauses = &plan.translation.locks.clauses;
        if !clauses.is_empty() {
            with_current_task(|task| {
                task.environment
                    .inputs
                    .borrow_mut()
                    .clause_state
                    .get_or_insert_default()
                    .start_run(clauses)
            });
        }
        plan.is_running.set(true);
        let running_plan = Self {
            columns: plan.columns.clone(),
            settings: execution.settings.clone(),
            result_formats: if plan.columns.is_empty() {
                Vec::new()
            } else {
                execution.result_formats.clone()
            },
            meter: (plan.translation.normalized.as_ref())
                .and_then(|_| with_current_task(|task| task.context.counters.start_call())),
            plan,
            sample: VecDeque::new(),
            last_step: None,
        };
        running_plan.bind_parameters(execution)?;
        Ok(running_plan)
    }

    /// Runs the `INSERT` of a `COPY FROM` for each of `rows`, and returns how many of them triggers have skipped. A
    /// failure leaves the earlier rows for the transaction's rollback.
    pub fn copy_rows(
        &mut self,
        mut rows: &[u8],
        format: Format,
        handle: &Handle,
    ) -> Result<i64, SqlError> {
        let Some(statement) = &self.plan.statement else {
            return Ok(0);
        };
        let mut statement = statement.borrow_mut();
        let types = &self.plan.translation.parameter_types[..statement.get_parameter_count()];
        let mut skipped_count = 0;
        while !rows.is_empty() {
            let row = CopyRow::take(&mut rows, types.len())?;
            let mut insert_row = || {
                for (index, (type_oid, bytes)) in types.iter().zip(row.iter_values()).enumerate() {
                    let value = decode_parameter(*type_oid, format, bytes, &SystemEnvironment)?;
                    statement.bind_parameter(index, &value)?;
                }
                statement.step()
            };
            let locate_error = |error| {
                // A function's own error takes the place of SQLite's.
                let cause = with_current_task(|task| task.failure.take_error())
                    .flatten()
                    .unwrap_or(error);
                let error = self.plan.translation.locate_copy_error(
                    cause,
                    &row,
                    format,
                    &SystemEnvironment,
                );
                report_failure(error.clone());
                error
            };
            insert_row().map_err(locate_error)?;
            statement.reset();
            skipped_count += i64::from(handle.get_change_count() == 0);
        }
        Ok(skipped_count)
    }

    /// Gives `output` one row with a positive `skipped_count` of [`Self::copy_rows`], as a binary `int8`.
    pub fn write_skipped_count(
        &self,
        skipped_count: i64,
        output: &mut Vec<u8>,
    ) -> Result<(), SqlError> {
        if skipped_count > 0 && !self.plan.translation.copies_into_view() {
            let (value, column) = (Value::Integer(skipped_count), Column::new("", oid::INT8));
            let mut writer = RowWriter::begin(output, 1);
            writer.write_value(&value, &column, Format::Binary, &SystemEnvironment)?;
            writer.finish();
        }
        Ok(())
    }

    /// Runs a query whose one value is an integer or NULL.
    pub fn read_integer(mut self) -> Result<Option<i64>, SqlError> {
        self.read_sample(u64::MAX)?;
        Ok(match self.sample.front().map(Vec::as_slice) {
            Some(&[Value::Integer(integer)]) => Some(integer),
            _ => None,
        })
    }

    pub fn get_plan(&self) -> &Plan {
        &self.plan
    }

    pub fn get_columns(&self) -> Rc<[Column]> {
        self.columns.clone()
    }

    fn bind_parameters(&self, execution: &Execution) -> Result<(), SqlError> {
        let Some(statement) = &self.plan.statement else {
            return Ok(());
        };
        let mut statement = statement.borrow_mut();
        let parameter_count = statement.get_parameter_count();
        (self.plan).decode_parameters(
            execution,
            parameter_count,
            &SystemEnvironment,
            |index, value| statement.bind_parameter(index, value),
        )
    }

    fn choose_types(&mut self, execution: &Execution, max_row_count: u64) -> Result<(), SqlError> {
        if execution.result_types.is_none() && !self.read_sample(max_row_count)? {
            return Ok(());
        }
        for &index in &self.plan.untyped_column_indexes {
            let mut types = self.sample.iter().filter_map(|row| row[index].get_type());
            let type_oid = match &execution.result_types {
                Some(told_types) => told_types.get(index).copied(),
                None => types
                    .next()
                    .filter(|first| types.all(|other| other == *first)),
            };
            if let Some(type_oid) =
                type_oid.filter(|type_oid| *type_oid != self.columns[index].type_oid)
            {
                Rc::make_mut(&mut self.columns)[index].type_oid = type_oid;
            }
        }
        Ok(())
    }

    /// Returns whether the sample holds the whole result, which ends after `max_row_count` rows.
    fn read_sample(&mut self, max_row_count: u64) -> Result<bool, SqlError> {
        let Some(statement) = &self.plan.statement else {
            return Ok(false);
        };
        if self.last_step.is_some() {
            return Ok(true);
        }
        let (mut statement, mut size) = (statement.borrow_mut(), 0);
        while size <= MAX_SAMPLE_SIZE {
            if self.sample.len() as u64 == max_row_count {
                return Ok(true);
            }
            let step = statement.step()?;
            if step != StepResult::Row {
                self.last_step = Some(step);
                return Ok(true);
            }
            let mut row_size = 0;
            let copy_value = |index| {
                let value = statement.get_value(index)?;
                add_value_size(&mut row_size, &value, 0)?;
                Ok(value.into_owned())
            };
            let row: Vec<_> = (0..self.columns.len())
                .map(copy_value)
                .collect::<Result<_, SqlError>>()?;
            size += row_size;
            self.sample.push_back(row);
        }
        Ok(false)
    }

    /// Appends `DataRow` messages to `buffer` and counts them in `row_count`, until that reaches
    /// `max_row_count` or the buffer is larger than `max_size`.
    pub fn write_rows(
        &mut self,
        buffer: &mut Vec<u8>,
        max_size: usize,
        row_count: &mut u64,
        max_row_count: u64,
    ) -> Result<Progress, SqlError> {
        let initial_count = *row_count;
        self.meter.iter_mut().for_each(CallMeter::resume);
        let progress = self.encode_rows(buffer, max_size, row_count, max_row_count)?;
        if let Some((meter, statement)) = self.meter.as_mut().zip(self.plan.statement.as_ref()) {
            meter.pause(
                match self.plan.columns.is_empty() && self.plan.is_row_change() {
                    true => statement.borrow().get_change_count(),
                    false => *row_count - initial_count,
                },
            );
        }
        Ok(progress)
    }

    /// Keeps `pg_stat_statements` from counting a query again that a cursor repeats.
    pub fn discard_meter(&mut self) {
        self.meter = None;
    }

    fn encode_rows(
        &mut self,
        buffer: &mut Vec<u8>,
        max_size: usize,
        row_count: &mut u64,
        max_row_count: u64,
    ) -> Result<Progress, SqlError> {
        apply_settings(&self.settings);
        let Some(statement) = &self.plan.statement else {
            return Ok(Progress::Done);
        };
        let mut statement = statement.borrow_mut();
        while *row_count < max_row_count && buffer.len() <= max_size {
            let mut sampled_values = self.sample.pop_front().map(Vec::into_iter);
            if sampled_values.is_none() {
                match self.last_step.map_or_else(|| statement.step(), Ok)? {
                    StepResult::Row => {}
                    StepResult::Done => return Ok(Progress::Done),
                }
            }
            let (mut row_size, buffered_size) = (0, buffer.len());
            let mut row = RowWriter::begin(buffer, self.columns.len());
            for (index, column) in self.columns.iter().enumerate() {
                let value = match sampled_values.as_mut().and_then(Iterator::next) {
                    Some(value) => value,
                    None => statement.get_value(index)?,
                };
                add_value_size(&mut row_size, &value, buffered_size)?;
                row.write_value(
                    &value,
                    column,
                    Format::select(&self.result_formats, index),
                    &SystemEnvironment,
                )?;
                check_encoded_size(row.get_size(), buffered_size)?;
            }
            row.finish();
            *row_count += 1;
        }
        Ok(Progress::Paused)
    }
}

impl Drop for RunningPlan {
    fn drop(&mut self) {
        if let Some(statement) = &self.plan.statement {
            statement.borrow_mut().reset();
        }
        self.plan.is_running.set(false);
        if let Some((meter, statement)) = self
            .meter
            .take()
            .zip(self.plan.translation.normalized.as_ref())
        {
            meter.finish(statement);
        }
    }
}

/// Adds `value` to `row_size`, and fails if there is no room for that row after `buffered_size` bytes.
fn add_value_size(
    row_size: &mut usize,
    value: &Value<'_>,
    buffered_size: usize,
) -> Result<(), SqlError> {
    *row_size += size_of::<Value<'_>>() + value.get_size();
    if *row_size + buffered_size < MIN_RESERVED_SIZE {
        return Ok(());
    }
    if *row_size > MAX_ROW_SIZE {
        let state = SqlState::PROGRAM_LIMIT_EXCEEDED;
        return Err(create_limit_error(
            state,
            "a row of the result",
            MAX_ROW_SIZE as u64,
        ));
    }
    // The text form of a blob has twice its size.
    check_buffer_size(buffered_size + 2 * *row_size)
}

/// Fails if there is no room for the `encoded_size` bytes of a row after `buffered_size` bytes.
fn check_encoded_size(encoded_size: usize, buffered_size: usize) -> Result<(), SqlError> {
    match encoded_size {
        ..MIN_RESERVED_SIZE => Ok(()),
        MAX_ENCODED_ROW_SIZE.. => Err(create_limit_error(
            SqlState::PROGRAM_LIMIT_EXCEEDED,
            "a row of the result, in the format that the client has chosen,",
            MAX_ENCODED_ROW_SIZE as u64,
        )),
        _ => check_buffer_size(buffered_size + encoded_size),
    }
}

fn check_buffer_size(size: usize) -> Result<(), SqlError> {
    with_current_task(|task| match task.is_committing() {
        true => Ok(()),
        false => task.context.memory_account.check_growth(size),
    })
    .unwrap_or(Ok(()))
}
