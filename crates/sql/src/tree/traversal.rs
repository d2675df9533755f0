//! Visits the expressions of a tree, including those of its subqueries.

use tenure_sql_core::builtins::{DataAccess, Volatility};

use super::{
    Expression, ExpressionKind, FromItem, Origin, Query, QueryBody, Select, SourceId, Window,
};

/// Returns whether to visit the parts of its argument too.
type Visitor<'v, 'a> = &'v mut dyn FnMut(&'a Expression) -> bool;

fn visit_all<'a>(expressions: impl IntoIterator<Item = &'a Expression>, visitor: Visitor<'_, 'a>) {
    for expression in expressions {
        expression.visit(visitor);
    }
}

impl Expression {
    pub fn visit<'a>(&'a self, visitor: Visitor<'_, 'a>) {
        if !visitor(self) {
            return;
        }
        visit_all(&self.operands, visitor);
        match &self.kind {
            ExpressionKind::Aggregate(aggregate) => {
                visit_all(aggregate.order.iter().map(|term| &term.key), visitor);
                visit_all(&aggregate.filter, visitor);
                visit_all(
                    aggregate.window.iter().flat_map(Window::iter_parts),
                    visitor,
                );
            }
            ExpressionKind::Subquery(query) => query.visit(visitor),
            _ => {}
        }
    }

    /// Returns whether this expression or a part of it satisfies `predicate`.
    pub fn contains(&self, predicate: impl Fn(&Self) -> bool) -> bool {
        let mut is_found = false;
        self.visit(&mut |part| {
            is_found = is_found || predicate(part);
            !is_found
        });
        is_found
    }

    pub fn has_subquery(&self) -> bool {
        self.contains(|part| matches!(part.kind, ExpressionKind::Subquery(_)))
    }

    pub fn get_volatility(&self) -> Volatility {
        let mut volatility = Volatility::Immutable;
        self.visit(&mut |part| {
            if let ExpressionKind::Call(routine) | ExpressionKind::Comparison(_, routine) =
                &part.kind
            {
                volatility = volatility.max(routine.volatility);
            }
            true
        });
        volatility
    }

    pub fn is_volatile(&self) -> bool {
        self.get_volatility() == Volatility::Volatile
    }

    /// Returns whether the number or the order of its evaluations can be observed.
    pub fn has_side_effect(&self) -> bool {
        self.contains(|part| matches!(&part.kind, ExpressionKind::Call(it) if it.has_side_effect()))
    }

    /// Returns whether a further evaluation has an effect that the client or a later statement can see.
    pub fn may_write(&self) -> bool {
        self.contains(|part| part.get_own_data_access() == DataAccess::Write)
    }

    /// Ignores the calls in its operands.
    pub fn get_own_data_access(&self) -> DataAccess {
        match &self.kind {
            ExpressionKind::Call(routine) => routine.get_data_access(),
            _ => DataAccess::None,
        }
    }

    /// Returns the conditions that `AND` joins at the top of this one.
    pub fn list_conjuncts(&self) -> Vec<&Self> {
        let mut conjuncts = Vec::new();
        self.visit(&mut |part| {
            let is_conjunction = part.kind == ExpressionKind::And;
            conjuncts.extend((!is_conjunction).then_some(part));
            is_conjunction
        });
        conjuncts
    }
}

impl Window {
    pub fn iter_parts(&self) -> impl Iterator<Item = &Expression> {
        let bounds = self.frame.iter().flat_map(|frame| &frame.bounds);
        (self.partition.iter())
            .chain(self.order.iter().map(|term| &term.key))
            .chain(bounds.filter_map(|(offset, _)| offset.as_ref()))
    }
}

impl Query {
    pub fn visit<'a>(&'a self, visitor: Visitor<'_, 'a>) {
        for common_table in &self.common_tables {
            common_table.query.visit(visitor);
        }
        match &self.body {
            QueryBody::Select(select) => {
                visit_all(&select.outputs, visitor);
                select.from.iter().for_each(|from| from.visit(visitor));
                visit_all(&select.filter, visitor);
                visit_all(select.group_keys.iter().flatten(), visitor);
                visit_all(&select.having, visitor);
            }
            QueryBody::Values(rows) => visit_all(rows.iter().flatten(), visitor),
            QueryBody::SetOperation(_, operands) => {
                operands.iter().for_each(|operand| operand.visit(visitor));
            }
        }
        visit_all(self.order.iter().map(|term| &term.key), visitor);
        visit_all(self.limit.iter().chain(&self.offset), visitor);
    }

    /// Visits each `SELECT` of this query, outside its expressions.
    pub fn visit_selects(&self, visitor: &mut dyn FnMut(&Select)) {
        (self.common_tables.iter()).for_each(|it| it.query.visit_selects(visitor));
        match &self.body {
            QueryBody::Select(select) => {
                visitor(select);
                for (_, origin) in select.from.iter().flat_map(FromItem::list_sources) {
                    if let Origin::Subquery(query) = origin {
                        query.visit_selects(visitor);
                    }
                }
            }
            QueryBody::Values(_) => {}
            QueryBody::SetOperation(_, operands) => {
                operands.iter().for_each(|it| it.visit_selects(visitor));
            }
        }
    }

    /// Counts the queries and `FROM` items in this query, outside its expressions.
    pub fn count_parts(&self) -> usize {
        let count_source = |(_, origin): (SourceId, &Origin)| match origin {
            Origin::Subquery(query) => query.count_parts(),
            _ => 1,
        };
        let body_count: usize = match &self.body {
            QueryBody::Select(select) => select
                .from
                .iter()
                .flat_map(FromItem::list_sources)
                .map(count_source)
                .sum(),
            QueryBody::Values(_) => 0,
            QueryBody::SetOperation(_, operands) => operands.iter().map(Self::count_parts).sum(),
        };
        let common_tables = self.common_tables.iter();
        1 + body_count
            + common_tables
                .map(|table| table.query.count_parts())
                .sum::<usize>()
    }

    /// Returns whether one of the query's outermost expressions satisfies `predicate`.
    pub fn has_expression(&self, predicate: impl Fn(&Expression) -> bool) -> bool {
        let mut is_found = false;
        self.visit(&mut |expression| {
            is_found = is_found || predicate(expression);
            false
        });
        is_found
    }
}

impl FromItem {
    pub fn visit<'a>(&'a self, visitor: Visitor<'_, 'a>) {
        match self {
            Self::Source(_, origin) => match &**origin {
                Origin::Relation { arguments, .. }
                | Origin::Series(arguments, _)
                | Origin::Elements(arguments)
                | Origin::Rows(arguments) => {
                    visit_all(arguments, visitor);
                }
                Origin::Subquery(query) => query.visit(visitor),
                Origin::CommonTable(_) => {}
            },
            Self::Join(join) => {
                join.left.visit(visitor);
                join.right.visit(visitor);
                visit_all(&join.condition, visitor);
            }
        }
    }

    pub fn list_sources(&self) -> Vec<(SourceId, &Origin)> {
        match self {
            Self::Source(source, origin) => vec![(*source, origin)],
            Self::Join(join) => [join.left.list_sources(), join.right.list_sources()].concat(),
        }
    }

    pub fn list_sources_mut(&mut self) -> Vec<(SourceId, &mut Origin)> {
        match self {
            Self::Source(source, origin) => vec![(*source, origin)],
            Self::Join(join) => {
                let items = [&mut join.left, &mut join.right].into_iter();
                items.flat_map(Self::list_sources_mut).collect()
            }
        }
    }
}
