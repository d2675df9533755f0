//! Conflicts between locks whose targets differ.
//!
//! A statement normally locks each row that it shows. Where it cannot list them, its key range is
//! *unlisted*, and conflicts with every row lock and every other unlisted range that may overlap it.
//! Its [`RangeRows`] can rule out an overlap.

use rustc_hash::FxHashMap;
use tenure_protocol::SessionId;

use super::holders::Holder;
use super::table::TableState;
use super::{LockMode, LockRequest, LockTarget, RangeRows, TableKey};

/// More ranges of one session and table overlap everything, so that the time of a search is bounded.
const MAX_COMPARED_RANGE_COUNT: usize = 1000;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum RangeStatus {
    /// Its holder waits for overlapping locks. Meanwhile it delays only the sessions that have no lock
    /// on the table, so it neither starves nor deadlocks with those that it waits for.
    Pending,
    Granted,
}

type SessionRanges = FxHashMap<(LockTarget, LockMode, RangeStatus), RangeRows>;

#[derive(Default)]
pub(super) struct UnlistedRanges(FxHashMap<SessionId, FxHashMap<TableKey, SessionRanges>>);

impl UnlistedRanges {
    pub fn find_granted_rows(
        &self,
        session: SessionId,
        target: &LockTarget,
        mode: LockMode,
    ) -> Option<&RangeRows> {
        let ranges = self.0.get(&session)?.get(&target.get_table()?)?;
        ranges.get(&(target.clone(), mode, RangeStatus::Granted))
    }

    fn is_granted(&self, session: SessionId, request: &LockRequest) -> bool {
        (self.find_granted_rows(session, &request.target, request.mode))
            .is_some_and(|rows| rows.contains_all(&request.rows))
    }

    pub fn count_stored_rowids(&self) -> usize {
        let ranges = self.0.values().flat_map(FxHashMap::values);
        ranges
            .flat_map(FxHashMap::values)
            .map(RangeRows::count_stored_rowids)
            .sum()
    }

    /// A granted range keeps its status until [`Self::remove_session`].
    pub fn set_status(
        &mut self,
        session: SessionId,
        request: &LockRequest,
        status: Option<RangeStatus>,
    ) {
        let Some(table) =
            (request.target.get_table()).filter(|_| !self.is_granted(session, request))
        else {
            return;
        };
        let ranges = self.0.entry(session).or_default().entry(table).or_default();
        let create_key = |status| (request.target.clone(), request.mode, status);
        ranges.remove(&create_key(RangeStatus::Pending));
        if let Some(status) = status {
            (ranges.entry(create_key(status)))
                .and_modify(|rows| rows.add_rows(&request.rows))
                .or_insert_with(|| request.rows.clone());
        }
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.0.remove(&session);
    }
}

impl TableState {
    /// Returns another target whose holders `session` must wait for, apart from `ignored_sessions`.
    pub(super) fn find_overlapping_target(
        &self,
        session: SessionId,
        request: &LockRequest,
        ignored_sessions: &[SessionId],
    ) -> Option<&LockTarget> {
        let is_row =
            matches!(request.target, LockTarget::Row(_)) && request.mode != LockMode::Write;
        let table = (request.target.get_table()).filter(|_| is_row || request.is_unlisted)?;
        let is_other = |other: &SessionId| *other != session && !ignored_sessions.contains(other);
        let is_conflict = |target: &LockTarget| {
            let excludes_request = |holder: &Holder| {
                let probe = self
                    .owners
                    .get(&holder.session)
                    .and_then(|it| it.probe.as_ref());
                is_other(&holder.session)
                    && holder.mode.conflicts_with(request.mode)
                    && probe.is_none_or(|(probed, modes)| {
                        probed != target || !modes.contains(&holder.mode)
                    })
            };
            *target != request.target
                && (self.locks.get(target))
                    .is_some_and(|it| it.holders.iter().any(excludes_request))
        };
        let has_lock_on_table = || {
            let mut targets =
                (self.owners.get(&session).into_iter()).flat_map(|it| &it.held_targets);
            targets.any(|target| target.get_table() == Some(table))
        };
        let other_sessions = (self.unlisted_ranges.0.iter()).filter(|(other, _)| is_other(other));
        for ranges in other_sessions.filter_map(|(_, tables)| tables.get(&table)) {
            for ((target, mode, status), rows) in ranges {
                if mode.conflicts_with(request.mode)
                    && (ranges.len() > MAX_COMPARED_RANGE_COUNT
                        || target.may_overlap(&request.target))
                    && is_conflict(target)
                    && match &request.target {
                        LockTarget::Row(row) => rows.contains_rowid(row.rowid),
                        _ => rows.intersects(&request.rows),
                    }
                    && (*status == RangeStatus::Granted || !has_lock_on_table())
                {
                    return Some(target);
                }
            }
        }
        request.is_unlisted.then_some(())?;
        let other_owners = self.owners.iter().filter(|(other, _)| is_other(other));
        (other_owners.flat_map(|(_, owner)| &owner.held_targets)).find(|target| {
            matches!(target, LockTarget::Row(row) if request.rows.contains_rowid(row.rowid))
                && request.target.may_overlap(target)
                && is_conflict(target)
        })
    }

    /// Returns whether `session` must wait for an overlapping lock. It need not for a lock that it has.
    pub(super) fn is_delayed_by_overlap(
        &mut self,
        session: SessionId,
        request: &LockRequest,
    ) -> bool {
        let (target, mode) = (&request.target, request.mode);
        if request.is_unlisted {
            return !self.unlisted_ranges.is_granted(session, request)
                && self
                    .find_overlapping_target(session, request, &[])
                    .is_some();
        }
        self.find_overlapping_target(session, request, &[])
            .is_some()
            && !self.holds_lock(session, target, mode)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tenure_protocol::Revision;

    use super::*;
    use crate::locks::{LockTable, RowKey, Ticket, WaitOutcome};

    #[tokio::test]
    async fn deadlock_of_a_range_with_many_rows_takes_one_wait() {
        let (locks, table) = (LockTable::default(), TableKey::new(b"item"));
        let [first, second] = [1, 2].map(|sequence| SessionId {
            gateway: Revision(1),
            sequence,
        });
        let request_row =
            |rowid| LockRequest::for_own_write(LockTarget::Row(RowKey { table, rowid }));
        assert!((1..500).all(|rowid| locks.try_acquire(first, &request_row(rowid))));
        let row = request_row(500);
        assert!(locks.try_acquire(second, &row));
        let mut wait = pin!(locks.wait_for_lock(first, &row, Ticket::default()));
        assert!(futures::poll!(&mut wait).is_pending());
        let range = LockRequest::for_own_write(LockTarget::Table(table)).with_unlisted_rows(true);
        assert_eq!(
            locks.wait_for_lock(second, &range, Ticket::default()).await,
            WaitOutcome::Granted
        );
        // Its row, its range, and one entry for each lock that it has waited for.
        assert_eq!(locks.count_locks_of(second), 3);
    }

    #[tokio::test]
    async fn interrupted_wait_keeps_no_row_inside_a_range() {
        let (locks, table) = (LockTable::default(), TableKey::new(b"item"));
        let [holder, waiter] = [1, 2].map(|sequence| SessionId {
            gateway: Revision(1),
            sequence,
        });
        let row = LockRequest::for_own_write(LockTarget::Row(RowKey { table, rowid: 1 }));
        let range = LockRequest::for_own_write(LockTarget::Table(table)).with_unlisted_rows(true);
        assert!(locks.try_acquire(holder, &row));
        let mut wait = Box::pin(locks.wait_for_lock(waiter, &row, Ticket::default()));
        assert!(futures::poll!(&mut wait).is_pending());
        assert!(locks.try_acquire(holder, &range));
        locks.release_lock(holder, &row.target, row.mode);
        assert!(futures::poll!(&mut wait).is_pending());
        drop(wait);
        assert!(!locks.try_acquire(waiter, &row));
    }
}
