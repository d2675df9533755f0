//! Whether a query's conditions select at most one row.

use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use crate::resolve::Resolver;
use crate::schema::Relation;
use crate::tree::{
    ColumnReference, Expression, ExpressionKind, FromItem, Query, QueryBody, ROWID_INDEX, SourceId,
};

/// Conditions beyond this many are ignored.
const MAX_TERM_COUNT: usize = 64;

impl Resolver<'_> {
    pub(crate) fn has_at_most_one_row(&self, query: &Query) -> bool {
        let limit = query.limit.as_ref().and_then(Expression::as_constant);
        matches!(limit, Some(Value::Integer(0 | 1)))
            || match &query.body {
                QueryBody::Select(select) => match (&select.from, &select.group_keys) {
                    (None, _) => true,
                    (_, Some(keys)) if keys.is_empty() => true,
                    (Some(FromItem::Source(source, _)), _) => {
                        self.is_unique_search(*source, select.filter.as_ref())
                    }
                    (Some(FromItem::Join(_)), _) => false,
                },
                QueryBody::Values(rows) => rows.len() == 1,
                QueryBody::SetOperation(..) => false,
            }
    }

    /// Returns whether at most one row of `source`, the only table of its query, satisfies `filter`.
    pub(crate) fn is_unique_search(&self, source: SourceId, filter: Option<&Expression>) -> bool {
        let reads_source =
            |part: &Expression| part.as_column().is_some_and(|it| it.source == source);
        let conjuncts = filter.map_or(Vec::new(), Expression::list_conjuncts);
        let indexes = Vec::from_iter(
            (conjuncts.into_iter().take(MAX_TERM_COUNT))
                .flat_map(|conjunct| self.list_equalities(conjunct))
                .filter(|(column, value)| {
                    column.source == source && !value.contains(reads_source) && !value.is_volatile()
                })
                .map(|(column, _)| column.index),
        );
        // A view or trigger can outlive the key.
        self.stored_in.is_none() && covers_unique_key(&self.sources[source].relation, &indexes)
    }

    /// Reads `condition` as `column = value`, on values that SQLite compares without a conversion.
    fn list_equalities<'e>(
        &self,
        condition: &'e Expression,
    ) -> Vec<(ColumnReference, &'e Expression)> {
        let pairs = match (&condition.kind, &condition.operands[..]) {
            (ExpressionKind::InList, [subject, value]) => vec![(subject, value)],
            (ExpressionKind::Comparison("=", _), [left, right]) => {
                vec![(left, right), (right, left)]
            }
            _ => Vec::new(),
        };
        let create_equality = |(subject, value): (&Expression, &'e Expression)| {
            let column = subject.as_column()?;
            let is_plain = self.find_definition(column).is_none_or(|definition| {
                definition.collation.is_none() && definition.data_type.get_collation().is_none()
            });
            (is_plain && is_native_comparison(subject.data_type, value.data_type))
                .then_some((column, value))
        };
        pairs.into_iter().filter_map(create_equality).collect()
    }
}

fn is_native_comparison(left: Type, right: Type) -> bool {
    left != Type::Any && left.get_collation().is_none() && (!left.is_temporal() || left == right)
}

fn covers_unique_key(relation: &Relation, column_indexes: &[usize]) -> bool {
    let mut keys = relation.unique_keys.iter().map(|key| &key.column_indexes);
    column_indexes.contains(&ROWID_INDEX)
        || keys.any(|key| !key.is_empty() && key.iter().all(|index| column_indexes.contains(index)))
}
