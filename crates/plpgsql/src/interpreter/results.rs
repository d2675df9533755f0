//! Converts what a routine returns to its result type, and collects its rows.

use std::sync::Arc;

use tenure_protocol::{ErrorOrigin, SqlError, SqlState};
use tenure_sql::builtins::{CastContext, find_cast};
use tenure_sql::routines::{Datum, Language, RoutineResult, RowShape};
use tenure_sql::schema::Row;
use tenure_sql::{Type, Value};

use super::queries::RowDemand;
use super::{Frame, Result, fail};
use crate::Host;
use crate::program::{FIRST_PARAMETER_SLOT, Query, Sql};

impl<'a, H: Host> Frame<'a, H> {
    /// Returns `None` unless the result is composite.
    fn get_result_shape(&self) -> Result<Option<&'a Arc<RowShape>>> {
        let shape = &self.compiled.result_shape;
        if let Some(shape) = shape.get() {
            return Ok(shape.as_ref());
        }
        let loaded = self
            .definition
            .load_result_shape(|oid| self.environment.get_user_type(oid))?;
        Ok(shape.get_or_init(|| loaded.map(Arc::new)).as_ref())
    }

    fn add_result(&mut self, datum: Datum) -> Result<()> {
        let environment = self.environment;
        self.check_output_domains(&datum)?;
        let row = match self.get_result_shape()? {
            Some(shape) => match self.convert_composite_result(datum, shape)? {
                fields if self.expands_result => fields.unwrap_or_default(),
                // `RETURN NEXT` makes a row of NULLs of a NULL.
                None if self.definition.returns_set
                    && self.definition.language != Language::Sql =>
                {
                    let fields = vec![Value::Null; shape.fields.len()];
                    vec![Datum::Row(shape.clone(), Some(fields)).into_value(environment)?]
                }
                fields => vec![Datum::Row(shape.clone(), fields).into_value(environment)?],
            },
            None => {
                let value = datum.into_value_of(self.definition.result.get_type(), environment)?;
                self.check_domain(&value, self.definition.result_domain_oid)?;
                vec![value]
            }
        };
        self.result.push_row(row, environment)
    }

    /// Returns the fields of `datum` as a result with `shape`. As in PostgreSQL, a set of PL/pgSQL skips the domain's check.
    fn convert_composite_result(
        &mut self,
        datum: Datum,
        shape: &Arc<RowShape>,
    ) -> Result<Option<Row>> {
        let (environment, definition) = (self.environment, self.definition);
        let fields = (self.host).run_conversion(|| datum.into_fields_of(shape, environment))?;
        if definition.result_domain_oid.is_some()
            && (!definition.returns_set || definition.language == Language::Sql)
        {
            let value = Datum::Row(shape.clone(), fields.clone()).into_value(environment)?;
            self.check_domain(&value, definition.result_domain_oid)?;
        }
        Ok(fields)
    }

    /// `datum` has a field for each of several output parameters. As in PostgreSQL, PL/pgSQL may leave one NULL.
    fn check_output_domains(&mut self, datum: &Datum) -> Result<()> {
        let definition = self.definition;
        let (Datum::Row(_, Some(fields)), Type::RECORD) = (datum, definition.result.get_type())
        else {
            return Ok(());
        };
        (definition.iter_outputs().zip(fields))
            .filter(|(_, value)| definition.language == Language::Sql || **value != Value::Null)
            .try_for_each(|(parameter, value)| self.check_domain(value, parameter.domain_oid))
    }

    /// Ends a call of a strict routine that has a NULL argument.
    pub(super) fn add_null_result(&mut self) -> Result<()> {
        match self.definition.returns_set {
            true => Ok(()),
            false => self.result.push_row(vec![Value::Null], self.environment),
        }
    }

    /// Returns `None` if the routine has no output parameters.
    fn read_output_parameters(&self) -> Result<Option<Datum>> {
        let parameters = self
            .definition
            .parameters
            .iter()
            .zip(&self.slots[FIRST_PARAMETER_SLOT..]);
        let mut outputs = parameters
            .filter(|(it, _)| it.mode.is_output())
            .map(|(_, slot)| slot.datum.clone());
        match self
            .get_result_shape()?
            .filter(|shape| shape.data_type == Type::RECORD)
        {
            Some(shape) => {
                let values = outputs
                    .map(|it| it.into_value(self.environment))
                    .collect::<Result<_>>()?;
                Ok(Some(Datum::Row(shape.clone(), Some(values))))
            }
            None => Ok(outputs.next()),
        }
    }

    pub(super) fn add_final_result(&mut self) -> Result<()> {
        match self.returned.take() {
            _ if self.definition.returns_set => Ok(()),
            Some(datum) => self.add_result(datum),
            None if self.definition.language == Language::Sql => self.add_null_result(),
            None if self.definition.result == RoutineResult::Void => {
                self.result.push_row(vec!["".into()], self.environment)
            }
            None if let Some(outputs) = self.read_output_parameters()? => self.add_result(outputs),
            None => fail(
                SqlState::NO_RETURN_STATEMENT,
                "control reached end of function without RETURN",
            ),
        }
    }

    pub(super) fn return_next(&mut self, value: Option<&Sql>) -> Result<()> {
        let datum = match value {
            Some(value) => Some(self.evaluate_expression(value)?),
            None => self.read_output_parameters()?,
        };
        datum.map_or(Ok(()), |datum| self.add_result(datum))
    }

    pub(super) fn return_query(&mut self, query: &Query) -> Result<()> {
        let (shape, result) = self.try_read_rows(query)?;
        // A handler can catch the error, and the earlier rows then stay in the result.
        let (mut rows, outcome) = match result {
            Ok(result) => (result.rows, Ok(result.row_count)),
            Err(failure)
                if failure.rows.is_empty() || failure.error.get_origin() == ErrorOrigin::Tenure =>
            {
                return Err(failure.error);
            }
            Err(failure) => (failure.rows, Err(failure.error)),
        };
        let result_shape = self.get_result_shape()?;
        let expected_types = result_shape.map_or_else(
            || vec![self.definition.result.get_type()],
            |it| it.list_types(),
        );
        if let Some(detail) = shape.describe_mismatch(&expected_types) {
            let message = "structure of query does not match function result type";
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message).with_detail(detail));
        }
        (0..)
            .map_while(|index| rows.take_row(index))
            .try_for_each(|row| {
                self.add_result(create_datum(
                    result_shape.unwrap_or(&shape),
                    row,
                    result_shape.is_some(),
                ))
            })?;
        self.row_count = outcome?;
        self.set_found(self.row_count > 0);
        Ok(())
    }

    /// Returns whether the columns of a SQL function's last query are the fields of its result.
    fn returns_fields(&self, query_shape: &RowShape) -> Result<bool> {
        let is_whole_row = matches!(&query_shape.fields[..], [field] if matches!(field.data_type, Type::Record(_)));
        Ok(self.get_result_shape()?.is_some() && (!is_whole_row || self.definition.is_procedure))
    }

    /// Fails unless the last query of a SQL function can be assigned to its result.
    pub(super) fn check_final_query(&self, query_shape: &RowShape) -> Result<()> {
        let is_assignable = |source: Type, target: Type| {
            source.without_modifier() == target.without_modifier()
                || matches!(
                    (source, target),
                    (Type::RECORD, Type::Record(_)) | (Type::Record(_), Type::RECORD)
                )
                || find_cast(source, target, CastContext::Assignment).is_some()
        };
        let sources = &query_shape.fields;
        let is_match = match self.get_result_shape()? {
            Some(shape) if self.returns_fields(query_shape)? => {
                sources.len() == shape.fields.len()
                    && sources
                        .iter()
                        .zip(&shape.fields)
                        .all(|(source, target)| is_assignable(source.data_type, target.data_type))
            }
            _ => {
                matches!(&sources[..], [source] if is_assignable(source.data_type, self.definition.result.get_type()))
            }
        };
        is_match
            .then_some(())
            .ok_or_else(|| self.create_result_type_error())
    }

    pub(super) fn create_result_type_error(&self) -> SqlError {
        let message = format!(
            "return type mismatch in function declared to return {}",
            self.definition.result.get_type()
        );
        SqlError::new(SqlState::INVALID_FUNCTION_DEFINITION, message)
    }

    pub(super) fn return_final_query(&mut self, query: &Query) -> Result<()> {
        let returns_set = self.definition.returns_set;
        let (prepared, mut result) = self.run_query(
            query,
            if returns_set {
                RowDemand::All
            } else {
                RowDemand::First(1)
            },
        )?;
        let shape = &prepared.statement.result;
        self.check_final_query(shape)?;
        let target_shape = if self.returns_fields(shape)? {
            self.get_result_shape()?
        } else {
            None
        };
        for row in (0..).map_while(|index| result.rows.take_row(index)) {
            let mut datum = create_datum(shape, row, target_shape.is_some());
            if let Some(target_shape) = target_shape {
                datum = self
                    .host
                    .run_conversion(|| datum.convert_fields(target_shape, self.environment))?;
            }
            if !returns_set {
                self.returned = Some(datum);
                break;
            }
            self.add_result(datum)?;
        }
        Ok(())
    }
}

/// Returns the whole `row` if `is_composite`, and otherwise its only column.
fn create_datum(shape: &Arc<RowShape>, mut row: Row, is_composite: bool) -> Datum {
    match is_composite {
        true => Datum::Row(shape.clone(), Some(row)),
        false => Datum::Value(shape.fields[0].data_type, row.swap_remove(0)),
    }
}
