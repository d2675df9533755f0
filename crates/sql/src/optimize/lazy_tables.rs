//! Keeps a subquery or a common table with side effects from computing rows that its readers never request.
//!
//! PostgreSQL computes those rows on demand. SQLite runs a subquery as a coroutine, but completes the input of a sort
//! and a materialized table first.

use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::deferred_projection::{create_zero_offset, find_late_input};
use super::filter_pushdown::reads_any_source;
use crate::resolve::{Resolver, Result};
use crate::tree::{
    Action, Change, Expression, ExpressionKind, FromItem, JoinKind, Origin, Query, QueryBody,
    Select, SortKey, SourceId,
};

impl Resolver<'_> {
    /// Removes the `ORDER BY` of `query` if its only source has side effects and that order.
    pub(crate) fn omit_repeated_sort(&self, query: &mut Query, is_result_query: bool) {
        if self.may_have_side_effect()
            && !query.order.is_empty()
            && let QueryBody::Select(select) = &mut query.body
            // In a repeated subquery, an automatic index for the filter could reorder the rows.
            && (is_result_query || select.filter.is_none())
            && let Some(order) = map_order_to_source(select, &query.order)
            && let Some(FromItem::Source(_, origin)) = &mut select.from
            && let Origin::Subquery(subquery) = &mut **origin
            && subquery.has_expression(Expression::has_side_effect)
            && is_sorted_by(subquery, &order)
        {
            query.order.clear();
        }
    }

    /// Like [`Self::inline_common_tables`], for those that precede an `INSERT`.
    pub(crate) fn inline_inserted_tables(&mut self, change: &mut Change) -> Result<()> {
        let Action::Insert { rows, upserts, .. } = &mut change.action else {
            return Ok(());
        };
        let upsert_values = (upserts.iter())
            .flat_map(|it| it.assignments.iter().map(|it| &it.value).chain(&it.filter));
        if change.common_tables.is_empty()
            || !self.may_have_side_effect()
            || matches!(rows.body, QueryBody::Values(_))
            || upsert_values
                .chain(&change.returning)
                .any(Expression::has_subquery)
        {
            return Ok(());
        }
        rows.common_tables
            .splice(..0, std::mem::take(&mut change.common_tables));
        self.inline_common_tables(rows)
    }

    /// Turns each common table of `query` into a subquery of its only reader, or else gives it its readers' limit.
    pub(crate) fn inline_common_tables(&mut self, query: &mut Query) -> Result<()> {
        if !self.may_have_side_effect() || !self.requested_locks.clauses.is_empty() {
            return Ok(());
        }
        let mut tables = query.common_tables.iter();
        let Some(start) =
            tables.position(|it| it.query.has_expression(Expression::has_side_effect))
        else {
            return Ok(());
        };
        // A correlated subquery, or a view in one, would repeat the calls of its own subqueries.
        let runs_once = self.stored_in.is_none()
            && self
                .scopes
                .iter()
                .all(|it| it.visible_start.column_index == it.columns.len());
        // A later table may be the reader.
        for index in (start..query.common_tables.len()).rev() {
            self.charge_work(query.count_parts())?;
            let name = query.common_tables[index].name.clone();
            let row_counts = list_read_row_counts(query, &name);
            if !runs_once || row_counts.len() != 1 || find_single_scan(query, &name).is_none() {
                let row_counts: Option<Vec<i64>> = row_counts.into_iter().collect();
                if let Some(row_count) = row_counts.and_then(|it| it.into_iter().max()) {
                    let mut table = query.common_tables.remove(index);
                    table.query = self.wrap_query(table.query)?;
                    table.query.limit = Some(Expression::from_constant(
                        Value::Integer(row_count),
                        Type::Int8,
                    ));
                    query.common_tables.insert(index, table);
                }
                continue;
            }
            let mut table = query.common_tables.remove(index);
            // An offset keeps the reader's conditions out.
            if table.is_materialized == Some(true)
                && !matches!(table.query.body, QueryBody::Values(_))
            {
                table.query.offset.get_or_insert_with(create_zero_offset);
            }
            if let Some(origin) = find_single_scan(query, &name) {
                *origin = Origin::Subquery(table.query.into());
            }
        }
        Ok(())
    }
}

fn combines_rows(select: &Select) -> bool {
    let is_aggregate = |it: &Expression| matches!(it.kind, ExpressionKind::Aggregate(_));
    select.is_distinct
        || select.group_keys.is_some()
        || select.outputs.iter().any(|it| it.contains(is_aggregate))
}

/// Returns whether each row of the result of `select` comes from one input row, in the order of those.
fn preserves_order(select: &Select) -> bool {
    matches!(select.from, Some(FromItem::Source(..))) && !combines_rows(select)
}

/// Returns whether each row of `source` yields equally many rows of `select`, so that `n` of them suffice for `n` rows.
fn uses_every_row(select: &Select, source: SourceId) -> bool {
    let is_independent = |it: &Expression| !it.is_volatile() && !reads_any_source(it, &[source]);
    let mut items = Vec::from_iter(&select.from);
    while let Some(item) = items.pop() {
        match item {
            FromItem::Join(join)
                if join.kind == JoinKind::Inner && join.condition.iter().all(is_independent) =>
            {
                items.extend([&join.left, &join.right]);
            }
            FromItem::Join(_) => return false,
            FromItem::Source(_, origin) => match &**origin {
                Origin::Relation { arguments, .. } if arguments.is_empty() => {}
                Origin::CommonTable(_) => {}
                _ => return false,
            },
        }
    }
    !combines_rows(select) && select.filter.iter().all(is_independent)
}

/// Returns the order of the outputs of its only source that gives `select` this `order`.
fn map_order_to_source(select: &Select, order: &[SortKey]) -> Option<Vec<SortKey>> {
    let (Some(FromItem::Source(source, _)), true) = (&select.from, preserves_order(select)) else {
        return None;
    };
    let map_key = |term: &SortKey| {
        let value = term.get_value(select);
        let column = value.as_column().filter(|it| it.source == *source)?;
        let key = Expression::new(
            ExpressionKind::Output(column.index),
            Vec::new(),
            term.key.data_type,
        );
        Some(SortKey { key, ..*term })
    };
    order.iter().map(map_key).collect()
}

/// The keys of `order` are outputs of `query`.
fn is_sorted_by(query: &mut Query, order: &[SortKey]) -> bool {
    if let QueryBody::Select(select) = &query.body
        && let Some(input_order) = map_order_to_source(select, order)
        && let Some((_, input)) = find_late_input(query)
    {
        return is_sorted_by(input, &input_order);
    }
    let describe_key = |it: &SortKey| (it.key.data_type, it.is_descending, it.are_nulls_first);
    order.len() <= query.order.len()
        && (order.iter().zip(&query.order))
            .all(|(left, right)| left.key == right.key && describe_key(left) == describe_key(right))
}

/// Returns for each use of the common table `name` the number of rows that it reads at most, if that is a constant.
fn list_read_row_counts(query: &mut Query, name: &str) -> Vec<Option<i64>> {
    let mut row_counts = Vec::new();
    let find_integer = |count: &Expression| match count.as_constant() {
        Some(Value::Integer(count)) => Some(*count),
        _ => None,
    };
    let mut add_uses = |query: &mut Query| {
        let QueryBody::Select(select) = &query.body else {
            return;
        };
        let find_row_count = |(source, _)| {
            let reads_prefix = query.order.is_empty() && uses_every_row(select, source);
            let limit = find_integer(query.limit.as_ref().filter(|_| reads_prefix)?)?;
            limit.checked_add(query.offset.as_ref().map_or(Some(0), find_integer)?)
        };
        let sources = select.from.iter().flat_map(FromItem::list_sources);
        row_counts.extend(
            sources
                .filter(|(_, origin)| is_use_of(origin, name))
                .map(find_row_count),
        );
    };
    query.rewrite_table_queries(&mut add_uses);
    query.rewrite(&mut |part| {
        if let ExpressionKind::Subquery(subquery) = &mut part.kind {
            subquery.rewrite_table_queries(&mut add_uses);
        }
        true
    });
    row_counts
}

fn is_use_of(origin: &Origin, name: &str) -> bool {
    matches!(origin, Origin::CommonTable(it) if it == name)
}

/// Returns a use of the common table `name` that one run of `query` scans at most once.
fn find_single_scan<'q>(query: &'q mut Query, name: &str) -> Option<&'q mut Origin> {
    if find_late_input(query).is_some() {
        return find_single_scan(find_late_input(query)?.1, name);
    }
    let select = match &mut query.body {
        QueryBody::Select(select) => &mut **select,
        QueryBody::Values(_) => return None,
        QueryBody::SetOperation(_, operands) => {
            return operands
                .iter_mut()
                .find_map(|it| find_single_scan(it, name));
        }
    };
    match &mut select.from {
        Some(FromItem::Join(_)) => None,
        Some(FromItem::Source(_, origin)) => match &mut **origin {
            Origin::Subquery(query) => find_single_scan(query, name),
            origin => Some(origin).filter(|it| is_use_of(it, name)),
        },
        None => select.outputs.iter_mut().find_map(|mut output| {
            if matches!(output.kind, ExpressionKind::Syntax(["(EXISTS ", _])) {
                output = &mut output.operands[0];
            }
            match &mut output.kind {
                ExpressionKind::Subquery(query) => find_single_scan(query, name),
                _ => None,
            }
        }),
    }
}
