//! What the admission of a statement and the application of its outcome must know of its plan.

use tenure_protocol::ConcurrencyControl;
use tenure_sql::{LockingClause, WaitPolicy};
use tenure_transaction::LockRequest;

use super::Plan;

/// Plain data, which outlasts the connection of its plan and may cross threads.
#[derive(Clone, Copy)]
pub struct PlanDescriptor {
    pub kind: StatementKind,
    pub database_lock: DatabaseLock,
    /// A read-only transaction or login may not run it.
    pub is_write: bool,
    /// No write buffer can hold its changes.
    pub writes_pages: bool,
    pub checks_integrity: bool,
    pub is_definition: bool,
    pub may_have_nested_write: bool,
    pub has_skipping_clause: bool,
    pub dependency: ResultDependency,
}

/// The lock on the database that a statement is known to need before it runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DatabaseLock {
    None,
    Shared { may_generate_ids: bool },
    Exclusive,
}

/// What the result of a statement can reveal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ResultDependency {
    /// Only the rows that it reads and locks, and it returns no column.
    RowCount,
    /// Only the rows that it reads and locks.
    Columns {
        reads_rowid: bool,
    },
    Unknown,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum StatementKind {
    PlainQuery,
    /// Its reads are locked under `optimistic` too.
    LockingClause {
        is_for_update: bool,
    },
    Write,
}

impl StatementKind {
    fn classify(plan: &Plan) -> Self {
        match plan.is_read_only {
            _ if (plan.translation.locks.clauses.iter()).any(LockingClause::has_lock) => {
                Self::LockingClause {
                    is_for_update: plan
                        .translation
                        .locks
                        .clauses
                        .iter()
                        .all(LockingClause::waits_to_update),
                }
            }
            true => Self::PlainQuery,
            false => Self::Write,
        }
    }
}

fn has_skipping_clause(plan: &Plan) -> bool {
    (plan.translation.locks.clauses.iter())
        .flat_map(|clause| clause.tables.iter().filter_map(|table| table.lock))
        .any(|lock| lock.wait_policy == WaitPolicy::SkipLocked)
}

impl PlanDescriptor {
    fn new(plan: &Plan) -> Self {
        let (translation, effects) = (&plan.translation, &plan.effects);
        let database_lock = if !plan.needs_write_lock {
            DatabaseLock::None
        } else if translation.locks.locks_database {
            DatabaseLock::Exclusive
        } else {
            DatabaseLock::Shared {
                may_generate_ids: plan.may_generate_ids(),
            }
        };
        let dependency = if !plan.is_plain_statement()
            || effects.reads_pragma_table
            || effects.reads_sequence_table
        {
            ResultDependency::Unknown
        } else if plan.columns.is_empty() {
            ResultDependency::RowCount
        } else {
            ResultDependency::Columns {
                reads_rowid: effects.reads_rowid,
            }
        };
        Self {
            kind: StatementKind::classify(plan),
            database_lock,
            is_write: plan.needs_write_lock
                || translation.is_definition
                || effects.changes_sequence,
            writes_pages: plan.writes_pages(),
            checks_integrity: effects.checks_integrity,
            is_definition: translation.is_definition,
            may_have_nested_write: plan.may_have_nested_write(),
            has_skipping_clause: has_skipping_clause(plan),
            dependency,
        }
    }

    /// Under [`ConcurrencyControl::Lock`] a write is exclusive. An autocommit one needs that only for the order of its ids.
    pub fn find_database_request(
        &self,
        mode: ConcurrencyControl,
        is_autocommit: bool,
    ) -> Option<LockRequest> {
        let is_exclusive = match self.database_lock {
            DatabaseLock::None => return None,
            DatabaseLock::Shared { may_generate_ids } => {
                mode == ConcurrencyControl::Lock && (!is_autocommit || may_generate_ids)
            }
            DatabaseLock::Exclusive => true,
        };
        Some(LockRequest::for_database(is_exclusive))
    }
}

impl Plan {
    pub fn get_descriptor(&self) -> &PlanDescriptor {
        self.descriptor.get_or_init(|| PlanDescriptor::new(self))
    }
}
