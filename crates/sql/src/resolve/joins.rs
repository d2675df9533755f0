//! Joins. `USING` and `NATURAL` become an `ON` condition and explicit merged columns.

use std::rc::Rc;

use sqlparser::ast::{self, JoinConstraint, JoinOperator};
use tenure_protocol::SqlState;
use tenure_sql_core::errors::abbreviate_text;
use tenure_sql_core::identifier::{Identifier, join_path};
use tenure_sql_core::types::Type;

use super::names::fold_path;
use super::scope::{Clause, ScopeColumn, ScopePosition};
use super::{Resolver, Result, fail, refuse};
use crate::tree::{Expression, ExpressionKind, FromItem, Join, JoinKind};

/// SQLite's limit.
const MAX_JOINED_TABLE_COUNT: usize = 64;

fn depends_on_whole_left_side(join: &ast::Join) -> bool {
    use JoinOperator::{CrossJoin, Inner, Join, Left, LeftOuter};
    !matches!(
        &join.join_operator,
        Join(it) | Inner(it) | CrossJoin(it) | Left(it) | LeftOuter(it)
            if matches!(it, JoinConstraint::On(_) | JoinConstraint::None)
    )
}

impl Resolver<'_> {
    pub(super) fn resolve_from(
        &mut self,
        items: &[ast::TableWithJoins],
    ) -> Result<Option<FromItem>> {
        self.set_clause(Clause::Scalar("FROM"));
        let mut from = None;
        for item in items {
            // In SQLite, a join after a comma has all earlier items as its left side.
            if let (Some(log), Some(_)) = (&mut self.name_log, &from) {
                log.has_other_legacy_meaning |= item.joins.iter().any(depends_on_whole_left_side);
            }
            let right = self.resolve_joins(item)?;
            from = Some(match from {
                Some(left) => check_table_count(create_cross_join(left, right))?,
                None => right,
            });
        }
        Ok(from)
    }

    pub(super) fn resolve_joins(&mut self, source: &ast::TableWithJoins) -> Result<FromItem> {
        let start = self.get_scope().get_end();
        let mut left = self.resolve_table_factor(&source.relation)?;
        let mut lacks_condition = false;
        for join in &source.joins {
            // PostgreSQL gives the condition of `a JOIN b CROSS JOIN c ON ...` to the first join.
            let is_cross_join = matches!(join.join_operator, JoinOperator::CrossJoin(_));
            let (kind, constraint) = match &join.join_operator {
                JoinOperator::Join(it) | JoinOperator::Inner(it) | JoinOperator::CrossJoin(it) => {
                    (JoinKind::Inner, it)
                }
                JoinOperator::Left(it) | JoinOperator::LeftOuter(it) => (JoinKind::Left, it),
                JoinOperator::Right(it) | JoinOperator::RightOuter(it) => (JoinKind::Right, it),
                JoinOperator::FullOuter(it) => (JoinKind::Full, it),
                _ => {
                    return refuse(
                        "this kind of join",
                        "Use an inner, left, right, full or cross join.",
                    );
                }
            };
            match (is_cross_join, constraint) {
                (_, JoinConstraint::None) => lacks_condition |= !is_cross_join,
                (true, _) if lacks_condition => {
                    return refuse("a nested join without parentheses", "Add them.");
                }
                _ => {}
            }
            let right_start = self.get_scope().columns.len();
            let right = self.resolve_table_factor(&join.relation)?;
            if let (JoinKind::Right | JoinKind::Full, FromItem::Source(source, _)) = (kind, &right)
                && self.sources[*source].is_lateral
            {
                return refuse(
                    "a right or full join to a LATERAL subquery",
                    "Use an inner or left join.",
                );
            }
            for (side, preserving_kind) in [(&left, JoinKind::Left), (&right, JoinKind::Right)] {
                if kind != JoinKind::Inner && kind != preserving_kind {
                    for (source, _) in side.list_sources() {
                        self.sources[source].is_nullable = true;
                    }
                }
            }
            let condition = match constraint {
                JoinConstraint::None => None,
                JoinConstraint::On(condition) => {
                    Some(self.run_from_position(start, |resolver| {
                        resolver.resolve_condition(condition, "JOIN/ON")
                    })?)
                }
                JoinConstraint::Natural => {
                    self.merge_columns(join, kind, start, right_start, None)?
                }
                JoinConstraint::Using(names) => {
                    self.merge_columns(join, kind, start, right_start, Some(names))?
                }
                JoinConstraint::UsingAlias(..) => {
                    return refuse("an alias for USING", "Omit the alias.");
                }
            };
            left = check_table_count(FromItem::Join(
                Join {
                    kind,
                    left,
                    right,
                    condition,
                }
                .into(),
            ))?;
        }
        Ok(left)
    }

    /// Replaces the columns in `names`, or else those that both sides have, by one each, which come
    /// first. Returns the condition that the two sides agree on them.
    fn merge_columns(
        &mut self,
        join: &ast::Join,
        kind: JoinKind,
        start: ScopePosition,
        right_start: usize,
        names: Option<&[ast::ObjectName]>,
    ) -> Result<Option<Expression>> {
        let mut right = self.get_scope().columns.split_off(right_start);
        let mut left = self.get_scope().columns.split_off(start.column_index);
        let (is_natural, mut pairs) = (names.is_none(), Vec::new());
        let names: Vec<Identifier> = match names {
            Some(names) => names
                .iter()
                .map(|name| join_path(&fold_path(name)))
                .collect(),
            None => self.list_common_names(&left, &right)?,
        };
        let (mut terms, mut keys) = (Vec::new(), Vec::new());
        for name in names {
            let mut take_column = |columns: &mut Vec<ScopeColumn>| {
                self.charge_work(columns.len())?;
                let Some(index) = self.search_columns(columns, &name)? else {
                    let name = abbreviate_text(&name);
                    let message =
                        format!("column \"{name}\" in USING does not exist in both tables");
                    return fail(SqlState::UNDEFINED_COLUMN, message);
                };
                Ok((index, self.read_column(&columns.remove(index))?))
            };
            let ((left_index, mut merged), (_, other)) =
                (take_column(&mut left)?, take_column(&mut right)?);
            pairs.extend((self.name_log.is_some()).then(|| [merged.clone(), other.clone()]));
            terms.push(self.compare_values(merged.value.clone(), "=", other.value.clone())?);
            let types = [merged.value.data_type, other.value.data_type];
            let (mut values, common_type) =
                self.unify_types("JOIN/USING", vec![merged.value, other.value])?;
            merged.value = match kind {
                // PostgreSQL prefers the side that needs no cast.
                JoinKind::Inner if types[0] != common_type && types[1] == common_type => {
                    values.remove(1)
                }
                JoinKind::Inner | JoinKind::Left => values.remove(0),
                JoinKind::Right => values.remove(1),
                JoinKind::Full => {
                    let domain_oid = values[0].domain_oid;
                    self.call_function("coalesce", values)?
                        .with_domain(domain_oid)
                }
            };
            let key = ScopeColumn::Merged(Rc::new(merged));
            match (self.name_log.as_ref()).is_some_and(|it| it.keeps_key_positions) {
                true => left.insert(left_index, key),
                false => keys.push(key),
            }
        }
        self.log_join(join, is_natural, &pairs);
        // The text that spells this join out has `ON true`, and must have the same translation.
        if terms.is_empty() && self.name_log.is_some() {
            terms.push(Expression::from_constant(true.into(), Type::Bool));
        }
        self.get_scope()
            .columns
            .extend(keys.into_iter().chain(left).chain(right));
        Ok((!terms.is_empty()).then(|| Expression::from_terms(ExpressionKind::And, terms)))
    }

    fn list_common_names(
        &mut self,
        left: &[ScopeColumn],
        right: &[ScopeColumn],
    ) -> Result<Vec<Identifier>> {
        self.charge_work(left.len() * right.len())?;
        let [left, right] = [left, right].map(|columns| {
            let definitions = columns.iter().map(|column| self.get_definition(column));
            definitions.filter(|column| !column.is_hidden)
        });
        let names = left.filter_map(|column| {
            let other = (right.clone())
                .find(|it| it.matches_name(&column.name) || column.matches_name(&it.name))?;
            // A column that ignores case also matches the other one's spelling.
            let column = if column.ignores_case { other } else { column };
            Some(column.name.clone().into())
        });
        Ok(names.collect())
    }
}

/// Joins two items of a `FROM` list. SQLite plans a join in parentheses by itself, so `left` moves
/// inside `right` where that keeps the result.
pub(crate) fn create_cross_join(left: FromItem, right: FromItem) -> FromItem {
    FromItem::Join(match right {
        FromItem::Join(mut join) if matches!(join.kind, JoinKind::Inner | JoinKind::Left) => {
            join.left = create_cross_join(left, join.left);
            join
        }
        right => Join {
            kind: JoinKind::Inner,
            left,
            right,
            condition: None,
        }
        .into(),
    })
}

fn check_table_count(item: FromItem) -> Result<FromItem> {
    if item.list_sources().len() > MAX_JOINED_TABLE_COUNT {
        let message = format!("a join exceeds the limit of {MAX_JOINED_TABLE_COUNT} tables");
        return fail(SqlState::PROGRAM_LIMIT_EXCEEDED, message);
    }
    Ok(item)
}
