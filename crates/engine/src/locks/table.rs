//! The advisory locks of all sessions, by target and by session.

use std::cell::RefCell;
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;
use tokio::time::Instant;

use super::queue::{Holder, Lock};
use super::{LockMode, LockPurpose, LockRequest, LockTarget, RowWrite, TableKey, Ticket};

/// A session that has not waited for a lock for this long loses a predicted lock to any waiter.
pub const PREDICTED_LOCK_TIMEOUT: Duration = Duration::from_millis(50);
/// A read goes on without its predicted lock once the queue has not moved for this long.
const PREDICTED_WAIT_TIMEOUT: Duration = Duration::from_millis(500);
/// How often a waiter checks those timeouts, unless one is about to expire.
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(25);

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
    held_targets: Vec<LockTarget>,
    wait_outcome: WaitOutcome,
    waker: Option<Waker>,
    prediction_deadline: Option<Instant>,
}

#[derive(Default)]
pub(super) struct TableState {
    /// Only the targets that have a holder or a waiter.
    pub locks: FxHashMap<LockTarget, Lock>,
    pub owners: FxHashMap<SessionId, Owner>,
    /// The keys of `locks` that cover several rows.
    multi_row_targets: FxHashMap<TableKey, Vec<LockTarget>>,
    last_owner_number: u64,
    /// No session can use its predicted locks during a freeze, so they do not expire then.
    frozen_at: Option<Instant>,
}

#[derive(Default)]
pub struct LockTable(RefCell<TableState>);

impl LockTable {
    pub fn is_empty(&self) -> bool {
        self.0.borrow().owners.is_empty()
    }

    pub fn holds_lock(&self, session: SessionId, target: &LockTarget, mode: LockMode) -> bool {
        let mut state = self.0.borrow_mut();
        let lock = state.locks.get_mut(target);
        lock.is_some_and(|lock| lock.find_covering_holder(session, mode).is_some())
    }

    /// Returns whether any session holds or awaits `target` in `mode`.
    pub fn is_requested(&self, target: &LockTarget, mode: LockMode) -> bool {
        self.0.borrow().locks.get(target).is_some_and(|lock| {
            lock.holders.iter().any(|holder| holder.mode == mode)
                || lock.waiters.iter().any(|waiter| waiter.mode == mode)
        })
    }

    pub fn was_deadlocked(&self, session: SessionId) -> bool {
        (self.0.borrow().owners.get(&session)).is_some_and(|owner| owner.was_deadlocked)
    }

    pub fn set_frozen(&self, is_frozen: bool) {
        let (mut state, now) = (self.0.borrow_mut(), Instant::now());
        let frozen_at = std::mem::replace(&mut state.frozen_at, is_frozen.then_some(now));
        let owners = state.owners.values_mut();
        for deadline in owners.filter_map(|owner| owner.prediction_deadline.as_mut()) {
            *deadline += now - frozen_at.unwrap_or(now);
        }
    }

    pub fn has_expired_prediction(&self, session: SessionId) -> bool {
        let state = self.0.borrow();
        let deadline = (state.owners.get(&session)).and_then(|owner| owner.prediction_deadline);
        deadline.is_some_and(|deadline| deadline <= state.frozen_at.unwrap_or_else(Instant::now))
    }

    /// Makes a predicted lock an ordinary one, unless it has been lost.
    pub fn confirm_prediction(&self, session: SessionId, target: &LockTarget) {
        if let Some(lock) = self.0.borrow_mut().locks.get_mut(target)
            && let Some(holder) = lock.find_covering_holder(session, LockMode::Exclusive)
        {
            holder.is_predicted = false;
        }
    }

    /// Returns false if `session` would have to wait.
    pub fn try_acquire(&self, session: SessionId, request: &LockRequest) -> bool {
        let is_predicted = request.purpose == LockPurpose::Prediction;
        (self.0.borrow_mut()).add_holder(session, &request.target, is_predicted, |lock| {
            lock.try_grant(session, request.mode, is_predicted)
        })
    }

    /// Returns whether [`Self::try_acquire`] would succeed. It first revokes the predicted locks on
    /// `target`, since a plain read must not make `NOWAIT` fail or `SKIP LOCKED` skip.
    pub fn make_available(&self, session: SessionId, target: &LockTarget, mode: LockMode) -> bool {
        let mut state = self.0.borrow_mut();
        let is_revoked = |holder: &Holder| holder.is_predicted && holder.session != session;
        while (state.locks.get(target)).is_some_and(|lock| lock.holders.iter().any(is_revoked)) {
            state.update_lock(target, |lock| lock.holders.retain(|it| !is_revoked(it)));
        }
        state.locks.get_mut(target).is_none_or(|lock| {
            lock.find_covering_holder(session, mode).is_some() || lock.is_free_for(session, mode)
        })
    }

    /// Waits in the order of tickets, after [`Self::try_acquire`] has failed. Dropping the future
    /// leaves the queue, but keeps a lock that has been granted meanwhile.
    pub async fn wait_for_lock(
        &self,
        session: SessionId,
        request: &LockRequest,
        ticket: Ticket,
    ) -> WaitOutcome {
        struct CancelOnDrop<'a>(&'a LockTable, SessionId);
        impl Drop for CancelOnDrop<'_> {
            fn drop(&mut self) {
                (self.0.0.borrow_mut()).cancel_wait(self.1, WaitOutcome::Abandoned);
            }
        }

        let _cancel = CancelOnDrop(self, session);
        self.0.borrow_mut().start_wait(session, request, ticket);
        loop {
            let next_check = self.0.borrow_mut().expire_predictions(session, request);
            let outcome = poll_fn(|context| {
                let mut state = self.0.borrow_mut();
                let owner = state.get_owner(session);
                if owner.awaited_target.is_none() {
                    return Poll::Ready(owner.wait_outcome);
                }
                owner.waker = Some(context.waker().clone());
                Poll::Pending
            });
            let Some(next_check) = next_check else {
                return outcome.await;
            };
            if let Ok(outcome) = tokio::time::timeout_at(next_check, outcome).await {
                return outcome;
            }
        }
    }

    pub fn release_lock(&self, session: SessionId, target: &LockTarget, mode: LockMode) {
        self.0.borrow_mut().update_lock(target, |lock| {
            (lock.holders).retain(|holder| (holder.session, holder.mode) != (session, mode))
        });
    }

    /// `session` must not be waiting.
    pub fn release_all_locks(&self, session: SessionId) {
        let mut state = self.0.borrow_mut();
        let owner = state.owners.remove(&session);
        for target in owner.iter().flat_map(|owner| &owner.held_targets) {
            state.update_lock(target, |lock| {
                lock.holders.retain(|holder| holder.session != session)
            });
        }
    }

    /// Returns whether [`Self::collect_blocking_targets`] needs the images of a write to `table`.
    pub fn has_multi_row_lock(&self, table: TableKey) -> bool {
        self.0.borrow().multi_row_targets.contains_key(&table)
    }

    /// Adds the locks that `session` must wait for before it commits `write`.
    pub fn collect_blocking_targets(
        &self,
        session: SessionId,
        write: &RowWrite,
        blocking_targets: &mut Vec<LockTarget>,
    ) {
        let (state, row_target) = (self.0.borrow(), LockTarget::Row(write.row));
        let others = state.multi_row_targets.get(&write.row.table);
        let others = (others.into_iter().flatten()).filter(|target| target.covers_write(write));
        let is_blocking = |target: &&LockTarget| {
            (state.locks.get(*target)).is_some_and(|lock| lock.delays_write_of(session))
        };
        let targets = [&row_target].into_iter().chain(others);
        blocking_targets.extend(targets.filter(is_blocking).cloned());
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
            let holders = (state.locks.get(target).into_iter()).flat_map(|lock| &lock.holders);
            let holders =
                holders.filter(|it| it.session == session && !(it.is_predicted && is_expired));
            held_locks.extend(holders.map(|holder| HeldLock {
                target: target.clone(),
                mode: holder.mode,
                is_predicted: holder.is_predicted,
            }));
        }
        held_locks
    }

    /// Grants the locks without checking for conflicts, which a deadlock may have left among them.
    pub fn import_locks(&self, session: SessionId, locks: Vec<HeldLock>, was_deadlocked: bool) {
        let mut state = self.0.borrow_mut();
        for held in locks {
            state.add_holder(session, &held.target, held.is_predicted, |lock| {
                if lock.find_covering_holder(session, held.mode).is_none() {
                    lock.add_holder(session, held.mode, held.is_predicted);
                }
                true
            });
            let owner = state.get_owner(session);
            owner.was_deadlocked = was_deadlocked;
            // The timeout starts with the first waiter, since this writer may not serve yet.
            owner.prediction_deadline = None;
        }
    }
}

impl TableState {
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
            if let Some(table) = get_multi_row_table(target) {
                (self.multi_row_targets.entry(table).or_default()).push(target.clone());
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
        let (was_holder, is_granted) = (lock.is_held_by(session), try_grant(lock));
        if is_granted && !was_holder {
            let owner = self.get_owner(session);
            owner.held_targets.push(target.clone());
            if is_predicted && owner.prediction_deadline.is_none() {
                owner.prediction_deadline = Some(Instant::now() + PREDICTED_LOCK_TIMEOUT);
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
        lock.grant_to_waiters(|waiter, was_holder| {
            let owner = self.owners.get_mut(&waiter.session);
            let owner = owner.expect("a waiter is an owner");
            if !was_holder {
                owner.held_targets.push(target.clone());
            }
            let is_predicted = waiter.purpose == LockPurpose::Prediction;
            owner.end_wait(WaitOutcome::Granted, is_predicted);
        });
        if !lock.holders.is_empty() {
            return;
        }
        self.locks.remove(target);
        if let Some(table) = get_multi_row_table(target)
            && let Some(targets) = self.multi_row_targets.get_mut(&table)
        {
            targets.retain(|other| other != target);
            if targets.is_empty() {
                self.multi_row_targets.remove(&table);
            }
        }
    }

    fn start_wait(&mut self, session: SessionId, request: &LockRequest, ticket: Ticket) {
        let owner = self.get_owner(session);
        owner.awaited_target = Some(request.target.clone());
        let can_deadlock = !owner.held_targets.is_empty();
        self.get_or_create_lock(&request.target);
        self.update_lock(&request.target, |lock| {
            lock.add_waiter(session, request.mode, request.purpose, ticket)
        });
        if can_deadlock {
            self.resolve_deadlocks(session);
        }
    }

    /// Does nothing if `session` is not waiting.
    pub fn cancel_wait(&mut self, session: SessionId, outcome: WaitOutcome) {
        if let Some(owner) = self.owners.get_mut(&session)
            && let Some(target) = owner.awaited_target.take()
        {
            owner.end_wait(outcome, false);
            self.update_lock(&target, |lock| {
                lock.waiters.retain(|waiter| waiter.session != session)
            });
        }
    }

    /// Applies both timeouts to the lock that `session` awaits, and returns when to do so again.
    fn expire_predictions(&mut self, session: SessionId, request: &LockRequest) -> Option<Instant> {
        if request.target == LockTarget::Schema {
            return None;
        }
        let (now, lock) = (Instant::now(), self.locks.get(&request.target)?);
        let (mut next_check, mut expired_holder) = (now + TIMEOUT_CHECK_INTERVAL, None);
        for holder in lock.holders.iter().filter(|holder| holder.is_predicted) {
            let owner = self.owners.get_mut(&holder.session)?;
            let deadline = *(owner.prediction_deadline).get_or_insert(now + PREDICTED_LOCK_TIMEOUT);
            match Some(deadline).filter(|_| owner.awaited_target.is_none()) {
                Some(deadline) if deadline > now => next_check = next_check.min(deadline),
                Some(_) if holder.session != session => expired_holder = Some(holder.session),
                _ => {}
            }
        }
        if expired_holder.is_some() {
            self.update_lock(&request.target, |lock| {
                (lock.holders).retain(|it| !it.is_predicted || Some(it.session) != expired_holder)
            });
        } else if request.purpose == LockPurpose::Prediction
            && (lock.stalled_since).is_some_and(|start| now - start >= PREDICTED_WAIT_TIMEOUT)
        {
            self.cancel_wait(session, WaitOutcome::Abandoned);
        }
        Some(next_check)
    }
}

impl Owner {
    fn end_wait(&mut self, outcome: WaitOutcome, is_prediction_granted: bool) {
        self.awaited_target = None;
        self.wait_outcome = outcome;
        if is_prediction_granted || self.prediction_deadline.is_some() {
            self.prediction_deadline = Some(Instant::now() + PREDICTED_LOCK_TIMEOUT);
        }
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

fn get_multi_row_table(target: &LockTarget) -> Option<TableKey> {
    (target.get_table()).filter(|_| !matches!(target, LockTarget::Row(_)))
}
