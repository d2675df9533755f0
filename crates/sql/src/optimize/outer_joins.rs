//! Gives outer joins the forms in which SQLite can start at the preserved table and search the others.
//!
//! SQLite scans the left side of a right join first, and computes all of a join that is the right side of a left join.
//! If few outer rows are needed, `x LEFT JOIN (a JOIN b ON p) ON q` becomes
//! `x LEFT JOIN a ON q AND EXISTS (SELECT FROM b WHERE p) LEFT JOIN b ON p`. That has the same rows if `p` is not true
//! for the NULLs in the place of `a`.

use super::filter_pushdown::{join_conjuncts, list_source_ids, reads_any_source};
use super::properties::{create_existence_test, has_aggregate, list_read_sources, replace_source};
use super::rewrites::Rewriter;
use crate::optimizations::Optimizations;
use crate::resolve::joins::create_cross_join;
use crate::resolve::membership::MEMBERSHIP_TEST;
use crate::tree::{
    Expression, ExpressionKind, FromItem, Join, JoinKind, Origin, Query, QueryBody, Select,
    SourceId,
};

/// Each is probed once for each one before it.
const MAX_NESTED_TABLE_COUNT: usize = 4;
/// Stays below SQLite's limit of 64.
const MAX_TABLE_COUNT: usize = 40;

/// A table with the condition of its left join.
type LeftJoin = (FromItem, Vec<Expression>);

/// The right side of a left join: an inner join of `tables`, followed by `left_joins`.
#[derive(Default)]
struct NestedJoin {
    tables: Vec<FromItem>,
    /// Those of the inner join, and of the left join whose right side this is.
    conjuncts: Vec<Expression>,
    left_joins: Vec<LeftJoin>,
}

fn list_conjuncts(condition: &Option<Expression>) -> Vec<Expression> {
    condition
        .iter()
        .flat_map(Expression::list_conjuncts)
        .cloned()
        .collect()
}

impl NestedJoin {
    fn add_item(&mut self, item: &FromItem) -> Option<()> {
        let FromItem::Join(join) = item else {
            self.tables.push(item.clone());
            return Some(());
        };
        matches!(join.right, FromItem::Source(..)).then_some(())?;
        self.add_item(&join.left)?;
        match join.kind {
            JoinKind::Inner => {
                self.tables.push(join.right.clone());
                self.conjuncts.append(&mut list_conjuncts(&join.condition));
            }
            JoinKind::Left => self
                .left_joins
                .push((join.right.clone(), list_conjuncts(&join.condition))),
            JoinKind::Right | JoinKind::Full => return None,
        }
        Some(())
    }
}

impl Rewriter<'_, '_> {
    pub fn simplify_outer_joins(&mut self, query: &mut Query) {
        let has_limit = query.limit.is_some();
        let QueryBody::Select(select) = &mut query.body else {
            return;
        };
        if !matches!(select.from, Some(FromItem::Join(_)))
            || !self.is_enabled(Optimizations::OUTER_JOINS)
        {
            return;
        }
        let is_small = self.has_few_rows(select, has_limit);
        let mut merged_sources = Vec::new();
        if let Some(from) = &mut select.from {
            let mut spare_count = MAX_TABLE_COUNT.saturating_sub(from.list_sources().len());
            self.simplify_join(from, is_small, &mut spare_count, &mut merged_sources);
        }
        for (source, outputs) in merged_sources {
            query.rewrite(&mut |it| replace_source(it, source, &outputs));
        }
    }

    /// Returns whether `select` has a limit, or a limit or an index restricts its first source.
    fn has_few_rows(&self, select: &Select, has_limit: bool) -> bool {
        let Some((first, origin)) = select.from.as_ref().map(|it| it.list_sources()[0]) else {
            return false;
        };
        let is_indexed = |it: &Expression| {
            (it.as_column()).is_some_and(|it| {
                it.source == first && self.is_table(first) && self.has_index_after(it, |_| false)
            })
        };
        let is_search = |condition: &Expression| match (&condition.kind, &condition.operands[..]) {
            (ExpressionKind::Comparison("=" | "<" | "<=" | ">" | ">=", _), operands) => {
                operands.iter().any(is_indexed)
            }
            (ExpressionKind::InList, [subject, ..]) => is_indexed(subject),
            (ExpressionKind::Syntax(MEMBERSHIP_TEST), [row, _]) => {
                row.operands.iter().any(is_indexed)
            }
            _ => false,
        };
        has_limit && select.group_keys.is_none() && !select.outputs.iter().any(has_aggregate)
            || matches!(origin, Origin::Subquery(it) if it.limit.is_some())
            || select
                .filter
                .iter()
                .flat_map(Expression::list_conjuncts)
                .any(is_search)
    }

    /// Adds each subquery that it merges to `merged_sources`, with the columns that must replace its own.
    fn simplify_join(
        &mut self,
        item: &mut FromItem,
        is_small: bool,
        spare_count: &mut usize,
        merged_sources: &mut Vec<(SourceId, Vec<Expression>)>,
    ) -> Option<()> {
        let FromItem::Join(join) = item else {
            return None;
        };
        self.simplify_join(&mut join.left, is_small, spare_count, merged_sources);
        // As the right side of a left join, a compound subquery has failed an assertion of SQLite's planner.
        let is_compound = matches!(&join.left, FromItem::Source(_, origin)
            if matches!(&**origin, Origin::Subquery(it) if !matches!(it.body, QueryBody::Select(_))));
        if join.kind == JoinKind::Right
            && !is_compound
            && [&join.left, &join.right]
                .into_iter()
                .all(|it| self.is_independent(it))
        {
            std::mem::swap(&mut join.left, &mut join.right);
            join.kind = JoinKind::Left;
            return Some(());
        }
        (join.kind == JoinKind::Left && is_small).then_some(())?;
        *spare_count = spare_count.checked_sub(match &join.right {
            FromItem::Source(_, origin) if !matches!(**origin, Origin::Subquery(_)) => return None,
            _ => 2 * MAX_NESTED_TABLE_COUNT,
        })?;
        let (mut nested, merged_source) = self.find_nested_join(&join.right)?;
        for mut conjunct in list_conjuncts(&join.condition) {
            for (source, outputs) in merged_sources.iter().chain(&merged_source) {
                conjunct.rewrite(&mut |it| replace_source(it, *source, outputs));
            }
            nested.conjuncts.push(conjunct);
        }
        for (right, conjuncts) in self.order_left_joins(nested)? {
            for source in list_source_ids(&right) {
                self.resolver.sources[source].is_nullable = true;
            }
            let (left, condition) = (join.left.clone(), join_conjuncts(conjuncts));
            join.left = FromItem::Join(
                Join {
                    kind: JoinKind::Left,
                    left,
                    right,
                    condition,
                }
                .into(),
            );
        }
        *item = join.left.clone();
        merged_sources.extend(merged_source);
        Some(())
    }

    /// Returns whether `item` is one source that reads no other.
    fn is_independent(&self, item: &FromItem) -> bool {
        matches!(item, FromItem::Source(source, origin) if !self.resolver.sources[*source].is_lateral && match &**origin {
            Origin::Relation { arguments, .. } => arguments.is_empty(),
            other => matches!(other, Origin::Subquery(_) | Origin::CommonTable(_)),
        })
    }

    /// Also returns the source and the outputs of `item`, if it is a subquery.
    #[expect(clippy::type_complexity)]
    fn find_nested_join(
        &self,
        item: &FromItem,
    ) -> Option<(NestedJoin, Option<(SourceId, Vec<Expression>)>)> {
        let mut nested = NestedJoin::default();
        let FromItem::Source(source, origin) = item else {
            self.has_only_tables(item).then_some(())?;
            return nested.add_item(item).map(|()| (nested, None));
        };
        let Origin::Subquery(query) = &**origin else {
            return None;
        };
        let QueryBody::Select(select) = &query.body else {
            return None;
        };
        let from = select
            .from
            .as_ref()
            .filter(|it| matches!(it, FromItem::Join(_)) && self.has_only_tables(it))?;
        let own_sources = list_source_ids(from);
        // Only a column becomes NULL by itself where the join finds no row.
        let is_own_column = |it: &Expression| {
            it.as_column()
                .is_some_and(|it| own_sources.contains(&it.source) && self.is_plain_column(it))
        };
        let is_plain = self.is_independent(item)
            && (query.common_tables.is_empty() && query.limit.is_none() && query.offset.is_none())
            && (!select.is_distinct && select.group_keys.is_none())
            && select.outputs.iter().all(is_own_column);
        is_plain.then_some(())?;
        nested.add_item(from)?;
        nested.conjuncts.append(&mut list_conjuncts(&select.filter));
        Some((nested, Some((*source, select.outputs.clone()))))
    }

    /// Returns `None` unless each table after the first has an equality with a column of an earlier one.
    fn order_left_joins(&mut self, nested: NestedJoin) -> Option<Vec<LeftJoin>> {
        let NestedJoin {
            mut tables,
            mut conjuncts,
            left_joins,
        } = nested;
        let list_ids = |items: &[FromItem]| Vec::from_iter(items.iter().flat_map(list_source_ids));
        let late_sources = Vec::from_iter(left_joins.iter().flat_map(|it| list_source_ids(&it.0)));
        (tables.len().max(left_joins.len()) <= MAX_NESTED_TABLE_COUNT).then_some(())?;
        for conjunct in conjuncts
            .iter()
            .chain(left_joins.iter().flat_map(|it| &it.1))
        {
            (self.reserve_work(conjunct, MAX_NESTED_TABLE_COUNT) && !conjunct.has_subquery())
                .then_some(())?;
            // The key of an outer subquery is read for each of its rows in either form.
            let is_key = |it: &Expression| it.as_column().is_some();
            (self.is_infallible(conjunct)
                || self.find_plain_equality(conjunct)?.into_iter().all(is_key))
            .then_some(())?;
        }
        (!conjuncts
            .iter()
            .any(|it| reads_any_source(it, &late_sources)))
        .then_some(())?;
        let (nested_sources, mut placed_sources, mut joins) =
            (list_ids(&tables), Vec::new(), Vec::new());
        let links = |conjunct: &Expression, table: &FromItem, placed_sources: &[SourceId]| {
            let operands = self.find_plain_equality(conjunct).into_iter();
            operands
                .flat_map(|[left, right]| [[left, right], [right, left]])
                .any(|[own, other]| {
                    list_read_sources(own) == list_source_ids(table)
                        && other.as_column().is_some_and(|it| match placed_sources {
                            [] => !nested_sources.contains(&it.source),
                            _ => placed_sources.contains(&it.source),
                        })
                })
        };
        while !tables.is_empty() {
            let index = tables
                .iter()
                .position(|table| conjuncts.iter().any(|it| links(it, table, &placed_sources)))?;
            let table = tables.remove(index);
            placed_sources.append(&mut list_source_ids(&table));
            let later_sources = list_ids(&tables);
            let mut condition = Vec::from_iter(
                conjuncts.extract_if(.., |it| !reads_any_source(it, &later_sources)),
            );
            let later_tables = tables.iter().cloned().reduce(create_cross_join);
            condition.extend(later_tables.map(|it| create_existence_test(it, conjuncts.clone())));
            joins.push((table, condition));
        }
        for (table, condition) in left_joins {
            condition
                .iter()
                .any(|it| links(it, &table, &placed_sources))
                .then_some(())?;
            placed_sources.append(&mut list_source_ids(&table));
            joins.push((table, condition));
        }
        Some(joins)
    }
}
