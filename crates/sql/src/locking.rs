//! The locks that a statement asks for: locking clauses and `LOCK TABLE`.
//!
//! The generated query calls the engine for each row that a clause returns, after any sorting and before
//! `OFFSET` and `LIMIT`.

use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_transaction::{SortOrder, TableMode};

use crate::ddl::{get_relation, list_view_sources};
use crate::schema::definition::Parser;
use crate::schema::{Namespace, RelationKind, Schema};

/// `tenure_lock_rows(clause_index, key, ...)` locks one row of each table of a [`LockingClause`]. It is
/// false if the clause leaves them out. The values of the fields of a [`ClaimOrder`] follow the keys.
pub const LOCK_ROWS_FUNCTION: &str = "tenure_lock_rows";
/// `tenure_start_claim(clause_index, limit)` is the `OFFSET` of a query with a [`ClaimOrder`], and so precedes each
/// of its runs. It is zero.
pub const START_CLAIM_FUNCTION: &str = "tenure_start_claim";
/// `tenure_is_rechecked()` is true if [`LockingClause::recheck_query`] has replaced the last locked rows.
pub const IS_RECHECKED_FUNCTION: &str = "tenure_is_rechecked";
/// `tenure_recheck_value(index)` is a column of that replacement. Within that query, it is a key.
pub const RECHECK_VALUE_FUNCTION: &str = "tenure_recheck_value";

const TABLE_MODES: [(&str, TableMode); 8] = [
    ("ACCESS SHARE MODE", TableMode::AccessShare),
    ("ROW SHARE MODE", TableMode::RowShare),
    ("ROW EXCLUSIVE MODE", TableMode::RowExclusive),
    (
        "SHARE UPDATE EXCLUSIVE MODE",
        TableMode::ShareUpdateExclusive,
    ),
    ("SHARE MODE", TableMode::Share),
    ("SHARE ROW EXCLUSIVE MODE", TableMode::ShareRowExclusive),
    ("EXCLUSIVE MODE", TableMode::Exclusive),
    ("ACCESS EXCLUSIVE MODE", TableMode::AccessExclusive),
];

#[derive(Clone, Debug, Default, PartialEq)]
pub struct RequestedLocks {
    pub clauses: Arc<Vec<LockingClause>>,
    /// A clause reaches rows that have no keys, such as those of a virtual table.
    pub locks_database: bool,
    /// The temp tables under a clause that is not among `clauses`, or has no keys for them.
    pub unkeyed_temp_tables: Vec<String>,
    pub tables: Option<TableLocks>,
}

/// The `FOR UPDATE` and `FOR SHARE` clauses that apply to one query.
#[derive(Clone, Debug, PartialEq)]
pub struct LockingClause {
    pub tables: Vec<ClauseTable>,
    /// Selects the result columns again for the rows with given keys. It has the statement's parameters.
    /// Only a clause whose rows go directly to the client has one.
    pub recheck_query: Option<String>,
    /// A `LIMIT` or an `OFFSET` counts the rows that pass it.
    pub has_limit: bool,
    pub claim_order: Option<ClaimOrder>,
}

/// Once its query has reached its limit, only a row of this table that precedes the last one could change the result.
#[derive(Clone, Debug, PartialEq)]
pub struct ClaimOrder {
    /// The stored name of a table with `SKIP LOCKED`.
    pub table_name: String,
    pub order: SortOrder,
}

impl LockingClause {
    /// Returns false if it covers only temp tables.
    pub fn has_lock(&self) -> bool {
        self.tables.iter().any(|table| table.lock.is_some())
    }

    /// Returns whether it locks the rows of all its tables for an update, and waits for them.
    pub fn waits_to_update(&self) -> bool {
        let is_match = |lock: RowLock| {
            lock.strength >= LockStrength::NoKeyUpdate && lock.wait_policy == WaitPolicy::Wait
        };
        self.tables
            .iter()
            .all(|table| table.is_temp || table.lock.is_some_and(is_match))
    }

    /// Returns whether its query must restart when it meets a changed row, which it cannot recheck or skip.
    pub fn may_need_restart(&self) -> bool {
        let mut locks = self.tables.iter().filter_map(|table| table.lock);
        self.recheck_query.is_none() && locks.any(|lock| lock.wait_policy != WaitPolicy::SkipLocked)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct ClauseTable {
    /// The stored name.
    pub name: String,
    /// The number of values that identify a row. They are NULL if an outer join has found none.
    pub key_count: usize,
    /// `None` if the query only reads the table.
    pub lock: Option<RowLock>,
    /// The clause of a cursor covers this temp table. It needs no `lock`, but a fetch omits a written row.
    pub is_temp: bool,
}

impl ClauseTable {
    pub(crate) fn is_checked(&self) -> bool {
        self.lock.is_some() || self.is_temp
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowLock {
    pub strength: LockStrength,
    pub wait_policy: WaitPolicy,
}

/// In ascending order of precedence among the clauses for one table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LockStrength {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

/// In ascending order of precedence among the clauses for one table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WaitPolicy {
    Wait,
    SkipLocked,
    NoWait,
}

/// `LOCK TABLE`.
#[derive(Clone, Debug, PartialEq)]
pub struct TableLocks {
    /// The stored names, without those of temp objects. Only `ACCESS SHARE` has those of views and virtual tables.
    pub names: Vec<String>,
    pub mode: TableMode,
    pub can_wait: bool,
}

impl TableLocks {
    pub(crate) fn parse(sql: &str, schema: Schema<'_>) -> Result<Self, SqlError> {
        let mut parser = Parser::for_session(sql, schema);
        parser.expect("LOCK")?;
        parser.accept("TABLE");
        let paths = parser.take_list(|parser| {
            parser.accept("ONLY");
            let path = parser.take_qualified_name();
            parser.accept("*");
            path
        })?;
        let mode = match parser.accept("IN") {
            true => TABLE_MODES
                .into_iter()
                .find_map(|(phrase, mode)| parser.accept(phrase).then_some(mode)),
            false => Some(TableMode::AccessExclusive),
        };
        let (mode, can_wait) = (
            mode.ok_or_else(|| parser.create_error())?,
            !parser.accept("NOWAIT"),
        );
        parser.expect_end()?;
        let mut names = Vec::new();
        for path in &paths {
            let relation = get_relation(schema, path)?;
            if relation.kind != RelationKind::Table && mode == TableMode::AccessShare {
                let sources =
                    list_view_sources(schema, relation.namespace, &relation.name)?.into_iter();
                names.extend(
                    sources
                        .filter(|it| it.namespace == Namespace::Main)
                        .map(|it| it.name),
                );
                continue;
            } else if relation.kind != RelationKind::Table {
                let hint = "Lock ordinary tables, or start the transaction with BEGIN IMMEDIATE.";
                return Err(create_unsupported_error(
                    "LOCK TABLE on a view or a virtual table",
                    hint,
                ));
            }
            names.extend((relation.namespace == Namespace::Main).then(|| relation.name.clone()));
        }
        Ok(Self {
            names,
            mode,
            can_wait,
        })
    }
}

impl RequestedLocks {
    /// Returns false if its clauses cover only temp tables.
    pub(crate) fn has_lock(&self) -> bool {
        self.locks_database
            || self.tables.is_some()
            || self.clauses.iter().any(LockingClause::has_lock)
    }
}
