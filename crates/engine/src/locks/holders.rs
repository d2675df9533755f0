//! The sessions that hold one lock. Every writing transaction holds the schema's, so no operation on
//! a single session scans them.

use std::ops::Range;

use tenure_protocol::SessionId;

use super::LockMode;

const LOCK_MODES: [LockMode; 3] = [LockMode::Shared, LockMode::Exclusive, LockMode::Write];

/// A session has one entry for each mode in which it holds the lock.
#[derive(Clone, Copy)]
pub(super) struct Holder {
    pub session: SessionId,
    pub mode: LockMode,
    pub is_predicted: bool,
    /// Counts the grants of this lock.
    pub grant_number: u64,
}

#[derive(Default)]
pub(super) struct Holders {
    /// Sorted by session.
    entries: Vec<Holder>,
    /// Indexed by mode.
    entry_counts: [usize; LOCK_MODES.len()],
}

impl Holders {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Holder> {
        self.entries.iter()
    }

    pub fn contains_session(&self, session: SessionId) -> bool {
        !self.find_entries(session).is_empty()
    }

    pub fn contains_mode(&self, mode: LockMode) -> bool {
        self.entry_counts[mode as usize] > 0
    }

    pub fn contains_entry(&self, session: SessionId, mode: LockMode) -> bool {
        (self.entries[self.find_entries(session)].iter()).any(|holder| holder.mode == mode)
    }

    pub fn is_predicted(&self, session: SessionId) -> bool {
        (self.entries[self.find_entries(session)].iter()).any(|holder| holder.is_predicted)
    }

    /// Returns whether a session other than `session` holds the lock in conflict with `mode`.
    pub fn has_conflict(&self, session: SessionId, mode: LockMode) -> bool {
        let is_held_by_other = |held: LockMode| {
            self.entry_counts[held as usize] > usize::from(self.contains_entry(session, held))
        };
        (LOCK_MODES.into_iter()).any(|held| {
            self.contains_mode(held) && held.conflicts_with(mode) && is_held_by_other(held)
        })
    }

    /// Returns the entry that makes a request for `mode` needless.
    pub fn find_covering_entry(
        &mut self,
        session: SessionId,
        mode: LockMode,
    ) -> Option<&mut Holder> {
        let covers = |held| held == mode || (held, mode) == (LockMode::Exclusive, LockMode::Shared);
        let range = self.find_entries(session);
        (self.entries[range].iter_mut()).find(|holder| covers(holder.mode))
    }

    pub fn add_entry(&mut self, holder: Holder) {
        self.entry_counts[holder.mode as usize] += 1;
        let index = self.find_entries(holder.session).end;
        self.entries.insert(index, holder);
    }

    pub fn remove_entries(&mut self, session: SessionId, is_removed: impl Fn(&Holder) -> bool) {
        for index in self.find_entries(session).rev() {
            if is_removed(&self.entries[index]) {
                self.entry_counts[self.entries.remove(index).mode as usize] -= 1;
            }
        }
    }

    fn find_entries(&self, session: SessionId) -> Range<usize> {
        let start = self.entries.partition_point(|it| it.session < session);
        let entries = (self.entries[start..].iter()).take_while(|it| it.session == session);
        start..start + entries.count()
    }
}
