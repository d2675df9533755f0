//! Divides a client's query into one that reads its tables and one that makes the calls of its select list.
//!
//! A cursor runs the first once, and the second for the rows of each fetch.

use super::late_calls::{find_late_input, is_stored_call};
use super::{Resolver, Result};
use crate::generate::Naming;
use crate::procedural::FetchedCalls;
use crate::routines::Volatility;
use crate::tree::{Expression, ExpressionKind, FromItem, Origin, Query, QueryBody};

/// Returns whether `query` has one row for each row of its only common table, and reads no other table.
fn is_projection(query: &Query) -> bool {
    let (QueryBody::Select(select), [table]) = (&query.body, &query.common_tables[..]) else {
        return false;
    };
    let reads_tables = |it: &Expression| {
        it.has_subquery() || it.contains(|part| is_stored_call(part, Volatility::Stable))
    };
    matches!(&select.from, Some(FromItem::Source(_, origin)) if **origin == Origin::CommonTable(table.name.clone()))
        && !select.is_distinct
        && select.filter.is_none()
        && select.group_keys.is_none()
        && query.order.is_empty()
        && query.limit.is_none()
        && query.offset.is_none()
        && !select.outputs.iter().any(reads_tables)
}

/// Returns whether `output` has a side effect, and a subquery that only some of its branches may evaluate.
fn has_conditional_subquery(output: &Expression) -> bool {
    let is_conditional = |part: &Expression| match &part.kind {
        ExpressionKind::Call(routine) => routine.is_call_of("coalesce"),
        kind => matches!(kind, ExpressionKind::Case { .. }),
    };
    output.has_side_effect() && output.contains(|part| is_conditional(part) && part.has_subquery())
}

impl Resolver<'_> {
    /// Returns `None` unless the select list of `query` has all of its side effects.
    pub fn split_fetched_calls(&mut self, query: &Query) -> Result<Option<FetchedCalls>> {
        let is_client_query = self.nested.variables.is_none()
            && !self.nested.has_steps
            && self.stored_in.is_none()
            && self.advisory_call.is_none();
        let has_call = matches!(&query.body, QueryBody::Select(select)
            if is_client_query && !select.is_distinct && select.outputs.iter().any(Expression::has_side_effect));
        if !has_call {
            return Ok(None);
        }
        let is_single_row =
            matches!(&query.body, QueryBody::Select(select) if select.from.is_none());
        let mut query = query.clone();
        if find_late_input(&mut query).is_none() {
            // The input would evaluate such a subquery for every row, and could fail.
            let has_branch = matches!(&query.body, QueryBody::Select(select)
                if select.outputs.iter().any(has_conditional_subquery));
            if has_branch || !query.order.is_empty() || !self.requested_locks.clauses.is_empty() {
                return Ok(None);
            }
            let Some(outputs) = self.move_late_outputs(&mut query, false)? else {
                return Ok(None);
            };
            query = self.add_late_outputs(query, outputs)?;
        }
        if !is_projection(&query) {
            return Ok(None);
        }
        let input = &mut query.common_tables[0].query;
        if input.has_expression(Expression::has_side_effect) {
            return Ok(None);
        }
        let input_sql = self.generate_sql(|it| it.render_query(input, Naming::Positional))?;
        let input_types = input.list_types();
        *input = self.select_step_rows(FetchedCalls::INPUT_STEP, input.columns.clone())?;
        Ok(Some(FetchedCalls {
            input_sql,
            input_types,
            is_single_row,
            output_sql: self.generate_sql(|it| it.render_query(&query, Naming::Result))?,
        }))
    }
}
