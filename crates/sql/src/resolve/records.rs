//! Composite values: whole rows, `ROW(...)` and the results of functions with several columns.

use tenure_protocol::SqlState;

use super::select::split_outputs;
use super::{NODE_WORK, Resolver, Result, fail, refuse};
use crate::errors::abbreviate_text;
use crate::identifier::Identifier;
use crate::schema::Column;
use crate::tree::{Expression, ExpressionKind};
use crate::types::Type;
use crate::value::Value;

/// Below SQLite's limit on the arguments of a call.
const MAX_FIELD_COUNT: usize = 120;
/// The operands are a condition and the value that the record has if that holds.
const OPTIONAL_RECORD: &[&str] = &["(CASE WHEN ", " THEN ", " END)"];

impl Resolver<'_> {
    pub(super) fn create_record(
        &mut self,
        columns: Vec<Column>,
        fields: Vec<Expression>,
    ) -> Result<Expression> {
        if fields.len() > MAX_FIELD_COUNT {
            return refuse(
                &format!("a row value with more than {MAX_FIELD_COUNT} fields"),
                "List the columns.",
            );
        }
        self.charge_work(NODE_WORK * columns.len())?;
        self.record_types.push(columns);
        Ok(Expression::new(
            ExpressionKind::Record,
            fields,
            Type::Record(self.record_types.len() as u32 - 1),
        ))
    }

    pub(super) fn create_anonymous_record(
        &mut self,
        fields: Vec<Expression>,
    ) -> Result<Expression> {
        let fields: Vec<_> = fields
            .into_iter()
            .map(|it| self.apply_default_type(it))
            .collect::<Result<_>>()?;
        let columns = fields
            .iter()
            .zip(1..)
            .map(|(field, number)| Column::new(format!("f{number}"), field.data_type));
        self.create_record(columns.collect(), fields)
    }

    /// Resolves a table's name, or `name.*`, as one value.
    pub(super) fn resolve_whole_row(&mut self, qualifier: &[Identifier]) -> Result<Expression> {
        let source = self.resolve_qualifier(qualifier)?;
        if self.scalar_sources.contains(&source) {
            return Ok(self.create_reference(source, 0));
        }
        let (columns, fields) = split_outputs(self.expand_star(qualifier)?);
        let record = self.create_record(columns, fields)?;
        let (relation, name) = (
            &self.sources[source].relation,
            self.sources[source].qualifier.as_deref(),
        );
        if !self.sources[source].is_nullable
            || self.sources[source].level == 0 && matches!(name, Some("new" | "old"))
        {
            return Ok(record);
        }
        // The row is NULL where an outer join has found none.
        let index = relation
            .columns
            .iter()
            .position(|column| column.is_not_null);
        let Some(key) = index
            .map(|it| self.create_reference(source, it))
            .or_else(|| self.create_rowid_reference(source))
        else {
            return refuse(
                "the whole row of an outer join's subquery without a NOT NULL column",
                "Select its table's key too.",
            );
        };
        let (data_type, is_found) = (
            record.data_type,
            Expression::from_syntax(&["(", " IS NOT NULL)"], [key], Type::Bool),
        );
        Ok(Expression::from_syntax(
            OPTIONAL_RECORD,
            [is_found, record],
            data_type,
        ))
    }

    pub(super) fn select_field(
        &mut self,
        record: &Expression,
        name: &Identifier,
    ) -> Result<Expression> {
        let Type::Record(type_index) = record.data_type else {
            let message = format!(
                "column notation .{name} applied to type {}, which is not a composite type",
                record.data_type
            );
            return fail(SqlState::WRONG_OBJECT_TYPE, message);
        };
        match self.record_types[type_index as usize]
            .iter()
            .position(|column| column.matches_name(name))
        {
            Some(index) => self.read_field(record, type_index, index),
            None => fail(
                SqlState::UNDEFINED_COLUMN,
                format!(
                    "could not identify column \"{}\" in record data type",
                    abbreviate_text(name)
                ),
            ),
        }
    }

    fn read_field(
        &mut self,
        record: &Expression,
        type_index: u32,
        index: usize,
    ) -> Result<Expression> {
        match record.kind {
            ExpressionKind::Record => self.copy_expression(&record.operands[index]),
            ExpressionKind::Syntax(OPTIONAL_RECORD) => {
                self.read_field(&record.operands[1], type_index, index)
            }
            _ => {
                let data_type = self.record_types[type_index as usize][index].data_type;
                let [index, code] = [index as i64, data_type.get_code()]
                    .map(|it| Expression::from_constant(Value::Integer(it), Type::Int8));
                let syntax = &["pg_array_element(", ", ", ", ", ")"];
                Ok(Expression::from_syntax(
                    syntax,
                    [self.copy_expression(record)?, index, code],
                    data_type,
                ))
            }
        }
    }

    /// Returns the fields of `value` if it is a record, and otherwise `value` itself.
    pub(super) fn list_fields(&mut self, value: Expression) -> Result<Vec<Expression>> {
        match value.data_type {
            Type::Record(type_index) => (0..self.record_types[type_index as usize].len())
                .map(|index| self.read_field(&value, type_index, index))
                .collect(),
            _ => Ok(vec![value]),
        }
    }

    /// Replaces a record by its JSON object. Only this resolver knows the names and types of its fields.
    pub(super) fn convert_record_to_json(&mut self, value: Expression) -> Result<Expression> {
        let Type::Record(type_index) = value.data_type else {
            return Ok(value);
        };
        let names = Vec::from_iter(
            self.record_types[type_index as usize]
                .iter()
                .map(|column| &column.name),
        );
        let mut arguments = vec![Expression::from_text(serde_json::json!(names).to_string())];
        let condition = match value.kind {
            ExpressionKind::Record => None,
            ExpressionKind::Syntax(OPTIONAL_RECORD) => Some(value.operands[0].clone()),
            _ => Some(Expression::from_syntax(
                &["(", " IS NOT NULL)"],
                [self.copy_expression(&value)?],
                Type::Bool,
            )),
        };
        for field in self.list_fields(value)? {
            arguments.push(self.descend(|resolver| resolver.convert_record_to_json(field))?);
        }
        let object = self.call_function("tenure_record_to_json", arguments)?;
        Ok(condition.into_iter().fold(object, |object, it| {
            Expression::from_syntax(OPTIONAL_RECORD, [it, object], Type::Json)
        }))
    }
}

pub(super) fn check_no_record(columns: &[Column]) -> Result<()> {
    match columns
        .iter()
        .any(|column| matches!(column.data_type, Type::Record(_)))
    {
        true => refuse(
            "a composite value in a result",
            "List its fields, or convert it with to_json.",
        ),
        false => Ok(()),
    }
}
