//! What a statement's conditions show about the rows that it reads from each table.

use super::Resolver;
use super::assignments::NULL_CHECK;
use super::membership::MEMBERSHIP_TEST;
use crate::schema::{Namespace, Relation, RelationKind};
use crate::table_scan::{Comparison, KeyCondition, Operand, TableScan};
use crate::tree::{
    ColumnReference, Expression, ExpressionKind, FromItem, JoinKind, Origin, Query, QueryBody,
    ROWID_INDEX, SourceId,
};
use crate::types::Type;
use crate::value::Value;

/// Conditions beyond this many are ignored, which only widens a scan.
const MAX_TERM_COUNT: usize = 64;

/// A condition `column operator operands`, on values that SQLite compares without a conversion.
#[derive(Clone, Copy)]
struct KeyTerm<'a> {
    column: ColumnReference,
    /// `IN` is `=` with several operands.
    operator: &'static str,
    operands: &'a [Expression],
}

impl Resolver<'_> {
    pub(super) fn has_at_most_one_row(&self, query: &Query) -> bool {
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
    pub(super) fn is_unique_search(&self, source: SourceId, filter: Option<&Expression>) -> bool {
        let reads_source =
            |part: &Expression| part.as_column().is_some_and(|it| it.source == source);
        let is_fixed = |term: &KeyTerm<'_>| {
            (term.column.source, term.operator) == (source, "=")
                && matches!(term.operands, [value] if !value.contains(reads_source) && !value.is_volatile())
        };
        let terms = self.list_key_terms(filter.map_or(Vec::new(), Expression::list_conjuncts));
        let indexes = Vec::from_iter(
            terms
                .into_iter()
                .filter(is_fixed)
                .map(|term| term.column.index),
        );
        // A view or trigger can outlive the key.
        self.stored_in.is_none() && covers_unique_key(&self.sources[source].relation, &indexes)
    }

    /// Records a scan for `target` and for each table in `from`.
    pub(super) fn record_scans(
        &mut self,
        target: Option<SourceId>,
        from: Option<&FromItem>,
        filter: Option<&Expression>,
    ) {
        let mut conjuncts = filter.map_or(Vec::new(), Expression::list_conjuncts);
        let mut item = from;
        while let Some(FromItem::Join(join)) = item
            && matches!(join.kind, JoinKind::Inner | JoinKind::Left)
        {
            let condition = join
                .condition
                .iter()
                .filter(|_| join.kind == JoinKind::Inner);
            conjuncts.extend(condition.flat_map(Expression::list_conjuncts));
            item = Some(&join.left);
        }
        let terms = add_implied_terms(self.list_key_terms(conjuncts));
        let sources = from.map_or(Vec::new(), FromItem::list_sources).into_iter();
        let sources = sources.filter(|(_, origin)| matches!(origin, Origin::Relation { .. }));
        for source in target.into_iter().chain(sources.map(|(source, _)| source)) {
            let terms = terms.iter().filter(|term| term.column.source == source);
            let terms = terms.map(|term| (term.column.index, term.operator, term.operands));
            let scan = create_scan(
                &self.sources[source].relation,
                Some(source) == target,
                terms,
            );
            self.row_access.scans.extend(scan);
            self.row_access.has_view |= matches!(
                self.sources[source].relation.kind,
                RelationKind::View { .. }
            );
        }
    }

    /// Records a scan for each unique key on which an `INSERT` can meet an existing row.
    pub(super) fn record_conflict_scans(
        &mut self,
        relation: &Relation,
        column_indexes: &[usize],
        rows: &Query,
    ) {
        let row = match &rows.body {
            QueryBody::Values(rows) if rows.len() == 1 => &rows[0][..],
            _ => &[],
        };
        let find_term = |&index: &usize| {
            let value = row.get(column_indexes.iter().position(|other| *other == index)?)?;
            let value = if value.kind == ExpressionKind::Syntax(NULL_CHECK) {
                &value.operands[0]
            } else {
                value
            };
            let column = &relation.columns[index];
            (column.collation.is_none() && is_native_comparison(column.data_type, column.data_type))
                .then_some((index, "=", std::slice::from_ref(value)))
        };
        for key in &relation.unique_keys {
            let is_generated = matches!(key.column_indexes[..], [index]
                if relation.columns[index].is_rowid && !column_indexes.contains(&index));
            if !is_generated {
                let terms = key.column_indexes.iter().filter_map(find_term);
                self.row_access
                    .scans
                    .extend(create_scan(relation, true, terms));
            }
        }
    }

    fn list_key_terms<'e>(&self, conjuncts: Vec<&'e Expression>) -> Vec<KeyTerm<'e>> {
        let create_term = |subject: &Expression, operator, operands: &'e [Expression]| {
            let column = subject.as_column()?;
            let is_plain = self.find_definition(column).is_none_or(|definition| {
                definition.collation.is_none() && definition.data_type.get_collation().is_none()
            });
            (is_plain && is_native_comparison(subject.data_type, operands.first()?.data_type))
                .then_some(KeyTerm {
                    column,
                    operator,
                    operands,
                })
        };
        let mut terms = Vec::new();
        for Expression { kind, operands, .. } in conjuncts.into_iter().take(MAX_TERM_COUNT) {
            let (operator, reversed) = match kind {
                ExpressionKind::Syntax(MEMBERSHIP_TEST) => {
                    if let ([subject], [array]) =
                        (&operands[0].operands[..], &operands[1].operands[..])
                        && let Type::Array(element_type) = array.data_type
                        && element_type.get_type() != Type::Bytea
                    {
                        // `array` replaces a NULL in its operand.
                        terms.extend(create_term(subject, "= ANY", &array.operands));
                    }
                    continue;
                }
                ExpressionKind::InList => ("=", None),
                ExpressionKind::Comparison("=", _) => ("=", Some("=")),
                ExpressionKind::Comparison("<" | "<=", _) => ("<=", Some(">=")),
                ExpressionKind::Comparison(">" | ">=", _) => (">=", Some("<=")),
                _ => continue,
            };
            terms.extend(create_term(&operands[0], operator, &operands[1..]));
            terms.extend(
                reversed.and_then(|operator| create_term(&operands[1], operator, &operands[..1])),
            );
        }
        terms
    }
}

fn is_native_comparison(left: Type, right: Type) -> bool {
    left != Type::Any && left.get_collation().is_none() && (!left.is_temporal() || left == right)
}

/// From `a = b` and `b = $1`, derives `a = $1`.
fn add_implied_terms(mut terms: Vec<KeyTerm<'_>>) -> Vec<KeyTerm<'_>> {
    let mut implied = Vec::new();
    for equality in terms
        .iter()
        .filter(|term| term.operator == "=" && term.operands.len() == 1)
    {
        let others = terms
            .iter()
            .filter(|term| Some(term.column) == equality.operands[0].as_column());
        implied.extend(others.map(|term| KeyTerm {
            column: equality.column,
            ..*term
        }));
    }
    implied.retain(|term| term.operands.len() <= MAX_TERM_COUNT);
    terms.append(&mut implied);
    terms
}

fn create_scan<'e>(
    relation: &Relation,
    is_target: bool,
    terms: impl Iterator<Item = (usize, &'static str, &'e [Expression])>,
) -> Option<TableScan> {
    let is_view = matches!(relation.kind, RelationKind::View { .. });
    (relation.namespace == Namespace::Main && !is_view).then_some(())?;
    let convert_operand = |operand: &Expression| match &operand.kind {
        ExpressionKind::Parameter(index) => Some(Operand::Parameter(*index)),
        ExpressionKind::Constant(value) => Some(Operand::Constant(value.clone())),
        _ => None,
    };
    let mut fixed_indexes = Vec::new();
    let conditions = terms.filter_map(|(column_index, operator, operands)| {
        let comparison = match operator {
            "=" => Comparison::OneOf(
                operands
                    .iter()
                    .map(convert_operand)
                    .collect::<Option<_>>()?,
            ),
            "= ANY" => match operands[0].kind {
                ExpressionKind::Parameter(index) => {
                    Comparison::OneOf(vec![Operand::ArrayParameter(index)])
                }
                _ => return None,
            },
            "<=" => Comparison::AtMost(convert_operand(&operands[0])?),
            _ => Comparison::AtLeast(convert_operand(&operands[0])?),
        };
        fixed_indexes.extend((operator == "=").then_some(column_index));
        let is_rowid = relation
            .columns
            .get(column_index)
            .is_none_or(|column| column.is_rowid);
        Some(KeyCondition {
            column_index,
            is_rowid,
            comparison,
        })
    });
    Some(TableScan {
        table: relation.name.clone(),
        is_target,
        conditions: conditions.collect(),
        is_unique: covers_unique_key(relation, &fixed_indexes),
    })
}

fn covers_unique_key(relation: &Relation, column_indexes: &[usize]) -> bool {
    let mut keys = relation.unique_keys.iter().map(|key| &key.column_indexes);
    column_indexes.contains(&ROWID_INDEX)
        || keys.any(|key| !key.is_empty() && key.iter().all(|index| column_indexes.contains(index)))
}
