//! The values of a routine's variables, and their conversion on assignment.

use std::sync::Arc;

use tenure_protocol::statement::TypeOid;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::builtins::{CastContext, can_cast};
use tenure_sql_core::codec::array::{build_array, find_element, find_lower_bound, visit_elements};
use tenure_sql_core::codec::{FieldNames, Record, format_header, format_text};
use tenure_sql_core::domain_checks::check_domain_value;
use tenure_sql_core::environment::Environment;
use tenure_sql_core::errors::{create_unsupported_error, is_transient};
use tenure_sql_core::functions::{cast_value, set_element};
use tenure_sql_core::routines::row_set::{MemoryMeter, RowSet, measure_row};
use tenure_sql_core::types::{Field, RecordType, Type, UserType, split_user_oid};
use tenure_sql_core::value::{Row, Value};

use crate::schema::Column;

type Result<T> = std::result::Result<T, SqlError>;

#[derive(Debug, PartialEq, Eq)]
pub struct RowShape {
    /// A named composite type, or [`Type::RECORD`].
    pub data_type: Type,
    pub fields: Vec<Field>,
}

impl RowShape {
    pub(crate) fn from_user_type(user_type: &UserType) -> Self {
        Self {
            data_type: user_type.get_type(),
            fields: user_type.get_fields().to_vec(),
        }
    }

    pub(crate) fn from_fields(fields: impl IntoIterator<Item = (String, Type)>) -> Self {
        let create_field = |(name, data_type)| match data_type {
            // Its number has a meaning only in one statement.
            Type::Record(RecordType::Anonymous(_)) => Field::new(name, Type::RECORD),
            _ => Field::new(name, data_type),
        };
        Self {
            data_type: Type::RECORD,
            fields: fields.into_iter().map(create_field).collect(),
        }
    }

    pub(crate) fn from_columns(columns: &[Column]) -> Self {
        let mut shape = Self::from_fields(columns.iter().map(|it| (it.name.clone(), it.data_type)));
        for (field, column) in shape.fields.iter_mut().zip(columns) {
            field.ignores_case = column.ignores_case;
            field.domain_oid =
                (column.domain_oid).filter(|it| split_user_oid(*it) == Some((*it, false)));
        }
        shape
    }

    fn find_field_index(&self, name: &str) -> Option<usize> {
        let mut fields = self.fields.iter();
        (fields.clone().position(|it| it.name == name))
            .or_else(|| fields.position(|it| it.ignores_case && it.name.eq_ignore_ascii_case(name)))
    }

    /// Returns `row`, which has this shape, with the current fields of its named type, if the routine has changed them since.
    fn adapt_to_altered_type(
        &self,
        row: &Row,
        environment: &dyn Environment,
    ) -> Result<Option<Datum>> {
        let Type::Record(RecordType::Named(type_oid)) = self.data_type else {
            return Ok(None);
        };
        let Some(user_type) = find_remaining_type(type_oid, environment)? else {
            return Ok(None);
        };
        let fields = user_type.get_fields();
        let has_same_type =
            |old: &Field, new: &Field| old.data_type.get_oid() == new.data_type.get_oid();
        // Fields may have been renamed, or added at the end.
        let keeps_position = |(old, new): (&Field, &Field)| {
            has_same_type(old, new)
                && (old.name == new.name || fields.iter().all(|it| it.name != old.name))
        };
        let find_value = |new: &Field| {
            let index = self.find_field_index(&new.name)?;
            has_same_type(&self.fields[index], new).then(|| row[index].clone())
        };
        let new_row = if fields.len() < self.fields.len() {
            fields.iter().map(find_value).collect()
        } else if !self.fields.iter().zip(fields).all(keeps_position) {
            None
        } else if fields.len() == self.fields.len() {
            return Ok(None);
        } else {
            let values = row.iter().cloned().chain(std::iter::repeat(Value::Null));
            Some(values.take(fields.len()).collect())
        };
        let new_row = new_row.ok_or_else(|| create_altered_type_error(&user_type))?;
        Ok(Some(Datum::Row(
            Self::from_user_type(&user_type).into(),
            Some(new_row),
        )))
    }

    pub fn list_types(&self) -> Vec<Type> {
        self.fields.iter().map(|field| field.data_type).collect()
    }

    /// Returns the detail of an error, unless the fields have `expected_types`.
    pub fn describe_mismatch(&self, expected_types: &[Type]) -> Option<String> {
        let (count, expected_count) = (self.fields.len(), expected_types.len());
        if count != expected_count {
            return Some(format!(
                "Number of returned columns ({count}) does not match expected column count ({expected_count})."
            ));
        }
        let is_match = |actual: Type, expected: Type| {
            actual == Type::Any
                || actual.get_oid() == expected.get_oid()
                    && [-1, actual.get_modifier()].contains(&expected.get_modifier())
        };
        let mut pairs = self
            .fields
            .iter()
            .map(|field| field.data_type)
            .zip(expected_types)
            .zip(1..);
        let ((actual, expected), number) =
            pairs.find(|((actual, expected), _)| !is_match(*actual, **expected))?;
        Some(format!(
            "Returned type {actual} does not match expected type {expected} in column {number}."
        ))
    }
}

#[derive(Clone, Debug)]
pub enum Datum {
    /// The stored form of a value of this type.
    Value(Type, Value<'static>),
    /// The fields of a composite value, or `None` for NULL. A variable holds every composite value in this form.
    Row(Arc<RowShape>, Option<Row>),
}

/// Applies the assignment cast. If there is none, the value is converted through its text format.
fn convert_value(
    value: Value<'static>,
    source: Type,
    target: Type,
    environment: &dyn Environment,
) -> Result<Value<'static>> {
    if source == target || value == Value::Null || source.without_modifier() == target {
        Ok(value)
    } else if can_cast(source, target, CastContext::Assignment) {
        cast_value(&value, source.to_operand_type(), target, false, environment)
    } else {
        cast_value(
            &format_text(&value, source, environment)?.into(),
            Type::Text,
            target,
            false,
            environment,
        )
    }
}

fn create_altered_type_error(user_type: &UserType) -> SqlError {
    create_unsupported_error(
        &format!(
            "a variable's value from before a change of the row type \"{}\"",
            user_type.name
        ),
        "Change the type in a separate statement.",
    )
}

/// Fails if `value` is or contains a row whose fields do not have the types of the first fields of its named type.
fn check_encoded_rows(
    value: &Value<'_>,
    data_type: Type,
    environment: &dyn Environment,
) -> Result<()> {
    match data_type {
        _ if *value == Value::Null => Ok(()),
        Type::Array(element) if let element @ Type::Record(_) = element.get_type() => {
            visit_elements(value, element, environment, |it| {
                check_encoded_rows(it, element, environment)
            })
        }
        Type::Record(record_type) => {
            let fields = Record::decode(value, environment)?.fields;
            if let RecordType::Named(type_oid) = record_type
                && let Some(user_type) = find_remaining_type(type_oid, environment)?
            {
                let mut current_fields = user_type.get_fields().iter();
                if !fields.iter().all(|(_, old)| {
                    current_fields
                        .next()
                        .is_some_and(|it| it.data_type.get_oid() == old.get_oid())
                }) {
                    return Err(create_altered_type_error(&user_type));
                }
            }
            (fields.iter()).try_for_each(|(value, data_type)| {
                check_encoded_rows(value, *data_type, environment)
            })
        }
        _ => Ok(()),
    }
}

/// A value can outlive its type.
fn find_remaining_type(
    type_oid: TypeOid,
    environment: &dyn Environment,
) -> Result<Option<Arc<UserType>>> {
    match environment.get_user_type(type_oid) {
        Err(error) if !is_transient(&error) => Ok(None),
        result => result.map(Some),
    }
}

fn create_mismatch_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::DATATYPE_MISMATCH, message)
}

impl Datum {
    pub fn get_type(&self) -> Type {
        match self {
            Self::Value(data_type, _) => *data_type,
            Self::Row(shape, _) => shape.data_type,
        }
    }

    pub fn is_null(&self) -> bool {
        matches!(self, Self::Value(_, Value::Null) | Self::Row(_, None))
    }

    pub fn get_size(&self) -> usize {
        match self {
            Self::Value(_, value) => value.get_size(),
            Self::Row(_, row) => row.as_deref().map_or(0, measure_row),
        }
    }

    /// Fails if a schema change has altered the type of a row that is an element or a field of this value.
    pub fn check_nested_rows(&self, environment: &dyn Environment) -> Result<()> {
        match self {
            Self::Value(data_type, value) => check_encoded_rows(value, *data_type, environment),
            Self::Row(shape, row) => {
                (row.iter().flatten().zip(&shape.fields)).try_for_each(|(value, field)| {
                    check_encoded_rows(value, field.data_type, environment)
                })
            }
        }
    }

    pub(crate) fn to_value(&self, environment: &dyn Environment) -> Result<Value<'_>> {
        let (shape, row) = match self {
            Self::Value(_, value) => return Ok(value.as_borrowed()),
            Self::Row(_, None) => return Ok(Value::Null),
            Self::Row(shape, Some(row)) => (shape, row),
        };
        if let Some(datum) = shape.adapt_to_altered_type(row, environment)? {
            return datum.into_value(environment);
        }
        let names = match shape.data_type {
            Type::Record(RecordType::Named(type_oid)) => FieldNames::Type(type_oid),
            _ => FieldNames::Listed(shape.fields.iter().map(|field| &*field.name).collect()),
        };
        let header = format_header(shape.fields.iter().map(|field| field.data_type), names);
        build_array(
            1,
            [header.into()]
                .into_iter()
                .chain(row.iter().map(Value::as_borrowed)),
            environment,
        )
    }

    pub fn into_value(self, environment: &dyn Environment) -> Result<Value<'static>> {
        match self {
            Self::Value(_, value) => Ok(value),
            row => row.to_value(environment).map(Value::into_owned),
        }
    }

    pub fn into_value_of(
        self,
        target: Type,
        environment: &dyn Environment,
    ) -> Result<Value<'static>> {
        self.convert_to(target, environment)?
            .into_value(environment)
    }

    /// Returns `None` for NULL.
    pub fn format_text(&self, environment: &dyn Environment) -> Result<Option<String>> {
        (!self.is_null())
            .then(|| format_text(&self.to_value(environment)?, self.get_type(), environment))
            .transpose()
    }

    /// Decodes a composite value, unless that is NULL and has no named type.
    pub fn expand_row(self, environment: &dyn Environment) -> Result<Self> {
        let Self::Value(Type::Record(record_type), value) = &self else {
            return Ok(self);
        };
        let record = (*value != Value::Null)
            .then(|| Record::decode(value, environment))
            .transpose()?;
        let shape = match (record_type, &record) {
            (RecordType::Named(type_oid), _) => {
                RowShape::from_user_type(&*environment.get_user_type(*type_oid)?)
            }
            (_, Some(record)) => RowShape::from_fields(
                record
                    .list_names(environment)?
                    .into_iter()
                    .zip(record.fields.iter().map(|it| it.1)),
            ),
            (_, None) => return Ok(self),
        };
        let list_values = |record: Record| {
            let values = record
                .fields
                .into_iter()
                .map(|it| it.0)
                .chain(std::iter::repeat(Value::Null));
            values.take(shape.fields.len()).collect()
        };
        let row = record.map(list_values);
        Ok(Self::Row(shape.into(), row))
    }

    /// Converts it as an assignment to a variable of type `target` does.
    pub fn convert_to(self, target: Type, environment: &dyn Environment) -> Result<Self> {
        let source = self.get_type();
        let (Type::Record(record_type), Type::Record(_)) = (target, source) else {
            let value = convert_value(self.into_value(environment)?, source, target, environment)?;
            return Self::Value(target, value).expand_row(environment);
        };
        match record_type {
            RecordType::Named(type_oid) if source != target => {
                let shape = RowShape::from_user_type(&*environment.get_user_type(type_oid)?);
                self.convert_fields(&shape.into(), environment)
            }
            _ => self.expand_row(environment),
        }
    }

    /// Converts a composite value field by field. A missing field is NULL.
    pub fn convert_fields(
        self,
        target: &Arc<RowShape>,
        environment: &dyn Environment,
    ) -> Result<Self> {
        let Self::Row(shape, Some(row)) = self.expand_row(environment)? else {
            return Ok(Self::Row(target.clone(), None));
        };
        let mut sources = row.into_iter().zip(&shape.fields);
        // A conversion can pad each field to megabytes.
        let mut memory = MemoryMeter::default();
        let convert_field = |field: &Field| {
            let value = match sources.next() {
                Some((value, source)) => {
                    convert_value(value, source.data_type, field.data_type, environment)?
                }
                None => Value::Null,
            };
            memory.add_size(value.get_size(), environment)?;
            check_domain_value(&value, field.domain_oid, environment).map(|()| value)
        };
        Ok(Self::Row(
            target.clone(),
            Some(
                target
                    .fields
                    .iter()
                    .map(convert_field)
                    .collect::<Result<_>>()?,
            ),
        ))
    }

    /// Returns the fields of a routine's result, which must have the types of those of `target`.
    pub fn into_fields_of(
        self,
        target: &Arc<RowShape>,
        environment: &dyn Environment,
    ) -> Result<Option<Row>> {
        match self.expand_row(environment)? {
            datum if datum.is_null() => Ok(None),
            Self::Value(..) => Err(create_mismatch_error(
                "cannot return non-composite value from function returning composite type",
            )),
            Self::Row(shape, row) if shape == *target => Ok(row),
            Self::Row(shape, _)
                if let Some(detail) = shape.describe_mismatch(&target.list_types()) =>
            {
                Err(create_mismatch_error(
                    "returned record type does not match expected record type",
                )
                .with_detail(detail))
            }
            datum => datum
                .convert_fields(target, environment)?
                .into_fields_of(target, environment),
        }
    }

    /// Returns the index and the type of the field `name` of the variable `variable_name`.
    pub fn find_field(&self, variable_name: &str, name: &str) -> Result<(usize, Type)> {
        let (state, problem) = match self {
            Self::Row(shape, _) if let Some(index) = shape.find_field_index(name) => {
                return Ok((index, shape.fields[index].data_type));
            }
            Self::Value(Type::RECORD, _) => (
                SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                "is not assigned yet".to_owned(),
            ),
            _ => (
                SqlState::UNDEFINED_COLUMN,
                format!("has no field \"{name:.63}\""),
            ),
        };
        Err(SqlError::new(
            state,
            format!("record \"{variable_name}\" {problem}"),
        ))
    }

    pub fn replace_field(
        self,
        variable_name: &str,
        name: &str,
        environment: &dyn Environment,
        replace: impl FnOnce(Self) -> Result<Self>,
    ) -> Result<Self> {
        let mut datum = self.expand_row(environment)?;
        let (index, data_type) = datum.find_field(variable_name, name)?;
        if let Self::Row(shape, row) = &mut datum {
            let value =
                &mut row.get_or_insert_with(|| vec![Value::Null; shape.fields.len()])[index];
            *value = replace(Self::Value(
                data_type,
                std::mem::replace(value, Value::Null),
            ))?
            .into_value_of(data_type, environment)?;
        }
        Ok(datum)
    }

    pub fn check_domain(&self, domain_oid: TypeOid, environment: &dyn Environment) -> Result<()> {
        check_domain_value(&self.to_value(environment)?, Some(domain_oid), environment)
    }

    /// Fails if the field `name` violates its domain.
    pub fn check_field(&self, name: &str, environment: &dyn Environment) -> Result<()> {
        let Self::Row(shape, Some(row)) = self else {
            return Ok(());
        };
        shape.find_field_index(name).map_or(Ok(()), |index| {
            check_domain_value(&row[index], shape.fields[index].domain_oid, environment)
        })
    }

    pub fn replace_element(
        self,
        subscript: Self,
        environment: &dyn Environment,
        replace: impl FnOnce(Self) -> Result<Self>,
    ) -> Result<Self> {
        let Self::Value(array_type @ Type::Array(element), array) = self else {
            let feature = format!("assigning to a subscript of type {}", self.get_type());
            return Err(create_unsupported_error(
                &feature,
                "Assign the whole value.",
            ));
        };
        let (element_type, subscript) = (
            element.get_type(),
            subscript.into_value_of(Type::Int4, environment)?,
        );
        let old_element = match (find_lower_bound(&array), &subscript) {
            (Some(bound), Value::Integer(number)) if array != Value::Null && *number >= bound => {
                find_element(&array, number - bound, element_type, environment)?
            }
            _ => Value::Null,
        };
        let new_element = replace(Self::Value(element_type, old_element))?
            .into_value_of(element_type, environment)?;
        Ok(Self::Value(
            array_type,
            set_element(&[array, new_element, subscript], environment)?,
        ))
    }

    /// Returns the type of an array's elements, and a row for each.
    pub fn list_elements(&self, environment: &dyn Environment) -> Result<(Type, RowSet)> {
        if self.is_null() {
            return Err(SqlError::new(
                SqlState::NULL_VALUE_NOT_ALLOWED,
                "FOREACH expression must not be null",
            ));
        }
        let (Self::Value(_, array), Some(element_type)) =
            (self, self.get_type().get_element_type())
        else {
            return Err(create_mismatch_error(format!(
                "FOREACH expression must yield an array, not type {}",
                self.get_type()
            )));
        };
        let mut rows = RowSet::default();
        visit_elements(array, element_type, environment, |it| {
            rows.push_row(vec![it.clone().into_owned()], environment)
        })?;
        Ok((element_type, rows))
    }
}
