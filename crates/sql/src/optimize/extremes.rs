//! Gives each of several calls of `min` and `max` a subquery, since SQLite reads the end of an index only for a lone one.

use super::properties::{create_subquery, list_read_sources};
use super::rewrites::Rewriter;
use crate::optimizations::Optimizations;
use crate::tree::{Expression, ExpressionKind, FromItem, Query, QueryBody, Select, SourceId};

/// Each subquery may have to test all rows that the one scan would.
const MAX_CALL_COUNT: usize = 6;

impl Rewriter<'_, '_> {
    pub fn split_extremes(&mut self, query: &mut Query) {
        let QueryBody::Select(select) = &mut query.body else {
            return;
        };
        let Some(from @ FromItem::Source(source, _)) = &select.from else {
            return;
        };
        let is_eligible = self.is_enabled(Optimizations::EXTREMES)
            && select.group_keys.as_ref().is_some_and(Vec::is_empty)
            && select.having.is_none()
            && query.order.is_empty()
            && self.has_only_tables(from)
            && !select
                .outputs
                .iter()
                .chain(&select.filter)
                .any(Expression::has_subquery)
            && self.has_only_indexed_extremes(select, *source)
            && select
                .filter
                .iter()
                .all(|it| self.reserve_work(it, MAX_CALL_COUNT));
        if !is_eligible {
            return;
        }
        let (from, filter) = (from.clone(), Vec::from_iter(select.filter.take()));
        (select.from, select.group_keys) = (None, None);
        for output in &mut select.outputs {
            output.rewrite(&mut |part| {
                let is_call = matches!(part.kind, ExpressionKind::Aggregate(_));
                if is_call {
                    *part = create_subquery(vec![part.clone()], from.clone(), filter.clone());
                }
                !is_call
            });
        }
    }

    fn has_only_indexed_extremes(&self, select: &Select, source: SourceId) -> bool {
        let conjuncts = select.filter.iter().flat_map(Expression::list_conjuncts);
        let fixed_indexes = Vec::from_iter(
            (conjuncts.filter_map(|it| self.find_plain_equality(it)))
                .flat_map(|[left, right]| [[left, right], [right, left]])
                .filter(|[_, value]| !list_read_sources(value).contains(&source))
                .filter_map(|[key, _]| key.as_column().filter(|it| it.source == source))
                .map(|it| it.index),
        );
        let (mut call_count, mut are_indexed) = (0, true);
        for output in &select.outputs {
            output.visit(&mut |part| {
                let ExpressionKind::Aggregate(call) = &part.kind else {
                    are_indexed &= part.as_column().is_none_or(|it| it.source != source);
                    return true;
                };
                call_count += 1;
                are_indexed &= (call.routine.is_call_of("min") || call.routine.is_call_of("max"))
                    && (call.window.is_none() && call.filter.is_none() && call.order.is_empty())
                    && part.operands[0].as_column().is_some_and(|it| {
                        it.source == source
                            && self.is_plain_column(it)
                            && self.has_index_after(it, |index| fixed_indexes.contains(&index))
                    });
                false
            });
        }
        are_indexed && (2..=MAX_CALL_COUNT).contains(&call_count)
    }
}
