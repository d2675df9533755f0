//! `FOR UPDATE` and `FOR SHARE`. A query with such a clause becomes
//!
//! ```sql
//! SELECT columns FROM (SELECT columns, keys FROM ... ORDER BY ... OFFSET 0)
//! WHERE tenure_lock_rows(clause_index, keys) LIMIT ... OFFSET ...
//! ```
//!
//! SQLite runs the subquery as a coroutine, so it locks no row beyond the last one that is fetched. A query with a
//! [`ClaimOrder`] also reports its limit and its sort keys.

use std::sync::Arc;

use sqlparser::ast;
use tenure_sql_core::builtins::{Routine, Volatility};
use tenure_sql_core::quoting::quote_name;
use tenure_sql_core::types::Type;
use tenure_sql_core::value::Value;

use super::names::fold_path;
use super::{Resolver, Result, refuse};
use crate::compile::compile_stored_query;
use crate::generate::Naming;
use crate::locking::{
    ClaimOrder, ClauseTable, LOCK_ROWS_FUNCTION, LockStrength, LockingClause, RowLock,
    START_CLAIM_FUNCTION, WaitPolicy,
};
use crate::parse::{KEY_STRENGTH_MARKER, parse_query};
use crate::schema::{Column, Namespace, RelationKind};
use crate::tree::{
    Expression, ExpressionKind, FromItem, JoinKind, Origin, Query, QueryBody, Select, SourceId,
};

/// `SKIP LOCKED` asks for an incomplete result, so the engine has another validation for what SQLite reads from a
/// table whose alias starts with this.
const UNVALIDATED_ALIAS_PREFIX: &str = "tenure_unvalidated_";

/// The lock for some sources of a query, or else for all.
type SourceLock = (Option<Vec<SourceId>>, RowLock);

/// The tables from which each row of a query comes, and the expressions of their keys.
#[derive(Default)]
pub(super) struct RowKeys {
    tables: Vec<ClauseTable>,
    keys: Vec<Expression>,
    /// The query's own tables whose alias has an [`UNVALIDATED_ALIAS_PREFIX`].
    skipping_sources: Vec<SourceId>,
    /// Present if the values of its fields are the last of `keys`.
    claim_order: Option<ClaimOrder>,
    /// An outer join can replace the current source by NULL, or a window reads it. Its deletes then change other rows
    /// of the result, so its reads are validated.
    is_nullable: bool,
}

impl Resolver<'_> {
    /// Resolves the locking clauses of the `SELECT` in the current scope.
    pub(super) fn resolve_locks(
        &mut self,
        clauses: &[&ast::LockClause],
        query: &mut Query,
        is_result_query: bool,
    ) -> Result<RowKeys> {
        if clauses.is_empty() {
            return Ok(RowKeys::default());
        } else if self.stored_in.is_some() {
            return refuse(
                "a locking clause in a view or trigger",
                "Lock the rows in the statement that uses it.",
            );
        }
        let locks = clauses
            .iter()
            .map(|clause| self.resolve_lock(clause))
            .collect::<Result<Vec<_>>>()?;
        // A clause would keep a cursor from making the calls of its filter at each fetch.
        self.is_at_cursor_clause = is_result_query
            && self.nested.variables.is_none()
            && !self.nested.has_steps
            && !self.may_have_side_effect();
        let row_keys = self.find_row_keys(query, &locks, false);
        self.is_at_cursor_clause = false;
        row_keys
    }

    fn resolve_lock(&mut self, clause: &ast::LockClause) -> Result<SourceLock> {
        let mut names = Vec::from_iter(clause.of.iter().flat_map(fold_path));
        let has_key_keyword = names
            .extract_if(.., |name| name.text == KEY_STRENGTH_MARKER)
            .count()
            > 0;
        let lock = RowLock {
            strength: match (clause.lock_type, has_key_keyword) {
                (ast::LockType::Share, true) => LockStrength::KeyShare,
                (ast::LockType::Share, false) => LockStrength::Share,
                (ast::LockType::Update, true) => LockStrength::NoKeyUpdate,
                (ast::LockType::Update, false) => LockStrength::Update,
            },
            wait_policy: match clause.nonblock {
                None => WaitPolicy::Wait,
                Some(ast::NonBlock::Nowait) => WaitPolicy::NoWait,
                Some(ast::NonBlock::SkipLocked) => WaitPolicy::SkipLocked,
            },
        };
        let sources = names
            .into_iter()
            .map(|name| self.resolve_qualifier(&[name]))
            .collect::<Result<Vec<_>>>()?;
        Ok((Some(sources).filter(|it| !it.is_empty()), lock))
    }

    /// Returns the keys for the caller to lock. Rows that `query` merges are locked as it reads them.
    fn find_row_keys(
        &mut self,
        query: &mut Query,
        locks: &[SourceLock],
        is_nullable: bool,
    ) -> Result<RowKeys> {
        let mut row_keys = RowKeys::default();
        match &mut query.body {
            QueryBody::Values(_) => {}
            QueryBody::SetOperation(_, operands) => {
                require_waiting(locks, "a set operation")?;
                for operand in operands.iter_mut() {
                    let operand_keys = self.find_row_keys(operand, locks, is_nullable)?;
                    if let QueryBody::Select(select) = &mut operand.body {
                        self.add_lock_condition(select, operand_keys, None, false);
                    }
                }
            }
            QueryBody::Select(select) => {
                let mut required_sources = Vec::new();
                let sort_keys = query.order.iter().map(|it| &it.key);
                let has_window =
                    (select.outputs.iter().chain(sort_keys)).any(|it| it.contains(is_window_call));
                if let Some(from) = select.from.as_ref().filter(|_| !is_nullable && !has_window) {
                    list_required_sources(from, &mut required_sources);
                }
                for (source, origin) in select.from.iter_mut().flat_map(FromItem::list_sources_mut)
                {
                    row_keys.is_nullable = !required_sources.contains(&source);
                    self.add_source_keys(
                        source,
                        origin,
                        merge_locks(locks, source),
                        &mut row_keys,
                    )?;
                }
                if select.is_distinct || select.group_keys.is_some() {
                    require_waiting(locks, "a query with DISTINCT, GROUP BY or an aggregate")?;
                    self.add_lock_condition(select, std::mem::take(&mut row_keys), None, false);
                }
            }
        }
        Ok(row_keys)
    }

    fn add_source_keys(
        &mut self,
        source: SourceId,
        origin: &mut Origin,
        lock: Option<RowLock>,
        row_keys: &mut RowKeys,
    ) -> Result<()> {
        let relation = self.sources[source].relation.clone();
        let is_stored = relation.namespace == Namespace::Main
            && matches!(origin, Origin::Relation { arguments, .. } if arguments.is_empty());
        lock.map_or(Ok(()), |_| {
            relation.check_not_materialized("have its rows locked by")
        })?;
        let locks = Vec::from_iter(lock.map(|lock| (None, lock)));
        match (&mut *origin, &relation.kind) {
            (_, RelationKind::Table) if is_stored => self.add_table_keys(source, lock, row_keys),
            _ if lock.is_none() => {}
            (Origin::Relation { .. }, RelationKind::Table)
                if relation.namespace == Namespace::Temp
                    && (self.nested.opens_cursor || self.is_at_cursor_clause) =>
            {
                self.add_table_keys(source, None, row_keys)
            }
            (Origin::Relation { .. }, RelationKind::Table)
                if relation.namespace == Namespace::Temp =>
            {
                (self.requested_locks.unkeyed_temp_tables).push(relation.name.clone())
            }
            (Origin::Subquery(subquery), _) => {
                self.add_subquery_keys(source, subquery, &locks, row_keys)?
            }
            (
                Origin::Relation { .. },
                RelationKind::View {
                    query_sql,
                    source_sql,
                },
            ) => match self.expand_view(relation.namespace, query_sql, source_sql.as_deref())? {
                Some(query) => {
                    (*origin, self.sources[source].is_derived) =
                        (Origin::Subquery(query.into()), true);
                    self.descend(|resolver| {
                        resolver.add_source_keys(source, origin, lock, row_keys)
                    })?;
                }
                None => {
                    self.lock_database(&locks, "a view that is older than a change of its tables")?
                }
            },
            _ if is_stored => self.lock_database(&locks, "a virtual table")?,
            _ => {}
        }
        Ok(())
    }

    fn add_table_keys(&mut self, source: SourceId, lock: Option<RowLock>, row_keys: &mut RowKeys) {
        if !row_keys.is_nullable
            && lock.is_some_and(|lock| lock.wait_policy == WaitPolicy::SkipLocked)
        {
            self.sources[source].qualifier = Some(format!("{UNVALIDATED_ALIAS_PREFIX}{source}"));
            row_keys.skipping_sources.push(source);
        }
        let keys = self.list_stored_keys(source);
        row_keys.tables.push(ClauseTable {
            name: self.sources[source].relation.name.clone(),
            key_count: keys.len(),
            is_temp: self.sources[source].relation.namespace == Namespace::Temp,
            lock,
        });
        row_keys.keys.extend(keys);
    }

    /// Returns the rowid of the table `source`, or else the columns of its primary key.
    pub(crate) fn list_stored_keys(&self, source: SourceId) -> Vec<Expression> {
        let (relation, qualifier) = (
            &self.sources[source].relation,
            self.sources[source].qualifier.as_deref(),
        );
        // A reference would convert a legacy column, and the key is its stored value.
        let read_stored_value = |index: &usize| {
            let [table, column] = [
                qualifier.unwrap_or_default(),
                &relation.columns[*index].name,
            ]
            .map(quote_name);
            Expression::new(
                ExpressionKind::Stored(format!("{table}.{column}").into()),
                Vec::new(),
                Type::Any,
            )
        };
        let primary_key = relation.unique_keys.iter().filter(|key| key.is_primary);
        match self.create_rowid_reference(source) {
            Some(rowid) => vec![rowid],
            None => primary_key
                .flat_map(|key| &key.column_indexes)
                .map(read_stored_value)
                .collect(),
        }
    }

    /// Gives `subquery` a further column for each key, unless it has a limit, which must follow the locks.
    fn add_subquery_keys(
        &mut self,
        source: SourceId,
        subquery: &mut Query,
        locks: &[SourceLock],
        row_keys: &mut RowKeys,
    ) -> Result<()> {
        let inner_keys = self.find_row_keys(subquery, locks, row_keys.is_nullable)?;
        if subquery.limit.is_some() || subquery.offset.is_some() {
            return self.lock_result_rows(subquery, inner_keys, false);
        }
        row_keys.tables.extend(inner_keys.tables);
        row_keys
            .keys
            .extend(self.append_columns(source, subquery, inner_keys.keys));
        Ok(())
    }

    /// Adds `values` to the result of `subquery`, which is `source`, and returns the references to them.
    fn append_columns(
        &mut self,
        source: SourceId,
        subquery: &mut Query,
        values: Vec<Expression>,
    ) -> Vec<Expression> {
        let columns = Vec::from_iter(
            values
                .iter()
                .map(|value| Column::new("key", value.data_type)),
        );
        let indexes = subquery.columns.len()..subquery.columns.len() + columns.len();
        Arc::make_mut(&mut self.sources[source].relation)
            .columns
            .extend(columns.clone());
        subquery.columns.extend(columns);
        if let QueryBody::Select(select) = &mut subquery.body {
            select.outputs.extend(values);
        }
        indexes
            .map(|index| self.create_reference(source, index))
            .collect()
    }

    /// Returns the view's query, unless its source no longer translates to what is stored.
    fn expand_view(
        &mut self,
        namespace: Namespace,
        query_sql: &str,
        source_sql: Option<&str>,
    ) -> Result<Option<Query>> {
        let Some(source_sql) = source_sql else {
            return Ok(None);
        };
        let schema = match namespace {
            Namespace::Main => self.schema.without_temp(),
            Namespace::Temp => self.schema,
        };
        if !compile_stored_query(source_sql, Some(namespace), schema)
            .is_ok_and(|it| it.sql == query_sql)
        {
            return Ok(None);
        }
        let source = parse_query(source_sql)?;
        self.source_size += query_sql.len();
        let outer = (
            std::mem::replace(&mut self.schema, schema),
            std::mem::take(&mut self.common_tables),
        );
        let query = self.run_without_log(|it| it.resolve_query(&source));
        (self.schema, self.common_tables) = outer;
        query.map(Some)
    }

    fn lock_database(&mut self, locks: &[SourceLock], obstacle: &str) -> Result<()> {
        self.requested_locks.locks_database = true;
        require_waiting(locks, obstacle)
    }

    /// Makes `query`, which has all its clauses, lock each row that it returns or that its `OFFSET` skips.
    pub(super) fn lock_result_rows(
        &mut self,
        query: &mut Query,
        row_keys: RowKeys,
        can_recheck: bool,
    ) -> Result<()> {
        if !row_keys.tables.iter().any(ClauseTable::is_checked) {
            return Ok(());
        }
        let (claim_order, sort_values) = self
            .find_claim_order(query, &row_keys.skipping_sources)
            .unzip();
        let (columns, limit) = (query.columns.clone(), query.limit.take());
        // SQLite neither merges a query that has an offset into its reader, nor moves conditions into it.
        let mut offset = query.offset.replace(create_integer(0));
        query.stage_starts.clear();
        let source = self.add_derived_source("locked", columns.clone())?;
        let outputs = self.forward_outputs(source, query, can_recheck);
        let recheck_query = can_recheck
            .then(|| self.generate_recheck_query(query, &row_keys.keys))
            .transpose()?;
        if let (Some(limit), Some(_)) = (&limit, &claim_order) {
            let operands = vec![
                create_integer(self.requested_locks.clauses.len()),
                self.copy_expression(limit)?,
            ];
            offset = Some(create_engine_call(
                START_CLAIM_FUNCTION,
                operands,
                Type::Int8,
            ));
        }
        let values = [row_keys.keys, sort_values.unwrap_or_default()].concat();
        let keys = self.append_columns(source, query, values);
        let inner = std::mem::replace(query, Query::from_select(Select::default(), columns));
        let from = Some(FromItem::Source(
            source,
            Origin::Subquery(inner.into()).into(),
        ));
        let mut select = Select {
            outputs,
            from,
            ..Select::default()
        };
        self.add_lock_condition(
            &mut select,
            RowKeys {
                keys,
                claim_order,
                ..row_keys
            },
            recheck_query,
            limit.is_some() || offset.is_some(),
        );
        (query.body, query.limit, query.offset) = (QueryBody::Select(select.into()), limit, offset);
        Ok(())
    }

    /// Returns the select list of a query that passes on the rows of `query`, which is its `source`.
    fn forward_outputs(
        &self,
        source: SourceId,
        query: &mut Query,
        can_recheck: bool,
    ) -> Vec<Expression> {
        let forward_output = |(index, output): (usize, &mut Expression)| match output.data_type {
            // The caller has yet to give this literal or parameter a type.
            Type::Unknown => {
                std::mem::replace(output, Expression::from_constant(Value::Null, Type::Text))
            }
            data_type if can_recheck => {
                let syntax = &[
                    "(CASE WHEN tenure_is_rechecked() THEN tenure_recheck_value(",
                    ") ELSE ",
                    " END)",
                ];
                Expression::from_syntax(
                    syntax,
                    [create_integer(index), self.create_reference(source, index)],
                    data_type,
                )
            }
            _ => self.create_reference(source, index),
        };
        match &mut query.body {
            QueryBody::Select(select) => select
                .outputs
                .iter_mut()
                .enumerate()
                .map(forward_output)
                .collect(),
            _ => Vec::new(),
        }
    }

    fn generate_recheck_query(&mut self, query: &Query, keys: &[Expression]) -> Result<String> {
        self.charge_work(self.source_size)?;
        let mut query = Query {
            order: Vec::new(),
            offset: None,
            ..query.clone()
        };
        if let QueryBody::Select(select) = &mut query.body {
            for (index, key) in keys.iter().enumerate() {
                let syntax = &["(", " IS (SELECT tenure_recheck_value(", ")))"];
                add_condition(
                    select,
                    Expression::from_syntax(
                        syntax,
                        [key.clone(), create_integer(index)],
                        Type::Bool,
                    ),
                );
            }
        }
        self.generate_sql(|generator| generator.render_query(&query, Naming::Positional))
    }

    fn add_lock_condition(
        &mut self,
        select: &mut Select,
        RowKeys {
            tables,
            keys,
            claim_order,
            ..
        }: RowKeys,
        recheck_query: Option<String>,
        has_limit: bool,
    ) {
        let clauses = Arc::make_mut(&mut self.requested_locks.clauses);
        if tables.iter().any(ClauseTable::is_checked) {
            let operands = Vec::from_iter([create_integer(clauses.len())].into_iter().chain(keys));
            add_condition(
                select,
                create_engine_call(LOCK_ROWS_FUNCTION, operands, Type::Bool),
            );
            clauses.push(LockingClause {
                tables,
                recheck_query,
                has_limit,
                claim_order,
            });
        }
    }
}

fn create_engine_call(name: &str, operands: Vec<Expression>, result_type: Type) -> Expression {
    let placeholders = Vec::from_iter((0..operands.len()).map(|index| format!("{{{index}}}")));
    let template = format!("{name}({})", placeholders.join(", "));
    let mut routine = Routine::new(vec![Type::Any; operands.len()], result_type, template);
    routine.volatility = Volatility::Volatile;
    Expression::new(ExpressionKind::Call(routine.into()), operands, result_type)
}

fn is_window_call(part: &Expression) -> bool {
    matches!(&part.kind, ExpressionKind::Aggregate(it) if it.window.is_some())
}

/// Appends the sources of `item` that no outer join replaces by NULL.
fn list_required_sources(item: &FromItem, sources: &mut Vec<SourceId>) {
    match item {
        FromItem::Source(source, _) => sources.push(*source),
        FromItem::Join(join) => {
            for (side, kind) in [(&join.left, JoinKind::Left), (&join.right, JoinKind::Right)] {
                if [JoinKind::Inner, kind].contains(&join.kind) {
                    list_required_sources(side, sources);
                }
            }
        }
    }
}

fn merge_locks(locks: &[SourceLock], source: SourceId) -> Option<RowLock> {
    (locks.iter())
        .filter(|(sources, _)| {
            sources
                .as_ref()
                .is_none_or(|sources| sources.contains(&source))
        })
        .map(|(_, lock)| *lock)
        .reduce(|left, right| RowLock {
            strength: left.strength.max(right.strength),
            wait_policy: left.wait_policy.max(right.wait_policy),
        })
}

fn add_condition(select: &mut Select, condition: Expression) {
    let terms = select
        .filter
        .take()
        .into_iter()
        .chain([condition])
        .collect();
    select.filter = Some(Expression::from_terms(ExpressionKind::And, terms));
}

fn create_integer(value: usize) -> Expression {
    Expression::from_constant(Value::Integer(value as i64), Type::Int8)
}

fn require_waiting(locks: &[SourceLock], obstacle: &str) -> Result<()> {
    let keywords = match locks.iter().map(|(_, lock)| lock.wait_policy).max() {
        None | Some(WaitPolicy::Wait) => return Ok(()),
        Some(WaitPolicy::NoWait) => "NOWAIT",
        Some(WaitPolicy::SkipLocked) => "SKIP LOCKED",
    };
    refuse(
        &format!("{keywords} on {obstacle}"),
        "Lock the rows of an ordinary table, or wait for the lock within a lock_timeout.",
    )
}
