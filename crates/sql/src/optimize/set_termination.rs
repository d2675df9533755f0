//! Evaluates a select list once more after each set of its set-returning functions, if that has a side effect.
//!
//! PostgreSQL learns that a set has ended only from computing a further row, and discards that one.

use std::sync::Arc;

use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::deferred_projection::{create_column, create_zero_offset};
use crate::resolve::{Resolver, Result};
use crate::row_source::END_ROW_OPTION;
use crate::schema::Column;
use crate::tree::{
    Expression, ExpressionKind, FromItem, Origin, Query, QueryBody, Select, SortKey, SourceId,
};

/// The clauses that apply to the rows without the end rows.
pub(crate) struct OuterClauses {
    is_distinct: bool,
    order: Vec<SortKey>,
    offset: Option<Expression>,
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

pub(crate) fn create_end_row_option() -> Expression {
    Expression::from_text(END_ROW_OPTION)
}

impl Resolver<'_> {
    /// If `query` has end rows, adds an output that is NULL in those. [`Self::remove_end_rows`] must follow.
    pub(crate) fn mark_end_rows(&mut self, query: &mut Query) -> Option<OuterClauses> {
        let QueryBody::Select(select) = &mut query.body else {
            return None;
        };
        let (source, _) = (select.from.as_ref()?.list_sources().pop()).filter(
            |(_, it)| matches!(it, Origin::Rows(calls) if calls.len() > 1 && calls[0] == create_end_row_option()),
        )?;
        let ordinality = Column::new("", Type::Int8);
        let columns = &mut Arc::make_mut(&mut self.sources[source].relation).columns;
        columns.push(ordinality.clone());
        let index = columns.len() - 1;
        select.outputs.push(self.create_reference(source, index));
        query.columns.push(ordinality);
        let is_distinct = std::mem::take(&mut select.is_distinct);
        Some(OuterClauses {
            is_distinct,
            order: Vec::from_iter(query.order.extract_if(.., |_| is_distinct)),
            offset: query.offset.take(),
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
            ..Query::from_select(select, columns)
        })
    }
}
