//! The holders and waiters of one target, and the rule by which it is granted.
//!
//! Waiters are served in order of arrival, with three exceptions, none of which can starve a waiter:
//!
//! - A waiter for a key or the database lets compatible requests pass until the holders that it first met
//!   have finished. PostgreSQL always lets them pass a waiter for a row.
//! - Waiters that can share a key get it together. Autocommit statements, which hold it for no round trip,
//!   get it one directly after another.
//! - In a long queue, a waiter for which other sessions wait is promoted.
//!
//! A waiter for the whole database can also *overtake* a holder: it gets its lock although that holder has
//! not finished. An overtaken transaction keeps its locks, but cannot take another or commit meanwhile.

use std::collections::VecDeque;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use tenure_protocol::SessionId;

use super::mode::ModeSet;
use super::{LockKind, LockMode, LockTarget};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Holder {
    pub session: SessionId,
    /// For each [`LockKind`].
    modes: [ModeSet; 4],
    /// The lock's `grant_count` before the session became a holder.
    grant_number: u64,
}

impl Holder {
    pub fn get_modes(&self, kind: LockKind) -> ModeSet {
        self.modes[kind as usize]
    }

    pub fn get_required_modes(&self) -> ModeSet {
        self.get_modes(LockKind::Transaction) | self.get_modes(LockKind::Session)
    }

    pub fn get_all_modes(&self) -> ModeSet {
        self.modes
            .into_iter()
            .fold(ModeSet::default(), |all, modes| all | modes)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Waiter {
    pub session: SessionId,
    pub mode: LockMode,
    pub kind: LockKind,
    /// It waits until it could have the lock, but does not become a holder.
    pub is_instant: bool,
    /// It waits only for holders, because earlier waiters may be waiting for it.
    pub bypasses_queue: bool,
    /// It has been promoted, or a promoted waiter has been put directly before it.
    pub is_position_fixed: bool,
    /// It is an autocommit statement that has not been moved forward with another one.
    pub can_join_group: bool,
    /// It lets later requests pass while it conflicts with a holder whose `grant_number` is less.
    pub initial_grant_count: u64,
    /// The holders of the shared lock on the database beside which it gets the exclusive one.
    pub overtaken_sessions: Vec<SessionId>,
}

impl Waiter {
    /// Returns whether `holder` had the lock when the wait started.
    pub fn has_met(&self, holder: &Holder) -> bool {
        holder.grant_number < self.initial_grant_count
    }

    pub fn waits_for(&self, holder: &Holder) -> bool {
        holder.get_all_modes().conflicts_with(self.mode) && !self.overtakes(holder)
    }

    fn overtakes(&self, holder: &Holder) -> bool {
        self.overtaken_sessions.contains(&holder.session)
            && !holder.get_all_modes().contains(LockMode::Exclusive)
    }
}

/// Most keys have one.
type Holders = SmallVec<[Holder; 1]>;

fn serialize_holders<S: Serializer>(holders: &Holders, serializer: S) -> Result<S::Ok, S::Error> {
    holders[..].serialize(serializer)
}

fn deserialize_holders<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Holders, D::Error> {
    Vec::deserialize(deserializer).map(Holders::from_vec)
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Lock {
    /// Sorted by session.
    #[serde(
        serialize_with = "serialize_holders",
        deserialize_with = "deserialize_holders"
    )]
    pub holders: Holders,
    pub waiters: VecDeque<Waiter>,
    pub grant_count: u64,
    /// Includes every mode of `holders`, so that a compatible request need not visit them.
    possible_modes: ModeSet,
    /// A wait for a predicted lock has timed out since the last grant, so no other one starts.
    pub is_stalled: bool,
}

impl Lock {
    pub fn find_holder(&self, session: SessionId) -> Option<&Holder> {
        self.search_holders(session)
            .ok()
            .map(|index| &self.holders[index])
    }

    fn search_holders(&self, session: SessionId) -> Result<usize, usize> {
        self.holders
            .binary_search_by_key(&session, |holder| holder.session)
    }

    pub fn find_waiter_index(&self, session: SessionId) -> Option<usize> {
        self.waiters
            .iter()
            .rposition(|waiter| waiter.session == session)
    }

    pub fn iter_conflicting_holders(
        &self,
        session: SessionId,
        mode: LockMode,
    ) -> impl Iterator<Item = &Holder> {
        let holders = if self.possible_modes.conflicts_with(mode) {
            &self.holders[..]
        } else {
            &[]
        };
        (holders.iter())
            .filter(move |it| it.session != session && it.get_all_modes().conflicts_with(mode))
    }

    pub fn has_conflicting_holder(&self, session: SessionId, mode: LockMode) -> bool {
        self.iter_conflicting_holders(session, mode)
            .next()
            .is_some()
    }

    pub fn is_available(&self, session: SessionId, mode: LockMode) -> bool {
        let is_delayed_by = |waiter: &Waiter| {
            waiter.session != session
                && waiter.mode.conflicts_with(mode)
                && self.delays_later_requests(waiter)
        };
        !self.has_conflicting_holder(session, mode)
            && (self.waiters.is_empty()
                || self.can_bypass_queue(session, mode)
                || !self.waiters.iter().any(is_delayed_by))
    }

    pub fn can_bypass_queue(&self, session: SessionId, mode: LockMode) -> bool {
        mode == LockMode::DuplicateCheck || self.find_holder(session).is_some()
    }

    pub fn iter_awaited_holders(&self, waiter: &Waiter) -> impl Iterator<Item = &Holder> {
        (self.iter_conflicting_holders(waiter.session, waiter.mode))
            .filter(|it| !waiter.overtakes(it))
    }

    /// Returns whether another session waits for a mode that conflicts with those of `session`.
    pub fn has_waiter_for(&self, session: SessionId) -> bool {
        self.find_holder(session).is_some_and(|holder| {
            let modes = holder.get_all_modes();
            (self.waiters.iter()).any(|it| modes.conflicts_with(it.mode) && it.session != session)
        })
    }

    fn delays_later_requests(&self, waiter: &Waiter) -> bool {
        (self.iter_awaited_holders(waiter)).all(|holder| !waiter.has_met(holder))
    }

    /// Returns false if `session` had that mode and kind already.
    pub fn add_mode(&mut self, session: SessionId, mode: LockMode, kind: LockKind) -> bool {
        let index = self.search_holders(session).unwrap_or_else(|index| {
            let holder = Holder {
                session,
                modes: Default::default(),
                grant_number: self.grant_count,
            };
            if self.holders.is_empty() {
                self.possible_modes = ModeSet::default();
            }
            self.holders.insert(index, holder);
            self.grant_count += 1;
            self.is_stalled = false;
            index
        });
        self.possible_modes = self.possible_modes | mode.into();
        let modes = &mut self.holders[index].modes[kind as usize];
        !std::mem::replace(modes, *modes | mode.into()).contains(mode)
    }

    /// Removes `mode`, or else every mode, from those that `session` holds with `kind`.
    pub fn remove_mode(&mut self, session: SessionId, mode: Option<LockMode>, kind: LockKind) {
        let Ok(index) = self.search_holders(session) else {
            return;
        };
        let holder = &mut self.holders[index];
        match mode {
            Some(mode) => holder.modes[kind as usize].remove(mode),
            None => holder.modes[kind as usize] = ModeSet::default(),
        }
        if holder.get_all_modes().is_empty() {
            self.holders.remove(index);
        }
        if mode == Some(LockMode::Exclusive) {
            self.possible_modes =
                (self.holders.iter()).fold(ModeSet::default(), |all, it| all | it.get_all_modes());
        }
    }

    /// Removes the optional and predicted modes of `session`.
    pub fn revoke_optional_modes(&mut self, session: SessionId) {
        self.remove_mode(session, None, LockKind::Optional);
        self.remove_mode(session, None, LockKind::Predicted);
    }

    /// Grants the lock to each waiter that can have it. `report_grant` gets each of those, and whether
    /// it holds a new mode.
    pub fn grant_to_waiters(
        &mut self,
        target: &LockTarget,
        mut report_grant: impl FnMut(&Waiter, bool),
    ) {
        let (mut index, mut awaited_modes, mut shared_modes) =
            (0, ModeSet::default(), ModeSet::default());
        // The holder that delays one waiter usually delays the next, which spares a search among the others.
        let mut blocker: Option<Holder> = None;
        while let Some(waiter) = self.waiters.get(index) {
            let is_next = waiter.bypasses_queue
                || shared_modes.contains(waiter.mode)
                || !awaited_modes.conflicts_with(waiter.mode);
            if !is_next && awaited_modes.contains(waiter.mode) {
                index += 1;
                continue;
            }
            blocker = blocker
                .filter(|it| it.session != waiter.session && waiter.waits_for(it))
                .or_else(|| self.iter_awaited_holders(waiter).next().cloned());
            if !is_next || blocker.is_some() {
                if !awaited_modes.contains(waiter.mode)
                    && blocker.as_ref().is_none_or(|it| !waiter.has_met(it))
                    && self.delays_later_requests(waiter)
                {
                    awaited_modes = awaited_modes | waiter.mode.into();
                }
                index += 1;
            } else if let Some(waiter) = self.waiters.remove(index) {
                let is_new =
                    !waiter.is_instant && self.add_mode(waiter.session, waiter.mode, waiter.kind);
                report_grant(&waiter, is_new);
                if waiter.can_join_group {
                    self.group_autocommit_waiters(index);
                }
                if matches!(target, LockTarget::Key(..)) {
                    shared_modes = shared_modes | waiter.mode.into();
                }
            }
        }
    }

    /// Moves those after `index` there. They start no further group, so later arrivals starve nobody.
    fn group_autocommit_waiters(&mut self, index: usize) {
        let waiters = &mut self.waiters.make_contiguous()[index..];
        waiters.sort_by_key(|waiter| !waiter.can_join_group);
        waiters
            .iter_mut()
            .for_each(|waiter| waiter.can_join_group = false);
    }

    /// Moves the waiter forward. At most one goes directly before each other waiter, so promotions at
    /// most double the number of grants that a waiter waits for.
    pub fn promote_waiter(&mut self, session: SessionId) {
        if let Some(index) = self.find_waiter_index(session)
            && let Some(new_index) = self
                .waiters
                .range(..index)
                .position(|it| !it.is_position_fixed)
            && let Some(mut waiter) = self.waiters.remove(index)
        {
            waiter.is_position_fixed = true;
            self.waiters[new_index].is_position_fixed = true;
            self.waiters.insert(new_index, waiter);
        }
    }
}
