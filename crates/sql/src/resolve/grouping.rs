//! `GROUP BY`, and where aggregates and window functions may appear.

use sqlparser::ast::{Expr, GroupByExpr};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_syntax_error;

use super::coercion::check_comparable;
use super::scope::Clause;
use super::{Resolver, Result, fail, refuse};
use crate::parse::{fold_identifier, strip_parentheses};
use crate::tree::{Aggregate, ColumnReference, Expression, ExpressionKind};

impl Resolver<'_> {
    /// Assigns a call to the innermost query whose columns it uses, and checks that it may appear there.
    pub(crate) fn register_aggregate(
        &mut self,
        aggregate: Aggregate,
        arguments: Vec<Expression>,
    ) -> Result<Expression> {
        let (data_type, is_window) = (aggregate.routine.result_type, aggregate.window.is_some());
        let mut call = Expression::new(
            ExpressionKind::Aggregate(aggregate.into()),
            arguments,
            data_type,
        );
        let (mut column_level, mut inner_calls) = (None, Vec::new());
        call.visit(&mut |part| {
            let level = part.as_column().map(|it| self.sources[it.source].level);
            column_level = column_level.max(level.filter(|level| *level <= self.get_level()));
            if let ExpressionKind::Aggregate(inner) = &part.kind {
                inner_calls.push((inner.level, inner.window.is_some()));
            }
            true
        });
        let level = column_level
            .filter(|_| !is_window)
            .unwrap_or(self.get_level());
        if inner_calls[1..].contains(&(level, true)) {
            let state = if is_window {
                SqlState::WINDOWING_ERROR
            } else {
                SqlState::GROUPING_ERROR
            };
            return fail(
                state,
                "the arguments of this call cannot contain a window function",
            );
        }
        if !is_window && inner_calls[1..].contains(&(level, false)) {
            return fail(
                SqlState::GROUPING_ERROR,
                "aggregate function calls cannot be nested",
            );
        }
        self.check_clause(level, is_window)?;
        self.scopes[level].has_aggregate |= !is_window;
        if let ExpressionKind::Aggregate(aggregate) = &mut call.kind {
            aggregate.level = level;
        }
        Ok(match level < self.get_level() {
            true => wrap_in_select(call),
            false => call,
        })
    }

    fn check_clause(&self, level: usize, is_window: bool) -> Result<()> {
        match (self.scopes[level].clause, is_window) {
            (Clause::Scalar(name), false) => fail(
                SqlState::GROUPING_ERROR,
                format!("aggregate functions are not allowed in {name}"),
            ),
            (Clause::Scalar(name) | Clause::Grouped(name), true) => fail(
                SqlState::WINDOWING_ERROR,
                format!("window functions are not allowed in {name}"),
            ),
            _ => Ok(()),
        }
    }

    /// Copies an element of the select list at `level` into the clause that is being resolved.
    pub(super) fn copy_output(&mut self, value: &Expression, level: usize) -> Result<Expression> {
        for is_window in [false, true] {
            if value.contains(|part| is_call_at(part, level, is_window)) {
                self.check_clause(level, is_window)?;
            }
        }
        self.copy_expression(value)
    }

    pub(super) fn resolve_group_keys(&mut self, group_by: &GroupByExpr) -> Result<Vec<Expression>> {
        let GroupByExpr::Expressions(sources, _) = group_by else {
            return Err(create_syntax_error(Some("ALL")));
        };
        self.set_clause(Clause::Scalar("GROUP BY"));
        if self.name_log.is_some() {
            self.get_scope().group_key_span = sources.first().map(sqlparser::ast::Spanned::span);
        }
        let mut keys = Vec::new();
        for source in sources {
            match strip_parentheses(source) {
                Expr::Tuple(fields) if !fields.is_empty() => {
                    for field in fields {
                        keys.push(self.resolve_group_key(strip_parentheses(field))?);
                    }
                }
                source => keys.push(self.resolve_group_key(source)?),
            }
        }
        Ok(keys)
    }

    /// Unlike in `ORDER BY`, a column of the input takes precedence over one of the result.
    fn resolve_group_key(&mut self, source: &Expr) -> Result<Expression> {
        let level = self.get_level();
        let is_input = match source {
            Expr::Identifier(name) => self
                .find_column_at(level, &fold_identifier(name))?
                .is_some(),
            _ => false,
        };
        let outputs = self.get_scope().outputs.clone();
        let index = if is_input {
            None
        } else {
            self.find_output(source, &outputs, "GROUP BY")?
        };
        let key = match index {
            Some(index) => {
                self.log_group_key(source, index);
                self.copy_output(&outputs[index].value, level)?
            }
            None => self.resolve_expression(source)?,
        };
        check_comparable(key.data_type)?;
        // SQLite would evaluate it again for the result.
        if key.is_volatile() {
            return refuse(
                "a volatile function in GROUP BY",
                "Compute the key in a subquery.",
            );
        }
        self.apply_default_type(key)
    }

    /// Checks that `expression` has one value for each group of the current query.
    pub(super) fn check_grouping(
        &mut self,
        expression: &Expression,
        keys: &[Expression],
    ) -> Result<()> {
        let level = self.get_level();
        let (mut ungrouped, mut determined, mut work) = (None, Vec::new(), 0);
        expression.visit(&mut |part| {
            work += keys.len();
            if work > self.remaining_work || is_call_at(part, level, false) || keys.contains(part) {
                return false;
            }
            let reference = (part.as_column()).filter(|it| self.sources[it.source].level == level);
            match reference {
                Some(it) if self.is_determined(it, keys) => determined.push(it),
                _ => ungrouped = ungrouped.or(reference),
            }
            true
        });
        self.charge_work(work)?;
        self.log_determined_columns(&determined);
        let Some(reference) = ungrouped else {
            return Ok(());
        };
        let name = self
            .find_definition(reference)
            .map_or("rowid", |column| &column.name);
        let message = format!(
            "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
        );
        Err(SqlError::new(SqlState::GROUPING_ERROR, message))
    }

    /// Returns whether `keys` include the primary key of the column's table.
    fn is_determined(
        &self,
        ColumnReference { source, .. }: ColumnReference,
        keys: &[Expression],
    ) -> bool {
        let is_key = |&index: &usize| keys.contains(&self.create_reference(source, index));
        (self.sources[source].relation.get_primary_key()).is_some_and(|key| {
            !key.column_indexes.is_empty() && key.column_indexes.iter().all(is_key)
        }) || self
            .create_rowid_reference(source)
            .is_some_and(|rowid| keys.contains(&rowid))
    }
}

/// SQLite finds an outer query's aggregate only in a select list. Each aggregate of `value` must read a
/// column, which tells SQLite its query.
pub(super) fn wrap_in_select(value: Expression) -> Expression {
    let data_type = value.data_type;
    Expression::from_syntax(&["(SELECT ", ")"], [value], data_type)
}

/// Returns whether `expression` calls a window function, or else an aggregate, of the query at `level`.
pub(super) fn is_call_at(expression: &Expression, level: usize, is_window: bool) -> bool {
    matches!(&expression.kind, ExpressionKind::Aggregate(call)
        if call.level == level && call.window.is_some() == is_window)
}
