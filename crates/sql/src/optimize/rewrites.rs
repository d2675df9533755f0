//! Applies the rewrites that only make a statement faster, from its outermost query inward.
//!
//! None applies to a statement with a volatile call or a locking clause, or to stored text.

use std::collections::{HashMap, HashSet};

use tenure_sql_core::builtins::Volatility;

use super::percentiles::select_percentile;
use crate::optimizations::Optimizations;
use crate::resolve::{Resolver, measure_expression};
use crate::schema::RelationKind;
use crate::tree::{
    Action, ColumnReference, Expression, ExpressionKind, Query, QueryBody, Statement,
};

/// The rewrites of a statement together copy and compare this much, in the unit of [`measure_expression`]. That is
/// about 8,000 nodes. The rest of the statement then stays as it was written.
const WORK_LIMIT: usize = 1 << 18;

pub(super) struct Rewriter<'r, 'a> {
    pub resolver: &'r mut Resolver<'a>,
    remaining_work: usize,
    /// The columns of the enclosing queries' subqueries whose values can be read without an error.
    pub infallible_columns: HashSet<ColumnReference>,
    /// The indexes of such columns in each common table.
    pub infallible_table_columns: HashMap<String, Vec<usize>>,
    /// The common tables that only filter and join tables, as they were written.
    pub simple_tables: HashMap<String, Query>,
}

impl Resolver<'_> {
    /// Lets the calls of the next statement be inlined, and [`Self::optimize_statement`] rewrite it.
    pub(crate) fn enable_optimizations(&mut self) {
        // These translations are compared with each other, and never run.
        if self.bindings.is_none() && self.name_log.is_none() && self.stored_in.is_none() {
            self.optimizations = self.schema.get_source().get_optimizations();
        }
    }

    /// Returns the optimizations that SQLite's planner may apply to `statement`.
    pub(crate) fn optimize_statement(&mut self, statement: &mut Statement) -> Optimizations {
        let locks = &self.requested_locks;
        if self.optimizations == Optimizations::NONE
            || self.has_only_one_plan(statement)
            || self.may_have_side_effect()
            || self.nested.has_steps
            || self.advisory_call.is_some()
            || locks.has_lock()
            || !(locks.clauses.is_empty() && locks.unkeyed_temp_tables.is_empty())
            || has_volatile_call(statement)
        {
            return Optimizations::NONE;
        }
        let mut rewriter = Rewriter {
            resolver: self,
            remaining_work: WORK_LIMIT,
            infallible_columns: HashSet::new(),
            infallible_table_columns: HashMap::new(),
            simple_tables: HashMap::new(),
        };
        rewriter.rewrite_statement(statement);
        self.optimizations
    }

    /// Returns whether `statement` only filters one table by immutable conditions without `OR`. No optimization can help it.
    fn has_only_one_plan(&self, statement: &Statement) -> bool {
        let is_view = |kind: &RelationKind| matches!(kind, RelationKind::View { .. });
        let filter = match statement {
            Statement::Change(change) => match &change.action {
                Action::Insert { .. } => &None,
                Action::Update { filter, .. } | Action::Delete { filter } => filter,
            },
            Statement::Query(query) => match &query.body {
                QueryBody::Select(it) if it.group_keys.is_none() && query.order.is_empty() => {
                    &it.filter
                }
                _ => return false,
            },
        };
        self.sources.len() <= 1
            && !self.sources.iter().any(|it| is_view(&it.relation.kind))
            && filter.iter().all(|it| {
                it.get_volatility() == Volatility::Immutable
                    && !it.contains(|it| it.kind == ExpressionKind::Or)
            })
    }
}

fn has_volatile_call(statement: &mut Statement) -> bool {
    let mut is_found = false;
    statement.rewrite(&mut |expression| {
        is_found = is_found || expression.is_volatile();
        false
    });
    is_found
}

impl Rewriter<'_, '_> {
    pub fn is_enabled(&self, optimization: Optimizations) -> bool {
        self.resolver.optimizations.contains(optimization)
    }

    /// Returns whether the limit on the work allows `count` more passes over `expression`, and charges them.
    pub fn reserve_work(&mut self, expression: &Expression, count: usize) -> bool {
        if self.remaining_work > 0 {
            let work = measure_expression(expression).saturating_mul(count);
            self.remaining_work = self.remaining_work.saturating_sub(work);
        }
        self.remaining_work > 0
    }

    fn rewrite_statement(&mut self, statement: &mut Statement) {
        match statement {
            Statement::Query(query) => self.rewrite_root(query),
            Statement::Change(change) => {
                for table in &mut change.common_tables {
                    self.record_common_table(table);
                    (table.query).rewrite_table_queries(&mut |it| self.rewrite_query(it));
                }
                match &mut change.action {
                    Action::Insert { rows, .. } => self.rewrite_root(rows),
                    Action::Update { from, filter, .. } => {
                        from.iter().for_each(|it| self.record_derived_columns(it));
                        self.add_implied_conditions(filter);
                        filter.iter_mut().for_each(|it| self.offer_semi_joins(it));
                    }
                    Action::Delete { filter } => {
                        filter.iter_mut().for_each(|it| self.offer_semi_joins(it))
                    }
                }
            }
        }
        statement.rewrite(&mut |expression| {
            if let ExpressionKind::Subquery(query) = &mut expression.kind {
                self.rewrite_root(query);
            } else if self.is_enabled(Optimizations::SELECTED_PERCENTILES)
                && let Some(call) = select_percentile(expression)
            {
                *expression = call;
            }
            true
        });
    }

    /// `query` is in no `FROM` clause, so SQLite pushes no condition into it.
    fn rewrite_root(&mut self, query: &mut Query) {
        self.group_first_rows(query);
        query.rewrite_table_queries(&mut |it| self.rewrite_query(it));
        self.group_first_rows_of_inputs(query);
    }

    /// Leaves the queries inside `query` to the caller.
    fn rewrite_query(&mut self, query: &mut Query) {
        if query.limit.is_some() {
            self.group_first_rows(query);
        }
        (query.common_tables.iter()).for_each(|it| self.record_common_table(it));
        if let QueryBody::Select(select) = &query.body {
            select
                .from
                .iter()
                .for_each(|it| self.record_derived_columns(it));
        }
        self.simplify_outer_joins(query);
        if let QueryBody::Select(select) = &mut query.body {
            select
                .from
                .iter_mut()
                .for_each(|it| self.add_implied_join_conditions(it));
            self.add_implied_conditions(&mut select.filter);
            self.restrict_member_keys(select);
        }
        self.restrict_subquery_keys(query);
        self.restrict_view_keys(query);
        self.split_extremes(query);
        if let QueryBody::Select(select) = &mut query.body {
            select
                .from
                .iter_mut()
                .for_each(|it| _ = self.offer_semi_joins_in(it));
            select
                .filter
                .iter_mut()
                .for_each(|it| self.offer_semi_joins(it));
            if select.group_keys.is_none() {
                select.outputs.iter_mut().for_each(|it| self.offer_sets(it));
            }
        }
    }
}
