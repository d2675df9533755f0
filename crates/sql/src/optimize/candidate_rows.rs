//! Lets a volatile function in an `UPDATE` or `DELETE` see the statement's earlier writes.
//!
//! The conditions without a side effect find all candidate rows first. `460-candidate-rows.patch` then tests the other
//! conditions, computes the new values and writes, one candidate at a time.

use tenure_sql_core::routines::calls::has_volatile_call;
use tenure_sql_core::types::Type;

use super::deferred_projection::{create_column, is_volatile_call};
use super::filter_pushdown::{join_conjuncts, list_source_ids, reads_any_source};
use crate::resolve::joins::create_cross_join;
use crate::resolve::{Resolver, Result};
use crate::schema::{Column, RelationKind};
use crate::tree::{
    Assignment, Expression, ExpressionKind, FromItem, Origin, Query, Select, SortKey, SourceId,
    Target,
};

/// The other tables of an `UPDATE` or `DELETE`, and its `WHERE`.
pub(crate) struct Search {
    pub from: Option<FromItem>,
    pub filter: Option<Expression>,
}

impl Search {
    fn list_sources(&self, target: SourceId) -> Vec<SourceId> {
        Vec::from_iter(self.from.iter().flat_map(list_source_ids).chain([target]))
    }

    /// Returns the conjuncts that must follow the writes of the earlier rows, and the other ones.
    fn split_conjuncts(&self, target: SourceId) -> (Vec<&Expression>, Vec<&Expression>) {
        let sources = self.list_sources(target);
        // PostgreSQL tests a condition on only the other tables where it scans those.
        (self.filter.iter().flat_map(Expression::list_conjuncts)).partition(|it| {
            has_late_side_effect(it, &sources)
                && (reads_any_source(it, &[target]) || !reads_any_source(it, &sources))
        })
    }
}

impl Resolver<'_> {
    /// Returns whether SQLite would make a volatile call for one row before it has written an earlier one.
    pub(crate) fn requires_candidates(
        &self,
        target: SourceId,
        search: &Search,
        precomputed_assignments: &[Assignment],
    ) -> bool {
        let is_call = |part: &Expression| match &part.kind {
            ExpressionKind::Stored(sql) => has_volatile_call(sql),
            _ => is_volatile_call(part),
        };
        let has_call = (precomputed_assignments.iter()).any(|it| it.value.contains(is_call))
            || self.nested.has_volatile_call
                && (search.split_conjuncts(target).0.iter()).any(|it| it.contains(is_call));
        // A trigger in SQLite's syntax and a virtual table keep SQLite's behavior.
        has_call
            && self.stored_in.is_none()
            && !matches!(self.get_relation(target).kind, RelationKind::Virtual)
            && (search.from.is_some() || !self.is_unique_search(target, search.filter.as_ref()))
    }

    /// Moves `search` to the candidates of `target`. Returns the condition that finds the current candidate's row.
    pub(crate) fn add_candidates(
        &mut self,
        target: &mut Target,
        search: Search,
        assignments: &mut [Assignment],
    ) -> Result<Option<Expression>> {
        let joined_sources = search.list_sources(target.source);
        let (late_conjuncts, early_conjuncts) = search.split_conjuncts(target.source);
        let [mut late_filter, early_filter] = [late_conjuncts, early_conjuncts]
            .map(|conjuncts| join_conjuncts(conjuncts.into_iter().cloned().collect()));
        let source = self.add_derived_source("candidates", Vec::new())?;
        let relation = self.sources[target.source].relation.clone();
        let is_view = matches!(relation.kind, RelationKind::View { .. });
        let mut outputs = match is_view {
            true => Vec::from_iter((0..relation.columns.len()).map(|index| Expression {
                data_type: Type::Any,
                ..self.create_reference(target.source, index)
            })),
            false => self.list_stored_keys(target.source),
        };
        let keys = Vec::from_iter(
            (outputs.iter().enumerate()).map(|(index, key)| create_column(source, index, key)),
        );
        let table_keys = if is_view { &[] } else { &outputs[..] };
        let order = table_keys.iter().map(create_sort_key).collect();
        let equalities = Vec::from_iter(table_keys.iter().zip(&keys).map(|(stored, candidate)| {
            let operands = [stored.clone(), candidate.clone()];
            Expression::from_syntax(&["(", " = ", ")"], operands, Type::Bool)
        }));

        for value in (late_filter.iter_mut()).chain(assignments.iter_mut().map(|it| &mut it.value))
        {
            move_columns(value, &joined_sources, source, &mut outputs);
        }
        let columns = Vec::from_iter(outputs.iter().map(|it| Column::new("", it.data_type)));
        std::sync::Arc::make_mut(&mut self.sources[source].relation).columns = columns.clone();

        let origin = Origin::Relation {
            arguments: Vec::new(),
            index_hint: target.index_hint.take(),
        };
        let scan = FromItem::Source(target.source, origin.into());
        let select = Select {
            outputs,
            from: Some(search.from.into_iter().fold(scan, create_cross_join)),
            filter: early_filter,
            ..Select::default()
        };
        let rows = Query {
            order,
            ..Query::from_select(select, columns)
        };
        let select = Select {
            outputs: keys,
            from: Some(FromItem::Source(
                source,
                Origin::Subquery(rows.into()).into(),
            )),
            filter: late_filter,
            ..Select::default()
        };
        target.candidates = Some(Query::from_select(select, Vec::new()).into());
        Ok(join_conjuncts(equalities))
    }
}

/// Returns whether `conjunct` can have a side effect after it has accepted a row of `sources`.
fn has_late_side_effect(conjunct: &Expression, sources: &[SourceId]) -> bool {
    let mut is_found = false;
    conjunct.visit(&mut |part| {
        let is_repeated_or_skipped = match &part.kind {
            ExpressionKind::Subquery(_) if !reads_any_source(part, sources) => return false,
            ExpressionKind::Call(routine) => {
                routine.has_side_effect() || routine.is_call_of("coalesce")
            }
            ExpressionKind::Subquery(_)
            | ExpressionKind::And
            | ExpressionKind::Or
            | ExpressionKind::Case { .. } => true,
            _ => false,
        };
        is_found |= is_repeated_or_skipped && part.has_side_effect();
        !is_repeated_or_skipped
    });
    is_found
}

/// As in any other write, the rows are in the order of their keys. `+` keeps that order from choosing the scan.
fn create_sort_key(key: &Expression) -> SortKey {
    SortKey {
        key: Expression::from_syntax(&["(+", ")"], [key.clone()], Type::Any),
        is_descending: false,
        are_nulls_first: true,
        is_never_null: true,
    }
}

/// Replaces the columns of `old_sources` in `value` with those of `new_source`, and adds them to its `outputs`.
fn move_columns(
    value: &mut Expression,
    old_sources: &[SourceId],
    new_source: SourceId,
    outputs: &mut Vec<Expression>,
) {
    value.rewrite(&mut |part| {
        if (part.as_column()).is_some_and(|it| old_sources.contains(&it.source)) {
            let is_same = |it: &Expression| it == part && it.data_type == part.data_type;
            let index = outputs.iter().position(is_same).unwrap_or_else(|| {
                outputs.push(part.clone());
                outputs.len() - 1
            });
            *part = create_column(new_source, index, part);
        }
        true
    });
}
