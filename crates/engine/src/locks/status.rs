//! Describes the locks as `pg_locks` does.

use tenure_protocol::SessionId;
use tenure_sql::{LockObject, LockStatus};
use tenure_transaction::{AdvisoryKey, LockMode, LockTarget, TableMode};

use super::Locks;

#[rustfmt::skip]
const MODE_NAMES: [(LockMode, &str); 10] = [
    (LockMode::Share, "ShareLock"),
    (LockMode::Exclusive, "ExclusiveLock"),
    (LockMode::Table(TableMode::AccessShare), "AccessShareLock"),
    (LockMode::Table(TableMode::RowShare), "RowShareLock"),
    (LockMode::Table(TableMode::RowExclusive), "RowExclusiveLock"),
    (LockMode::Table(TableMode::ShareUpdateExclusive), "ShareUpdateExclusiveLock"),
    (LockMode::Table(TableMode::Share), "ShareLock"),
    (LockMode::Table(TableMode::ShareRowExclusive), "ShareRowExclusiveLock"),
    (LockMode::Table(TableMode::Exclusive), "ExclusiveLock"),
    (LockMode::Table(TableMode::AccessExclusive), "AccessExclusiveLock"),
];

/// As in PostgreSQL, a row lock is not listed, and its waiter waits for a transaction.
fn describe_lock(
    session: SessionId,
    target: &LockTarget,
    mode: LockMode,
    is_granted: bool,
) -> Option<LockStatus> {
    let (object, mode) = match *target {
        LockTarget::Table(tree) => (LockObject::Table { root_page: tree.0 }, mode),
        LockTarget::Advisory(AdvisoryKey { number, is_pair }) => {
            (LockObject::Advisory { number, is_pair }, mode)
        }
        _ if is_granted => return None,
        _ => (LockObject::Transaction, LockMode::Share),
    };
    Some(LockStatus {
        process_id: session.get_process_id(),
        object,
        mode: MODE_NAMES.iter().find(|it| it.0 == mode)?.1,
        is_granted,
    })
}

impl Locks {
    pub fn list_statuses(&self) -> Vec<LockStatus> {
        let table = self.get_table();
        let held = MODE_NAMES.iter().flat_map(|&(mode, _)| {
            (table.iter_holders(mode))
                .filter_map(move |(session, target)| describe_lock(session, target, mode, true))
        });
        let awaited = (table.iter_waiters())
            .filter_map(|(session, target, mode)| describe_lock(session, target, mode, false));
        held.chain(awaited).collect()
    }
}
