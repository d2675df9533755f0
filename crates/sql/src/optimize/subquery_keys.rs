//! Restricts a grouped, distinct or windowed subquery to the keys that its join can use. SQLite would compute all of it.
//!
//! For a join on `s.key = t.k`, the first of these that applies goes into the subquery `s`:
//!
//! 1. the comparisons of `t.k` with constants, as comparisons of `key`;
//! 2. for a page of `t`'s rows, `key = t.k`, which makes the subquery lateral;
//! 3. `key IN (SELECT k FROM t WHERE ...)` with the restrictions of `t`, if SQLite's planner finds that cheaper.
//!
//! Each removes only whole groups that join no row of the result. The join's own condition stays. The query of a view is
//! stored text, so its join gets the first as further conditions on `s.key`, which SQLite pushes into the view.

use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::filter_pushdown::reads_any_source;
use super::first_rows::find_distinct_window;
use super::key_conditions::{
    Restriction, combines_rows, have_same_form, is_comparison_of, replace_operand,
};
use super::properties::{append_conjuncts, create_subquery, has_aggregate, list_read_sources};
use super::rewrites::Rewriter;
use crate::optimizations::Optimizations;
use crate::resolve::membership::MEMBERSHIP_TEST;
use crate::schema::RelationKind;
use crate::tree::{
    ColumnReference, Expression, ExpressionKind, FromItem, Join, JoinKind, Origin, Query,
    QueryBody, Select, Source, SourceId,
};

/// A lateral subquery costs several times as much for each key as one that has all keys.
const MAX_PAGE_SIZE: i64 = 2000;

/// An equality of a subquery's column with a column of a table of the same join.
struct KeyJoin {
    subquery_column: ColumnReference,
    table_column: Expression,
    equality: Expression,
    is_outer: bool,
}

/// The conditions of a join that has only inner and left joins, and no parentheses.
#[derive(Default)]
struct JoinConditions<'q> {
    items: Vec<&'q FromItem>,
    /// Those that each row of the result satisfies.
    filters: Vec<&'q Expression>,
    /// Those of each left join, with its right side.
    outer_conditions: Vec<(SourceId, Vec<&'q Expression>)>,
}

impl<'q> JoinConditions<'q> {
    fn new(select: &'q Select) -> Option<Self> {
        let list_conjuncts =
            |it: &'q Option<Expression>| it.as_ref().map_or(Vec::new(), Expression::list_conjuncts);
        let mut conditions = Self {
            filters: list_conjuncts(&select.filter),
            ..Self::default()
        };
        let mut item = select.from.as_ref()?;
        while let FromItem::Join(join) = item {
            let (FromItem::Source(source, _), mut conjuncts) =
                (&join.right, list_conjuncts(&join.condition))
            else {
                return None;
            };
            match join.kind {
                JoinKind::Inner => conditions.filters.append(&mut conjuncts),
                JoinKind::Left => conditions.outer_conditions.push((*source, conjuncts)),
                JoinKind::Right | JoinKind::Full => return None,
            }
            conditions.items.push(&join.right);
            item = &join.left;
        }
        conditions.items.push(item);
        Some(conditions)
    }

    fn find_item(&self, source: SourceId) -> Option<&'q FromItem> {
        (self.items.iter().copied())
            .find(|it| matches!(it, FromItem::Source(id, _) if *id == source))
    }
}

impl Rewriter<'_, '_> {
    pub fn restrict_subquery_keys(&mut self, query: &mut Query) {
        if !self.is_enabled(Optimizations::SUBQUERY_KEYS) {
            return;
        }
        inline_grouped_tables(query);
        let mut restrictions = Vec::new();
        if let QueryBody::Select(select) = &query.body
            && let Some(conditions) = JoinConditions::new(select)
        {
            let is_eligible = |source: &Source, origin: &Origin| {
                matches!(origin, Origin::Subquery(it) if combines_rows(it)) && !source.is_lateral
            };
            for join in self.list_key_joins(&conditions, is_eligible) {
                let restriction = self.choose_restriction(query, &conditions, &join);
                restrictions.extend(restriction.map(|it| (join, it)));
            }
        }
        for (join, restriction) in restrictions {
            self.apply_restriction(query, &join, restriction);
        }
    }

    /// Treats a conjunct `t.k IN (subquery)` like a join.
    pub fn restrict_member_keys(&mut self, select: &mut Select) -> Option<()> {
        self.is_enabled(Optimizations::SUBQUERY_KEYS)
            .then_some(())?;
        let (conditions, mut restrictions) = (JoinConditions::new(select)?, Vec::new());
        for conjunct in select.filter.as_ref()?.list_conjuncts() {
            restrictions.push(self.choose_member_restriction(&conditions, conjunct));
        }
        let mut restrictions = restrictions.into_iter();
        select.filter.as_mut()?.rewrite(&mut |conjunct| {
            let is_conjunction = conjunct.kind == ExpressionKind::And;
            if !is_conjunction
                && let Some(restriction) = restrictions.next().flatten()
                && let ExpressionKind::Subquery(query) = &mut conjunct.operands[1].kind
            {
                self.push_restriction(query, 0, &restriction);
            }
            is_conjunction
        });
        Some(())
    }

    fn choose_member_restriction(
        &mut self,
        conditions: &JoinConditions<'_>,
        conjunct: &Expression,
    ) -> Option<Restriction> {
        let (ExpressionKind::Syntax(MEMBERSHIP_TEST), [row, rows]) =
            (&conjunct.kind, &conjunct.operands[..])
        else {
            return None;
        };
        let (ExpressionKind::Subquery(query), [column, ..]) = (&rows.kind, &row.operands[..])
        else {
            return None;
        };
        let is_eligible = combines_rows(query)
            && have_same_form(column.data_type, query.columns[0].data_type)
            && self.has_declared_form(column)
            && column.as_column().is_some_and(|it| {
                self.is_plain_column(it) && conditions.find_item(it.source).is_some()
            });
        is_eligible.then_some(())?;
        let filters = self.list_table_filters(conditions, column)?;
        match Vec::from_iter(
            filters
                .iter()
                .filter(|it| is_comparison_of(it, column))
                .cloned(),
        ) {
            comparisons if comparisons.is_empty() => {
                self.create_key_set(conditions, column, filters)
            }
            comparisons => Some(Restriction::Comparisons(column.clone(), comparisons)),
        }
    }

    pub fn restrict_view_keys(&mut self, query: &mut Query) -> Option<()> {
        let QueryBody::Select(select) = &mut query.body else {
            return None;
        };
        (matches!(select.from, Some(FromItem::Join(_)))
            && self.is_enabled(Optimizations::SUBQUERY_KEYS))
        .then_some(())?;
        let (conditions, mut restrictions) = (JoinConditions::new(select)?, Vec::new());
        let is_view =
            |source: &Source, _: &Origin| matches!(source.relation.kind, RelationKind::View { .. });
        for join in self.list_key_joins(&conditions, is_view) {
            let ColumnReference { source, index } = join.subquery_column;
            let column = &self.resolver.sources[source].relation.columns[index];
            let outer_conditions = conditions.outer_conditions.iter().find(|it| it.0 == source);
            let own_conditions = outer_conditions
                .map_or(&conditions.filters, |it| &it.1)
                .iter();
            // Another condition could guard the expression of the key.
            let is_sole = own_conditions
                .filter(|it| reads_any_source(it, &[source]))
                .count()
                == 1;
            if is_sole && !column.is_legacy && column.origin.is_none() && column.collation.is_none()
            {
                let key = self.resolver.create_reference(source, index);
                let mut comparisons = self.list_table_filters(&conditions, &join.table_column)?;
                comparisons.retain(|it| is_comparison_of(it, &join.table_column));
                let comparisons = comparisons
                    .iter()
                    .map(|it| replace_operand(it, &join.table_column, &key));
                restrictions.push((source, Vec::from_iter(comparisons), join.is_outer));
            }
        }
        for (source, comparisons, is_outer) in restrictions {
            let condition = match is_outer {
                true => &mut find_join(select, source)?.condition,
                false => &mut select.filter,
            };
            append_conjuncts(condition, comparisons);
        }
        Some(())
    }

    fn list_key_joins(
        &self,
        conditions: &JoinConditions<'_>,
        is_eligible: impl Fn(&Source, &Origin) -> bool,
    ) -> Vec<KeyJoin> {
        let mut joins = Vec::new();
        for item in &conditions.items {
            let FromItem::Source(source, origin) = item else {
                continue;
            };
            if !is_eligible(&self.resolver.sources[*source], origin) {
                continue;
            }
            let outer_conditions = conditions
                .outer_conditions
                .iter()
                .find(|it| it.0 == *source);
            for equality in outer_conditions.map_or(&conditions.filters, |it| &it.1) {
                let operands = self.find_plain_equality(equality).into_iter();
                for [own, other] in
                    operands.flat_map(|[left, right]| [[left, right], [right, left]])
                {
                    if let Some(subquery_column) = own.as_column().filter(|it| it.source == *source)
                        && let Some(column) =
                            other.as_column().filter(|it| self.is_plain_column(*it))
                        && conditions.find_item(column.source).is_some()
                        && have_same_form(own.data_type, other.data_type)
                        && self.has_declared_form(own)
                        && self.has_declared_form(other)
                    {
                        joins.push(KeyJoin {
                            subquery_column,
                            table_column: other.clone(),
                            equality: (*equality).clone(),
                            is_outer: outer_conditions.is_some(),
                        });
                    }
                }
            }
        }
        joins
    }

    /// Returns whether `operand` is a column that compares as its own type does. A `varchar` beside a `char` does not.
    fn has_declared_form(&self, operand: &Expression) -> bool {
        operand.as_column().is_some_and(|column| {
            let declared = self.resolver.create_reference(column.source, column.index);
            have_same_form(declared.data_type, operand.data_type)
        })
    }

    /// Returns the infallible conditions that read only the table of `column`.
    fn list_table_filters(
        &mut self,
        conditions: &JoinConditions<'_>,
        column: &Expression,
    ) -> Option<Vec<Expression>> {
        let table = column.as_column()?.source;
        let mut filters = Vec::new();
        for filter in &conditions.filters {
            self.reserve_work(filter, 2).then_some(())?;
            if !filter.has_subquery()
                && list_read_sources(filter) == [table]
                && self.is_infallible(filter)
            {
                filters.push((*filter).clone());
            }
        }
        Some(filters)
    }

    fn choose_restriction(
        &mut self,
        query: &Query,
        conditions: &JoinConditions<'_>,
        join: &KeyJoin,
    ) -> Option<Restriction> {
        let filters = self.list_table_filters(conditions, &join.table_column)?;
        let comparisons = Vec::from_iter(
            filters
                .iter()
                .filter(|it| is_comparison_of(it, &join.table_column))
                .cloned(),
        );
        let is_page = self.is_page_of_table(query, conditions, join);
        let is_range = |it: &Expression| matches!(it.kind, ExpressionKind::Comparison(operator, _) if operator != "=");
        if comparisons.iter().any(|it| !is_page || !is_range(it)) {
            return Some(Restriction::Comparisons(
                join.table_column.clone(),
                comparisons,
            ));
        } else if is_page {
            let ColumnReference { source, index } = join.subquery_column;
            let column = self.resolver.create_reference(source, index);
            return Some(Restriction::Lateral(column, join.equality.clone()));
        }
        self.create_key_set(conditions, &join.table_column, filters)
    }

    fn create_key_set(
        &self,
        conditions: &JoinConditions<'_>,
        column: &Expression,
        filters: Vec<Expression>,
    ) -> Option<Restriction> {
        let item = conditions.find_item(column.as_column()?.source)?;
        (self.has_only_tables(item) && !filters.is_empty())
            .then(|| Restriction::Set(create_subquery(vec![column.clone()], item.clone(), filters)))
    }

    /// Returns whether `query` needs the one row of the subquery for only a few keys, which an index of the table yields.
    fn is_page_of_table(
        &self,
        query: &Query,
        conditions: &JoinConditions<'_>,
        join: &KeyJoin,
    ) -> bool {
        let (QueryBody::Select(select), Some(limit), Some(key), Some(FromItem::Source(_, origin))) = (
            &query.body,
            &query.limit,
            join.table_column.as_column(),
            conditions.find_item(join.subquery_column.source),
        ) else {
            return false;
        };
        let is_large = |it: &Expression| matches!(it.as_constant(), Some(Value::Integer(count)) if *count > MAX_PAGE_SIZE);
        let relation = &self.resolver.sources[key.source].relation;
        let is_unique = relation
            .unique_keys
            .iter()
            .any(|it| it.column_indexes == [key.index]);
        let is_ordered_by_index = query.order.first().is_none_or(|term| {
            (term.get_value(select).as_column())
                .is_some_and(|it| it.source == key.source && self.has_index_after(it, |_| false))
        });
        // A later join that multiplies the rows precedes the limit, and an earlier one would repeat the subquery.
        let joins_only_left = conditions.outer_conditions.len() + 1 == conditions.items.len()
            && matches!(conditions.items.last(), Some(FromItem::Source(first, _)) if *first == key.source);
        join.is_outer
            && is_unique
            && is_ordered_by_index
            && joins_only_left
            && ![limit].into_iter().chain(&query.offset).any(is_large)
            && select.group_keys.is_none()
            && !select.outputs.iter().any(has_aggregate)
            && (conditions.filters.iter())
                .all(|it| !list_read_sources(it).contains(&join.subquery_column.source))
            && matches!(&**origin, Origin::Subquery(it) if can_be_lateral(it))
    }

    fn apply_restriction(&mut self, query: &mut Query, join: &KeyJoin, restriction: Restriction) {
        let ColumnReference { source, index } = join.subquery_column;
        let QueryBody::Select(select) = &mut query.body else {
            return;
        };
        let mut items = select.from.iter_mut().flat_map(FromItem::list_sources_mut);
        let Some((_, Origin::Subquery(subquery))) = items.find(|it| it.0 == source) else {
            return;
        };
        drop(items);
        if self.push_restriction(subquery, index, &restriction)
            && matches!(restriction, Restriction::Lateral(..))
        {
            self.group_first_rows(subquery);
            self.mark_lateral(query, source);
        }
    }

    /// Gives the subquery `source` of `query` a new id, since a copy of `query` may keep it as it was.
    fn mark_lateral(&mut self, query: &mut Query, source: SourceId) {
        let sources = &mut self.resolver.sources;
        let new_source = sources.len();
        sources.push(Source {
            is_lateral: true,
            ..sources[source].clone()
        });
        query.rewrite(&mut |part| {
            if let ExpressionKind::Column(reference) = &mut part.kind
                && reference.source == source
            {
                reference.source = new_source;
            }
            true
        });
        if let QueryBody::Select(select) = &mut query.body
            && let Some(Join {
                right: FromItem::Source(id, _),
                ..
            }) = find_join(select, source)
        {
            *id = new_source;
        }
    }
}

/// Returns the join that has `source` as its right side, unless that is in parentheses.
fn find_join(select: &mut Select, source: SourceId) -> Option<&mut Join> {
    let mut item = select.from.as_mut()?;
    while let FromItem::Join(join) = item {
        if matches!(join.right, FromItem::Source(id, _) if id == source) {
            return Some(join);
        }
        item = &mut join.left;
    }
    None
}

/// The rows of a lateral subquery pass through one JSON value, so it must have only one for a key.
fn can_be_lateral(query: &Query) -> bool {
    let key_count = match (&query.body, find_distinct_window(query)) {
        (_, Some(window)) => window.partition.len(),
        (QueryBody::Select(select), None) => select.group_keys.as_ref().map_or(0, Vec::len),
        _ => 0,
    };
    key_count == 1
        && query.columns.len() <= 100
        && query.columns.iter().all(|it| {
            it.collation.is_none()
                && !matches!(it.data_type, Type::Any | Type::Unknown | Type::Record(_))
        })
}

/// Replaces each common table of `query` that combines rows, and whose only reader is its own `FROM` clause, with a subquery.
fn inline_grouped_tables(query: &mut Query) {
    for index in (0..query.common_tables.len().min(16)).rev() {
        let table = &query.common_tables[index];
        let is_reader =
            |origin: &Origin| matches!(origin, Origin::CommonTable(name) if *name == table.name);
        let count_readers = |select: &Select| {
            let items = select.from.iter().flat_map(FromItem::list_sources);
            items.filter(|(_, origin)| is_reader(origin)).count()
        };
        let mut reader_count = 0;
        query.visit_selects(&mut |select| reader_count += count_readers(select));
        query.visit(&mut |part| {
            if let ExpressionKind::Subquery(subquery) = &part.kind {
                subquery.visit_selects(&mut |select| reader_count += count_readers(select));
            }
            true
        });
        let is_eligible = reader_count == 1
            && table.is_materialized != Some(true)
            && matches!(table.query.body, QueryBody::Select(_))
            && combines_rows(&table.query);
        if let (QueryBody::Select(select), true) = (&mut query.body, is_eligible)
            && let Some((_, origin)) = (select.from.iter_mut().flat_map(FromItem::list_sources_mut))
                .find(|(_, origin)| is_reader(origin))
        {
            *origin = Origin::Subquery(query.common_tables.remove(index).query.into());
        }
    }
}
