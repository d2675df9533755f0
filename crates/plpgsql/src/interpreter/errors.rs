//! Blocks and their handlers, `RAISE`, `ASSERT` and `GET DIAGNOSTICS`.

use tenure_protocol::{ErrorOrigin, SqlError, SqlState};
use tenure_sql::routines::{Datum, create_unsupported_error};
use tenure_sql::settings::DATE_STYLE;
use tenure_sql::{Environment, Type, Value};

use super::control::Flow;
use super::{Frame, Result, fail};
use crate::Host;
use crate::conditions::{list_states, matches_condition, parse_code};
use crate::program::{Block, DiagnosticItem, ErrorField, Handler, Raise, Sql, Target};

/// A longer field of an error or a notice is truncated.
const MAX_FIELD_SIZE: usize = 64 << 10;

impl Handler {
    fn catches_error(&self, error: &SqlError, environment: &dyn Environment) -> bool {
        let is_named = (self.conditions.iter()).any(|it| matches_condition(*it, error.state));
        let is_other = ![SqlState::ASSERT_FAILURE, SqlState::QUERY_CANCELED].contains(&error.state);
        match error.get_origin() {
            ErrorOrigin::DateOrder if !has_default_date_order(environment) => false,
            ErrorOrigin::Program | ErrorOrigin::DateOrder => {
                is_named || self.catches_others && is_other
            }
            ErrorOrigin::Unknown => is_named,
            ErrorOrigin::Tenure => false,
        }
    }
}

fn has_default_date_order(environment: &dyn Environment) -> bool {
    (environment.get_settings().get(DATE_STYLE)).is_none_or(|style| style.ends_with("MDY"))
}

impl<H: Host> Frame<'_, H> {
    pub(super) fn run_block(&mut self, block: &Block) -> Result<Flow> {
        block
            .declarations
            .iter()
            .try_for_each(|it| self.run_declaration(it))?;
        let flow = match block.handlers.is_empty() {
            true => self.run_statements(&block.statements)?,
            false => self.run_with_handlers(block)?,
        };
        Ok(match flow {
            Flow::Exit(target) if target == block.id => Flow::Next,
            flow => flow,
        })
    }

    #[inline(never)]
    fn run_with_handlers(&mut self, block: &Block) -> Result<Flow> {
        let outer_cursors = Vec::from_iter(self.cursors.iter().map(|it| it.slot));
        let subtransaction = self.host.begin_subtransaction()?;
        self.subtransaction_depth += 1;
        let result = self.run_statements(&block.statements);
        self.subtransaction_depth -= 1;
        let error = match result {
            Ok(flow) => {
                return self
                    .host
                    .commit_subtransaction(subtransaction)
                    .map(|()| flow);
            }
            Err(error) => self.host.roll_back_subtransaction(subtransaction, error)?,
        };
        let error = self.add_context(error);
        self.cursors.retain(|it| outer_cursors.contains(&it.slot));
        let Some(handler) = block
            .handlers
            .iter()
            .find(|it| it.catches_error(&error, self.environment))
        else {
            return Err(error);
        };
        self.has_added_context = false;
        for (slot, text) in
            (block.state_slot..).zip([error.state.to_string(), error.message.clone()])
        {
            self.declare_slot(slot, Type::Text, Datum::Value(Type::Text, text.into()))?;
        }
        self.caught_errors.push(error);
        let result = self.run_statements(&handler.statements);
        self.caught_errors.pop();
        result
    }

    fn get_caught_error(&self, command: &str) -> Result<&SqlError> {
        let message = || format!("{command} cannot be used outside an exception handler");
        self.caught_errors
            .last()
            .ok_or_else(|| SqlError::new(SqlState::NO_ACTIVE_HANDLER, message()))
    }

    pub(super) fn repeat_error(&mut self) -> Result<SqlError> {
        let error = self.get_caught_error("RAISE without parameters")?.clone();
        self.has_added_context = true;
        Ok(error)
    }

    /// Returns text that a field of an error message can hold.
    fn evaluate_field(&mut self, sql: &Sql) -> Result<Option<String>> {
        Ok(self.evaluate_text(sql)?.map(truncate_field))
    }

    pub(super) fn run_raise(&mut self, raise: &Raise) -> Result<()> {
        let (mut condition, mut message) =
            (raise.condition.clone(), raise.format_parts.first().cloned());
        for (argument, part) in raise
            .arguments
            .iter()
            .zip(raise.format_parts.iter().skip(1))
        {
            let text = self.evaluate_field(argument)?;
            message =
                message.map(|it| truncate_field(it + text.as_deref().unwrap_or("<NULL>") + part));
        }
        let mut error = SqlError::new(SqlState::RAISE_EXCEPTION, "");
        for (field, value) in &raise.options {
            let Some(text) = self.evaluate_field(value)? else {
                return fail(
                    SqlState::NULL_VALUE_NOT_ALLOWED,
                    "RAISE statement option cannot be null",
                );
            };
            let is_repeated = match field {
                ErrorField::State => {
                    let state =
                        parse_code(&text).map_or_else(|| list_states(&text).map(|it| it[0]), Ok)?;
                    condition.replace((state, text)).is_some()
                }
                ErrorField::Message => message.replace(text).is_some(),
                _ => find_optional_field(&mut error, *field)
                    .and_then(|it| it.replace(text))
                    .is_some(),
            };
            if is_repeated {
                return fail(SqlState::SYNTAX_ERROR, "RAISE option already specified");
            }
        }
        let (state, name) = condition.unzip();
        let state = state.filter(|it| *it != SqlState::SUCCESSFUL_COMPLETION);
        error.state = state
            .or(raise.level.map(|it| it.get_default_state()))
            .unwrap_or(error.state);
        error.message = truncate_field(message.or(name).unwrap_or_else(|| error.state.to_string()));
        match raise.level {
            Some(level) => self.host.send_notice(level, error),
            // A gateway acts on these: it repeats the request, or closes the session.
            None if error.state.is_fatal()
                || ["08", "57P"]
                    .iter()
                    .any(|it| error.state.as_str().starts_with(it)) =>
            {
                return Err(create_unsupported_error(
                    &format!("raising SQLSTATE {}", error.state),
                    "Choose another code.",
                ));
            }
            None => return Err(error.with_origin(ErrorOrigin::Program)),
        }
        Ok(())
    }

    pub(super) fn run_assert(&mut self, condition: &Sql, message: Option<&Sql>) -> Result<()> {
        if self.evaluate_condition(condition)? {
            return Ok(());
        }
        let message = message
            .map(|it| self.evaluate_field(it))
            .transpose()?
            .flatten();
        fail(
            SqlState::ASSERT_FAILURE,
            message.unwrap_or_else(|| "assertion failed".to_owned()),
        )
    }

    pub(super) fn get_diagnostics(&mut self, items: &[(Target, DiagnosticItem)]) -> Result<()> {
        for (target, item) in items {
            let datum = match *item {
                DiagnosticItem::RowCount => {
                    Datum::Value(Type::Int8, Value::Integer(self.row_count as i64))
                }
                DiagnosticItem::Context => Datum::Value(
                    Type::Text,
                    self.append_callers(self.describe_location())?.into(),
                ),
                DiagnosticItem::Stacked(field) => {
                    let error = self.get_caught_error("GET STACKED DIAGNOSTICS")?;
                    let mut text = read_field(error.clone(), field).unwrap_or_default();
                    if matches!(field, ErrorField::Context) {
                        text = self.append_callers(text)?;
                    }
                    Datum::Value(Type::Text, text.into())
                }
            };
            self.assign_target(target, datum)?;
        }
        Ok(())
    }
}

/// A field of PostgreSQL's message ends at a zero byte.
fn truncate_field(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(MAX_FIELD_SIZE));
    text.truncate(text.find('\0').unwrap_or(text.len()));
    text.shrink_to_fit();
    text
}

fn find_optional_field(error: &mut SqlError, field: ErrorField) -> Option<&mut Option<String>> {
    match field {
        ErrorField::Detail => Some(&mut error.diagnostics.detail),
        ErrorField::Hint => Some(&mut error.hint),
        ErrorField::Column => Some(&mut error.diagnostics.column),
        ErrorField::Constraint => Some(&mut error.diagnostics.constraint),
        ErrorField::Table => Some(&mut error.diagnostics.table),
        ErrorField::Schema => Some(&mut error.diagnostics.schema),
        ErrorField::DataType => Some(&mut error.diagnostics.data_type),
        ErrorField::State | ErrorField::Message | ErrorField::Context => None,
    }
}

fn read_field(mut error: SqlError, field: ErrorField) -> Option<String> {
    match field {
        ErrorField::State => Some(error.state.to_string()),
        ErrorField::Message => Some(error.into_fields().message),
        ErrorField::Context => error.context.take().map(String::from),
        _ => find_optional_field(&mut error, field)?.take(),
    }
}
