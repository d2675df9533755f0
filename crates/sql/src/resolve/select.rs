//! One `SELECT`, with its clauses in the order in which PostgreSQL infers their parameters.

use std::collections::HashMap;
use std::rc::Rc;

use sqlparser::ast::{
    self, Expr, OrderByExpr, SelectItem, SelectItemQualifiedWildcardKind, Spanned,
};
use sqlparser::tokenizer::Span;
use tenure_protocol::SqlState;
use tenure_sql_core::errors::create_syntax_error;
use tenure_sql_core::types::Type;

use super::coercion::check_comparable;
use super::grouping::is_call_at;
use super::names::{fold_alias, fold_path};
use super::scope::{Clause, Output};
use super::{Resolver, Result, fail, refuse};
use crate::optimize::ordered_scans::mark_filtered_keys;
use crate::optimize::set_termination::EndRows;
use crate::parse::strip_parentheses;
use crate::schema::Column;
use crate::tree::{Expression, ExpressionKind, FromItem, Origin, Query, Select, SortKey};

/// SQLite's limit.
const MAX_COLUMN_COUNT: usize = 2000;

impl Resolver<'_> {
    /// Resolves `source` in the current scope, which is new.
    pub(super) fn resolve_select(
        &mut self,
        source: &ast::Select,
        order: &[OrderByExpr],
        has_limit: bool,
    ) -> Result<Query> {
        if source.into.is_some() {
            return refuse("SELECT INTO", "Use CREATE TABLE ... AS SELECT.");
        }
        if !source.lateral_views.is_empty() || !source.connect_by.is_empty() {
            return Err(create_syntax_error(Some("SELECT")));
        }
        let is_distinct = source.distinct == Some(ast::Distinct::Distinct);
        let from = self.resolve_from(&source.from)?;
        if source.distinct.is_some()
            || matches!(&source.group_by, ast::GroupByExpr::Expressions(keys, _) if !keys.is_empty())
        {
            self.get_scope().subqueries = Some(HashMap::new());
        }
        self.define_windows(&source.named_window)?;
        self.set_clause(Clause::Output);
        self.get_scope().set_calls = Some(Default::default());
        let keyword_span = source.select_token.0.span;
        let outputs = Rc::new(self.resolve_select_list(&source.projection, keyword_span)?);
        let set_calls = self.get_scope().set_calls.take().unwrap_or_default();
        self.get_scope().outputs = outputs.clone();
        let filter = self.resolve_filter(source.selection.as_ref())?;
        self.set_clause(Clause::Grouped("HAVING"));
        let having = (source.having.as_ref())
            .map(|it| self.resolve_condition(it, "HAVING"))
            .transpose()?;
        let mut order = self.resolve_query_order(order, &outputs)?;
        let mut distinct_keys = self.resolve_distinct_keys(source, &outputs)?;
        let group_keys = self.resolve_group_keys(&source.group_by)?;

        let scope = self.get_scope();
        scope.outputs = Rc::default();
        let is_grouped = scope.has_aggregate || having.is_some() || !group_keys.is_empty();
        let (columns, outputs) = split_outputs(Rc::unwrap_or_clone(outputs));
        let mut select = Select {
            is_distinct,
            outputs,
            from,
            filter,
            group_keys: is_grouped.then_some(group_keys),
            having,
        };
        if is_distinct {
            check_distinct(&select.outputs, &order)?;
        }
        if let Some(keys) = &distinct_keys {
            set_calls.check_distinct_keys(keys, &order, &select)?;
        }
        // The tree does not show whether an output is a field of a call's result.
        let selects_field = source.projection.iter().any(|item| {
            matches!(item, SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }
                if matches!(expr, Expr::CompoundFieldAccess { root, .. } if matches!(strip_parentheses(root), Expr::Function(_))))
        });
        // A cursor could not apply a limit to the other rows before its fetches call the stored routines.
        let allows_end_rows = match &distinct_keys {
            None => {
                let calls_routine = |it: &Expression| {
                    it.contains(
                        |part| matches!(&part.kind, ExpressionKind::Call(it) if it.is_stored),
                    )
                };
                !has_limit
                    || order.is_empty() && !is_distinct && !select.outputs.iter().any(calls_routine)
            }
            // Without `ORDER BY`, PostgreSQL computes the select list for all rows first.
            Some(keys) => {
                order.is_empty()
                    && keys.iter().all(|it| {
                        matches!(
                            it.key.kind,
                            ExpressionKind::Output(_) | ExpressionKind::Column(_)
                        )
                    })
            }
        };
        if order.is_empty() {
            self.record_window_filter(&select, has_limit);
        }
        let end_rows = match (selects_field, allows_end_rows) {
            (true, _) => EndRows::Omitted,
            (false, true) => EndRows::Computed,
            (false, false) => EndRows::Refused,
        };
        self.join_set_calls(&mut select, set_calls, &order, end_rows)?;
        self.finish_grouping(
            &mut select,
            order.iter().chain(distinct_keys.iter().flatten()),
        )?;
        let keys = order.iter_mut().chain(distinct_keys.iter_mut().flatten());
        self.defer_window_arguments(&mut select, keys)?;
        mark_filtered_keys(&select, &mut order);
        self.push_down_filters(select.from.as_mut(), &mut select.filter, None)?;
        let query = Query {
            order,
            ..Query::from_select(select, columns)
        };
        match distinct_keys {
            Some(keys) => self.keep_first_rows(query, keys, has_limit),
            None => Ok(query),
        }
    }

    fn finish_grouping<'k>(
        &mut self,
        select: &mut Select,
        order: impl Iterator<Item = &'k SortKey>,
    ) -> Result<()> {
        let Some(keys) = &select.group_keys else {
            return Ok(());
        };
        let sort_keys = order.map(|term| &term.key);
        for expression in select.outputs.iter().chain(&select.having).chain(sort_keys) {
            self.check_grouping(expression, keys)?;
        }
        // Without GROUP BY, SQLite forms a group only for an aggregate in the select list.
        let level = self.get_level();
        let has_aggregate =
            |output: &Expression| output.contains(|part| is_call_at(part, level, false));
        if keys.is_empty() && !select.outputs.iter().any(has_aggregate) {
            let Some(output) = select.outputs.pop() else {
                return refuse("an aggregate query without columns", "Select a constant.");
            };
            let output = self.apply_default_type(output)?;
            let data_type = output.data_type;
            let syntax = &["(CASE WHEN count(*) >= 0 THEN ", " END)"];
            select
                .outputs
                .push(Expression::from_syntax(syntax, [output], data_type));
        }
        Ok(())
    }

    pub(super) fn resolve_filter(
        &mut self,
        source: Option<&ast::Expr>,
    ) -> Result<Option<Expression>> {
        self.set_clause(Clause::Scalar("WHERE"));
        source
            .map(|source| self.resolve_condition(source, "WHERE"))
            .transpose()
    }

    /// Returns whether PostgreSQL can subscript the last operand of `source`, which resolved to `value`.
    fn ends_with_container(source: &Expr, value: &Expression) -> bool {
        let mut last = source;
        while let Expr::BinaryOp { right: operand, .. }
        | Expr::UnaryOp { expr: operand, .. }
        | Expr::Between { high: operand, .. }
        | Expr::IsDistinctFrom(_, operand)
        | Expr::IsNotDistinctFrom(_, operand)
        | Expr::Like {
            pattern: operand, ..
        }
        | Expr::ILike {
            pattern: operand, ..
        } = last
        {
            last = operand;
        }
        let is_container =
            |it: &Expression| matches!(it.data_type, Type::Jsonb | Type::Array(_) | Type::Name);
        match last {
            Expr::Function(_) | Expr::Cast { .. } | Expr::Case { .. } => false,
            _ if std::ptr::eq(last, source) => is_container(value),
            Expr::Value(_) => false,
            _ => std::iter::successors(value.operands.last(), |it| it.operands.last())
                .any(is_container),
        }
    }

    pub(super) fn resolve_select_list(
        &mut self,
        items: &[SelectItem],
        keyword_span: Span,
    ) -> Result<Vec<Output>> {
        let mut outputs = Vec::new();
        for (index, item) in items.iter().enumerate() {
            match item {
                SelectItem::UnnamedExpr(source) => match self.expand_wildcard(source)? {
                    Some(mut fields) => outputs.append(&mut fields),
                    None => {
                        let output = self.resolve_output(source)?;
                        self.log_unnamed_item(keyword_span, index, &output);
                        outputs.push(output);
                    }
                },
                SelectItem::ExprWithAlias { expr, .. }
                    if matches!(strip_parentheses(expr), Expr::QualifiedWildcard(..)) =>
                {
                    return refuse(
                        "an alias for (table.*)",
                        "Remove the alias, or for one column the .* instead.",
                    );
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    let value = self.resolve_expression(expr)?;
                    if alias.quote_style == Some('[') && Self::ends_with_container(expr, &value) {
                        return refuse(
                            "a space before a subscript",
                            "Remove the space, or write AS before an alias.",
                        );
                    }
                    let name = fold_alias(alias);
                    let mut output = self.create_output(&name, value);
                    output.column.ignores_case = name.ignores_case;
                    outputs.push(output);
                }
                SelectItem::Wildcard(options) => {
                    let span = options.wildcard_token.0.span;
                    outputs.append(&mut self.expand_listed_star(items, &[], span)?)
                }
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    options,
                ) => {
                    let span = name.span().union(&options.wildcard_token.0.span);
                    outputs.append(&mut self.expand_listed_star(items, &fold_path(name), span)?);
                }

                _ => return refuse("this item of a select list", "List the columns."),
            }
            if outputs.len() > MAX_COLUMN_COUNT {
                let message = format!("the result exceeds the limit of {MAX_COLUMN_COUNT} columns");
                return fail(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
            }
        }
        Ok(outputs)
    }

    /// Resolves `TABLE name`, and SQLite's `IN name`.
    pub(super) fn resolve_whole_table(
        &mut self,
        name: &ast::ObjectName,
        arguments: Option<&[ast::FunctionArg]>,
        order: &[OrderByExpr],
    ) -> Result<Query> {
        self.run_in_scope(|resolver| {
            let from = resolver.resolve_named_source(name, arguments, None, None)?;
            if resolver.name_log.is_some() {
                resolver.expand_logged_star(&[], name.span())?;
            }
            resolver.select_all(from, order)
        })
    }

    /// Returns `SELECT * FROM (query)`.
    pub(crate) fn wrap_query(&mut self, query: Query) -> Result<Query> {
        self.sort_query(query, &[])
    }

    /// Returns `SELECT * FROM (query) ORDER BY order`.
    pub(super) fn sort_query(&mut self, query: Query, order: &[OrderByExpr]) -> Result<Query> {
        self.run_in_scope(|resolver| {
            let source = resolver.add_derived_source("subquery", query.columns.clone())?;
            resolver.expose_source(source, None, true)?;
            let from = FromItem::Source(source, Origin::Subquery(query.into()).into());
            match order {
                [] => resolver.run_without_bindings(|it| it.select_all(from, order)),
                _ => resolver.select_all(from, order),
            }
        })
    }

    pub(super) fn select_all(&mut self, from: FromItem, order: &[OrderByExpr]) -> Result<Query> {
        let outputs = self.expand_star(&[])?;
        let order = self.resolve_query_order(order, &outputs)?;
        let (columns, outputs) = split_outputs(outputs);
        let select = Select {
            outputs,
            from: Some(from),
            ..Select::default()
        };
        Ok(Query {
            order,
            ..Query::from_select(select, columns)
        })
    }
}

pub(super) fn split_outputs(outputs: Vec<Output>) -> (Vec<Column>, Vec<Expression>) {
    outputs
        .into_iter()
        .map(|output| (output.column, output.value))
        .unzip()
}

fn check_distinct(outputs: &[Expression], order: &[SortKey]) -> Result<()> {
    outputs
        .iter()
        .try_for_each(|output| check_comparable(output.data_type))?;
    let is_output = |key: &Expression| match key.kind {
        ExpressionKind::Output(_) => true,
        // One of SQLite's collations.
        ExpressionKind::Syntax([_, suffix]) => {
            suffix.contains("COLLATE") && outputs.contains(&key.operands[0])
        }
        _ => false,
    };
    if !order.iter().all(|term| is_output(&term.key)) {
        let message = "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
        return fail(SqlState::INVALID_COLUMN_REFERENCE, message);
    }
    Ok(())
}
