//! Acquires and releases locks.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tenure_protocol::SessionId;

use super::intentions::Intention;
use super::lock::Lock;
use super::mode::ModeSet;
use super::owner::{Acquisition, Owner};
use super::read_locks::Exemption;
use super::{LockKind, LockMode, LockPosition, LockRequest, LockTarget, WaitOutcome};
use crate::read_index::ReadIndex;
use crate::{Key, RowWrite, TreeId};

/// The table keeps the capacity for this many locks when they are released.
const MAX_SPARE_CAPACITY: usize = 1024;

#[derive(Clone, Default)]
pub struct LockTable {
    /// Only the targets that have a holder. It omits the `intentions` of the owners.
    pub(super) locks: FxHashMap<LockTarget, Lock>,
    /// Only the sessions that hold a lock, wait, or have an outcome to take.
    pub(super) owners: FxHashMap<SessionId, Owner>,
    pub(super) read_locks: ReadIndex<(SessionId, LockKind)>,
    /// The writes that have waited for a read lock. They delay new ones, so that they cannot starve.
    pub(super) delayed_writes: FxHashMap<SessionId, Vec<RowWrite>>,
    pub(super) exemptions: Vec<Exemption>,
    pub(super) size: usize,
    pub(super) woken_sessions: Vec<SessionId>,
}

impl LockTable {
    /// Returns false if `session` must wait. It keeps the locks on the target's table and the database.
    pub fn try_acquire(&mut self, session: SessionId, request: &LockRequest) -> bool {
        self.acquire_until_conflict(session, request).is_none()
    }

    /// Returns the first of the parents of `request`, or else itself, for which `session` must wait.
    pub(super) fn acquire_until_conflict(
        &mut self,
        session: SessionId,
        request: &LockRequest,
    ) -> Option<LockRequest> {
        // Its holder may have overtaken others.
        if *request == LockRequest::for_database(true)
            && self.holds_lock(session, &request.target, request.mode)
        {
            return None;
        } else if !self.has_parent_intentions(session, request)
            && let Some(parent) = request.get_parent()
        {
            if self.is_overtaken(session) {
                return Some(LockRequest::for_database(false));
            } else if !self.holds_lock(session, &parent.target, parent.mode)
                && let Some(conflict) = self.acquire_until_conflict(session, &parent)
            {
                return Some(conflict);
            }
        }
        let LockRequest {
            target, mode, kind, ..
        } = request;
        if *mode == LockMode::DuplicateCheck || matches!(target, LockTarget::Release(_)) {
            return (!self.is_available(session, request)).then(|| request.clone());
        } else if self.try_add_intention(session, request) {
            return None;
        }
        let lock = self.locks.entry(target.clone()).or_default();
        if !lock.is_available(session, *mode) {
            return Some(request.clone());
        } else if lock.add_mode(session, *mode, *kind) {
            let owner = self.owners.entry(session).or_default();
            owner.may_be_awaited |= !lock.waiters.is_empty();
            self.size += owner.record_acquisition(Acquisition::Lock(target.clone(), *mode, *kind));
        }
        None
    }

    /// Returns whether another session has the exclusive lock on the database.
    pub fn is_overtaken(&self, session: SessionId) -> bool {
        (self.locks.get(&LockTarget::Database))
            .is_some_and(|it| it.has_conflicting_holder(session, LockMode::Share))
    }

    /// Iterates over the sessions that have written or locked rows.
    pub fn iter_writing_sessions(&self) -> impl Iterator<Item = SessionId> {
        let target = &LockTarget::Database;
        let holders = self
            .locks
            .get(target)
            .into_iter()
            .flat_map(|it| &it.holders);
        (holders.map(|it| it.session)).chain(self.iter_intention_holders(target).map(|it| it.0))
    }

    pub(super) fn record_acquisition(&mut self, session: SessionId, acquisition: Acquisition) {
        self.size += self
            .owners
            .entry(session)
            .or_default()
            .record_acquisition(acquisition);
    }

    /// Like [`Self::try_acquire`], but only required locks and their waiters can make it fail. It revokes
    /// the others, since a plain read must not make `NOWAIT` fail or `SKIP LOCKED` skip.
    pub fn try_preempt(&mut self, session: SessionId, request: &LockRequest) -> bool {
        let Some(LockRequest { target, mode, .. }) = self.acquire_until_conflict(session, request)
        else {
            return true;
        };
        let Some(lock) = self.locks.get(&target) else {
            return false;
        };
        let mut holders = Vec::new();
        for holder in lock.iter_conflicting_holders(session, mode) {
            if holder.get_required_modes().conflicts_with(mode) {
                return false;
            }
            holders.push(holder.session);
        }
        self.abandon_waits(&target, |kind| !kind.is_required());
        self.update_lock(&target, |lock| {
            holders
                .into_iter()
                .for_each(|it| lock.revoke_optional_modes(it))
        });
        self.try_acquire(session, request)
    }

    /// Returns whether [`Self::try_acquire`] would succeed.
    pub fn is_available(&self, session: SessionId, request: &LockRequest) -> bool {
        match &request.target {
            LockTarget::Release(holder) => {
                self.count_locks_of(*holder) == 0
                    || self.is_exempt(session, *holder, request.mode == LockMode::Write)
            }
            target => {
                request
                    .get_parent()
                    .is_none_or(|parent| self.is_available(session, &parent))
                    && self
                        .locks
                        .get(target)
                        .is_none_or(|lock| lock.is_available(session, request.mode))
                    && (self.iter_conflicting_intentions(session, request).next()).is_none()
            }
        }
    }

    /// Lists the other sessions that hold or await a lock which conflicts with `request` or its parents.
    pub fn list_conflicting_sessions(
        &self,
        session: SessionId,
        request: &LockRequest,
    ) -> Vec<SessionId> {
        let mut sessions = (request.get_parent()).map_or_else(Vec::new, |parent| {
            self.list_conflicting_sessions(session, &parent)
        });
        sessions.extend(self.iter_conflicting_intentions(session, request));
        if let Some(lock) = self.locks.get(&request.target) {
            let waiters = (lock.waiters.iter())
                .filter(|it| it.session != session && it.mode.conflicts_with(request.mode));
            let holders = lock.iter_conflicting_holders(session, request.mode);
            sessions.extend(
                holders
                    .map(|it| it.session)
                    .chain(waiters.map(|it| it.session)),
            );
        }
        sessions
    }

    fn get_required_modes(&self, session: SessionId, target: &LockTarget) -> ModeSet {
        let holder = (self.locks.get(target)).and_then(|lock| lock.find_holder(session));
        holder.map(|it| it.get_required_modes()).unwrap_or_default()
            | self.get_intention_modes(session, target)
    }

    /// Returns whether `session` has a required lock in exactly `mode`.
    pub fn holds_lock(&self, session: SessionId, target: &LockTarget, mode: LockMode) -> bool {
        self.get_required_modes(session, target).contains(mode)
    }

    /// Returns whether a required lock of `session` keeps others from locking `target` in `mode`.
    pub fn excludes_mode(&self, session: SessionId, target: &LockTarget, mode: LockMode) -> bool {
        self.get_required_modes(session, target)
            .conflicts_with(mode)
    }

    /// Iterates over the required locks of the session's transaction.
    pub fn iter_transaction_locks(
        &self,
        session: SessionId,
    ) -> impl Iterator<Item = (&LockTarget, LockMode)> {
        self.iter_locks_after(session, LockPosition::default())
    }

    pub fn iter_locks_after(
        &self,
        session: SessionId,
        position: LockPosition,
    ) -> impl Iterator<Item = (&LockTarget, LockMode)> {
        let acquisitions = self
            .owners
            .get(&session)
            .and_then(|it| it.acquisitions.get(position.0..))
            .into_iter()
            .flatten();
        acquisitions.filter_map(|acquisition| match acquisition {
            Acquisition::Lock(target, mode, LockKind::Transaction) => Some((target, *mode)),
            _ => None,
        })
    }

    pub fn get_position(&self, session: SessionId) -> LockPosition {
        LockPosition(
            self.owners
                .get(&session)
                .map_or(0, |owner| owner.acquisitions.len()),
        )
    }

    /// Returns the position at the last [`Self::finish_statement`]. The later locks may be from before a handoff.
    pub fn get_statement_position(&self, session: SessionId) -> LockPosition {
        let owner = self.owners.get(&session);
        LockPosition(owner.map_or(0, |it| it.statement_start.min(it.acquisitions.len())))
    }

    /// Releases what the transaction has locked since `position`, except an exclusive lock on the
    /// database, under which it may have written pages.
    pub fn release_after(&mut self, session: SessionId, position: LockPosition) {
        if let Some(owner) = self.owners.get_mut(&session)
            && position.0 < owner.acquisitions.len()
        {
            owner.statement_start = owner.statement_start.min(position.0);
            let is_released = |it: &mut _| {
                !matches!(
                    it,
                    Acquisition::Lock(LockTarget::Database, LockMode::Exclusive, _)
                )
            };
            let acquisitions = owner
                .acquisitions
                .extract_if(position.0.., is_released)
                .collect();
            self.release_acquisitions(session, acquisitions);
        }
    }

    /// Like [`Self::release_after`], without its exception.
    pub fn release_all_after(&mut self, session: SessionId, position: LockPosition) {
        if let Some(owner) = self.owners.get_mut(&session)
            && position.0 < owner.acquisitions.len()
        {
            owner.statement_start = owner.statement_start.min(position.0);
            let acquisitions = owner.acquisitions.split_off(position.0);
            self.release_acquisitions(session, acquisitions);
        }
    }

    /// If the current statement has locked the database exclusively, releases all its locks but the advisory ones.
    pub fn try_release_statement_database(&mut self, session: SessionId) -> bool {
        let is_database = |it: &_| {
            matches!(
                it,
                Acquisition::Lock(LockTarget::Database, LockMode::Exclusive, _)
            )
        };
        let Some(owner) = (self.owners.get_mut(&session))
            .filter(|it| it.get_statement_acquisitions().iter().any(is_database))
        else {
            return false;
        };
        let is_released =
            |it: &mut _| !matches!(it, Acquisition::Lock(LockTarget::Advisory(_), ..));
        let acquisitions = (owner
            .acquisitions
            .extract_if(owner.statement_start.., is_released))
        .collect();
        self.release_acquisitions(session, acquisitions);
        true
    }

    /// Gives each write lock of the current statement whose key fails `is_written` the mode of a locking clause. That
    /// still excludes writes, but delays no uniqueness check.
    pub fn downgrade_unwritten_locks(
        &mut self,
        session: SessionId,
        is_written: impl Fn(TreeId, &Key) -> bool,
    ) {
        let Some(owner) = self.owners.get_mut(&session) else {
            return;
        };
        let start = owner.statement_start.min(owner.acquisitions.len());
        let is_unwritten = |it: &mut Acquisition| {
            matches!(it, Acquisition::Lock(LockTarget::Key(tree, key), LockMode::Write | LockMode::Delete, LockKind::Transaction)
                if !is_written(*tree, key))
        };
        let unwritten = Vec::from_iter(owner.acquisitions.extract_if(start.., is_unwritten));
        for acquisition in &unwritten {
            if let Acquisition::Lock(target, mode, kind) = acquisition
                && let Some(lock) = self.locks.get_mut(target)
            {
                let mode = match mode {
                    LockMode::Write => LockMode::NoKeyExclusive,
                    _ => LockMode::Exclusive,
                };
                if lock.add_mode(session, mode, *kind) {
                    self.record_acquisition(
                        session,
                        Acquisition::Lock(target.clone(), mode, *kind),
                    );
                }
            }
        }
        if !unwritten.is_empty() {
            self.release_acquisitions(session, unwritten);
        }
    }

    /// Records that results may depend on all the locks that the session has now.
    pub fn finish_statement(&mut self, session: SessionId) {
        if let Some(owner) = self.owners.get_mut(&session) {
            owner.statement_start = owner.acquisitions.len();
        }
    }

    /// Returns whether no finished statement has left the transaction a lock.
    pub fn is_in_first_statement(&self, session: SessionId) -> bool {
        self.owners
            .get(&session)
            .is_some_and(|owner| owner.statement_start == 0)
    }

    /// Releases what the transaction has locked since [`Self::finish_statement`].
    pub fn release_statement_locks(&mut self, session: SessionId) {
        if let Some(owner) = self.owners.get(&session) {
            self.release_after(session, LockPosition(owner.statement_start));
        }
    }

    pub fn release_predicted_locks(&mut self, session: SessionId) {
        if let Some(owner) = self.owners.get_mut(&session)
            && !owner.predictions.is_empty()
        {
            let predictions = std::mem::take(&mut owner.predictions);
            self.release_acquisitions(session, predictions);
        }
    }

    /// Ends any wait, and leaves only the locks of the kind `Session`.
    pub fn release_transaction_locks(&mut self, session: SessionId) {
        self.cancel_wait(session);
        (self.exemptions).retain(|it| it.session != session && it.holder != session);
        if let Some(owner) = self.owners.get_mut(&session) {
            let mut acquisitions = std::mem::take(&mut owner.acquisitions);
            acquisitions.append(&mut owner.predictions);
            owner.statement_start = 0;
            owner.was_deadlocked = false;
            self.release_acquisitions(session, acquisitions);
        }
    }

    /// Releases a lock of the kind `Session`.
    pub fn release_session_lock(
        &mut self,
        session: SessionId,
        target: &LockTarget,
        mode: LockMode,
    ) {
        let holder = self
            .locks
            .get(target)
            .and_then(|lock| lock.find_holder(session));
        if holder.is_some_and(|holder| holder.get_modes(LockKind::Session).contains(mode))
            && let Some(owner) = self.owners.get_mut(&session)
        {
            owner.session_lock_count = owner.session_lock_count.saturating_sub(1);
            self.release_acquisitions(
                session,
                vec![Acquisition::Lock(target.clone(), mode, LockKind::Session)],
            );
        }
    }

    pub(super) fn release_acquisitions(
        &mut self,
        session: SessionId,
        acquisitions: Vec<Acquisition>,
    ) {
        // All modes of a target are removed before it is granted, or a later waiter could get it first.
        let mut awaited_targets = Vec::new();
        let mut owner = self.owners.get_mut(&session);
        for acquisition in acquisitions {
            self.size = self.size.saturating_sub(acquisition.get_size());
            match acquisition {
                Acquisition::Read(read, kind) => self.read_locks.remove(&read, (session, kind)),
                Acquisition::Lock(target, mode, kind) => {
                    if let Some(intention) = Intention::from_lock(&target, mode, kind)
                        && let Some(Owner { intentions, .. }) = &mut owner
                        && let Some(index) = intentions.iter().position(|it| *it == intention)
                    {
                        intentions.swap_remove(index);
                    } else if let Entry::Occupied(mut entry) = self.locks.entry(target) {
                        entry.get_mut().remove_mode(session, Some(mode), kind);
                        if !entry.get().waiters.is_empty() {
                            awaited_targets.push(entry.key().clone());
                        } else if entry.get().holders.is_empty() {
                            entry.remove();
                        }
                    }
                }
            }
        }
        awaited_targets
            .iter()
            .for_each(|target| self.update_lock(target, |_| {}));
        self.delayed_writes.remove(&session);
        self.update_lock(&LockTarget::Release(session), |lock| lock.holders.clear());
        self.remove_idle_owner(session);
        if self.locks.capacity() > MAX_SPARE_CAPACITY.max(8 * self.locks.len()) {
            self.locks.shrink_to(2 * self.locks.len());
        }
    }

    pub(super) fn remove_idle_owner(&mut self, session: SessionId) {
        let is_idle =
            |it: &Owner| it.count_locks() == 0 && it.wait.is_none() && it.outcome.is_none();
        if self.owners.get(&session).is_some_and(is_idle) {
            self.owners.remove(&session);
            self.delayed_writes.remove(&session);
        }
    }

    /// Changes the lock, if it exists, and then grants it to the waiters that can have it.
    pub(super) fn update_lock(&mut self, target: &LockTarget, change: impl FnOnce(&mut Lock)) {
        let Some(lock) = self.locks.get_mut(target) else {
            return;
        };
        change(lock);
        lock.grant_to_waiters(target, |waiter, is_new| {
            let owner = self.owners.entry(waiter.session).or_default();
            if is_new {
                self.size += owner.record_acquisition(Acquisition::Lock(
                    target.clone(),
                    waiter.mode,
                    waiter.kind,
                ));
            }
            // Further sessions may wait behind it.
            owner.may_be_awaited = true;
            (owner.wait, owner.outcome) = (None, Some(WaitOutcome::Granted));
            self.woken_sessions.push(waiter.session);
        });
        if lock.holders.is_empty() {
            self.locks.remove(target);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.owners.is_empty()
    }

    /// Iterates over the sessions that hold a lock or wait for one.
    pub fn iter_sessions(&self) -> impl Iterator<Item = SessionId> {
        self.owners.keys().copied()
    }

    pub fn count_locks(&self) -> usize {
        self.owners.values().map(Owner::count_locks).sum()
    }

    pub fn count_locks_of(&self, session: SessionId) -> usize {
        self.owners.get(&session).map_or(0, Owner::count_locks)
    }

    /// Estimates the bytes that the table has allocated.
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Checks that a table is one that its methods could have produced.
    pub fn check_consistency(&self) -> Result<(), String> {
        let mut waiter_count = 0;
        for (target, lock) in &self.locks {
            let mut copy = lock.clone();
            copy.grant_to_waiters(target, |_, _| {});
            let has_wait = |session| {
                self.find_wait(session)
                    .is_some_and(|it| it.request.target == *target)
            };
            if lock.holders.is_empty()
                || !lock
                    .holders
                    .is_sorted_by(|left, right| left.session < right.session)
                || !lock
                    .holders
                    .iter()
                    .all(|holder| self.owners.contains_key(&holder.session))
            {
                return Err(format!("the holders of {target:?} are invalid"));
            } else if copy.waiters.len() < lock.waiters.len()
                || !lock.waiters.iter().all(|it| has_wait(it.session))
            {
                return Err(format!("the waiters of {target:?} are invalid"));
            }
            let has_intention =
                |session: &_| !self.get_intention_modes(*session, target).is_empty();
            if matches!(target, LockTarget::Database | LockTarget::Table(_))
                && !lock.has_only_intentions(target)
                && self.owners.keys().any(has_intention)
            {
                return Err(format!("{target:?} has holders that it does not list"));
            }
            waiter_count += lock.waiters.len();
        }
        match self
            .owners
            .values()
            .filter(|owner| owner.wait.is_some())
            .count()
        {
            count if count == waiter_count => Ok(()),
            count => Err(format!(
                "{count} sessions wait, but the queues have {waiter_count} waiters"
            )),
        }
    }
}
