//! The variables of a routine, which its statements read as parameters.

use tenure_protocol::SqlState;
use tenure_sql_core::identifier::{Identifier, join_path};
use tenure_sql_core::types::Type;

use super::scope::Output;
use super::{Resolver, Result, fail};
use crate::routines::{ConflictPolicy, Datum, RowShape, VariableUse, Variables};
use crate::schema::{Column, truncate_name};
use crate::tree::{CommonTable, Expression, ExpressionKind};

/// What a resolver knows of the routines and the steps around and inside its statement.
#[derive(Default)]
pub(crate) struct NestedState<'a> {
    /// Present for a statement of a routine.
    pub variables: Option<&'a dyn Variables>,
    /// That statement is the query of a cursor or a loop.
    pub opens_cursor: bool,
    /// For each parameter.
    pub variable_uses: Vec<VariableUse>,
    /// See [`NestedStatement`](crate::routines::NestedStatement).
    pub output_slots: Vec<Option<usize>>,
    pub has_call: bool,
    pub has_volatile_call: bool,
    pub has_inlined_call: bool,
    /// The statement is one of several that a `WITH` clause has become.
    pub has_steps: bool,
    /// Reads the rows of each earlier step.
    pub step_tables: Vec<CommonTable>,
    /// The steps that the statement reads.
    pub read_steps: Vec<usize>,
}

impl<'a> Resolver<'a> {
    /// Returns the variable that `path` starts with, and the rest of `path`.
    fn find_variable<'p>(
        &self,
        path: &'p [Identifier],
    ) -> Option<((usize, &'a Datum), &'p [Identifier])> {
        let variables = self.nested.variables?;
        match path {
            [label, name, rest @ ..]
                if let Some(variable) =
                    variables.find_variable(Some(label), truncate_name(name)) =>
            {
                Some((variable, rest))
            }
            [name, rest @ ..] => Some((variables.find_variable(None, truncate_name(name))?, rest)),
            [] => None,
        }
    }

    /// Resolves `path` if it denotes a variable or a field of one.
    pub(super) fn resolve_variable(&mut self, path: &[Identifier]) -> Result<Option<Output>> {
        let (Some(variables), Some(((slot, datum), fields))) =
            (self.nested.variables, self.find_variable(path))
        else {
            return Ok(None);
        };
        let field = match fields {
            [] => Ok(None),
            [name] if matches!(datum.get_type(), Type::Record(_)) => datum
                .find_field(&path[path.len() - 2], name)
                .map(|(index, _)| Some(index)),
            _ => return Ok(None),
        };
        match variables.get_conflict_policy() {
            ConflictPolicy::UseVariable if field.is_ok() => {}
            // The name of a table denotes its row.
            ConflictPolicy::UseColumn
                if path.len() == 1 && self.resolve_qualifier(path).is_ok() =>
            {
                return Ok(None);
            }
            _ if !self.has_column(path)? => {}
            ConflictPolicy::Error if field.is_ok() => {
                let error = super::scope::create_ambiguity_error(&join_path(path));
                return Err(error.with_detail(
                    "It could refer to either a PL/pgSQL variable or a table column.",
                ));
            }
            _ => return Ok(None),
        }
        let value = self.read_variable(slot, datum, field?)?;
        Ok(Some(self.create_output(&path[path.len() - 1], value)))
    }

    /// Resolves `$n` in a routine.
    pub(super) fn resolve_numbered_variable(&mut self, text: &str) -> Result<Expression> {
        match self.find_variable(&[text.to_owned().into()]) {
            Some(((slot, datum), _)) => self.read_variable(slot, datum, None),
            None => fail(
                SqlState::UNDEFINED_PARAMETER,
                format!("there is no parameter {text}"),
            ),
        }
    }

    /// Returns the composite variable `qualifier`, unless a table has that name.
    pub(super) fn find_row_variable(
        &self,
        qualifier: &[Identifier],
    ) -> Option<(usize, &'a Datum, &'a RowShape)> {
        match self.find_variable(qualifier)? {
            ((slot, datum @ Datum::Row(shape, _)), [])
                if self.resolve_qualifier(qualifier).is_err() =>
            {
                Some((slot, datum, shape))
            }
            _ => None,
        }
    }

    /// Resolves `qualifier.*` if that is a variable.
    pub(super) fn expand_variable(
        &mut self,
        qualifier: &[Identifier],
    ) -> Option<Result<Vec<Output>>> {
        let (slot, datum, shape) = self.find_row_variable(qualifier)?;
        let outputs = shape.fields.iter().enumerate().map(|(index, field)| {
            let value = self.read_variable(slot, datum, Some(index))?;
            Ok(self.create_output(&field.name, value))
        });
        Some(outputs.collect())
    }

    pub(super) fn read_variable(
        &mut self,
        slot: usize,
        datum: &Datum,
        field_index: Option<usize>,
    ) -> Result<Expression> {
        let (data_type, prototype) = match (datum, field_index) {
            (Datum::Value(data_type, _), _) => {
                (*data_type, Datum::Value(*data_type, crate::Value::Null))
            }
            (Datum::Row(shape, _), Some(index)) => (
                shape.fields[index].data_type,
                Datum::Row(shape.clone(), None),
            ),
            (Datum::Row(shape, _), None) => {
                (self.register_shape(shape)?, Datum::Row(shape.clone(), None))
            }
        };
        self.charge_work(self.nested.variable_uses.len())?;
        let uses = &mut self.nested.variable_uses;
        let index = uses
            .iter()
            .position(|it| (it.slot, it.field_index) == (slot, field_index))
            .unwrap_or(uses.len());
        if index == uses.len() {
            uses.push(VariableUse {
                slot,
                field_index,
                prototype,
            });
            self.parameter_types.push(data_type);
        }
        let domain_oid = match (datum, field_index) {
            (Datum::Row(shape, _), Some(index)) => shape.fields[index].domain_oid,
            _ => (self.nested.variables).and_then(|it| it.find_domain_oid(slot)),
        };
        let kind = ExpressionKind::Parameter(index);
        Ok(Expression::new(kind, Vec::new(), data_type).with_domain(domain_oid))
    }

    /// Returns the type that a value with `shape` has in this statement.
    pub(super) fn register_shape(&mut self, shape: &RowShape) -> Result<Type> {
        match shape.data_type {
            Type::RECORD => self.register_record_type(list_shape_columns(shape)),
            named_type => Ok(named_type),
        }
    }
}

pub(super) fn list_shape_columns(shape: &RowShape) -> Vec<Column> {
    shape
        .fields
        .iter()
        .map(|it| Column {
            domain_oid: it.domain_oid,
            ..Column::new(&it.name, it.data_type)
        })
        .collect()
}
