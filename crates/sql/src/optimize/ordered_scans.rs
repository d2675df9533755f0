//! Lets an index serve `ORDER BY`, although it has NULLs first and PostgreSQL sorts them last.
//!
//! SQLite can read an index with the NULLs at the other end only for the first column that no
//! equality fixes.

use tenure_sql_core::value::Value;

use crate::resolve::Resolver;
use crate::resolve::membership::MEMBERSHIP_TEST;
use crate::schema::IndexColumn;
use crate::tree::{
    Expression, ExpressionKind, FromItem, Origin, Query, QueryBody, Select, SortKey,
};

/// Beyond this, conditions are ignored and sort keys get no stages.
const MAX_TERM_COUNT: usize = 16;
/// Stages read each row more than once, and return no row before they have all.
const MAX_STAGED_LIMIT: i64 = 1000;

/// Marks the keys of `order` that the filter of `select` requires to have a value.
pub(crate) fn mark_filtered_keys(select: &Select, order: &mut [SortKey]) {
    let Some(filter) = select.filter.as_ref().filter(|_| !order.is_empty()) else {
        return;
    };
    let conjuncts = filter.list_conjuncts().into_iter().take(MAX_TERM_COUNT);
    let operands = Vec::from_iter(conjuncts.flat_map(list_non_null_operands));
    for term in order.iter_mut().take(MAX_TERM_COUNT) {
        let key = term.get_value(select);
        term.is_never_null |= key.as_column().is_some() && operands.contains(&key);
    }
}

/// Returns operands that are not NULL if `condition` is true.
fn list_non_null_operands(condition: &Expression) -> &[Expression] {
    match (&condition.kind, &condition.operands[..]) {
        (ExpressionKind::Comparison(operator, _), both) if !operator.starts_with("IS") => both,
        (ExpressionKind::InList | ExpressionKind::Syntax(["(", " IS NOT NULL)"]), all) => &all[..1],
        (
            ExpressionKind::Syntax(MEMBERSHIP_TEST | ["(", " < " | " <= " | " > " | " >= ", ")"]),
            [row, _],
        ) if row.kind == ExpressionKind::Row => &row.operands[..1],
        _ => &[],
    }
}

impl Resolver<'_> {
    /// Returns [`Query::stage_starts`] for a limited query on one table.
    pub(crate) fn find_stage_starts(&self, query: &Query) -> Option<Vec<usize>> {
        let (QueryBody::Select(select), Some(limit)) = (&query.body, &query.limit) else {
            return None;
        };
        let Some(FromItem::Source(source, origin)) = &select.from else {
            return None;
        };
        let is_outer = |part: &Expression| part.as_column().is_some_and(|it| it.source != *source);
        let is_repeatable =
            |it: &Expression| !it.is_volatile() && !it.has_subquery() && !it.contains(is_outer);
        let is_aggregate = |part: &Expression| matches!(part.kind, ExpressionKind::Aggregate(_));
        let is_eligible = (2..=MAX_TERM_COUNT).contains(&query.order.len())
            && self.stored_in.is_none()
            && matches!(
                **origin,
                Origin::Relation {
                    index_hint: None,
                    ..
                }
            )
            && self.sources[*source].relation.has_rowid
            && !(self.sources[*source].relation.columns.iter())
                .any(|column| column.name.eq_ignore_ascii_case("rowid"))
            && !matches!(limit.as_constant(), Some(Value::Integer(count)) if *count > MAX_STAGED_LIMIT)
            && !select.is_distinct
            && select.group_keys.is_none()
            && !select
                .outputs
                .iter()
                .any(|output| output.contains(is_aggregate))
            && (select.filter.iter().chain([limit]).chain(&query.offset)).all(is_repeatable);
        is_eligible.then_some(())?;
        let find_index = |it: &Expression| Some(it.as_column().filter(|_| !is_outer(it))?.index);
        let keys =
            (query.order.iter()).map(|term| Some((find_index(term.get_value(select))?, term)));
        let keys: Vec<_> = keys.collect::<Option<_>>()?;
        let conjuncts = select.filter.iter().flat_map(Expression::list_conjuncts);
        let fixed_indexes = Vec::from_iter(
            (conjuncts.take(MAX_TERM_COUNT)).filter_map(|it| find_index(find_fixed_operand(it)?)),
        );
        let indexes = self.sources[*source].relation.indexes.iter();
        let plans = indexes.map(|columns| match_index(columns, &keys, &fixed_indexes));
        let (_, starts) =
            plans.min_by_key(|(unmatched_count, starts)| (*unmatched_count, starts.len()))?;
        Some(starts)
    }
}

/// Returns the operand that `condition` equates with a constant.
fn find_fixed_operand(condition: &Expression) -> Option<&Expression> {
    let is_constant = |it: &Expression| !it.contains(|part| part.as_column().is_some());
    match (&condition.kind, &condition.operands[..]) {
        (
            ExpressionKind::Comparison("=" | "IS NOT DISTINCT FROM", _),
            [operand, other] | [other, operand],
        ) if is_constant(other) => Some(operand),
        (ExpressionKind::Syntax(["(", " IS NULL)"]), [operand]) => Some(operand),
        _ => None,
    }
}

/// Returns how many of the last `keys` the index with `columns` lacks, and the positions of those
/// that one scan of it would return in another order. Each key has its column's index.
fn match_index(
    columns: &[IndexColumn],
    keys: &[(usize, &SortKey)],
    fixed_indexes: &[usize],
) -> (usize, Vec<usize>) {
    let mut columns = columns
        .iter()
        .filter(|it| !fixed_indexes.contains(&it.index));
    let (mut starts, mut was_reversed) = (Vec::new(), None);
    for (position, (index, key)) in keys.iter().enumerate() {
        if fixed_indexes.contains(index) {
            continue;
        }
        let Some(column) = columns.next().filter(|column| column.index == *index) else {
            return (keys.len() - position, starts);
        };
        let is_reversed = key.is_descending != column.is_descending;
        let moves_nulls = key.is_descending == key.are_nulls_first && !key.is_never_null;
        if was_reversed
            .replace(is_reversed)
            .is_some_and(|it| it != is_reversed || moves_nulls)
        {
            starts.push(position);
        }
    }
    (0, starts)
}
