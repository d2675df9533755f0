//! The rows that a statement reads or locks, from which the engine chooses its locks.
//!
//! Those locks only avoid aborts, so leaving out a condition is always safe.

use crate::Value;

/// `tenure_can_lock_row(table, rowid)` is false for a row that `SKIP LOCKED` skips.
pub const CAN_LOCK_ROW_FUNCTION: &str = "tenure_can_lock_row";
/// `tenure_is_row_chosen(table, rowid)` is true for a row that `SKIP LOCKED` has locked for the statement.
pub const IS_ROW_CHOSEN_FUNCTION: &str = "tenure_is_row_chosen";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct RowAccess {
    pub scans: Vec<TableScan>,
    pub locking_clauses: Vec<LockingClause>,
    /// It names a view, whose tables have no scans.
    pub has_view: bool,
}

/// One reference to an ordinary or virtual table of the main database. An insert has one for each
/// unique key that its conflict clause can apply to, and otherwise none for its target.
#[derive(Clone, Debug, PartialEq)]
pub struct TableScan {
    /// The stored name.
    pub table: String,
    /// The statement writes the rows that this scan finds.
    pub is_target: bool,
    /// Every row that affects the statement satisfies all of them.
    pub conditions: Vec<KeyCondition>,
    /// The equalities cover a unique key.
    pub is_unique: bool,
}

/// Compares stored forms, without a collation or a cast.
#[derive(Clone, Debug, PartialEq)]
pub struct KeyCondition {
    /// As in `PRAGMA table_xinfo`. Unused for the rowid.
    pub column_index: usize,
    pub is_rowid: bool,
    pub comparison: Comparison,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Comparison {
    OneOf(Vec<Operand>),
    AtLeast(Operand),
    AtMost(Operand),
}

/// The first parameter has index 0.
#[derive(Clone, Debug, PartialEq)]
pub enum Operand {
    Constant(Value<'static>),
    Parameter(usize),
    /// Each element of the array, as in `= ANY($1)`.
    ArrayParameter(usize),
}

/// `FOR UPDATE` or `FOR SHARE`, on the statement or on one of its subqueries.
#[derive(Clone, Debug, PartialEq)]
pub struct LockingClause {
    pub is_exclusive: bool,
    pub wait_policy: WaitPolicy,
    /// The stored names of the locked tables, other than those of views.
    pub tables: Vec<String>,
    pub has_view: bool,
    /// Under `SKIP LOCKED`, a random value can exclude a row that the clause has locked.
    pub has_random_condition: bool,
    /// The same, but only if [`IS_ROW_CHOSEN_FUNCTION`] is false for that row.
    pub has_exempt_condition: bool,
    /// The clause's query with the statement's parameters, whose last columns are the rowids of
    /// `tables`. It also returns the rows that `OFFSET` skips. `None` if it cannot run by itself.
    pub rowid_query: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitPolicy {
    Wait,
    NoWait,
    SkipLocked,
}
