//! Evaluates a select list once more after each set of its set-returning functions, if that has a side effect.
//!
//! PostgreSQL learns that a set has ended only from computing a further row, and discards that one.

use std::sync::Arc;

use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::deferred_projection::{create_column, create_zero_offset};
use crate::resolve::{Resolver, Result};
use crate::row_source::{CHECKED_END_ROW_OPTION, END_ROW_OPTION};
use crate::schema::Column;
use crate::tree::{
    Expression, ExpressionKind, FromItem, Origin, Query, QueryBody, Select, SortKey, SourceId,
};

/// What a query can do at the end of a set.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EndRows {
    Computed,
    /// It fails there, if an output can write.
    Refused,
    /// PostgreSQL computes the outputs in a later step.
    Omitted,
}

/// The clauses that apply to the rows without the end rows.
pub(crate) struct OuterClauses {
    is_distinct: bool,
    order: Vec<SortKey>,
    offset: Option<Expression>,
    limit: Option<Expression>,
}

/// Returns whether PostgreSQL computes an output with a side effect in the same step as the calls of `source`.
pub(crate) fn needs_end_rows(select: &Select, order: &[SortKey], source: SourceId) -> bool {
    let is_set_column = |it: &Expression| it.as_column().is_some_and(|it| it.source == source);
    let is_plain_call = |output: &Expression| {
        is_set_column(output)
            || output.kind == ExpressionKind::Record
                && output.operands[1..].iter().all(is_set_column)
    };
    // It sorts before that step, unless a key needs its results.
    let follows_sort = (order.iter().map(|it| it.get_value(select)))
        .all(|key| !key.has_side_effect() && !key.contains(is_set_column));
    select.outputs.iter().any(Expression::has_side_effect)
        && (select.outputs.iter()).all(|it| is_plain_call(it) || !it.contains(is_set_column))
        && (follows_sort || select.is_distinct)
}

fn create_end_row_option() -> Expression {
    Expression::from_text(END_ROW_OPTION)
}

impl Resolver<'_> {
    /// Returns the option that the calls of `source` need, if `select` [needs end rows](needs_end_rows).
    pub(crate) fn request_end_rows(
        &mut self,
        select: &mut Select,
        source: SourceId,
        end_rows: EndRows,
    ) -> Option<Expression> {
        const FEATURE: &str = "a call that can write beside a set-returning function, under a limit, in a view or in a recursive term,";
        const HINT: &str = "Call the set-returning function in FROM.";
        // SQLite allows a recursive reference only in the outermost query of its term.
        let can_wrap = self.stored_in.is_none() && !self.has_unfinished_recursion();
        if end_rows == EndRows::Computed && can_wrap {
            return Some(create_end_row_option());
        } else if end_rows == EndRows::Omitted || !select.outputs.iter().any(Expression::may_write)
        {
            return None;
        } else if self.stored_in.is_some() {
            self.record_refusal(FEATURE, HINT);
            return None;
        }
        let operands = [
            self.add_ordinality(source),
            Expression::from_refusal(FEATURE, HINT),
        ];
        let test = Expression::from_syntax(&["ifnull(", ", ", ")"], operands, Type::Bool);
        let terms = select.filter.take().into_iter().chain([test]).collect();
        select.filter = Some(Expression::from_terms(ExpressionKind::And, terms));
        Some(Expression::from_text(CHECKED_END_ROW_OPTION))
    }

    /// Returns the number of the current row of `source`, which is NULL in an end row.
    fn add_ordinality(&mut self, source: SourceId) -> Expression {
        let columns = &mut Arc::make_mut(&mut self.sources[source].relation).columns;
        columns.push(Column::new("", Type::Int8));
        let index = columns.len() - 1;
        self.create_reference(source, index)
    }

    /// If `query` has end rows, adds an output that is NULL in those. [`Self::remove_end_rows`] must follow.
    pub(crate) fn mark_end_rows(&mut self, query: &mut Query) -> Option<OuterClauses> {
        let QueryBody::Select(select) = &mut query.body else {
            return None;
        };
        let (source, _) = (select.from.as_ref()?.list_sources().pop()).filter(
            |(_, it)| matches!(it, Origin::Rows(calls) if calls.len() > 1 && calls[0] == create_end_row_option()),
        )?;
        select.outputs.push(self.add_ordinality(source));
        query.columns.push(Column::new("", Type::Int8));
        let is_distinct = std::mem::take(&mut select.is_distinct);
        Some(OuterClauses {
            is_distinct,
            order: Vec::from_iter(query.order.extract_if(.., |_| is_distinct)),
            offset: query.offset.take(),
            limit: query.limit.take(),
        })
    }

    pub(crate) fn remove_end_rows(
        &mut self,
        mut inner: Query,
        clauses: OuterClauses,
    ) -> Result<Query> {
        let mut columns = inner.columns.clone();
        let source = self.run_in_scope(|it| it.add_derived_source("set_rows", columns.clone()))?;
        let mut outputs = Vec::new();
        if let QueryBody::Select(select) = &mut inner.body {
            let forward_output = |(index, output): (usize, &mut Expression)| match output.data_type
            {
                // The caller has yet to give this literal or parameter a type.
                Type::Unknown => {
                    std::mem::replace(output, Expression::from_constant(Value::Null, Type::Text))
                }
                _ => create_column(source, index, output),
            };
            outputs.extend(select.outputs.iter_mut().enumerate().map(forward_output));
        }
        columns.pop();
        let filter = (outputs.pop())
            .map(|it| Expression::from_syntax(&["(", " IS NOT NULL)"], [it], Type::Bool));
        // SQLite moves no condition into a subquery with an offset, and keeps its order.
        inner.offset = Some(create_zero_offset());
        let select = Select {
            is_distinct: clauses.is_distinct,
            outputs,
            from: Some(FromItem::Source(
                source,
                Origin::Subquery(inner.into()).into(),
            )),
            filter,
            ..Select::default()
        };
        Ok(Query {
            order: clauses.order,
            offset: clauses.offset,
            limit: clauses.limit,
            ..Query::from_select(select, columns)
        })
    }
}
