//! What a rewrite must know about the parts of a query: whether they can fail, what they read, and their indexes.

use tenure_sql_core::builtins::{Volatility, is_infallible_text};
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::filter_pushdown::list_source_ids;
use super::rewrites::Rewriter;
use crate::schema::{Generation, RelationKind};
use crate::tree::{
    ColumnReference, CommonTable, Expression, ExpressionKind, FromItem, Origin, Query, QueryBody,
    ROWID_INDEX, Select, SourceId,
};

pub(super) const EXISTENCE_TEST: &[&str] = &["(EXISTS ", ")"];

impl Rewriter<'_, '_> {
    pub fn is_table(&self, source: SourceId) -> bool {
        let source = &self.resolver.sources[source];
        !source.is_derived && source.relation.kind == RelationKind::Table
    }

    /// Returns whether `from` has only tables, without a hint that a new plan could contradict.
    pub fn has_only_tables(&self, from: &FromItem) -> bool {
        (from.list_sources().into_iter()).all(|(source, origin)| {
            self.is_table(source)
                && matches!(
                    origin,
                    Origin::Relation {
                        index_hint: None,
                        ..
                    }
                )
        })
    }

    /// Returns whether it is a stored column that compares by its type alone.
    pub fn is_plain_column(&self, reference: ColumnReference) -> bool {
        self.is_table(reference.source)
            && self
                .resolver
                .find_definition(reference)
                .is_none_or(|column| {
                    !column.is_legacy
                        && column.collation.is_none()
                        && column.generation != Generation::Computed
                        && column.data_type != Type::Any
                })
    }

    /// Returns whether an index has the column of `reference` directly after columns that satisfy `is_fixed`.
    pub fn has_index_after(
        &self,
        reference: ColumnReference,
        is_fixed: impl Fn(usize) -> bool,
    ) -> bool {
        let relation = &self.resolver.sources[reference.source].relation;
        reference.index == ROWID_INDEX
            || relation.columns[reference.index].is_rowid
            || relation.indexes.iter().any(|columns| {
                let mut indexes = columns.iter().map(|it| it.index);
                indexes.find(|it| *it == reference.index || !is_fixed(*it)) == Some(reference.index)
            })
    }

    /// Returns whether `expression` has the same value at each evaluation for a row, and fails for all rows or none.
    pub fn is_infallible(&self, expression: &Expression) -> bool {
        let is_own_step_infallible = match &expression.kind {
            ExpressionKind::Column(reference) => {
                self.is_plain_column(*reference) || self.infallible_columns.contains(reference)
            }
            ExpressionKind::Call(routine) | ExpressionKind::Comparison(_, routine) => {
                let indexes = 0..expression.operands.len();
                let varying = indexes.filter(|it| !is_constant(&expression.operands[*it]));
                routine.volatility != Volatility::Volatile
                    && !routine.can_fail_for(&Vec::from_iter(varying))
            }
            ExpressionKind::Syntax(parts) => {
                (parts.iter()).all(|it| is_infallible_text(it) && !it.contains("COLLATE"))
            }
            ExpressionKind::Stored(sql) => is_infallible_text(sql),
            ExpressionKind::Subquery(query) => self.is_infallible_query(query),
            // A constant that fails would do so only for the rows that reach its branch.
            ExpressionKind::Case { .. } => {
                !expression.contains(|it| is_constant(it) && !it.operands.is_empty())
            }
            ExpressionKind::Constant(_)
            | ExpressionKind::Parameter(_)
            | ExpressionKind::Argument
            | ExpressionKind::Output(_)
            | ExpressionKind::And
            | ExpressionKind::Or
            | ExpressionKind::InList
            | ExpressionKind::Row => true,
            ExpressionKind::Aggregate(_) | ExpressionKind::Record => false,
        };
        is_own_step_infallible && expression.operands.iter().all(|it| self.is_infallible(it))
    }

    fn is_infallible_query(&self, query: &Query) -> bool {
        query.common_tables.is_empty()
            && matches!(&query.body, QueryBody::Select(it) if it.from.iter().all(|it| self.has_only_tables(it)))
            && !query.has_expression(|it| !self.is_infallible(it))
    }

    /// SQLite can merge a subquery into its reader, which then evaluates the expression of each column that it reads.
    fn list_infallible_outputs(&self, query: &Query) -> Vec<usize> {
        let is_infallible = |index: &usize| {
            let column = &query.columns[*index];
            column.collation.is_none()
                && column.data_type != Type::Any
                && match &query.body {
                    QueryBody::Select(select) => {
                        select.group_keys.is_some() || self.is_infallible(&select.outputs[*index])
                    }
                    QueryBody::Values(rows) => rows.iter().all(|it| is_constant(&it[*index])),
                    QueryBody::SetOperation(..) => false,
                }
        };
        Vec::from_iter((0..query.columns.len()).filter(is_infallible))
    }

    pub fn record_common_table(&mut self, table: &CommonTable) {
        let indexes = self.list_infallible_outputs(&table.query);
        (self.infallible_table_columns).insert(table.name.clone(), indexes);
        if table.is_materialized != Some(true) && self.is_infallible_query(&table.query) {
            self.simple_tables
                .insert(table.name.clone(), table.query.clone());
        }
    }

    pub fn record_derived_columns(&mut self, from: &FromItem) {
        for (source, origin) in from.list_sources() {
            let indexes = match origin {
                Origin::Subquery(query) => self.list_infallible_outputs(query),
                Origin::CommonTable(name) => {
                    (self.infallible_table_columns.get(name).cloned()).unwrap_or_default()
                }
                _ => Vec::new(),
            };
            let references = indexes
                .into_iter()
                .map(|index| ColumnReference { source, index });
            self.infallible_columns.extend(references);
        }
    }

    /// Returns the operands of an equality that SQLite tests as it tests `IN`.
    pub fn find_plain_equality<'e>(
        &self,
        condition: &'e Expression,
    ) -> Option<[&'e Expression; 2]> {
        let (ExpressionKind::Comparison("=", routine), [left, right]) =
            (&condition.kind, &condition.operands[..])
        else {
            return None;
        };
        let collation = routine.argument_types[0].get_collation();
        let mut types = routine
            .argument_types
            .iter()
            .chain([&left.data_type, &right.data_type]);
        (routine.compares_stored_forms()
            && types.all(|it| *it != Type::Any && it.get_collation() == collation))
        .then_some([left, right])
    }
}

/// Returns whether `expression` has one value for the whole statement, given that it is not volatile.
pub(super) fn is_constant(expression: &Expression) -> bool {
    use ExpressionKind::*;
    !expression.contains(|part| {
        matches!(
            part.kind,
            Column(_) | Output(_) | Aggregate(_) | Subquery(_)
        )
    })
}

pub(super) fn has_aggregate(expression: &Expression) -> bool {
    expression.contains(|part| matches!(part.kind, ExpressionKind::Aggregate(_)))
}

/// Returns the sources whose columns `expression` reads, other than those of its own subqueries, without duplicates.
pub(super) fn list_read_sources(expression: &Expression) -> Vec<SourceId> {
    let (mut read, mut defined) = (Vec::new(), Vec::new());
    expression.visit(&mut |part| {
        match &part.kind {
            ExpressionKind::Column(reference) => read.push(reference.source),
            ExpressionKind::Subquery(query) => query.visit_selects(&mut |select| {
                defined.extend(select.from.iter().flat_map(list_source_ids));
            }),
            _ => {}
        }
        true
    });
    read.sort_unstable();
    read.dedup();
    read.retain(|it| !defined.contains(it));
    read
}

/// Adds `conjuncts` after those of `condition`.
pub(super) fn append_conjuncts(
    condition: &mut Option<Expression>,
    conjuncts: impl IntoIterator<Item = Expression>,
) {
    let mut terms = match condition.take() {
        Some(conjunction) if conjunction.kind == ExpressionKind::And => conjunction.operands,
        other => Vec::from_iter(other),
    };
    terms.extend(conjuncts);
    *condition = super::filter_pushdown::join_conjuncts(terms);
}

/// Returns a condition that SQLite's planner replaces with the cheaper of two that select the same rows.
/// The engine's `term_choices.c` lists the forms whose cost it knows.
pub(super) fn create_choice(written: Expression, alternative: Expression) -> Expression {
    Expression::from_syntax(
        &["tenure_choose(", ", ", ")"],
        [written, alternative],
        Type::Bool,
    )
}

/// Returns `SELECT outputs FROM from WHERE conjuncts` as an operand.
pub(super) fn create_subquery(
    outputs: Vec<Expression>,
    from: FromItem,
    conjuncts: Vec<Expression>,
) -> Expression {
    let columns = Vec::from_iter(
        outputs
            .iter()
            .map(|it| crate::schema::Column::new("key", it.data_type)),
    );
    let select = Select {
        outputs,
        from: Some(from),
        filter: super::filter_pushdown::join_conjuncts(conjuncts),
        ..Select::default()
    };
    Expression::from_query(Query::from_select(select, columns))
}

/// Returns a conjunct that SQLite's planner keeps only if that is cheaper. The context must imply `condition`.
pub(super) fn create_optional_condition(condition: Expression) -> Expression {
    create_choice(
        Expression::from_constant(true.into(), Type::Bool),
        condition,
    )
}

pub(super) fn create_existence_test(from: FromItem, conjuncts: Vec<Expression>) -> Expression {
    let output = Expression::from_constant(Value::Integer(1), Type::Int4);
    Expression::from_syntax(
        EXISTENCE_TEST,
        [create_subquery(vec![output], from, conjuncts)],
        Type::Bool,
    )
}

/// Replaces `part` with one of the columns `outputs` if it is a column of `source`. Returns true, for [`Expression::rewrite`].
pub(super) fn replace_source(
    part: &mut Expression,
    source: SourceId,
    outputs: &[Expression],
) -> bool {
    if let Some(column) = part.as_column().filter(|it| it.source == source) {
        part.kind = outputs[column.index].kind.clone();
    }
    true
}
