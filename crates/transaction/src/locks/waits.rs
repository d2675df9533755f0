//! Starts and ends waits. A waiter stays in its queue whether or not a request of its session is running.

use tenure_protocol::SessionId;

use super::lock::{Lock, Waiter};
use super::owner::{Acquisition, Owner, Wait};
use super::read_locks::Exemption;
use super::{LockKind, LockMode, LockRequest, LockTable, LockTarget, WaitOutcome};

/// Only this many of a session's locks are searched for waiters, so that the time is bounded.
const MAX_SEARCHED_LOCK_COUNT: usize = 32;
/// A shorter queue keeps PostgreSQL's order.
const MIN_PROMOTION_QUEUE_LENGTH: usize = 3;

impl LockTable {
    /// Acquires the lock or joins its queue. [`Self::take_outcome`] has the result, at once or after
    /// [`Self::take_woken_sessions`] has listed the session. A session that is in that queue already
    /// keeps its position.
    ///
    /// If `is_statement_undone`, a deadlock can release the locks of the current statement.
    pub fn start_wait(
        &mut self,
        session: SessionId,
        request: &LockRequest,
        is_statement_undone: bool,
    ) {
        let Some(conflict) = self.acquire_until_conflict(session, request) else {
            return self.end_wait(session, WaitOutcome::Granted);
        };
        let owner = self.owners.entry(session).or_default();
        owner.outcome = None;
        let is_parent = conflict.target != request.target;
        match &mut owner.wait {
            Some(wait) if wait.request == conflict => {
                wait.is_statement_undone = is_statement_undone;
                // It may have taken further locks since it joined the queue.
                self.resolve_deadlocks(session);
            }
            Some(_) => {
                self.cancel_wait(session);
                return self.start_wait(session, request, is_statement_undone);
            }
            None => self.join_queue(session, conflict, is_statement_undone),
        }
        // The end of a deadlock has granted the parent at once. A statement that restarted now could
        // release that parent again, and so never reach the queue of `request`.
        let outcome = self.owners.get(&session).and_then(|owner| owner.outcome);
        if is_parent && outcome == Some(WaitOutcome::Granted) {
            self.start_wait(session, request, is_statement_undone);
        }
    }

    /// Returns the request with which `session` is in a queue.
    pub fn find_awaited_request(&self, session: SessionId) -> Option<&LockRequest> {
        Some(&self.owners.get(&session)?.wait.as_ref()?.request)
    }

    /// Precedes another attempt of a statement that is still in a queue, and protects that attempt's locks.
    pub fn resume_statement(&mut self, session: SessionId) {
        if let Some(wait) = self
            .owners
            .get_mut(&session)
            .and_then(|it| it.wait.as_mut())
        {
            wait.is_statement_undone = false;
        }
    }

    fn join_queue(&mut self, session: SessionId, request: LockRequest, is_statement_undone: bool) {
        let (target, mode, kind) = (request.target.clone(), request.mode, request.kind);
        let lock = self.locks.entry(target.clone()).or_default();
        if let LockTarget::Release(holder) = target {
            lock.add_mode(holder, LockMode::Exclusive, LockKind::Transaction);
        } else if lock.is_stalled && kind == LockKind::Predicted {
            return self.end_wait(session, WaitOutcome::Abandoned);
        }
        if lock.waiters.is_empty() && matches!(target, LockTarget::Key(..) | LockTarget::Release(_))
        {
            for holder in &lock.holders {
                (self.owners.get_mut(&holder.session).into_iter())
                    .for_each(|it| it.may_be_awaited = true);
            }
        }
        lock.waiters.push_back(Waiter {
            session,
            mode,
            kind,
            is_instant: matches!(target, LockTarget::Release(_))
                || mode == LockMode::DuplicateCheck
                || mode == LockMode::Insert && is_statement_undone,
            bypasses_queue: lock.can_bypass_queue(session, mode),
            is_position_fixed: false,
            can_join_group: request.is_autocommit,
            overtaken_sessions: Vec::new(),
            initial_grant_count: match target {
                LockTarget::Key(..) | LockTarget::Database => lock.grant_count,
                _ => 0,
            },
        });
        self.owners.entry(session).or_default().wait = Some(Wait {
            request,
            is_statement_undone,
        });
        self.resolve_deadlocks(session);
        self.promote_awaited_sessions(session, mode);
    }

    /// Ends the wait of `session` for those of `holders` that only share the lock on the database.
    pub(super) fn overtake_holders(&mut self, session: SessionId, holders: &[SessionId]) {
        self.update_lock(&LockTarget::Database, |lock| {
            let waiters = lock.waiters.iter_mut().filter(|it| it.session == session);
            waiters.for_each(|waiter| waiter.overtaken_sessions.extend(holders));
        });
    }

    /// Like [`Self::overtake_holders`], for those that have had their lock since before the wait started.
    pub fn bypass_lock_holders(&mut self, session: SessionId) {
        if let Some(lock) = self.locks.get(&LockTarget::Database)
            && let Some(index) = lock.find_waiter_index(session)
        {
            let holders = lock
                .holders
                .iter()
                .filter(|it| lock.waiters[index].has_met(it));
            self.overtake_holders(session, &Vec::from_iter(holders.map(|it| it.session)));
        }
    }

    /// A session that waits in a long queue would stop the queues of all the keys that it holds.
    fn promote_awaited_sessions(&mut self, new_waiter: SessionId, mode: LockMode) {
        let Some((LockTarget::Key(..), lock)) = self.find_awaited_lock(new_waiter) else {
            return;
        };
        let holders = lock.iter_conflicting_holders(new_waiter, mode);
        let mut sessions = Vec::from_iter(holders.map(|holder| holder.session));
        sessions.extend(self.is_awaited(new_waiter).then_some(new_waiter));
        for session in sessions {
            if let Some((target @ LockTarget::Key(..), lock)) = self.find_awaited_lock(session)
                && lock.waiters.len() >= MIN_PROMOTION_QUEUE_LENGTH
            {
                self.update_lock(&target.clone(), |lock| lock.promote_waiter(session));
            }
        }
    }

    /// Returns the sessions whose waits have ended since the last call.
    pub fn take_woken_sessions(&mut self) -> Vec<SessionId> {
        std::mem::take(&mut self.woken_sessions)
    }

    pub fn take_outcome(&mut self, session: SessionId) -> Option<WaitOutcome> {
        let outcome = self.owners.get_mut(&session)?.outcome.take()?;
        self.remove_idle_owner(session);
        Some(outcome)
    }

    /// Leaves the queue. A lock that has been granted meanwhile stays held.
    pub fn cancel_wait(&mut self, session: SessionId) {
        if self.is_waiting(session) {
            self.end_wait(session, WaitOutcome::Abandoned);
        }
        self.take_outcome(session);
    }

    pub(super) fn end_wait(&mut self, session: SessionId, outcome: WaitOutcome) {
        let owner = self.owners.entry(session).or_default();
        owner.outcome = Some(outcome);
        if let Some(wait) = owner.wait.take() {
            self.woken_sessions.push(session);
            self.update_lock(&wait.request.target, |lock| {
                lock.waiters.retain(|it| it.session != session)
            });
        }
    }

    /// Lets `session` go on without the optional lock that it waits for. If that is another session's
    /// read lock or delayed write, it ignores those until that session's transaction ends.
    pub fn abandon_wait(&mut self, session: SessionId) {
        let is_write = self
            .find_wait(session)
            .is_some_and(|wait| wait.request.mode == LockMode::Write);
        if let Some((&LockTarget::Release(holder), _)) = self.find_awaited_lock(session)
            && let Some(owner) = self.owners.get_mut(&holder)
        {
            owner.was_deadlocked |= is_write;
            self.exemptions.push(Exemption {
                session,
                holder,
                is_write,
            });
        }
        self.end_wait(session, WaitOutcome::Abandoned);
    }

    pub(super) fn abandon_waits(
        &mut self,
        target: &LockTarget,
        predicate: impl Fn(LockKind) -> bool,
    ) {
        // From the last to the first, so that none of them is granted the lock meanwhile.
        let waiters = self
            .locks
            .get(target)
            .into_iter()
            .flat_map(|lock| lock.waiters.iter().rev());
        for session in Vec::from_iter(waiters.filter(|it| predicate(it.kind)).map(|it| it.session))
        {
            self.end_wait(session, WaitOutcome::Abandoned);
        }
    }

    /// Abandons every wait for a predicted lock in the queue of `session`, now and until the next grant.
    pub fn mark_queue_stalled(&mut self, session: SessionId) {
        if let Some(wait) = self.find_wait(session) {
            let target = wait.request.target.clone();
            self.update_lock(&target, |lock| lock.is_stalled = true);
            self.abandon_waits(&target, |kind| kind == LockKind::Predicted);
        }
    }

    /// Removes the predicted locks and waits that delay `session`.
    pub fn revoke_blocking_predictions(&mut self, session: SessionId) {
        if let Some(wait) = self.find_wait(session) {
            self.abandon_waits(&wait.request.target.clone(), |kind| {
                kind == LockKind::Predicted
            });
        }
        for holder in self.list_blocking_sessions(session) {
            self.release_predicted_locks(holder);
        }
    }

    /// Returns a number that changes when the queue of `session` moves, or one in which a holder waits.
    pub fn get_queue_progress(&self, session: SessionId) -> u64 {
        self.find_awaited_lock(session).map_or(0, |(_, lock)| {
            let holder_locks = lock
                .holders
                .iter()
                .filter_map(|it| self.find_awaited_lock(it.session));
            (lock.grant_count << 32) ^ holder_locks.map(|(_, lock)| lock.grant_count).sum::<u64>()
        })
    }

    pub(super) fn find_wait(&self, session: SessionId) -> Option<&Wait> {
        self.owners.get(&session)?.wait.as_ref()
    }

    pub(super) fn find_awaited_lock(&self, session: SessionId) -> Option<(&LockTarget, &Lock)> {
        self.locks
            .get_key_value(&self.find_wait(session)?.request.target)
    }

    pub fn is_waiting(&self, session: SessionId) -> bool {
        self.find_wait(session).is_some()
    }

    /// Lists the conflicting holders and earlier waiters of the lock that `session` waits for.
    pub fn list_blocking_sessions(&self, session: SessionId) -> Vec<SessionId> {
        let awaited_lock = self.find_awaited_lock(session);
        let Some((lock, index)) =
            awaited_lock.and_then(|(_, lock)| Some((lock, lock.find_waiter_index(session)?)))
        else {
            return Vec::new();
        };
        let waiter = &lock.waiters[index];
        let holders = lock.iter_awaited_holders(waiter);
        let waiters = (lock.waiters.range(..index))
            .filter(|other| !waiter.bypasses_queue && other.mode.conflicts_with(waiter.mode));
        let mut sessions = Vec::from_iter(
            holders
                .map(|it| it.session)
                .chain(waiters.map(|it| it.session)),
        );
        sessions.sort_unstable();
        sessions.dedup();
        sessions
    }

    /// Returns whether another session waits for a read lock of `session`, or for one of its first keys.
    pub fn is_awaited(&self, session: SessionId) -> bool {
        let has_waiter = |target: &LockTarget| {
            (self.locks.get(target)).is_some_and(|it| it.has_waiter_for(session))
        };
        let is_awaited = |owner: &Owner| {
            has_waiter(&LockTarget::Release(session))
                || (owner.predictions.iter().chain(&owner.acquisitions))
                    .take(MAX_SEARCHED_LOCK_COUNT)
                    .any(|it| matches!(it, Acquisition::Lock(target @ LockTarget::Key(..), ..) if has_waiter(target)))
        };
        self.owners.get(&session).is_some_and(|owner| {
            debug_assert!(owner.may_be_awaited || !is_awaited(owner));
            owner.may_be_awaited && is_awaited(owner)
        })
    }
}
