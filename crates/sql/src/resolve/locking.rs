//! `FOR UPDATE` and `FOR SHARE`. The engine takes the locks, so the generated query has no such clause.

use sqlparser::ast;

use super::names::fold_path;

use super::{Resolver, Result, refuse};
use crate::generate::Naming;
use crate::schema::{Namespace, RelationKind};
use crate::table_scan::{LockingClause, WaitPolicy};
use crate::tree::{Expression, ExpressionKind, FromItem, Origin, Query, QueryBody, SourceId};
use crate::types::Type;

/// What existed before a query was resolved, which shows whether it depends on anything outside it.
#[derive(Clone, Copy)]
pub(super) struct QueryStart {
    first_source: SourceId,
    common_table_use_count: usize,
}

/// A locking clause with the rowids of its tables.
pub(super) type PendingLock = (LockingClause, Vec<Expression>);

impl Resolver<'_> {
    pub(super) fn mark_query_start(&self) -> QueryStart {
        QueryStart {
            first_source: self.sources.len(),
            common_table_use_count: self.common_table_use_count,
        }
    }

    /// Resolves the locking clauses of the `SELECT` in the current scope.
    pub(super) fn resolve_locks(
        &mut self,
        sources: &[&ast::LockClause],
        query: &mut Query,
    ) -> Result<Vec<PendingLock>> {
        let QueryBody::Select(select) = &mut query.body else {
            return Ok(Vec::new());
        };
        let mut locks = Vec::new();
        for source in sources {
            let mut items = select
                .from
                .as_ref()
                .map_or(Vec::new(), FromItem::list_sources);
            if let Some(names) = &source.of {
                let named = fold_path(names)
                    .into_iter()
                    .map(|name| self.resolve_qualifier(&[name]));
                let named = named.collect::<Result<Vec<_>>>()?;
                items.retain(|(source, _)| named.contains(source));
            }
            let mut clause = LockingClause {
                is_exclusive: source.lock_type == ast::LockType::Update,
                wait_policy: match source.nonblock {
                    None => WaitPolicy::Wait,
                    Some(ast::NonBlock::Nowait) => WaitPolicy::NoWait,
                    Some(ast::NonBlock::SkipLocked) => WaitPolicy::SkipLocked,
                },
                tables: Vec::new(),
                rowid_query: None,
            };
            let mut rowids = Vec::new();
            let mut are_rowids_complete = !select.is_distinct && select.group_keys.is_none();
            for (source, origin) in items {
                let relation = &self.sources[source].relation;
                let is_table = matches!(origin, Origin::Relation { .. })
                    && (&relation.kind, relation.namespace)
                        == (&RelationKind::Table, Namespace::Main);
                match self.create_rowid_reference(source).filter(|_| is_table) {
                    Some(rowid) => {
                        clause.tables.push(relation.name.clone());
                        rowids.push(rowid);
                    }
                    None => {
                        are_rowids_complete &= !is_table
                            && !matches!(relation.kind, RelationKind::View { .. })
                            && !matches!(origin, Origin::Subquery(_));
                    }
                }
            }
            if clause.wait_policy == WaitPolicy::SkipLocked && !rowids.is_empty() {
                let tests = clause.tables.iter().zip(&rowids).map(|(table, rowid)| {
                    let operands = [Expression::from_text(table), rowid.clone()];
                    Expression::from_syntax(
                        &["tenure_can_lock_row(", ", ", ")"],
                        operands,
                        Type::Bool,
                    )
                });
                let terms = select.filter.take().into_iter().chain(tests).collect();
                select.filter = Some(Expression::from_terms(ExpressionKind::And, terms));
            }
            locks.push((
                clause,
                if are_rowids_complete {
                    rowids
                } else {
                    Vec::new()
                },
            ));
        }
        Ok(locks)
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
            let can_stand_alone = start.common_table_use_count == self.common_table_use_count
                && !query.has_expression(|expression| expression.contains(is_outer));
            self.charge_work(self.source_size)?;
            if can_stand_alone && !rowids.is_empty() {
                let mut query = query.clone();
                // PostgreSQL also locks the rows that OFFSET skips.
                (query.limit, query.offset) = (query.create_row_count(), None);
                if let QueryBody::Select(select) = &mut query.body {
                    select.outputs.append(&mut rowids);
                }
                clause.rowid_query =
                    Some(self.generate_sql(|it| it.render_query(&query, Naming::Unnamed))?);
            }
            self.row_access.locking_clauses.push(clause);
        }
        Ok(())
    }
}
