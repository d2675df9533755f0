//! Turns the window of a `DISTINCT ON` into a `GROUP BY` over its sorted rows, which needs no second sort and so can
//! stop at a limit.
//!
//! A group takes its ungrouped columns from its first row. SQLite pushes no condition through this form, so a subquery
//! that could get one keeps the window.

use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::distinct_on::FIRST_ROW_TEST;
use super::properties::list_read_sources;
use super::rewrites::Rewriter;
use crate::optimizations::Optimizations;
use crate::tree::{
    Expression, ExpressionKind, FromItem, Origin, Query, QueryBody, Select, SortKey, SourceId,
    Window,
};

/// Returns the only item of the `FROM` clause of `select`, if that is a subquery.
fn find_input(select: &mut Select) -> Option<(SourceId, &mut Query)> {
    match select.from.as_mut()? {
        FromItem::Source(source, origin) => match &mut **origin {
            Origin::Subquery(query) => Some((*source, query)),
            _ => None,
        },
        FromItem::Join(_) => None,
    }
}

/// Returns the window of `query`, if that is a `DISTINCT ON`.
pub(super) fn find_distinct_window(query: &Query) -> Option<&Window> {
    let QueryBody::Select(select) = &query.body else {
        return None;
    };
    (select.filter.as_ref()?.kind == ExpressionKind::Syntax(FIRST_ROW_TEST)).then_some(())?;
    let FromItem::Source(_, origin) = select.from.as_ref()? else {
        return None;
    };
    match &**origin {
        Origin::Subquery(numbered) if let QueryBody::Select(numbered) = &numbered.body => {
            match &numbered.outputs.last()?.kind {
                ExpressionKind::Aggregate(call) if numbered.filter.is_none() => {
                    call.window.as_ref()
                }
                _ => None,
            }
        }
        _ => None,
    }
}

impl Rewriter<'_, '_> {
    /// Groups the subqueries in the `FROM` clause of `query`, which gets no condition itself, unless it has one for them.
    pub fn group_first_rows_of_inputs(&mut self, query: &mut Query) {
        let QueryBody::Select(select) = &mut query.body else {
            return;
        };
        let mut restricted_columns = Vec::new();
        let mut add_columns = |condition: &Expression| {
            for conjunct in condition.list_conjuncts() {
                if list_read_sources(conjunct).len() == 1 {
                    conjunct.visit(&mut |part| {
                        restricted_columns.extend(part.as_column());
                        true
                    });
                }
            }
            false
        };
        select
            .filter
            .iter()
            .for_each(|it| it.visit(&mut add_columns));
        select.from.iter().for_each(|it| it.visit(&mut add_columns));
        for (source, origin) in select.from.iter_mut().flat_map(FromItem::list_sources_mut) {
            if let Origin::Subquery(input) = origin
                && let (Some(window), QueryBody::Select(input_select)) =
                    (find_distinct_window(input), &input.body)
                && !restricted_columns
                    .iter()
                    .filter(|it| it.source == source)
                    .any(|column| {
                        let index = input_select.outputs[column.index]
                            .as_column()
                            .map(|it| it.index);
                        (window.partition.iter())
                            .any(|key| key.as_column().map(|it| it.index) == index)
                    })
            {
                self.group_first_rows(input);
            }
        }
    }

    /// Returns `None` if it leaves `query` as it is.
    pub fn group_first_rows(&mut self, query: &mut Query) -> Option<()> {
        self.is_enabled(Optimizations::FIRST_ROWS).then_some(())?;
        // The window's keys are columns of the rows below it, which the query above it has in the same positions.
        let window = find_distinct_window(query)?;
        let find_index = |key: &Expression| Some(key.as_column()?.index);
        let key_indexes: Vec<_> = window
            .partition
            .iter()
            .map(find_index)
            .collect::<Option<_>>()?;
        let convert_term = |term: &SortKey| {
            let kind = ExpressionKind::Output(find_index(&term.key)?);
            Some(SortKey {
                key: Expression::new(kind, Vec::new(), term.key.data_type),
                ..*term
            })
        };
        let order: Vec<_> = window
            .order
            .iter()
            .map(convert_term)
            .collect::<Option<_>>()?;
        let order_indexes =
            Vec::from_iter(window.order.iter().filter_map(|it| find_index(&it.key)));
        let prefix_length = order_indexes
            .iter()
            .take_while(|it| key_indexes.contains(it))
            .count();
        (query.order.len() == order.len()).then_some(())?;

        let QueryBody::Select(select) = &mut query.body else {
            return None;
        };
        let (source, numbered) = find_input(select)?;
        let QueryBody::Select(numbered_select) = &mut numbered.body else {
            return None;
        };
        let (_, rows) = find_input(numbered_select)?;
        (rows.limit.is_none() && rows.offset.is_none() && rows.order.is_empty()).then_some(())?;
        if prefix_length < order.len() {
            rows.order = order;
            // SQLite drops the order of a subquery that has neither a limit nor an offset.
            rows.offset = Some(Expression::from_constant(Value::Integer(0), Type::Int8));
        }
        *numbered = std::mem::replace(rows, Query::from_select(Select::default(), Vec::new()));

        let mut indexes = order_indexes[..prefix_length].to_vec();
        indexes.extend(key_indexes.iter().filter(|it| !order_indexes.contains(it)));
        let keys = indexes
            .into_iter()
            .map(|it| self.resolver.create_reference(source, it));
        (select.filter, select.group_keys) = (None, Some(keys.collect()));
        query.order.truncate(prefix_length);
        Some(())
    }
}
