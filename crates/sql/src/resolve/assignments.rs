//! The values that `INSERT`, `UPDATE` and upserts write to columns.

use std::collections::HashSet;
use std::sync::Arc;

use sqlparser::ast::{self, AssignmentTarget, Expr};
use tenure_protocol::SqlState;
use tenure_sql_core::builtins::CastContext;
use tenure_sql_core::errors::abbreviate_text;
use tenure_sql_core::identifier::join_path;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::coercion::check_assignment;
use super::comparisons::list_row_fields;
use super::expressions::is_keyword;
use super::names::fold_path;
use super::scope::{Clause, find_rowid_index, is_rowid_name};
use super::{Resolver, Result, fail, refuse};
use crate::parse::{PART_VALUE_MARKER, strip_parentheses};
use crate::schema::{Column, Generation, Relation, split_stored_name};
use crate::tree::{Assignment, Expression, ExpressionKind, Query, SourceId};

/// Returns its first operand, unless that is NULL.
pub(super) const NULL_CHECK: &[&str] = &["ifnull(", ", ", ")"];

impl Resolver<'_> {
    pub(super) fn resolve_assignments(
        &mut self,
        target: SourceId,
        sources: &[ast::Assignment],
    ) -> Result<Vec<Assignment>> {
        self.set_clause(Clause::Scalar("UPDATE"));
        let relation = disable_null_keys(&self.sources[target].relation);
        let (mut assignments, mut assigned_indexes) = (Vec::<Assignment>::new(), HashSet::new());
        let (mut sources, mut partly_assigned_indexes) =
            (sources.iter().peekable(), HashSet::new());
        while let Some(source) = sources.next() {
            let (names, values) = match &source.target {
                AssignmentTarget::ColumnName(name) => {
                    (std::slice::from_ref(name), vec![&source.value])
                }
                AssignmentTarget::Tuple(names) => (&names[..], list_row_fields(&source.value)?),
            };
            let column_indexes = self.find_target_columns(&relation, names)?;
            let part_value = sources.next_if(|it| matches!(&it.target, AssignmentTarget::ColumnName(name) if name.0[0].as_ident().is_some_and(|it| it.value == PART_VALUE_MARKER)));
            let continues_parts =
                part_value.is_some() && !partly_assigned_indexes.insert(column_indexes[0]);
            if !continues_parts
                && !column_indexes
                    .iter()
                    .all(|index| assigned_indexes.insert(*index))
            {
                return fail(
                    SqlState::SYNTAX_ERROR,
                    "multiple assignments to the same column",
                );
            }
            if let Some(part_value) = part_value {
                relation
                    .columns
                    .get(column_indexes[0])
                    .map(|it| check_writable(it, false))
                    .transpose()?;
                let earlier = assignments
                    .extract_if(.., |it| it.column_indexes == column_indexes)
                    .next();
                let container = earlier.map_or_else(
                    || self.create_reference(target, column_indexes[0]),
                    |it| it.value,
                );
                let value = self.replace_target(container, &source.value, &part_value.value)?;
                assignments.push(Assignment {
                    column_indexes,
                    value,
                });
                continue;
            } else if let ([_, _, ..], Expr::Subquery(query)) =
                (names, strip_parentheses(&source.value))
            {
                let query = self.resolve_query(query)?;
                let query =
                    self.convert_query_for_columns(query, &relation, &column_indexes, false)?;
                let value = self.require_single_row(query)?;
                assignments.push(Assignment {
                    column_indexes,
                    value,
                });
                continue;
            }
            check_value_count(column_indexes.len(), values.len())?;
            for (index, value) in column_indexes.into_iter().zip(values) {
                if is_default(value)
                    && relation.columns.get(index).is_some_and(|it| {
                        it.generation != Generation::None && it.default_sql.is_none()
                    })
                {
                    return refuse("setting a generated column to DEFAULT", "Omit the column.");
                }
                let value = self.resolve_column_value(value, &relation, index, false)?;
                assignments.push(Assignment {
                    column_indexes: vec![index],
                    value,
                });
            }
        }
        Ok(assignments)
    }

    pub(super) fn find_target_columns(
        &mut self,
        relation: &Relation,
        names: &[ast::ObjectName],
    ) -> Result<Vec<usize>> {
        self.charge_work(names.len() * relation.columns.len())?;
        let find_column = |name| {
            let name = join_path(&fold_path(name));
            let rowid_index = || find_rowid_index(relation).filter(|_| is_rowid_name(&name));
            relation
                .find_column(&name)
                .or_else(rowid_index)
                .map(Ok)
                .unwrap_or_else(|| {
                    let name = abbreviate_text(&name);
                    let message = format!(
                        "column \"{name}\" of relation \"{}\" does not exist",
                        relation.name
                    );
                    fail(SqlState::UNDEFINED_COLUMN, message)
                })
        };
        names.iter().map(find_column).collect()
    }

    /// Resolves a value, or `DEFAULT`, for the column at `index`. `overrides_identity` allows a value
    /// for a column that is `GENERATED ALWAYS AS IDENTITY`.
    pub(super) fn resolve_column_value(
        &mut self,
        source: &Expr,
        relation: &Relation,
        index: usize,
        overrides_identity: bool,
    ) -> Result<Expression> {
        let Some(column) = relation.columns.get(index) else {
            let rowid = self.resolve_expression(source)?;
            return self.convert_for_assignment(rowid, Type::Int8, "rowid");
        };
        if is_default(source) {
            self.charge_work(column.default_sql.as_ref().map_or(0, String::len))?;
            let view_default = self.resolve_view_default(relation, column)?;
            return Ok(view_default.unwrap_or_else(|| create_default(relation, column)));
        }
        check_writable(
            column,
            overrides_identity || self.get_schema().source.is_import_mode(),
        )?;
        let value = self.resolve_converted(source, matches!(column.data_type, Type::Time(_)))?;
        let keeps_text = column.is_legacy && column.data_type == Type::Jsonb;
        let is_string_literal = value.data_type == Type::Unknown && value.as_constant().is_some();
        let target = if keeps_text && is_string_literal {
            Type::Json
        } else {
            column.declared_numeric.unwrap_or(column.data_type)
        };
        let mut value = self.convert_for_assignment(value, target, &column.name)?;
        // The indexes and generated columns of a legacy `jsonb` column see the text as it was sent.
        if keeps_text && matches!(value.kind, ExpressionKind::Parameter(_)) {
            value.data_type = Type::Json;
        }
        if requires_normalization(column) && self.reads_legacy_column(&value) {
            value = self.normalize_value(value)?;
        }
        let reads_float = value.contains(|it| it.data_type == Type::LegacyNumeric);
        Ok(refuse_null_rowid(
            self.check_legacy_value(value, column, reads_float)?,
            relation,
            column,
        ))
    }

    /// Converts the result of `query` for the columns at `indexes`.
    pub(super) fn convert_query_for_columns(
        &mut self,
        query: Query,
        relation: &Arc<Relation>,
        indexes: &[usize],
        overrides_identity: bool,
    ) -> Result<Query> {
        check_value_count(indexes.len(), query.columns.len())?;
        let rowid = Column::new("rowid", Type::Int8);
        let columns = Vec::from_iter(
            indexes
                .iter()
                .map(|index| relation.columns.get(*index).unwrap_or(&rowid)),
        );
        for (column, source) in columns.iter().zip(&query.columns) {
            check_writable(column, overrides_identity)?;
            check_assignment(source.data_type, column.data_type, &column.name)?;
        }
        let types = Vec::from_iter(
            columns
                .iter()
                .map(|it| it.declared_numeric.unwrap_or(it.data_type)),
        );
        let query = self.cast_query(query, &types, CastContext::Assignment)?;
        let has_legacy_source = self.sources.iter().any(|source| source.relation.is_legacy);
        let normalizes = |column: &Column| has_legacy_source && requires_normalization(column);
        if !columns.iter().any(|column| {
            column.is_rowid
                || column.declared_numeric.is_some()
                || normalizes(column)
                || self.find_legacy_check(column).is_some()
        }) {
            return Ok(query);
        }
        let reads_float = self
            .read_relations
            .iter()
            .flat_map(|it| &it.columns)
            .any(|it| it.data_type == Type::LegacyNumeric);
        let query = self.wrap_query(query)?;
        self.map_outputs(query, |resolver, index, mut value| {
            if normalizes(columns[index]) {
                value = resolver.normalize_value(value)?;
            }
            let value = resolver.check_legacy_value(value, columns[index], reads_float)?;
            Ok(refuse_null_rowid(value, relation, columns[index]))
        })
    }

    /// Converts `value` to the stored form of its own type.
    fn normalize_value(&mut self, value: Expression) -> Result<Expression> {
        let data_type = value.data_type;
        let untyped_value = Expression::from_syntax(&["(", ")"], [value], Type::Any);
        self.cast_expression(untyped_value, data_type, CastContext::Assignment)
    }
}

/// Returns whether a legacy column of the same type can hold text that `column` would reject.
fn requires_normalization(column: &Column) -> bool {
    !column.is_legacy
        && (column.data_type.is_temporal() || matches!(column.data_type, Type::Jsonb | Type::Uuid))
}

pub(super) fn is_default(source: &Expr) -> bool {
    matches!(strip_parentheses(source), Expr::Identifier(name) if is_keyword(name, "default"))
}

pub(super) fn create_default(relation: &Relation, column: &Column) -> Expression {
    let null = Expression::from_constant(Value::Null, column.data_type);
    match &column.default_sql {
        Some(sql) => Expression::new(
            ExpressionKind::Stored(sql.as_str().into()),
            Vec::new(),
            column.data_type,
        ),
        None if column.generation == Generation::None => refuse_null_rowid(null, relation, column),
        None => null,
    }
}

/// Returns `relation` as an `UPDATE` sees it: nothing replaces NULL in its rowid.
fn disable_null_keys(relation: &Arc<Relation>) -> Arc<Relation> {
    let mut relation = relation.clone();
    if relation.has_before_insert_function
        || relation.columns.iter().any(|it| it.is_generated_from_null)
    {
        let copy = Arc::make_mut(&mut relation);
        copy.has_before_insert_function = false;
        (copy.columns.iter_mut()).for_each(|it| it.is_generated_from_null = false);
    }
    relation
}

/// SQLite would replace NULL in an `INTEGER PRIMARY KEY` with the next rowid.
fn refuse_null_rowid(value: Expression, relation: &Relation, column: &Column) -> Expression {
    if !column.is_rowid
        || column.is_generated_from_null
        || (relation.has_before_insert_function && column.generation == Generation::None)
        || matches!(value.as_constant(), Some(Value::Integer(_)))
    {
        return value;
    } else if relation.has_before_insert_function {
        // `471-explicit-null-keys.patch` passes this to the function as NULL.
        return Expression::from_syntax(&["ifnull(", ", +X'')"], [value], column.data_type);
    }
    let message = format!(
        "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
        column.name,
        split_stored_name(&relation.name).1
    );
    let error = Expression::from_error(SqlState::NOT_NULL_VIOLATION, message);
    Expression::from_syntax(NULL_CHECK, [value, error], column.data_type)
}

fn check_writable(column: &Column, overrides_identity: bool) -> Result<()> {
    match column.generation {
        Generation::Always if overrides_identity => Ok(()),
        Generation::None | Generation::ByDefault => Ok(()),
        Generation::Always | Generation::Computed => {
            let message = format!(
                "column \"{}\" is generated, and can only be set to DEFAULT",
                column.name
            );
            fail(SqlState::GENERATED_ALWAYS, message)
        }
    }
}

pub(super) fn check_value_count(column_count: usize, value_count: usize) -> Result<()> {
    if column_count != value_count {
        let message = format!("the statement has {value_count} values for {column_count} columns");
        return fail(SqlState::SYNTAX_ERROR, message);
    }
    Ok(())
}
