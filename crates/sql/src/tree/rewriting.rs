//! Visits the parts of a tree in order to change them.

use super::{Action, Expression, ExpressionKind, FromItem, Origin, Query, QueryBody, Statement};

/// Returns whether to visit the parts of its argument too.
type Rewriter<'r> = &'r mut dyn FnMut(&mut Expression) -> bool;

fn rewrite_all<'a>(
    expressions: impl IntoIterator<Item = &'a mut Expression>,
    rewriter: Rewriter<'_>,
) {
    for expression in expressions {
        expression.rewrite(rewriter);
    }
}

impl Expression {
    /// Visits the same parts as [`Self::visit`].
    pub fn rewrite(&mut self, rewriter: Rewriter<'_>) {
        if !rewriter(self) {
            return;
        }
        rewrite_all(&mut self.operands, rewriter);
        match &mut self.kind {
            ExpressionKind::Aggregate(aggregate) => {
                rewrite_all(aggregate.order.iter_mut().map(|it| &mut it.key), rewriter);
                rewrite_all(&mut aggregate.filter, rewriter);
                if let Some(window) = &mut aggregate.window {
                    rewrite_all(&mut window.partition, rewriter);
                    rewrite_all(window.order.iter_mut().map(|it| &mut it.key), rewriter);
                    let bounds = window.frame.iter_mut().flat_map(|it| &mut it.bounds);
                    rewrite_all(bounds.filter_map(|(offset, _)| offset.as_mut()), rewriter);
                }
            }
            ExpressionKind::Subquery(query) => query.rewrite(rewriter),
            _ => {}
        }
    }
}

impl Query {
    pub fn rewrite(&mut self, rewriter: Rewriter<'_>) {
        for common_table in &mut self.common_tables {
            common_table.query.rewrite(rewriter);
        }
        match &mut self.body {
            QueryBody::Select(select) => {
                rewrite_all(&mut select.outputs, rewriter);
                select.from.iter_mut().for_each(|it| it.rewrite(rewriter));
                rewrite_all(&mut select.filter, rewriter);
                rewrite_all(select.group_keys.iter_mut().flatten(), rewriter);
                rewrite_all(&mut select.having, rewriter);
            }
            QueryBody::Values(rows) => rewrite_all(rows.iter_mut().flatten(), rewriter),
            QueryBody::SetOperation(_, operands) => {
                operands.iter_mut().for_each(|it| it.rewrite(rewriter));
            }
        }
        rewrite_all(self.order.iter_mut().map(|it| &mut it.key), rewriter);
        rewrite_all(self.limit.iter_mut().chain(&mut self.offset), rewriter);
    }

    /// Visits this query and then the queries in it, outside its expressions.
    pub fn rewrite_table_queries(&mut self, rewriter: &mut dyn FnMut(&mut Self)) {
        rewriter(self);
        for common_table in &mut self.common_tables {
            common_table.query.rewrite_table_queries(rewriter);
        }
        match &mut self.body {
            QueryBody::Select(select) => {
                for (_, origin) in select.from.iter_mut().flat_map(FromItem::list_sources_mut) {
                    if let Origin::Subquery(query) = origin {
                        query.rewrite_table_queries(rewriter);
                    }
                }
            }
            QueryBody::Values(_) => {}
            QueryBody::SetOperation(_, operands) => {
                operands
                    .iter_mut()
                    .for_each(|it| it.rewrite_table_queries(rewriter));
            }
        }
    }
}

impl Statement {
    pub fn rewrite(&mut self, rewriter: Rewriter<'_>) {
        let change = match self {
            Self::Query(query) => return query.rewrite(rewriter),
            Self::Change(change) => change,
        };
        let common_tables = change.common_tables.iter_mut().map(|it| &mut it.query);
        for query in common_tables.chain(change.target.candidates.as_deref_mut()) {
            query.rewrite(rewriter);
        }
        match &mut change.action {
            Action::Insert { rows, upserts, .. } => {
                rows.rewrite(rewriter);
                for upsert in upserts {
                    let values = upsert.assignments.iter_mut().map(|it| &mut it.value);
                    rewrite_all(values.chain(&mut upsert.filter), rewriter);
                }
            }
            Action::Update {
                assignments,
                from,
                filter,
            } => {
                from.iter_mut().for_each(|it| it.rewrite(rewriter));
                let values = assignments.iter_mut().map(|it| &mut it.value);
                rewrite_all(values.chain(filter), rewriter);
            }
            Action::Delete { filter } => rewrite_all(filter, rewriter),
        }
        rewrite_all(&mut change.returning, rewriter);
    }
}

impl FromItem {
    fn rewrite(&mut self, rewriter: Rewriter<'_>) {
        match self {
            Self::Source(_, origin) => match &mut **origin {
                Origin::Relation { arguments, .. }
                | Origin::Series(arguments, _)
                | Origin::Elements(arguments)
                | Origin::Rows(arguments) => rewrite_all(arguments, rewriter),
                Origin::Subquery(query) => query.rewrite(rewriter),
                Origin::CommonTable(_) => {}
            },
            Self::Join(join) => {
                join.left.rewrite(rewriter);
                join.right.rewrite(rewriter);
                rewrite_all(&mut join.condition, rewriter);
            }
        }
    }
}
