//! Finds the order in which a query with `SKIP LOCKED` and a limit claims the rows of a table.

use tenure_transaction::{SortField, SortOrder};

use crate::locking::ClaimOrder;
use crate::resolve::Resolver;
use crate::schema::{Generation, Relation};
use crate::tree::{Expression, ExpressionKind, Query, QueryBody, SortKey, SourceId};

/// Further sort keys count as unknown.
const MAX_SORT_FIELD_COUNT: usize = 8;

/// Returns `None` unless `term` compares the stored values of the column with `index` in the binary collation.
fn find_sort_field(table: &Relation, index: usize, term: &SortKey) -> Option<SortField> {
    let column = table.columns.get(index)?;
    // A record lacks the virtual columns.
    if table.is_legacy
        || column.origin.is_some()
        || column.collation.is_some()
        || (term
            .key
            .data_type
            .get_collation()
            .or(column.data_type.get_collation()))
        .is_some()
        || (table.columns[..=index].iter()).any(|it| it.generation == Generation::Computed)
    {
        return None;
    }
    // Without a rowid, it starts with the primary key.
    let primary_key = (table.unique_keys.iter()).find(|it| it.is_primary && !table.has_rowid);
    let leading_indexes = primary_key.map_or(&[][..], |it| &it.column_indexes);
    let other_indexes = (0..=index).filter(|it| !leading_indexes.contains(it));
    let field_index =
        (leading_indexes.iter().copied().chain(other_indexes)).position(|it| it == index);
    Some(SortField {
        field_index: field_index.filter(|_| !column.is_rowid),
        is_descending: term.is_descending,
        are_nulls_first: term.are_nulls_first,
    })
}

impl Resolver<'_> {
    /// `sources` are those of `query` whose scans can miss a row. Also returns the values of the order's fields.
    pub(crate) fn find_claim_order(
        &self,
        query: &Query,
        sources: &[SourceId],
    ) -> Option<(ClaimOrder, Vec<Expression>)> {
        let (QueryBody::Select(select), Some(limit), None) =
            (&query.body, &query.limit, &query.offset)
        else {
            return None;
        };
        let is_aggregate = |part: &Expression| matches!(part.kind, ExpressionKind::Aggregate(_));
        let source = match query.order.first() {
            Some(term) => term.get_value(select).as_column()?.source,
            None => *sources.first()?,
        };
        if limit.has_subquery()
            || limit.is_volatile()
            || !sources.contains(&source)
            || query.has_expression(|it| it.contains(is_aggregate))
        {
            return None;
        }
        let table = &self.sources[source].relation;
        let (fields, values): (Vec<_>, _) = (query.order.iter().take(MAX_SORT_FIELD_COUNT))
            .map_while(|term| {
                let value = term.get_value(select);
                let column = value.as_column().filter(|it| it.source == source)?;
                Some((find_sort_field(table, column.index, term)?, value.clone()))
            })
            .unzip();
        let order = ClaimOrder {
            table_name: table.name.clone(),
            order: SortOrder {
                is_complete: fields.len() == query.order.len(),
                fields,
            },
        };
        Some((order, values))
    }
}
