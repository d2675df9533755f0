//! The locks of all sessions, by target and by session.

use std::cell::RefCell;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use tenure_protocol::version::FieldSince;
use tenure_protocol::{SessionId, SqlError};
use tokio::time::Instant;

use super::expiry::WriteDelay;
use super::overlap::{RangeStatus, UnlistedRanges};
use super::queue::Lock;
use super::range_index::RangeIndex;
use super::{
    LockMode, LockPurpose, LockRequest, LockTarget, RangeRows, RowWrite, TableKey, Ticket,
};
use crate::memory::{MIN_RESERVED_SIZE, MemoryAccount, Reservation};

/// Only this many of a session's locks are searched for waiters, so that the time is bounded.
const MAX_SEARCHED_LOCK_COUNT: usize = 32;
/// A session with fewer locks is never refused for their memory.
const MIN_CHECKED_LOCK_COUNT: usize = 128;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WaitOutcome {
    #[default]
    Granted,
    /// The lock was predicted, and is not worth waiting for.
    Abandoned,
    Deadlock,
}

/// A lock as it moves to another writer.
#[derive(Serialize, Deserialize)]
pub struct HeldLock {
    target: LockTarget,
    mode: LockMode,
    is_predicted: bool,
    #[serde(with = "FieldSince::<4>")]
    unlisted_rows: Option<RangeRows>,
}

/// A session that holds or awaits a lock.
#[derive(Default)]
pub(super) struct Owner {
    /// Ascends in the order of the sessions' first locks.
    pub number: u64,
    pub awaited_target: Option<LockTarget>,
    /// It has ignored the lock of another session, or the other way around.
    pub was_deadlocked: bool,
    /// May include predicted locks that it has lost.
    pub held_targets: Vec<LockTarget>,
    /// A lock that it requests in these modes only to wait for its holders. That excludes no row.
    pub probe: Option<(LockTarget, Vec<LockMode>)>,
    wait_outcome: WaitOutcome,
    waker: Option<Waker>,
    pub last_wait_end: Option<Instant>,
    /// The start of the timeout of its predicted locks.
    pub predicted_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct TableState {
    /// Only the targets that have a holder or a waiter.
    pub locks: FxHashMap<LockTarget, Lock>,
    pub owners: FxHashMap<SessionId, Owner>,
    /// The keys of `locks` that cover several rows.
    multi_row_targets: FxHashMap<TableKey, RangeIndex>,
    pub unlisted_ranges: UnlistedRanges,
    pub write_delay: WriteDelay,
    last_owner_number: u64,
    /// The estimated bytes of `locks`. `reservation` follows it in steps of [`MIN_RESERVED_SIZE`].
    size: usize,
    reservation: Option<Reservation>,
    /// No session can use its predicted locks during a freeze, so they do not expire then.
    frozen_at: Option<Instant>,
}

#[derive(Default)]
pub struct LockTable(RefCell<TableState>);

impl LockTable {
    pub(crate) fn new(account: &Arc<MemoryAccount>) -> Self {
        Self(RefCell::new(TableState {
            reservation: Some(Reservation::new(account, 0)),
            ..TableState::default()
        }))
    }

    /// Fails if `session` has many locks, and the node has no memory for more.
    pub fn check_memory(&self, session: SessionId) -> Result<(), SqlError> {
        match &self.0.borrow().reservation {
            Some(reservation) if self.count_locks_of(session) >= MIN_CHECKED_LOCK_COUNT => {
                reservation.check_growth(0)
            }
            _ => Ok(()),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().owners.is_empty()
    }

    pub fn holds_lock(&self, session: SessionId, target: &LockTarget, mode: LockMode) -> bool {
        self.0.borrow_mut().holds_lock(session, target, mode)
    }

    /// Returns whether `request` would queue for its own target.
    pub fn must_queue(&self, session: SessionId, request: &LockRequest) -> bool {
        !self.holds_lock(session, &request.target, request.mode)
            && (self.0.borrow().locks.get(&request.target))
                .is_some_and(|lock| !lock.is_free_for(session, request.mode))
    }

    /// Returns whether any session holds or awaits `target` in `mode`.
    pub fn is_requested(&self, target: &LockTarget, mode: LockMode) -> bool {
        self.0.borrow().locks.get(target).is_some_and(|lock| {
            lock.holders.contains_mode(mode)
                || lock.waiters.iter().any(|waiter| waiter.mode == mode)
        })
    }

    /// Returns whether another session waits for a row or range that `session` has locked.
    pub fn is_awaited(&self, session: SessionId) -> bool {
        self.0.borrow().is_awaited(session)
    }

    /// Returns the sessions that wait for a lock, and the holders of those locks. It leaves out the holders
    /// of predicted locks, which would expire while they are delayed.
    pub fn list_waiters_and_holders(&self) -> (Vec<SessionId>, Vec<SessionId>) {
        let state = self.0.borrow();
        let (waiters, targets): (_, FxHashSet<_>) = (state.owners.iter())
            .filter_map(|(session, owner)| Some((*session, owner.awaited_target.as_ref()?)))
            .unzip();
        let holders = targets
            .into_iter()
            .flat_map(|target| state.locks[target].holders.iter());
        let has_predicted_lock = |session: &SessionId| {
            let targets = state.owners[session]
                .held_targets
                .iter()
                .take(MAX_SEARCHED_LOCK_COUNT);
            (targets.filter_map(|target| state.locks.get(target)))
                .any(|lock| lock.holders.is_predicted(*session))
        };
        (
            waiters,
            holders
                .map(|it| it.session)
                .filter(|it| !has_predicted_lock(it))
                .collect(),
        )
    }

    pub fn count_locks(&self) -> usize {
        self.0.borrow().locks.len()
    }

    /// Counts the rowids in the [`RangeRows`] of all unlisted ranges.
    pub fn count_range_rowids(&self) -> usize {
        self.0.borrow().unlisted_ranges.count_stored_rowids()
    }

    pub fn count_locks_of(&self, session: SessionId) -> usize {
        (self.0.borrow().owners.get(&session)).map_or(0, |owner| owner.held_targets.len())
    }

    pub fn is_waiting(&self, session: SessionId) -> bool {
        (self.0.borrow().owners.get(&session)).is_some_and(|owner| owner.awaited_target.is_some())
    }

    pub fn was_deadlocked(&self, session: SessionId) -> bool {
        (self.0.borrow().owners.get(&session)).is_some_and(|owner| owner.was_deadlocked)
    }

    pub fn set_frozen(&self, is_frozen: bool) {
        let (mut state, now) = (self.0.borrow_mut(), Instant::now());
        let frozen_at = std::mem::replace(&mut state.frozen_at, is_frozen.then_some(now));
        let owners = state.owners.values_mut();
        for time in owners.filter_map(|owner| owner.predicted_at.as_mut()) {
            *time += now - frozen_at.unwrap_or(now);
        }
    }

    pub fn has_expired_prediction(&self, session: SessionId) -> bool {
        let state = self.0.borrow();
        let start = (state.owners.get(&session)).and_then(|owner| owner.predicted_at);
        let deadline = start.map(|time| time + state.write_delay.get_lock_timeout());
        deadline.is_some_and(|deadline| deadline <= state.frozen_at.unwrap_or_else(Instant::now))
    }

    /// Learns how long a predicted lock must last.
    pub fn record_first_write(&self, session: SessionId) {
        let mut state = self.0.borrow_mut();
        if let Some(time) = (state.owners.get(&session)).and_then(|owner| owner.predicted_at) {
            state.write_delay.add_sample(time.elapsed());
        }
    }

    /// Makes a predicted lock an ordinary one, unless it has been lost.
    pub fn confirm_prediction(&self, session: SessionId, target: &LockTarget) {
        if let Some(lock) = self.0.borrow_mut().locks.get_mut(target)
            && let Some(holder) = lock
                .holders
                .find_covering_entry(session, LockMode::Exclusive)
        {
            holder.is_predicted = false;
        }
    }

    /// Returns false if `session` would have to wait.
    pub fn try_acquire(&self, session: SessionId, request: &LockRequest) -> bool {
        let is_predicted = request.purpose == LockPurpose::Prediction;
        let (mut state, target, mode) = (self.0.borrow_mut(), &request.target, request.mode);
        let is_granted = !state.is_delayed_by_overlap(session, request)
            && state.add_holder(session, target, is_predicted, |lock| {
                lock.try_grant(session, mode, is_predicted)
            });
        if is_granted && request.is_unlisted {
            (state.unlisted_ranges).set_status(session, request, Some(RangeStatus::Granted));
        }
        is_granted
    }

    /// Returns whether [`Self::try_acquire`] would succeed. It first revokes the predicted locks on
    /// `target`, since a plain read must not make `NOWAIT` fail or `SKIP LOCKED` skip.
    pub fn make_available(&self, session: SessionId, target: &LockTarget, mode: LockMode) -> bool {
        let mut state = self.0.borrow_mut();
        let find_predicted_holder = |lock: &Lock| {
            let mut holders = lock.holders.iter();
            Some((holders.find(|it| it.is_predicted && it.session != session))?.session)
        };
        while let Some(holder) = state.locks.get(target).and_then(find_predicted_holder) {
            state.update_lock(target, |lock| {
                lock.holders.remove_entries(holder, |it| it.is_predicted)
            });
        }
        if (state.locks.get(target)).is_some_and(|lock| {
            !lock.holders.has_conflict(session, mode) && !lock.holders.contains_session(session)
        }) {
            state.abandon_predictions(target);
        }
        let request = LockRequest::new(target.clone(), mode, LockPurpose::LockingClause);
        !state.is_delayed_by_overlap(session, &request)
            && state.locks.get_mut(target).is_none_or(|lock| {
                lock.holders.find_covering_entry(session, mode).is_some()
                    || lock.is_free_for(session, mode)
            })
    }

    /// Follows a failed [`Self::try_acquire`]. Dropping the future ends the wait, but keeps a lock that
    /// has been granted meanwhile.
    pub async fn wait_for_lock(
        &self,
        session: SessionId,
        request: &LockRequest,
        ticket: Ticket,
    ) -> WaitOutcome {
        struct RangeGuard<'a>(&'a LockTable, SessionId, &'a LockRequest);
        impl RangeGuard<'_> {
            fn set_status(&self, status: Option<RangeStatus>) {
                let Self(table, session, request) = *self;
                if request.is_unlisted {
                    (table.0.borrow_mut().unlisted_ranges).set_status(session, request, status);
                }
            }
        }
        impl Drop for RangeGuard<'_> {
            fn drop(&mut self) {
                self.set_status(None);
            }
        }

        /// Releases a row that was granted inside another session's range. A later request would take it
        /// for one that has waited for that range.
        struct RowGuard<'a>(&'a LockTable, SessionId, Option<&'a LockRequest>);
        impl Drop for RowGuard<'_> {
            fn drop(&mut self) {
                if let Self(table, session, Some(request)) = *self
                    && (table
                        .0
                        .borrow()
                        .find_overlapping_target(session, request, &[]))
                    .is_some()
                {
                    table.release_lock(session, &request.target, request.mode);
                }
            }
        }

        let is_new_row =
            !request.is_unlisted && !self.holds_lock(session, &request.target, request.mode);
        let mut row = RowGuard(self, session, is_new_row.then_some(request));
        let range = RangeGuard(self, session, request);
        let acquisition = async {
            // Holding the row meanwhile would delay the commit of the range's holder.
            if !request.is_unlisted {
                self.wait_for_overlaps(session, request, ticket).await?;
            }
            if !self.holds_lock(session, &request.target, request.mode) {
                self.wait_in_queue(session, request, ticket).await?;
            }
            range.set_status(Some(RangeStatus::Pending));
            self.wait_for_overlaps(session, request, ticket).await?;
            range.set_status(Some(RangeStatus::Granted));
            row.2.take();
            Ok(())
        };
        acquisition.await.err().unwrap_or(WaitOutcome::Granted)
    }

    /// Takes each lock that overlaps `request` and releases it at once, so that deadlocks are found.
    async fn wait_for_overlaps(
        &self,
        session: SessionId,
        request: &LockRequest,
        ticket: Ticket,
    ) -> Result<(), WaitOutcome> {
        struct ProbeGuard<'a>(&'a LockTable, SessionId);
        impl Drop for ProbeGuard<'_> {
            fn drop(&mut self) {
                let (mut state, session) = (self.0.0.borrow_mut(), self.1);
                if let Some((target, modes)) = state
                    .owners
                    .get_mut(&session)
                    .and_then(|it| it.probe.take())
                {
                    state.update_lock(&target, |lock| {
                        (lock.holders).remove_entries(session, |it| modes.contains(&it.mode))
                    });
                }
            }
        }

        let find_target = |ignored_sessions: &[_]| {
            (self
                .0
                .borrow()
                .find_overlapping_target(session, request, ignored_sessions))
            .cloned()
        };
        let mut ignored_sessions = Vec::new();
        while let Some(target) = find_target(&ignored_sessions) {
            let modes = [LockMode::Shared, LockMode::Exclusive].into_iter();
            let new_modes =
                Vec::from_iter(modes.filter(|mode| !self.holds_lock(session, &target, *mode)));
            let (must_wait, _probe) =
                (new_modes.contains(&request.mode), ProbeGuard(self, session));
            self.0.borrow_mut().get_owner(session).probe = Some((target.clone(), new_modes));
            if must_wait {
                let overlap = LockRequest::new(target.clone(), request.mode, request.purpose);
                self.wait_in_queue(session, &overlap, ticket).await?;
            }
            // A deadlock has ended with the other holder being ignored.
            let state = self.0.borrow();
            let holders =
                (state.locks.get(&target).into_iter()).flat_map(|lock| lock.holders.iter());
            let holders =
                holders.filter(|it| it.session != session && it.mode.conflicts_with(request.mode));
            ignored_sessions.extend(holders.map(|holder| holder.session));
        }
        Ok(())
    }

    /// Fails with any outcome other than a grant.
    async fn wait_in_queue(
        &self,
        session: SessionId,
        request: &LockRequest,
        ticket: Ticket,
    ) -> Result<(), WaitOutcome> {
        struct CancelOnDrop<'a>(&'a LockTable, SessionId);
        impl Drop for CancelOnDrop<'_> {
            fn drop(&mut self) {
                (self.0.0.borrow_mut()).cancel_wait(self.1, WaitOutcome::Abandoned);
            }
        }

        let _cancel = CancelOnDrop(self, session);
        self.0.borrow_mut().start_wait(session, request, ticket);
        let mut next_check = None;
        loop {
            // Also ends, without an outcome, when the session has to start the lock's timer.
            let event = poll_fn(|context| {
                let mut state = self.0.borrow_mut();
                let timer = state.locks.get(&request.target).map(|lock| &lock.timer);
                let has_timer = timer.is_some_and(|timer| timer.session == Some(session));
                let owner = state.get_owner(session);
                if owner.awaited_target.is_none() {
                    return Poll::Ready(Some(owner.wait_outcome));
                } else if has_timer && next_check.is_none() {
                    return Poll::Ready(None);
                }
                owner.waker = Some(context.waker().clone());
                Poll::Pending
            });
            let outcome = match next_check {
                Some(time) => tokio::time::timeout_at(time, event).await.ok().flatten(),
                None => event.await,
            };
            if let Some(outcome) = outcome {
                return (outcome == WaitOutcome::Granted)
                    .then_some(())
                    .ok_or(outcome);
            }
            next_check = (self.0.borrow_mut()).expire_predictions(&request.target, next_check);
        }
    }

    pub fn release_lock(&self, session: SessionId, target: &LockTarget, mode: LockMode) {
        self.0.borrow_mut().update_lock(target, |lock| {
            lock.holders.remove_entries(session, |it| it.mode == mode)
        });
    }

    /// Leaves `session` with the lock in exactly `mode`, in which no other holder may conflict with it.
    pub(super) fn replace_lock(
        &self,
        session: SessionId,
        target: &LockTarget,
        mode: Option<LockMode>,
    ) {
        let mut state = self.0.borrow_mut();
        let remove_entries = |lock: &mut Lock| lock.holders.remove_entries(session, |_| true);
        if let Some(mode) = mode {
            state.add_holder(session, target, false, |lock| {
                remove_entries(lock);
                lock.add_holder(session, mode, false);
                true
            });
            return state.update_lock(target, |_| {});
        }
        if let Some(owner) = state.owners.get_mut(&session) {
            owner.held_targets.retain(|held| held != target);
        }
        state.update_lock(target, remove_entries);
    }

    /// Leaves only the advisory locks. `session` must not be waiting.
    pub fn release_all_locks(&self, session: SessionId) {
        let mut state = self.0.borrow_mut();
        let owner = state.owners.remove(&session);
        state.unlisted_ranges.remove_session(session);
        for target in owner.into_iter().flat_map(|owner| owner.held_targets) {
            match target {
                LockTarget::Advisory(_) => state.get_owner(session).held_targets.push(target),
                _ => state.update_lock(&target, |lock| {
                    lock.holders.remove_entries(session, |_| true)
                }),
            }
        }
    }

    /// Returns whether [`Self::find_blocking_target`] needs the images of a write to `table`.
    pub fn has_multi_row_lock(&self, table: TableKey) -> bool {
        self.0.borrow().multi_row_targets.contains_key(&table)
    }

    /// Returns the first lock that `session` must wait for before it commits `write`, among those that
    /// pass `predicate`.
    pub fn find_blocking_target(
        &self,
        session: SessionId,
        write: &RowWrite,
        mut predicate: impl FnMut(&LockTarget) -> bool,
    ) -> Option<LockTarget> {
        let (state, row_target) = (self.0.borrow(), LockTarget::Row(write.row));
        let index = state.multi_row_targets.get(&write.row.table);
        let others = (index.into_iter().flat_map(|it| it.iter_candidates(write)))
            .filter(|target| target.covers_write(write));
        let mut targets = [&row_target].into_iter().chain(others);
        (targets.find(|target| self.is_blocking_write(session, target) && predicate(target)))
            .cloned()
    }

    /// Returns the locks on several rows of `table` that would delay a write of `session`.
    pub fn list_blocking_ranges(&self, session: SessionId, table: TableKey) -> Vec<LockTarget> {
        let state = self.0.borrow();
        let index = state.multi_row_targets.get(&table);
        let targets = index.into_iter().flat_map(RangeIndex::iter_targets);
        (targets
            .filter(|target| self.is_blocking_write(session, target))
            .cloned())
        .collect()
    }

    pub fn is_blocking_write(&self, session: SessionId, target: &LockTarget) -> bool {
        (self.0.borrow().locks.get(target)).is_some_and(|lock| lock.delays_write_of(session))
    }

    /// Returns the locks that `session` must wait for before it deletes all rows of `table`.
    pub fn list_blocking_targets(&self, session: SessionId, table: TableKey) -> Vec<LockTarget> {
        let state = self.0.borrow();
        let locks = (state.locks.iter()).filter(|(target, lock)| {
            target.get_table() == Some(table) && lock.delays_write_of(session)
        });
        locks.map(|(target, _)| target.clone()).collect()
    }

    /// Returns the session's position in the order of first locks.
    pub fn get_owner_number(&self, session: SessionId) -> Option<u64> {
        Some(self.0.borrow().owners.get(&session)?.number)
    }

    /// Leaves out expired predictions, whose timeout would start again on the successor.
    pub fn export_locks(&self, session: SessionId) -> Vec<HeldLock> {
        let is_expired = self.has_expired_prediction(session);
        let (state, mut held_locks) = (self.0.borrow(), Vec::new());
        let owner = state.owners.get(&session);
        for target in owner.iter().flat_map(|owner| &owner.held_targets) {
            let holders =
                (state.locks.get(target).into_iter()).flat_map(|lock| lock.holders.iter());
            let holders =
                holders.filter(|it| it.session == session && !(it.is_predicted && is_expired));
            let find_rows = |mode| {
                (state.unlisted_ranges)
                    .find_granted_rows(session, target, mode)
                    .cloned()
            };
            held_locks.extend(holders.map(|holder| HeldLock {
                target: target.clone(),
                mode: holder.mode,
                is_predicted: holder.is_predicted,
                unlisted_rows: find_rows(holder.mode),
            }));
            // An exclusive lock that is not unlisted may be the only entry for a shared one that is.
            if let Some(rows) = find_rows(LockMode::Shared) {
                held_locks.push(HeldLock {
                    target: target.clone(),
                    mode: LockMode::Shared,
                    is_predicted: false,
                    unlisted_rows: Some(rows),
                });
            }
        }
        held_locks
    }

    /// Grants the locks without checking for conflicts, which a deadlock may have left among them.
    pub fn import_locks(&self, session: SessionId, locks: Vec<HeldLock>, was_deadlocked: bool) {
        let mut state = self.0.borrow_mut();
        for held in locks {
            state.add_holder(session, &held.target, held.is_predicted, |lock| {
                if lock
                    .holders
                    .find_covering_entry(session, held.mode)
                    .is_none()
                {
                    lock.add_holder(session, held.mode, held.is_predicted);
                }
                true
            });
            if let Some(rows) = held.unlisted_rows {
                let request = LockRequest {
                    rows,
                    ..LockRequest::new(held.target, held.mode, LockPurpose::LockingClause)
                };
                (state.unlisted_ranges).set_status(session, &request, Some(RangeStatus::Granted));
            }
            let owner = state.get_owner(session);
            owner.was_deadlocked = was_deadlocked;
            // The timeout starts with the first waiter, since this writer may not serve yet.
            owner.predicted_at = None;
        }
    }
}

impl TableState {
    pub fn holds_lock(&mut self, session: SessionId, target: &LockTarget, mode: LockMode) -> bool {
        let lock = self.locks.get_mut(target);
        lock.is_some_and(|lock| lock.holders.find_covering_entry(session, mode).is_some())
    }

    pub fn get_owner(&mut self, session: SessionId) -> &mut Owner {
        self.owners.entry(session).or_insert_with(|| {
            self.last_owner_number += 1;
            Owner {
                number: self.last_owner_number,
                ..Owner::default()
            }
        })
    }

    /// The caller must leave the lock with a holder or a waiter.
    fn get_or_create_lock(&mut self, target: &LockTarget) -> &mut Lock {
        self.locks.entry(target.clone()).or_insert_with(|| {
            let new_size = self.size + target.estimate_lock_size();
            set_size(&mut self.size, new_size, &mut self.reservation);
            if let Some(table) = get_multi_row_table(target) {
                (self.multi_row_targets.entry(table).or_default()).insert_target(target);
            }
            Lock::default()
        })
    }

    /// `try_grant` makes `session` a holder, or returns false if the lock is in use.
    fn add_holder(
        &mut self,
        session: SessionId,
        target: &LockTarget,
        is_predicted: bool,
        try_grant: impl FnOnce(&mut Lock) -> bool,
    ) -> bool {
        let lock = self.get_or_create_lock(target);
        let (was_holder, is_granted) = (lock.holders.contains_session(session), try_grant(lock));
        if is_granted && !was_holder {
            let owner = self.get_owner(session);
            owner.held_targets.push(target.clone());
            if is_predicted && owner.predicted_at.is_none() {
                owner.predicted_at = Some(Instant::now());
            }
        }
        is_granted
    }

    /// Changes the lock, if it exists, and then grants it to the waiters that can have it.
    pub fn update_lock(&mut self, target: &LockTarget, change: impl FnOnce(&mut Lock)) {
        let Some(lock) = self.locks.get_mut(target) else {
            return;
        };
        change(lock);
        lock.grant_to_waiters(target, |waiter, was_holder| {
            let owner = self.owners.get_mut(&waiter.session);
            let owner = owner.expect("a waiter is an owner");
            if !was_holder {
                owner.held_targets.push(target.clone());
            }
            let is_predicted = waiter.purpose == LockPurpose::Prediction;
            owner.end_wait(WaitOutcome::Granted, is_predicted);
        });
        let is_waiting = |session| {
            (self.owners.get(&session)).is_some_and(|it| it.awaited_target.as_ref() == Some(target))
        };
        // The last waiter will stay longest, so the timer seldom moves.
        if *target != LockTarget::Schema && !lock.timer.session.is_some_and(is_waiting) {
            lock.timer.session = lock.waiters.back().map(|waiter| waiter.session);
            if let Some(owner) = (lock.timer.session).and_then(|it| self.owners.get_mut(&it)) {
                owner.wake_request();
            }
        }
        if !lock.holders.is_empty() {
            return;
        }
        self.locks.remove(target);
        let new_size = self.size - target.estimate_lock_size();
        set_size(&mut self.size, new_size, &mut self.reservation);
        if let Some(table) = get_multi_row_table(target)
            && let Some(targets) = self.multi_row_targets.get_mut(&table)
        {
            targets.remove_target(target);
            if targets.is_empty() {
                self.multi_row_targets.remove(&table);
            }
        }
    }

    fn start_wait(&mut self, session: SessionId, request: &LockRequest, ticket: Ticket) {
        let LockRequest {
            target,
            mode,
            purpose,
            ..
        } = request;
        let is_stalled = self.get_or_create_lock(target).timer.is_stalled;
        let owner = self.get_owner(session);
        if is_stalled && *purpose == LockPurpose::Prediction {
            return owner.end_wait(WaitOutcome::Abandoned, false);
        }
        owner.awaited_target = Some(target.clone());
        let can_deadlock = !owner.held_targets.is_empty();
        self.update_lock(target, |lock| {
            lock.add_waiter(session, *mode, *purpose, ticket)
        });
        if can_deadlock {
            self.resolve_deadlocks(session);
        }
        self.promote_awaited_sessions(session, target);
    }

    /// A session that waits in a long queue would stop the queues of all the locks that it holds.
    fn promote_awaited_sessions(&mut self, new_waiter: SessionId, target: &LockTarget) {
        let lock = (self.locks.get(target)).filter(|_| *target != LockTarget::Schema);
        let holders = lock.into_iter().flat_map(|lock| lock.holders.iter());
        let mut sessions = Vec::from_iter(holders.map(|holder| holder.session));
        sessions.extend(self.is_awaited(new_waiter).then_some(new_waiter));
        for session in sessions {
            let target = self.owners[&session].awaited_target.clone();
            if let Some(target) = target.filter(|target| *target != LockTarget::Schema) {
                self.update_lock(&target, |lock| lock.promote_waiter(session));
            }
        }
    }

    fn is_awaited(&self, session: SessionId) -> bool {
        let targets = (self.owners.get(&session).into_iter()).flat_map(|it| &it.held_targets);
        targets.take(MAX_SEARCHED_LOCK_COUNT).any(|target| {
            *target != LockTarget::Schema
                && (self.locks.get(target)).is_some_and(|lock| {
                    !lock.waiters.is_empty() && lock.holders.contains_session(session)
                })
        })
    }

    /// Does nothing if `session` is not waiting.
    pub fn cancel_wait(&mut self, session: SessionId, outcome: WaitOutcome) {
        if let Some(owner) = self.owners.get_mut(&session)
            && let Some(target) = owner.awaited_target.take()
        {
            owner.end_wait(outcome, false);
            self.update_lock(&target, |lock| lock.remove_waiter(session));
        }
    }
}

impl Owner {
    fn end_wait(&mut self, outcome: WaitOutcome, is_prediction_granted: bool) {
        self.awaited_target = None;
        self.wait_outcome = outcome;
        self.last_wait_end = Some(Instant::now());
        if is_prediction_granted || self.predicted_at.is_some() {
            self.predicted_at = self.last_wait_end;
        }
        self.wake_request();
    }

    fn wake_request(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

fn set_size(size: &mut usize, new_size: usize, reservation: &mut Option<Reservation>) {
    let round_down = |size| size - size % MIN_RESERVED_SIZE;
    if round_down(std::mem::replace(size, new_size)) != round_down(new_size)
        && let Some(reservation) = reservation
    {
        reservation.resize(round_down(new_size));
    }
}

fn get_multi_row_table(target: &LockTarget) -> Option<TableKey> {
    (target.get_table()).filter(|_| !matches!(target, LockTarget::Row(_)))
}
