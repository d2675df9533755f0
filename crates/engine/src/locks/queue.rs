//! The holders and waiters of one lock, and the rule by which it is granted.

use tenure_protocol::SessionId;
use tokio::time::Instant;

use super::{LockMode, LockPurpose, Ticket};

/// A session has one entry for each mode in which it holds the lock.
#[derive(Clone, Copy)]
pub(super) struct Holder {
    pub session: SessionId,
    pub mode: LockMode,
    pub is_predicted: bool,
    /// Counts the grants of this lock.
    grant_number: u64,
}

pub(super) struct Waiter {
    pub session: SessionId,
    pub mode: LockMode,
    pub purpose: LockPurpose,
    /// The holders that wait for this session, so that it cannot wait for them.
    pub ignored_holders: Vec<SessionId>,
    ticket: Ticket,
    /// It holds the lock in another mode, so the waiters before it may be waiting for it.
    is_upgrade: bool,
    /// The lock's `grant_count` at the start of the wait.
    initial_grant_count: u64,
}

#[derive(Default)]
pub(super) struct Lock {
    pub holders: Vec<Holder>,
    /// In the order of their tickets.
    pub waiters: Vec<Waiter>,
    /// Since when some session has waited without any waiter being granted the lock.
    pub stalled_since: Option<Instant>,
    grant_count: u64,
}

impl Lock {
    /// Returns false if `session` would have to wait.
    pub fn try_grant(&mut self, session: SessionId, mode: LockMode, is_predicted: bool) -> bool {
        if let Some(holder) = self.find_covering_holder(session, mode) {
            holder.is_predicted &= is_predicted;
            return true;
        }
        let is_free = self.is_free_for(session, mode);
        if is_free {
            self.add_holder(session, mode, is_predicted);
        }
        is_free
    }

    pub fn is_free_for(&self, session: SessionId, mode: LockMode) -> bool {
        let is_delayed_by = |waiter: &Waiter| {
            waiter.mode.conflicts_with(mode) && self.delays_later_requests(waiter)
        };
        !(self.holders.iter()).any(|it| it.session != session && it.mode.conflicts_with(mode))
            && (!self.waiters.iter().any(is_delayed_by) || self.is_held_by(session))
    }

    pub fn is_held_by(&self, session: SessionId) -> bool {
        self.holders.iter().any(|holder| holder.session == session)
    }

    /// Returns the entry that makes a request for `mode` needless.
    pub fn find_covering_holder(
        &mut self,
        session: SessionId,
        mode: LockMode,
    ) -> Option<&mut Holder> {
        let covers = |held| held == mode || (held, mode) == (LockMode::Exclusive, LockMode::Shared);
        (self.holders.iter_mut()).find(|holder| holder.session == session && covers(holder.mode))
    }

    /// Returns whether `session` must wait before it commits a write that this lock covers.
    pub fn delays_write_of(&self, session: SessionId) -> bool {
        let is_write = |holder: &Holder| holder.mode == LockMode::Write;
        (self.holders.iter()).any(|holder| holder.session != session && !is_write(holder))
            && !(self.holders.iter()).any(|holder| holder.session == session && is_write(holder))
    }

    pub fn add_holder(&mut self, session: SessionId, mode: LockMode, is_predicted: bool) {
        self.grant_count += 1;
        self.stalled_since = (!self.waiters.is_empty()).then(Instant::now);
        self.holders.push(Holder {
            session,
            mode,
            is_predicted,
            grant_number: self.grant_count,
        });
    }

    pub fn add_waiter(
        &mut self,
        session: SessionId,
        mode: LockMode,
        purpose: LockPurpose,
        ticket: Ticket,
    ) {
        let waiter = Waiter {
            session,
            mode,
            purpose,
            ignored_holders: Vec::new(),
            ticket,
            is_upgrade: self.is_held_by(session),
            initial_grant_count: self.grant_count,
        };
        let index = self.waiters.partition_point(|other| other.ticket <= ticket);
        self.waiters.insert(index, waiter);
        self.stalled_since.get_or_insert_with(Instant::now);
    }

    /// Grants the lock to each waiter that can have it, and passes those to `report_grant`.
    pub fn grant_to_waiters(&mut self, mut report_grant: impl FnMut(&Waiter, bool)) {
        let (mut index, mut awaited_modes) = (0, Vec::<LockMode>::new());
        while let Some(waiter) = self.waiters.get(index) {
            let is_next = waiter.is_upgrade
                || !waiter.ignored_holders.is_empty()
                || !(awaited_modes.iter()).any(|mode| mode.conflicts_with(waiter.mode));
            let is_conflict = |holder: &Holder| holder.mode.conflicts_with(waiter.mode);
            if is_next && !self.iter_awaited_holders(waiter).any(is_conflict) {
                let waiter = self.waiters.remove(index);
                report_grant(&waiter, self.is_held_by(waiter.session));
                let is_predicted = waiter.purpose == LockPurpose::Prediction;
                self.add_holder(waiter.session, waiter.mode, is_predicted);
                continue;
            }
            if !awaited_modes.contains(&waiter.mode) && self.delays_later_requests(waiter) {
                awaited_modes.push(waiter.mode);
            }
            index += 1;
        }
    }

    /// Includes the holders that only the waiters before `waiter` conflict with.
    pub fn iter_awaited_holders(&self, waiter: &Waiter) -> impl Iterator<Item = &Holder> {
        self.holders.iter().filter(|holder| {
            holder.session != waiter.session && !waiter.ignored_holders.contains(&holder.session)
        })
    }

    /// A transaction that waits to be exclusive lets others pass until those that it first met have
    /// finished. So a client that idles delays only that transaction, which still cannot starve.
    fn delays_later_requests(&self, waiter: &Waiter) -> bool {
        waiter.purpose != LockPurpose::Exclusion
            || !self.iter_awaited_holders(waiter).any(|holder| {
                holder.grant_number <= waiter.initial_grant_count
                    && holder.mode.conflicts_with(waiter.mode)
            })
    }
}
