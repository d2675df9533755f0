//! Comparisons of values and of rows.

use sqlparser::ast::{self, Expr};
use tenure_protocol::SqlState;
use tenure_sql_core::builtins::{CastContext, find_common_type, resolve_operator};
use tenure_sql_core::types::Type;

use super::calls::{find_whole_row_argument, list_plain_arguments};
use super::membership::is_json_scalar;
use super::names::fold_builtin_name;
use super::operands::FIRST_CHARACTER;
use super::select::split_outputs;
use super::{Resolver, Result, fail};
use crate::parse::strip_parentheses;
use crate::tree::{Expression, ExpressionKind, Query};

impl Resolver<'_> {
    /// Returns the fields of a row value, or the one value of any other expression.
    pub(super) fn resolve_row(&mut self, source: &Expr) -> Result<Vec<Expression>> {
        if is_whole_row_constructor(source) {
            let record = self.resolve_expression(source)?;
            let fields = split_outputs(self.expand_record(&record)?).1;
            return Ok(if fields.is_empty() {
                vec![record]
            } else {
                fields
            });
        }
        let sources = list_row_fields(source)?;
        if std::ptr::eq(sources[0], source) {
            return self.resolve_each(sources);
        }
        match self.resolve_fields(sources)? {
            fields if fields.is_empty() => self.resolve_each([source]),
            fields => Ok(fields),
        }
    }

    pub(super) fn resolve_comparison(
        &mut self,
        left: &Expr,
        operator: &'static str,
        right: &Expr,
    ) -> Result<Expression> {
        if matches!(strip_parentheses(left), Expr::Subquery(_)) && list_row_fields(right)?.len() > 1
        {
            return self.resolve_comparison(right, mirror_operator(operator), left);
        }
        // Beside a single value, the constructor is a composite value too. For `IS DISTINCT FROM`, that gives the same result.
        let is_composite = |source, other| {
            is_whole_row_constructor(source)
                && (!is_whole_row_constructor(other) || operator.starts_with("IS"))
                && !matches!(strip_parentheses(other), Expr::Subquery(_))
                && list_row_fields(other).is_ok_and(|it| std::ptr::eq(it[0], other))
        };
        let is_row_beside_null = |source, other| {
            is_null_literal(other)
                && list_row_fields(source).is_ok_and(|it| !std::ptr::eq(it[0], source))
        };
        let (sources, is_distinct_test) = ([left, right], operator.starts_with("IS"));
        if [(left, right), (right, left)]
            .into_iter()
            .any(|(it, other)| is_composite(it, other) || is_row_beside_null(it, other))
        {
            let (left, right) = (
                self.resolve_expression(left)?,
                self.resolve_expression(right)?,
            );
            if is_distinct_test && sources.into_iter().all(is_whole_row_constructor) {
                self.log_distinct_fields(sources, [&left.operands, &right.operands]);
            }
            return self.compare_values(left, operator, right);
        }
        let (left_source, mut left) = (left, self.resolve_row(left)?);
        if let ([_, _, ..], Expr::Subquery(query)) = (&left[..], strip_parentheses(right)) {
            let query = self.resolve_query(query)?;
            let (row, query) = self.make_comparable_with_query(left, query)?;
            let operands = [row, self.require_single_row(query)?];
            return Ok(Expression::from_syntax(
                get_row_syntax(operator),
                operands,
                Type::Bool,
            ));
        }
        let right = self.resolve_row(right)?;
        if is_distinct_test {
            self.log_distinct_fields(sources, [&left, &right]);
        }
        if matches!(operator, "=" | "<>") && right.len() == 1 && is_json_scalar(left_source, &left)
        {
            let test = self.search_json_scalar(left.remove(0), right)?;
            return Ok(test.negate_if(operator == "<>"));
        }
        self.compare_rows(left, operator, right)
    }

    pub(super) fn resolve_between(
        &mut self,
        subject: &Expr,
        low: &Expr,
        high: &Expr,
    ) -> Result<Expression> {
        let subject = self.resolve_row(subject)?;
        let mut terms = Vec::new();
        for (operator, bound) in [(">=", low), ("<=", high)] {
            let (subject, bound) = (self.copy_row(&subject)?, self.resolve_row(bound)?);
            terms.push(self.compare_rows(subject, operator, bound)?);
        }
        Ok(Expression::from_terms(ExpressionKind::And, terms))
    }

    /// A parameter in the copy has the type that an earlier copy gave it.
    pub(super) fn copy_row(&mut self, fields: &[Expression]) -> Result<Vec<Expression>> {
        let copy_field = |field| {
            let mut copy = self.copy_expression(field)?;
            if let (ExpressionKind::Parameter(index), Type::Unknown) = (&copy.kind, copy.data_type)
            {
                copy.data_type = self.parameter_types[*index];
            }
            Ok(copy)
        };
        fields.iter().map(copy_field).collect()
    }

    pub(super) fn compare_rows(
        &mut self,
        left: Vec<Expression>,
        operator: &'static str,
        right: Vec<Expression>,
    ) -> Result<Expression> {
        // A row constructor beside a composite value is one too.
        let is_record = |row: &[Expression]| matches!(row, [value] if matches!(value.data_type, Type::Record(_)));
        let (left, right) = match (is_record(&left), is_record(&right)) {
            (true, false) if right.len() > 1 => (left, vec![self.create_anonymous_record(right)?]),
            (false, true) if left.len() > 1 => (vec![self.create_anonymous_record(left)?], right),
            _ => (left, right),
        };
        check_field_counts(left.len(), right.len())?;
        let is_ordering = left.len() > 1 && matches!(operator, "<" | "<=" | ">" | ">=");
        let pairs = left.into_iter().zip(right);
        if is_ordering {
            let pairs =
                pairs.map(|(left, right)| self.make_comparable(left, right).map(Into::into));
            let (left, right): (Vec<Expression>, Vec<Expression>) =
                pairs.collect::<Result<Vec<(_, _)>>>()?.into_iter().unzip();
            let operands = [left, right].map(create_row);
            return Ok(Expression::from_syntax(
                get_row_syntax(operator),
                operands,
                Type::Bool,
            ));
        }
        let terms = pairs.map(|(left, right)| self.compare_values(left, operator, right));
        let kind = match operator {
            "<>" | "IS DISTINCT FROM" => ExpressionKind::Or,
            _ => ExpressionKind::And,
        };
        Ok(Expression::from_terms(kind, terms.collect::<Result<_>>()?))
    }

    pub(crate) fn compare_values(
        &mut self,
        left: Expression,
        operator: &'static str,
        right: Expression,
    ) -> Result<Expression> {
        // A `"char"` holds only ASCII, which equals no other first byte. `pg_dump` compares that of each type's name.
        let left = match (&left.operands[..], left.data_type, operator) {
            ([character], Type::BYTE, "=")
                if character.kind == ExpressionKind::Syntax(FIRST_CHARACTER) =>
            {
                Expression::new(
                    character.kind.clone(),
                    character.operands.clone(),
                    Type::BYTE,
                )
            }
            _ => self.adapt_flag(left, right.data_type)?,
        };
        let right = self.adapt_flag(right, left.data_type)?;
        let routine = resolve_operator(operator, &[left.data_type, right.data_type])?;
        let operands = self.coerce_arguments(&routine, vec![left, right])?;
        let kind = ExpressionKind::Comparison(operator, routine.into());
        Ok(Expression::new(kind, operands, Type::Bool))
    }

    /// Converts two values to stored forms that SQLite's own operators compare correctly.
    pub(super) fn make_comparable(
        &mut self,
        left: Expression,
        right: Expression,
    ) -> Result<[Expression; 2]> {
        let right = self.adapt_flag(right, left.data_type)?;
        let [left_type, right_type] = find_comparable_types(left.data_type, right.data_type)?;
        Ok([
            self.coerce_expression(left, left_type)?,
            self.coerce_expression(right, right_type)?,
        ])
    }

    /// Like [`Self::make_comparable`], for each field and the corresponding column of `query`.
    pub(super) fn make_comparable_with_query(
        &mut self,
        fields: Vec<Expression>,
        query: Query,
    ) -> Result<(Expression, Query)> {
        check_field_counts(fields.len(), query.columns.len())?;
        let (mut row, mut column_types) = (Vec::new(), Vec::new());
        for (field, column) in fields.into_iter().zip(&query.columns) {
            let [field_type, column_type] =
                find_comparable_types(field.data_type, column.data_type)?;
            row.push(self.coerce_expression(field, field_type)?);
            column_types.push(column_type);
        }
        let query = self.cast_query(query, &column_types, CastContext::Implicit)?;
        Ok((create_row(row), query))
    }
}

/// Returns whether `source` is `ROW(table.*)`.
pub(super) fn is_whole_row_constructor(source: &Expr) -> bool {
    matches!(strip_parentheses(source), Expr::Function(call)
        if fold_builtin_name(&call.name) == "row" && find_whole_row_argument(call).is_some())
}

pub(super) fn is_row_constructor(source: &Expr) -> bool {
    is_whole_row_constructor(source)
        || list_row_fields(source).is_ok_and(|it| !std::ptr::eq(it[0], source))
}

pub(crate) fn is_null_literal(source: &Expr) -> bool {
    matches!(strip_parentheses(source), Expr::Value(it) if it.value == ast::Value::Null)
}

pub(super) fn list_row_fields(source: &Expr) -> Result<Vec<&Expr>> {
    match strip_parentheses(source) {
        Expr::Tuple(fields) if !fields.is_empty() => Ok(fields.iter().collect()),
        Expr::Function(call)
            if fold_builtin_name(&call.name) == "row"
                && find_whole_row_argument(call).is_none() =>
        {
            let fields = list_plain_arguments(call)?;
            Ok(if fields.is_empty() {
                vec![source]
            } else {
                fields
            })
        }
        _ => Ok(vec![source]),
    }
}

pub(super) fn find_comparable_types(left: Type, right: Type) -> Result<[Type; 2]> {
    let types = resolve_operator("=", &[left, right])?.argument_types;
    // The operators between dates and timestamps convert an operand themselves.
    match types[0].is_temporal() {
        true => Ok([find_common_type("comparison", &types)?; 2]),
        false => Ok([types[0], types[1]]),
    }
}

fn create_row(fields: Vec<Expression>) -> Expression {
    Expression::new(ExpressionKind::Row, fields, Type::Any)
}

/// Returns the operator that gives the same result on swapped operands.
fn mirror_operator(operator: &str) -> &str {
    match operator {
        "<" => ">",
        "<=" => ">=",
        ">" => "<",
        ">=" => "<=",
        symmetric => symmetric,
    }
}

fn get_row_syntax(operator: &str) -> &'static [&'static str] {
    match operator {
        "=" => &["(", " = ", ")"],
        "<>" => &["(", " <> ", ")"],
        "<" => &["(", " < ", ")"],
        "<=" => &["(", " <= ", ")"],
        ">" => &["(", " > ", ")"],
        ">=" => &["(", " >= ", ")"],
        "IS DISTINCT FROM" => &["(", " IS NOT ", ")"],
        _ => &["(", " IS ", ")"],
    }
}

pub(super) fn check_field_counts(left_count: usize, right_count: usize) -> Result<()> {
    if left_count != right_count {
        let message = format!("cannot compare rows of {left_count} and {right_count} columns");
        return fail(SqlState::SYNTAX_ERROR, message);
    }
    Ok(())
}
