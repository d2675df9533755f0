//! Moves the calls of volatile stored functions from a select list to an outer query.
//!
//! PostgreSQL makes them after the sort and only up to the limit, and SQLite before. The inner query is also complete
//! before the first call, so it sees none of their writes.

use super::{Resolver, Result};
use crate::routines::Volatility;
use crate::schema::Column;
use crate::tree::{
    CommonTable, Expression, ExpressionKind, FromItem, Origin, Query, QueryBody, Select, SourceId,
};
use crate::types::Type;
use crate::value::Value;

/// The outer query's select list.
pub(super) struct LateOutputs {
    source: SourceId,
    /// The outer query, if the query has an offset.
    offset_source: Option<SourceId>,
    columns: Vec<Column>,
    outputs: Vec<Expression>,
}

pub(super) fn is_stored_call(part: &Expression, volatility: Volatility) -> bool {
    matches!(&part.kind, ExpressionKind::Call(routine) if routine.is_stored && routine.volatility == volatility)
}

fn is_volatile_call(part: &Expression) -> bool {
    is_stored_call(part, Volatility::Volatile)
}

/// Returns whether the inner query must compute all of `part`. A subquery or a row can be a part of its parent's syntax.
fn is_inner_value(part: &Expression, group_keys: &[Expression]) -> bool {
    let is_syntax =
        |it: &Expression| matches!(it.kind, ExpressionKind::Subquery(_) | ExpressionKind::Row);
    group_keys.contains(part)
        || match part.kind {
            ExpressionKind::Column(_)
            | ExpressionKind::Aggregate(_)
            | ExpressionKind::Subquery(_) => true,
            ExpressionKind::Call(_) => false,
            ExpressionKind::Syntax([first, ..]) if first.contains("count(*)") => true,
            _ => part.operands.iter().any(is_syntax),
        }
}

impl Resolver<'_> {
    /// Leaves in `query` what its volatile calls read. [`Self::add_late_outputs`] must follow.
    pub(super) fn split_late_outputs(&mut self, query: &mut Query) -> Result<Option<LateOutputs>> {
        let QueryBody::Select(select) = &mut query.body else {
            return Ok(None);
        };
        let is_late = |index: usize, output: &Expression| {
            output.contains(is_volatile_call)
                && query
                    .order
                    .iter()
                    .all(|it| it.key.kind != ExpressionKind::Output(index))
        };
        if !self.nested.has_volatile_call
            || select.is_distinct
            || select.from.is_none()
            || !select
                .outputs
                .iter()
                .enumerate()
                .any(|(index, it)| is_late(index, it))
        {
            return Ok(None);
        }
        let source =
            self.run_in_scope(|resolver| resolver.add_derived_source("input", Vec::new()))?;
        let mut outputs = Vec::new();
        for index in 0..select.outputs.len() {
            let mut output = create_column(source, index, select.outputs[index].data_type);
            // A literal or a parameter still gets its type from the query's context.
            if is_late(index, &select.outputs[index]) || output.data_type == Type::Unknown {
                output = std::mem::replace(
                    &mut select.outputs[index],
                    Expression::from_constant(Value::Null, Type::Text),
                );
                self.move_inner_values(&mut output, source, select);
            }
            outputs.push(output);
        }
        let inner_columns = Vec::from_iter(
            select
                .outputs
                .iter()
                .map(|it| Column::new("", it.data_type)),
        );
        std::sync::Arc::make_mut(&mut self.sources[source].relation).columns =
            inner_columns.clone();
        let columns = Vec::from_iter(outputs.iter().map(|it| Column::new("", it.data_type)));
        let add_source =
            |_| self.run_in_scope(|resolver| resolver.add_derived_source("calls", columns));
        Ok(Some(LateOutputs {
            source,
            offset_source: query.offset.as_ref().map(add_source).transpose()?,
            columns: std::mem::replace(&mut query.columns, inner_columns),
            outputs,
        }))
    }

    fn move_inner_values(&mut self, part: &mut Expression, source: SourceId, inner: &mut Select) {
        if is_inner_value(part, inner.group_keys.as_deref().unwrap_or_default()) {
            let column = create_column(source, inner.outputs.len(), part.data_type);
            return inner.outputs.push(std::mem::replace(part, column));
        } else if is_volatile_call(part) {
            self.nested.interleaved_call_count =
                self.nested.interleaved_call_count.saturating_sub(1);
        }
        part.operands
            .iter_mut()
            .for_each(|operand| self.move_inner_values(operand, source, inner));
    }

    pub(super) fn add_late_outputs(
        &mut self,
        mut inner: Query,
        LateOutputs {
            source,
            offset_source,
            columns,
            outputs,
        }: LateOutputs,
    ) -> Query {
        // PostgreSQL also makes the calls for the rows before the offset. With an offset of its own, SQLite keeps the
        // inner query's order.
        inner.limit = inner.create_row_count();
        let offset = inner
            .offset
            .replace(Expression::from_constant(Value::Integer(0), Type::Int8));
        let Some(offset_source) = offset_source else {
            return select_from_query(inner, source, outputs, columns);
        };
        let copy_output = |(index, output): (usize, &Expression)| match output.data_type {
            Type::Unknown => output.clone(),
            data_type => create_column(offset_source, index, data_type),
        };
        let copies = outputs.iter().enumerate().map(copy_output).collect();
        let calls = select_from_query(
            inner,
            source,
            outputs,
            self.sources[offset_source].relation.columns.clone(),
        );
        Query {
            offset,
            ..select_from_query(calls, offset_source, copies, columns)
        }
    }
}

/// `inner` is `source`, and runs to its end first.
fn select_from_query(
    inner: Query,
    source: SourceId,
    outputs: Vec<Expression>,
    columns: Vec<Column>,
) -> Query {
    let name = format!("tenure_input_{source}");
    let select = Select {
        outputs,
        from: Some(FromItem::Source(
            source,
            Origin::CommonTable(name.clone()).into(),
        )),
        ..Select::default()
    };
    Query {
        common_tables: vec![CommonTable {
            name,
            query: inner,
            is_materialized: Some(true),
        }],
        ..Query::from_select(select, columns)
    }
}

fn create_column(source: SourceId, index: usize, data_type: Type) -> Expression {
    Expression::new(
        ExpressionKind::Column(crate::tree::ColumnReference { source, index }),
        Vec::new(),
        data_type,
    )
}
