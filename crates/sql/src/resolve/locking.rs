//! `FOR UPDATE` and `FOR SHARE`. The engine takes the locks, so the generated query has no such clause.

use std::sync::Arc;

use sqlparser::ast;

use super::names::fold_path;

use super::{Resolver, Result, refuse};
use crate::generate::Naming;
use crate::schema::{Column, Namespace, RelationKind};
use crate::table_scan::{LockingClause, WaitPolicy};
use crate::tree::{Expression, ExpressionKind, FromItem, Origin, Query, QueryBody, SourceId};
use crate::types::Type;

/// What existed before a query was resolved, which shows whether it depends on anything outside it.
#[derive(Clone, Copy)]
pub(super) struct QueryStart {
    first_source: SourceId,
    /// `None` if there was no common table to use.
    common_table_use_count: Option<usize>,
}

/// A locking clause with the rowids of its tables.
pub(super) type PendingLock = (LockingClause, Vec<Expression>);

/// The tables that a locking clause reaches in one query.
#[derive(Default)]
struct LockedTables {
    names: Vec<String>,
    rowids: Vec<Expression>,
    has_view: bool,
    has_random_condition: bool,
    has_exempt_condition: bool,
    /// Describes a part of the query whose rows cannot be locked one by one.
    obstacle: Option<&'static str>,
}

impl Resolver<'_> {
    pub(super) fn mark_query_start(&self) -> QueryStart {
        QueryStart {
            first_source: self.sources.len(),
            common_table_use_count: (!self.common_tables.is_empty())
                .then_some(self.common_table_use_count),
        }
    }

    /// Resolves the locking clauses of the `SELECT` in the current scope.
    pub(super) fn resolve_locks(
        &mut self,
        sources: &[&ast::LockClause],
        query: &mut Query,
    ) -> Result<Vec<PendingLock>> {
        let mut locks = Vec::new();
        for source in sources {
            let resolve_names = |names| {
                let names = fold_path(names).into_iter();
                names
                    .map(|name| self.resolve_qualifier(&[name]))
                    .collect::<Result<Vec<_>>>()
            };
            let named_sources = source.of.as_ref().map(resolve_names).transpose()?;
            let wait_policy = match source.nonblock {
                None => WaitPolicy::Wait,
                Some(ast::NonBlock::Nowait) => WaitPolicy::NoWait,
                Some(ast::NonBlock::SkipLocked) => WaitPolicy::SkipLocked,
            };
            let mut tables = self.lock_tables(query, named_sources.as_deref(), wait_policy);
            if let Some(obstacle) = tables.obstacle {
                require_waiting(wait_policy, obstacle)?;
                tables.rowids.clear();
            }
            let clause = LockingClause {
                is_exclusive: source.lock_type == ast::LockType::Update,
                wait_policy,
                tables: tables.names,
                has_view: tables.has_view,
                has_random_condition: tables.has_random_condition,
                has_exempt_condition: tables.has_exempt_condition,
                rowid_query: None,
            };
            locks.push((clause, tables.rowids));
        }
        Ok(locks)
    }

    /// Finds the tables in `FROM` and in its subqueries, and adds the conditions of `SKIP LOCKED`.
    fn lock_tables(
        &mut self,
        query: &mut Query,
        named_sources: Option<&[SourceId]>,
        wait_policy: WaitPolicy,
    ) -> LockedTables {
        let mut tables = LockedTables::default();
        let QueryBody::Select(select) = &mut query.body else {
            let is_set_operation = matches!(query.body, QueryBody::SetOperation(..));
            tables.obstacle = is_set_operation.then_some("a set operation");
            return tables;
        };
        if select.is_distinct || select.group_keys.is_some() {
            tables.obstacle = Some("a query with DISTINCT, GROUP BY or an aggregate");
        }
        let (mut conditions, mut chosen_conditions) = (Vec::new(), Vec::new());
        for (source, origin) in select.from.iter_mut().flat_map(FromItem::list_sources_mut) {
            let relation = self.sources[source].relation.clone();
            match (origin, &relation.kind) {
                _ if named_sources.is_some_and(|named| !named.contains(&source)) => {}
                (Origin::Subquery(subquery), _) => {
                    self.lock_subquery((source, subquery), wait_policy, &mut tables)
                }
                (_, RelationKind::View { .. }) => {
                    (tables.obstacle, tables.has_view) = (Some("a view"), true)
                }
                (Origin::Relation { arguments, .. }, kind)
                    if relation.namespace == Namespace::Main && arguments.is_empty() =>
                {
                    tables.names.push(relation.name.clone());
                    let rowid = self.create_rowid_reference(source);
                    let Some(rowid) = rowid.filter(|_| *kind == RelationKind::Table) else {
                        tables.obstacle = Some("a virtual or WITHOUT ROWID table");
                        continue;
                    };
                    let operands = [Expression::from_text(&relation.name), rowid.clone()];
                    let syntax = &["tenure_is_row_chosen(", ", ", ")"];
                    let is_chosen = Expression::from_syntax(syntax, operands.clone(), Type::Bool);
                    chosen_conditions.push((source, is_chosen));
                    let syntax = &["tenure_can_lock_row(", ", ", ")"];
                    conditions.push(Expression::from_syntax(syntax, operands, Type::Bool));
                    tables.rowids.push(rowid);
                }
                _ => {}
            }
        }
        if wait_policy == WaitPolicy::SkipLocked {
            if let Some(filter) = &mut select.filter {
                exempt_chosen_rows(filter, &chosen_conditions, &mut tables);
            }
            if let Some(from) = &select.from {
                from.visit(&mut |part| {
                    tables.has_random_condition |= is_random_call(part);
                    true
                });
            }
        }
        if wait_policy == WaitPolicy::SkipLocked && !conditions.is_empty() {
            let terms = select.filter.take().into_iter().chain(conditions).collect();
            select.filter = Some(Expression::from_terms(ExpressionKind::And, terms));
        }
        tables
    }

    /// Gives `subquery` a further column for the rowids of each of its tables.
    fn lock_subquery(
        &mut self,
        (source, subquery): (SourceId, &mut Query),
        wait_policy: WaitPolicy,
        tables: &mut LockedTables,
    ) {
        let inner = self.lock_tables(subquery, None, wait_policy);
        // Only the rows that the outer query returns get locked, and a replay skips all others.
        let depends_on_other_rows = wait_policy == WaitPolicy::SkipLocked
            && !inner.names.is_empty()
            && (subquery.offset.is_some() || self.sources[source].is_nullable);
        tables.obstacle = (tables.obstacle.or(inner.obstacle))
            .or(depends_on_other_rows.then_some("a subquery with OFFSET or in an outer join"));
        tables.names.extend(inner.names);
        tables.has_view |= inner.has_view;
        for rowid in inner
            .rowids
            .into_iter()
            .filter(|_| inner.obstacle.is_none())
        {
            let column = Column::new("rowid", rowid.data_type);
            (Arc::make_mut(&mut self.sources[source].relation).columns).push(column.clone());
            (tables.rowids).push(self.create_reference(source, subquery.columns.len()));
            subquery.columns.push(column);
            if let QueryBody::Select(select) = &mut subquery.body {
                select.outputs.push(rowid);
            }
        }
    }

    /// Completes `locks` once `query` has all its clauses.
    pub(super) fn record_locks(
        &mut self,
        locks: Vec<PendingLock>,
        query: &Query,
        start: QueryStart,
    ) -> Result<()> {
        for (mut clause, mut rowids) in locks {
            if self.stored_in.is_some() {
                return refuse(
                    "a locking clause in a view or trigger",
                    "Lock the rows in the statement that uses it.",
                );
            }
            let is_outer = |part: &Expression| {
                part.as_column()
                    .is_some_and(|it| it.source < start.first_source)
            };
            let can_stand_alone = (start.common_table_use_count)
                .is_none_or(|count| count == self.common_table_use_count)
                && !query.has_expression(|expression| expression.contains(is_outer));
            if !can_stand_alone && !rowids.is_empty() {
                let obstacle = "a subquery that uses a column or WITH query of an outer query";
                require_waiting(clause.wait_policy, obstacle)?;
            }
            self.charge_work(self.source_size)?;
            if can_stand_alone && !rowids.is_empty() {
                let mut query = query.clone();
                // PostgreSQL also locks the rows that OFFSET skips.
                (query.limit, query.offset) = (query.create_row_count(), None);
                if let QueryBody::Select(select) = &mut query.body {
                    select.outputs.append(&mut rowids);
                }
                clause.rowid_query =
                    Some(self.generate_sql(|it| it.render_query(&query, Naming::Result))?);
            }
            self.row_access.locking_clauses.push(clause);
        }
        Ok(())
    }
}

/// Lets the rows that `SKIP LOCKED` has locked pass each random term of `filter`, which would draw other
/// values than when it chose them. `chosen_conditions` tells those rows for each locked table. A term
/// that reads any other row must still be evaluated.
fn exempt_chosen_rows(
    filter: &mut Expression,
    chosen_conditions: &[(SourceId, Expression)],
    tables: &mut LockedTables,
) {
    if filter.kind == ExpressionKind::And {
        return (filter.operands.iter_mut())
            .for_each(|it| exempt_chosen_rows(it, chosen_conditions, tables));
    } else if !filter.contains(is_random_call) {
        return;
    }
    let reads_only =
        |source| !filter.contains(|it| it.as_column().is_some_and(|it| it.source != source));
    if !filter.has_subquery()
        && let Some((_, is_chosen)) = chosen_conditions.iter().find(|(it, _)| reads_only(*it))
    {
        *filter =
            Expression::from_terms(ExpressionKind::Or, vec![is_chosen.clone(), filter.clone()]);
        tables.has_exempt_condition = true;
    } else {
        tables.has_random_condition = true;
    }
}

fn is_random_call(expression: &Expression) -> bool {
    matches!(&expression.kind, ExpressionKind::Call(it) if it.is_random())
}

/// Without its rows, a clause can only wait for their key range.
fn require_waiting(wait_policy: WaitPolicy, obstacle: &str) -> Result<()> {
    let keywords = match wait_policy {
        WaitPolicy::Wait => return Ok(()),
        WaitPolicy::NoWait => "NOWAIT",
        WaitPolicy::SkipLocked => "SKIP LOCKED",
    };
    refuse(
        &format!("{keywords} on {obstacle}"),
        "Lock the rows of an ordinary table, or wait for the lock within a lock_timeout.",
    )
}
