//! Commits a transaction before a commit that its query with `SKIP LOCKED` has missed.
//!
//! [`SkippingScans`](tenure_transaction::SkippingScans) has the rule. No snapshot between the serial LSN and the commit
//! may show a row that the transaction writes. A transaction that only reads must not fail, so the commit moves those
//! at such a snapshot to the head, or waits for them and then fails. One that locks rows is checked at its own commit instead.

use std::rc::Rc;

use tenure_pages::Snapshot;
use tenure_protocol::{Lsn, SessionId, SqlError};
use tenure_transaction::{LockMode, LockTarget, RowWrite};

use crate::state::{DatabaseState, SessionSlot};
use crate::statement::scope::TransactionScope;
use crate::transaction::{Transaction, create_conflict_error};

/// A commit that takes effect at `serial_lsn`.
pub struct ReorderedCommit {
    shared: Rc<DatabaseState>,
    session: SessionId,
    pub serial_lsn: Lsn,
    changes: Vec<RowWrite>,
}

/// Returns whether `transaction` may yet read at a snapshot after `serial_lsn`, and then end without validation.
fn is_later_reader(
    shared: &DatabaseState,
    session: SessionId,
    transaction: &Transaction,
    serial_lsn: Lsn,
) -> bool {
    transaction.get_serializable_lsn() > Some(serial_lsn)
        && !shared.get_locks().holds_database_lock(session, false)
}

impl ReorderedCommit {
    /// Returns `None` unless the transaction has missed a commit. Fails if it depends on a commit from that one on, or
    /// if such a commit has read one of `changes`. The caller holds the write lock.
    pub fn prepare(
        scope: &TransactionScope<'_>,
        changes: &[RowWrite],
    ) -> Result<Option<Rc<Self>>, SqlError> {
        let (context, transaction) = (scope.context, &*scope.transaction);
        let (commits, table) = (
            context.get_locks().commits.borrow(),
            context.get_locks().get_table(),
        );
        let (Some(scans), Some(serial_lsn)) = (
            transaction.get_skipping_scans(),
            transaction.find_serial_lsn(&commits),
        ) else {
            return Ok(None);
        };
        let is_stale = |(target, mode): (&LockTarget, LockMode)| match (target, mode) {
            (LockTarget::Key(tree, key), LockMode::Insert | LockMode::Write | LockMode::Delete) => {
                commits.is_stale(*tree, key, mode, serial_lsn)
            }
            _ => false,
        };
        if commits.has_changed(&transaction.read_set, serial_lsn)
            || commits.has_changed(scans.get_check_reads(), serial_lsn)
            || table.iter_transaction_locks(context.session).any(is_stale)
            || commits.has_read_since(serial_lsn, changes)
            || scans.has_missed_earlier_commit(&commits, serial_lsn)
        {
            return Err(create_conflict_error());
        }
        Ok(Some(Rc::new(Self {
            shared: context.shared.clone_reference(),
            session: context.session,
            serial_lsn,
            changes: changes.to_vec(),
        })))
    }

    /// Fails if a transaction without writes has read one of the changes at a later snapshot, or could still do so.
    /// No other request may run between this call and [`Self::advance_readers`].
    pub fn check_readers(&self) -> Result<(), SqlError> {
        match self.has_finished_reader() || self.has_open_reader() {
            true => Err(create_conflict_error()),
            false => Ok(()),
        }
    }

    /// Returns whether [`Self::check_readers`] fails only because of transactions that may yet end without a conflict.
    pub fn should_wait_for_readers(&self) -> bool {
        self.has_open_reader() && !self.has_finished_reader()
    }

    fn has_finished_reader(&self) -> bool {
        let log = self.shared.get_locks().read_recorder.log.borrow();
        log.has_read_since(self.serial_lsn, &self.changes)
    }

    fn has_open_reader(&self) -> bool {
        let sessions = self.shared.sessions.borrow();
        (sessions.iter()).any(|(id, slot)| *id != self.session && self.may_read(*id, slot))
    }

    fn may_read(&self, session: SessionId, slot: &SessionSlot) -> bool {
        match slot {
            SessionSlot::Idle(state) => state.transaction.as_ref().is_some_and(|transaction| {
                is_later_reader(&self.shared, session, transaction, self.serial_lsn)
                    && !self.can_advance(transaction)
            }),
            SessionSlot::Running(task) => {
                let is_written =
                    |trees: &Vec<_>| self.changes.iter().any(|it| trees.contains(&it.tree));
                task.progress.serializable_lsn.get() > Some(self.serial_lsn)
                    && !self.shared.get_locks().holds_database_lock(session, false)
                    && (task.progress.read_trees.borrow().as_ref()).is_none_or(is_written)
            }
        }
    }

    /// Returns whether the reads of `transaction` have the same results after this commit.
    fn can_advance(&self, transaction: &Transaction) -> bool {
        let (reads, commits) = (
            &transaction.read_set,
            self.shared.get_locks().commits.borrow(),
        );
        !transaction.has_unfinished_query()
            && !self.changes.iter().any(|write| reads.is_affected_by(write))
            && (transaction.snapshot.as_ref().map(|it| it.get_version())).is_some_and(|version| {
                version.schema_lsn == self.shared.store.get_head().schema_lsn
                    && !commits.has_changed(reads, version.lsn)
            })
    }

    /// Follows the commit.
    pub fn advance_readers(&self) {
        let shared = &*self.shared;
        for (id, slot) in shared.sessions.borrow_mut().iter_mut() {
            if let Some(transaction) = slot.get_idle_transaction()
                && is_later_reader(shared, *id, transaction, self.serial_lsn)
            {
                transaction.snapshot = Some(Snapshot::open_at_head(&shared.store));
            }
        }
    }
}
