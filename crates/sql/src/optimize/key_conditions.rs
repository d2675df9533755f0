//! Pushes a condition on a subquery's key down to the tables that the key comes from, past its groups and windows.

use tenure_sql_core::types::Type;

use super::properties::{append_conjuncts, create_optional_condition, has_aggregate, is_constant};
use super::rewrites::Rewriter;
use crate::resolve::membership::{MEMBERSHIP_TEST, create_membership_test};
use crate::tree::{Expression, ExpressionKind, FromItem, Origin, Query, QueryBody};

/// What the keys that a subquery's reader can use have in common. The first field of a pair stands for the key in the second.
pub(super) enum Restriction {
    Comparisons(Expression, Vec<Expression>),
    /// An equality with a column of the reader.
    Lateral(Expression, Expression),
    /// A subquery that has all such keys.
    Set(Expression),
}

impl Rewriter<'_, '_> {
    /// Restricts the `index`th column of `query`, as far as that is possible and useful. Returns whether it was anywhere.
    pub fn push_restriction(
        &self,
        query: &mut Query,
        index: usize,
        restriction: &Restriction,
    ) -> bool {
        self.push_key_conditions(query, index, &|key| match restriction {
            Restriction::Comparisons(column, conditions) => {
                Vec::from_iter(conditions.iter().map(|it| replace_operand(it, column, key)))
            }
            _ if !key
                .as_column()
                .is_some_and(|it| self.has_index_after(it, |_| false)) =>
            {
                Vec::new()
            }
            Restriction::Lateral(column, equality) => vec![replace_operand(equality, column, key)],
            Restriction::Set(set) => {
                let row = Expression::new(ExpressionKind::Row, vec![key.clone()], Type::Any);
                vec![create_optional_condition(create_membership_test(
                    row,
                    set.clone(),
                ))]
            }
        })
    }

    /// Adds the result of `create_conditions` to the filter of each query that reads the `index`th column of `query`
    /// from a table. Returns whether it has added any.
    fn push_key_conditions(
        &self,
        query: &mut Query,
        index: usize,
        create_conditions: &dyn Fn(&Expression) -> Vec<Expression>,
    ) -> bool {
        let (data_type, order) = (query.columns[index].data_type, &query.order);
        let select = match &mut query.body {
            _ if query.limit.is_some() || query.offset.is_some() => return false,
            QueryBody::SetOperation("UNION" | "UNION ALL", operands) => {
                let results = operands
                    .each_mut()
                    .map(|it| self.push_key_conditions(it, index, create_conditions));
                return results.contains(&true);
            }
            QueryBody::Select(select) => select,
            _ => return false,
        };
        let key = select.outputs[index].clone();
        let mut is_in_all_partitions = true;
        for output in select.outputs.iter().chain(order.iter().map(|it| &it.key)) {
            output.visit(&mut |part| {
                if let ExpressionKind::Aggregate(call) = &part.kind {
                    is_in_all_partitions &=
                        call.window.iter().all(|it| it.partition.contains(&key));
                }
                true
            });
        }
        let is_group_key = select.group_keys.iter().all(|it| it.contains(&key));
        let Some(column) = key
            .as_column()
            .filter(|_| is_in_all_partitions && is_group_key)
        else {
            return false;
        };
        let source = &self.resolver.sources[column.source];
        let column_type = self
            .resolver
            .create_reference(column.source, column.index)
            .data_type;
        let mut items = select.from.iter_mut().flat_map(FromItem::list_sources_mut);
        let origin = items.find(|it| it.0 == column.source).map(|it| it.1);
        drop(items);
        match origin {
            _ if !have_same_form(column_type, data_type) => false,
            Some(Origin::Relation { .. }) if self.is_plain_column(column) => {
                let conditions = create_conditions(&key);
                let is_pushed = !conditions.is_empty();
                append_conjuncts(&mut select.filter, conditions);
                is_pushed
            }
            // An outer join would replace a removed row with NULLs.
            Some(Origin::Subquery(input)) if !source.is_lateral && !source.is_nullable => {
                self.push_key_conditions(input, column.index, create_conditions)
            }
            _ => false,
        }
    }
}

/// Returns whether SQLite cannot merge `query` into its reader.
pub(super) fn combines_rows(query: &Query) -> bool {
    match &query.body {
        QueryBody::Select(select) => {
            select.is_distinct
                || select.group_keys.is_some()
                || select.outputs.iter().any(has_aggregate)
                || (select.from.iter().flat_map(FromItem::list_sources))
                    .any(|(_, origin)| matches!(origin, Origin::Subquery(it) if combines_rows(it)))
        }
        QueryBody::SetOperation(..) => true,
        QueryBody::Values(_) => false,
    }
}

/// Returns whether a comparison means the same for an operand of either type.
pub(super) fn have_same_form(left: Type, right: Type) -> bool {
    left.without_modifier() == right.without_modifier()
        || left.is_integer() && right.is_integer()
        || [left, right]
            .iter()
            .all(|it| matches!(it, Type::Text | Type::Varchar(_)))
}

/// Returns whether `condition` compares `column` with constants, and so has one result for all values that equal it.
pub(super) fn is_comparison_of(condition: &Expression, column: &Expression) -> bool {
    let is_column =
        |it: &Expression| it == column && have_same_form(it.data_type, column.data_type);
    match (&condition.kind, &condition.operands[..]) {
        (ExpressionKind::Comparison("=" | "<" | "<=" | ">" | ">=", _), [left, right]) => {
            is_column(left) && is_constant(right) || is_column(right) && is_constant(left)
        }
        (ExpressionKind::InList, [subject, values @ ..]) => {
            is_column(subject) && values.iter().all(is_constant)
        }
        (ExpressionKind::Syntax(MEMBERSHIP_TEST), [row, values]) => {
            matches!(&row.operands[..], [subject] if is_column(subject)) && is_constant(values)
        }
        _ => false,
    }
}

/// Returns a copy of `condition` that has `key` in the place of `operand`.
pub(super) fn replace_operand(
    condition: &Expression,
    operand: &Expression,
    key: &Expression,
) -> Expression {
    let mut copy = condition.clone();
    copy.rewrite(&mut |part| {
        let is_operand = part == operand;
        if is_operand {
            *part = key.clone();
        }
        !is_operand
    });
    copy
}
