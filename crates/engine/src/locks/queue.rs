//! The holders and waiters of one lock, and the rule by which it is granted.
//!
//! Waiters are served in the order of their tickets, with two exceptions that make a long queue move
//! faster than a short one. Waiters that can share the lock get it together, and a waiter for which
//! other sessions wait is promoted. Neither can starve a waiter.

use std::collections::VecDeque;

use tenure_protocol::SessionId;

use super::expiry::ExpiryTimer;
use super::holders::{Holder, Holders};
use super::{LockMode, LockPurpose, LockTarget, Ticket};

pub(super) struct Waiter {
    pub session: SessionId,
    pub mode: LockMode,
    pub purpose: LockPurpose,
    /// The holders that wait for this session, so that it cannot wait for them.
    ignored_holders: Vec<SessionId>,
    ticket: Ticket,
    /// It holds the lock in another mode, so the waiters before it may be waiting for it.
    is_upgrade: bool,
    /// It has been promoted, or a promoted waiter has been put directly before it.
    is_position_fixed: bool,
    /// The lock's `grant_count` at the start of the wait.
    initial_grant_count: u64,
}

#[derive(Default)]
pub(super) struct Lock {
    pub holders: Holders,
    pub waiters: VecDeque<Waiter>,
    pub timer: ExpiryTimer,
    /// Cleared only if no waiter bypasses the queue.
    may_have_bypass: bool,
    grant_count: u64,
}

impl Waiter {
    fn bypasses_queue(&self) -> bool {
        self.is_upgrade || !self.ignored_holders.is_empty()
    }
}

impl Lock {
    /// Returns false if `session` would have to wait.
    pub fn try_grant(&mut self, session: SessionId, mode: LockMode, is_predicted: bool) -> bool {
        if let Some(holder) = self.holders.find_covering_entry(session, mode) {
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
        !self.holders.has_conflict(session, mode)
            && (!self.waiters.iter().any(is_delayed_by) || self.holders.contains_session(session))
    }

    /// Returns whether `session` must wait before it commits a write that this lock covers.
    pub fn delays_write_of(&self, session: SessionId) -> bool {
        self.holders.has_conflict(session, LockMode::Write)
            && !self.holders.contains_entry(session, LockMode::Write)
    }

    pub fn add_holder(&mut self, session: SessionId, mode: LockMode, is_predicted: bool) {
        self.grant_count += 1;
        self.timer.record_grant(!self.waiters.is_empty());
        self.holders.add_entry(Holder {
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
            is_upgrade: self.holders.contains_session(session),
            is_position_fixed: false,
            initial_grant_count: self.grant_count,
        };
        self.may_have_bypass |= waiter.is_upgrade;
        let previous = (self.waiters.iter()).rposition(|other| other.ticket <= ticket);
        (self.waiters).insert(previous.map_or(0, |index| index + 1), waiter);
        self.timer.record_wait();
    }

    /// Moves the waiter forward. At most one goes directly before each other waiter, so promotions at
    /// most double the number of grants that a waiter waits for.
    pub fn promote_waiter(&mut self, session: SessionId) {
        let Some(index) = self.find_waiter_index(session) else {
            return;
        };
        if let Some(new_index) = (self.waiters.range(..index)).position(|it| !it.is_position_fixed)
            && let Some(mut waiter) = self.waiters.remove(index)
        {
            waiter.is_position_fixed = true;
            self.waiters[new_index].is_position_fixed = true;
            self.waiters.insert(new_index, waiter);
        }
    }

    pub fn remove_waiter(&mut self, session: SessionId) {
        if let Some(index) = self.find_waiter_index(session) {
            self.waiters.remove(index);
        }
    }

    /// Lets the waiter `session` have the lock in spite of `holder`. A read then only shares it.
    pub fn ignore_holder(&mut self, session: SessionId, holder: SessionId) {
        let index = self.find_waiter_index(session);
        let waiter = &mut self.waiters[index.expect("a waiter is in the queue of its target")];
        waiter.ignored_holders.push(holder);
        if waiter.purpose == LockPurpose::Read {
            waiter.mode = LockMode::Shared;
        }
        self.may_have_bypass = true;
    }

    pub fn find_waiter_index(&self, session: SessionId) -> Option<usize> {
        self.waiters.iter().rposition(|it| it.session == session)
    }

    /// Grants the lock to each waiter that can have it. `report_grant` gets each of those, and whether
    /// it was a holder already.
    pub fn grant_to_waiters(
        &mut self,
        target: &LockTarget,
        mut report_grant: impl FnMut(&Waiter, bool),
    ) {
        let (mut index, mut awaited_modes) = (0, Vec::<LockMode>::new());
        let (mut batch_mode, mut has_bypass) = (None, false);
        while let Some(waiter) = self.waiters.get(index) {
            let is_next = waiter.bypasses_queue()
                || batch_mode == Some(waiter.mode)
                || !(awaited_modes.iter()).any(|mode| mode.conflicts_with(waiter.mode));
            if is_next && !self.has_conflicting_holder(waiter) {
                let waiter = self.waiters.remove(index).expect("the index is in range");
                report_grant(&waiter, self.holders.contains_session(waiter.session));
                let is_predicted = waiter.purpose == LockPurpose::Prediction;
                self.add_holder(waiter.session, waiter.mode, is_predicted);
                if waiter.mode != LockMode::Exclusive && *target != LockTarget::Schema {
                    batch_mode = Some(waiter.mode);
                }
                continue;
            }
            has_bypass |= waiter.bypasses_queue();
            if !awaited_modes.contains(&waiter.mode) && self.delays_later_requests(waiter) {
                // A later waiter conflicts with this one, or has its mode and so meets the same holder.
                if batch_mode.is_none() && !self.may_have_bypass {
                    return;
                }
                awaited_modes.push(waiter.mode);
            }
            index += 1;
        }
        self.may_have_bypass = has_bypass;
    }

    /// Includes the holders that only the waiters before `waiter` conflict with.
    pub fn iter_awaited_holders(&self, waiter: &Waiter) -> impl Iterator<Item = &Holder> {
        self.holders.iter().filter(|holder| {
            holder.session != waiter.session && !waiter.ignored_holders.contains(&holder.session)
        })
    }

    fn has_conflicting_holder(&self, waiter: &Waiter) -> bool {
        self.holders.has_conflict(waiter.session, waiter.mode)
            && (self.iter_awaited_holders(waiter)).any(|it| it.mode.conflicts_with(waiter.mode))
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
