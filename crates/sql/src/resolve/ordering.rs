//! `ORDER BY`, `LIMIT` and `OFFSET`.

use sqlparser::ast::{self, Expr, OrderByExpr, OrderBySort};
use tenure_protocol::SqlState;
use tenure_sql_core::builtins::CastContext;
use tenure_sql_core::errors::abbreviate_text;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::coercion::check_comparable;
use super::scope::{Clause, Output, create_ambiguity_error};
use super::{Resolver, Result, fail, refuse};
use crate::parse::{fold_identifier, strip_parentheses};
use crate::tree::{Expression, ExpressionKind, SortKey};

impl Resolver<'_> {
    /// Resolves the order of a window or an aggregate, whose keys are plain expressions.
    pub(super) fn resolve_sort_keys(&mut self, terms: &[OrderByExpr]) -> Result<Vec<SortKey>> {
        let resolve_term = |term: &OrderByExpr| {
            let key = self.resolve_expression(&term.expr)?;
            let is_never_null = self.is_never_null(&key);
            create_sort_key(self.apply_default_type(key)?, is_never_null, term)
        };
        terms.iter().map(resolve_term).collect()
    }

    /// Resolves the order of the current query, whose keys can also name or number its `outputs`.
    pub(crate) fn resolve_query_order(
        &mut self,
        terms: &[OrderByExpr],
        outputs: &[Output],
    ) -> Result<Vec<SortKey>> {
        self.set_clause(Clause::Output);
        let mut order = Vec::new();
        for term in terms {
            let key = match (
                self.find_output(&term.expr, outputs, "ORDER BY")?,
                &term.expr,
            ) {
                (Some(index), _) => create_output_key(outputs, index),
                // SQLite allows a collation after a position.
                (None, Expr::Collate { expr, collation })
                    if matches!(**expr, Expr::Value(_))
                        && let Some(index) = self.find_output(expr, outputs, "ORDER BY")? =>
                {
                    let value = self.copy_expression(&outputs[index].value)?;
                    self.apply_collation(value, collation)?
                }
                (None, source) => {
                    let key = self.resolve_expression(source)?;
                    match outputs
                        .iter()
                        .position(|output| is_same_key(&output.value, &key))
                    {
                        Some(index) => create_output_key(outputs, index),
                        None => self.apply_default_type(key)?,
                    }
                }
            };
            let is_never_null = match key.kind {
                // It orders nothing, and SQLite would read an integer as a position.
                ExpressionKind::Constant(_) => continue,
                ExpressionKind::Output(index) => outputs[index].column.is_not_null,
                _ => self.is_never_null(&key),
            };
            order.push(create_sort_key(key, is_never_null, term)?);
        }
        Ok(order)
    }

    /// Returns the index of the result column that `source` names or numbers.
    pub(super) fn find_output(
        &mut self,
        source: &Expr,
        outputs: &[Output],
        clause: &str,
    ) -> Result<Option<usize>> {
        self.charge_work(outputs.len())?;
        match strip_parentheses(source) {
            Expr::Identifier(name) => {
                let name = fold_identifier(name);
                let mut matches =
                    (outputs.iter().enumerate()).filter(|(_, it)| it.column.matches_name(&name));
                match matches.next() {
                    Some((_, first)) if matches.any(|(_, other)| other.value != first.value) => {
                        Err(create_ambiguity_error(&name))
                    }
                    found => Ok(found.map(|(index, _)| index)),
                }
            }
            Expr::Value(ast::ValueWithSpan {
                value: ast::Value::Number(digits, _),
                ..
            }) => match digits.parse::<usize>() {
                Ok(number) if (1..=outputs.len()).contains(&number) => Ok(Some(number - 1)),
                _ => {
                    let position = abbreviate_text(digits);
                    let message = format!("{clause} position {position} is not in select list");
                    fail(SqlState::INVALID_COLUMN_REFERENCE, message)
                }
            },
            _ => Ok(None),
        }
    }

    /// Resolves a `LIMIT` or `OFFSET`. `check` calls the function that refuses a negative count.
    pub(super) fn resolve_row_count(
        &mut self,
        source: &Expr,
        check: &'static [&'static str],
    ) -> Result<Expression> {
        let first_source = self.sources.len();
        let count = self.run_in_scope(|resolver| {
            resolver.set_clause(Clause::Scalar("LIMIT and OFFSET"));
            resolver.resolve_expression(source)
        })?;
        if count.contains(|part| part.as_column().is_some_and(|it| it.source < first_source)) {
            return refuse(
                "a column of an outer query in LIMIT or OFFSET",
                "Filter on row_number().",
            );
        }
        let count = self.cast_expression(count, Type::Int8, CastContext::Assignment)?;
        Ok(match count.as_constant() {
            Some(Value::Integer(0..)) => count,
            _ => Expression::from_syntax(check, [count], Type::Int8),
        })
    }
}

fn is_same_key(left: &Expression, right: &Expression) -> bool {
    left == right && left.data_type.get_collation() == right.data_type.get_collation()
}

fn create_output_key(outputs: &[Output], index: usize) -> Expression {
    Expression::new(
        ExpressionKind::Output(index),
        Vec::new(),
        outputs[index].value.data_type,
    )
}

fn create_sort_key(key: Expression, is_never_null: bool, term: &OrderByExpr) -> Result<SortKey> {
    check_comparable(key.data_type)?;
    let is_descending = match term.options.sort {
        None | Some(OrderBySort::Asc) => false,
        Some(OrderBySort::Desc) => true,
        Some(OrderBySort::Using(_)) => return refuse("ORDER BY with USING", "Use ASC or DESC."),
    };
    Ok(SortKey {
        key,
        is_descending,
        are_nulls_first: term.options.nulls_first.unwrap_or(is_descending),
        is_never_null,
    })
}
