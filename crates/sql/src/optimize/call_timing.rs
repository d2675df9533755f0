//! Compares the rows before which PostgreSQL and SQLite make the calls of a query.

use tenure_sql_core::value::Value;

use super::deferred_projection::is_late_input;
use crate::routines::CallTiming;
use crate::tree::{Expression, ExpressionKind, FromItem, Origin, Query, QueryBody, Select};

fn has_single_row(query: &Query) -> bool {
    matches!(&query.body, QueryBody::Select(select) if select.from.is_none())
        || query.limit.as_ref().and_then(Expression::as_constant) == Some(&Value::Integer(1))
        || (query.common_tables.last())
            .is_some_and(|it| is_late_input(it) && has_single_row(&it.query))
}

/// The window functions for which PostgreSQL reads no whole partition.
const STREAMING_FUNCTIONS: [&str; 7] = [
    "row_number",
    "rank",
    "dense_rank",
    "lag",
    "lead",
    "first_value",
    "nth_value",
];

/// Returns whether `select` has windows whose input PostgreSQL reads on demand. SQLite reads ahead.
fn has_streaming_windows(select: &Select) -> bool {
    let mut results = Vec::new();
    for output in &select.outputs {
        output.visit(&mut |part| {
            if let ExpressionKind::Aggregate(call) = &part.kind {
                results.push(call.window.as_ref().is_some_and(|window| {
                    let has_bounded_frame = (window.frame.as_ref()).is_some_and(|it| {
                        it.units == "ROWS" && it.bounds[1].1 != "UNBOUNDED FOLLOWING"
                    });
                    window.partition.is_empty()
                        && window.order.is_empty()
                        && (has_bounded_frame
                            || STREAMING_FUNCTIONS
                                .iter()
                                .any(|it| call.routine.is_call_of(it)))
                }));
            }
            !matches!(part.kind, ExpressionKind::Subquery(_))
        });
    }
    !results.is_empty() && results.into_iter().all(|it| it)
}

impl CallTiming {
    pub(crate) fn for_query(query: &Query) -> Self {
        if !query.has_expression(Expression::has_side_effect) {
            return Self::FirstRow;
        }
        let body_timing = match &query.body {
            QueryBody::Select(select) => {
                if select.is_distinct
                    || (query.order.iter()).any(|it| it.get_value(select).has_side_effect())
                    || select.group_keys.as_ref().is_some_and(Vec::is_empty)
                {
                    return Self::FirstRow;
                }
                let is_join = matches!(select.from, Some(FromItem::Join(_)));
                let sources = select.from.iter().flat_map(FromItem::list_sources);
                let has_subquery = (select.from.iter().flat_map(FromItem::list_sources))
                    .any(|(_, origin)| matches!(origin, Origin::Subquery(_)));
                let source_timings = sources.map(|(_, origin)| match origin {
                    Origin::Subquery(subquery) if is_join => Self::for_table(subquery),
                    Origin::Subquery(subquery) => Self::for_query(subquery),
                    Origin::CommonTable(_) => Self::FirstRow,
                    Origin::Rows(_) if !is_join => Self::FirstRow,
                    _ => Self::SameRow,
                });
                let has_own_call = is_join
                    || (select
                        .outputs
                        .iter()
                        .chain(&select.filter)
                        .chain(&select.having))
                    .any(Expression::has_side_effect);
                let own_timing = has_own_call.then_some(Self::SameRow);
                let source_timing = source_timings.max();
                let has_input_call = select.filter.iter().any(Expression::has_side_effect)
                    || has_subquery && source_timing > Some(Self::FirstRow);
                match has_input_call && query.order.is_empty() && has_streaming_windows(select) {
                    true => Some(Self::LaterRow),
                    false => source_timing.max(own_timing),
                }
            }
            QueryBody::SetOperation("UNION ALL", operands) => {
                (operands.iter().map(Self::for_query).chain([Self::SameRow])).max()
            }
            QueryBody::SetOperation(..) => return Self::FirstRow,
            QueryBody::Values(_) => Some(Self::SameRow),
        };
        let table_timings = query.common_tables.iter().map(|table| {
            match is_late_input(table) && table.is_materialized.is_none() {
                true => Self::for_query(&table.query),
                false => Self::for_table(&table.query),
            }
        });
        (table_timings.chain(body_timing).max()).unwrap_or(Self::FirstRow)
    }

    /// Like [`Self::for_query`], for one that SQLite may run to its end before its reader gets a row.
    fn for_table(query: &Query) -> Self {
        match Self::for_query(query) {
            _ if !query.has_expression(Expression::has_side_effect) => Self::FirstRow,
            timing if timing == Self::FirstRow || has_single_row(query) => Self::SameRow,
            _ => Self::LaterRow,
        }
    }
}
