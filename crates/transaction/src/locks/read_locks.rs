//! Locks on what a serializable transaction has read. They delay the writes that would fail its validation.

use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;

use super::owner::Acquisition;
use super::{LockKind, LockMode, LockPosition, LockRequest, LockTable, LockTarget};
use crate::read_set::MAX_COLLISION_COUNT;
use crate::{KeyRange, Read, ReadSet, RowWrite};

/// A transaction with more locks locks the whole trees that it reads.
const MAX_LOCK_COUNT: usize = 20_000;
/// For each transaction.
const MAX_DELAYED_WRITE_COUNT: usize = 16;

/// Lets the writes of `session` ignore the read locks of `holder`, or its reads the delayed writes. It
/// lasts until the transaction of either ends.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Exemption {
    pub session: SessionId,
    pub holder: SessionId,
    pub is_write: bool,
}

impl LockTable {
    /// Returns whether `read` covers only one key, of which a required lock of `session` excludes all writes.
    pub fn has_locked_key(&self, session: SessionId, read: &Read) -> bool {
        read.range.get_prefix().is_some_and(|key| {
            let target = LockTarget::Key(read.tree, key.clone());
            self.excludes_mode(session, &target, LockMode::Write)
        })
    }

    /// `kind` is `Optional` or `Predicted`. It never waits.
    pub fn lock_read(&mut self, session: SessionId, read: &Read, kind: LockKind) {
        if self.has_locked_key(session, read) {
            return;
        }
        let lock_count = self.count_locks_of(session);
        let read = match lock_count < MAX_LOCK_COUNT
            && lock_count.min(self.read_locks.count_collisions(read)) < MAX_COLLISION_COUNT
        {
            true => read.clone(),
            false => Read::new(read.tree, KeyRange::all()),
        };
        if self.read_locks.insert(read.clone(), (session, kind)) {
            self.record_acquisition(session, Acquisition::Read(read.into(), kind));
        }
    }

    pub fn iter_read_locks_after(
        &self,
        session: SessionId,
        position: LockPosition,
    ) -> impl Iterator<Item = &Read> {
        let acquisitions =
            (self.owners.get(&session)).and_then(|it| it.acquisitions.get(position.0..));
        (acquisitions.into_iter().flatten()).filter_map(|acquisition| match acquisition {
            Acquisition::Read(read, _) => Some(&**read),
            Acquisition::Lock(..) => None,
        })
    }

    /// Returns another session whose read lock covers `write`.
    pub fn find_reader(&self, session: SessionId, write: &RowWrite) -> Option<SessionId> {
        let is_relevant = |(holder, _)| holder != session && !self.is_exempt(session, holder, true);
        self.read_locks
            .find_affected(write, is_relevant)
            .map(|(holder, _)| holder)
    }

    /// Returns what `session` should wait for before it buffers or commits `write`.
    pub fn delay_write(&mut self, session: SessionId, write: &RowWrite) -> Option<LockRequest> {
        let reader = self.find_reader(session, write)?;
        if self.count_locks_of(session) > 0 {
            let writes = self.delayed_writes.entry(session).or_default();
            if writes.len() < MAX_DELAYED_WRITE_COUNT && !writes.contains(write) {
                writes.push(write.clone());
            }
        }
        Some(LockRequest::new(
            LockTarget::Release(reader),
            LockMode::Write,
            LockKind::Optional,
        ))
    }

    /// Returns what `session` should wait for before it locks `reads` with `kind`.
    pub fn find_delayed_write(
        &self,
        session: SessionId,
        reads: &ReadSet,
        kind: LockKind,
    ) -> Option<LockRequest> {
        let (writer, _) = self.delayed_writes.iter().find(|(writer, writes)| {
            **writer != session
                && !self.is_exempt(session, **writer, false)
                && writes.iter().any(|it| reads.is_affected_by(it))
        })?;
        Some(LockRequest::new(
            LockTarget::Release(*writer),
            LockMode::Share,
            kind,
        ))
    }

    pub(super) fn is_exempt(&self, session: SessionId, holder: SessionId, is_write: bool) -> bool {
        self.exemptions.contains(&Exemption {
            session,
            holder,
            is_write,
        })
    }

    /// Follows the last wait of the commit of `holder`, after which waiting for it cannot cause a deadlock.
    pub fn remove_exemptions_from(&mut self, holder: SessionId) {
        self.exemptions.retain(|it| it.holder != holder);
    }

    /// Returns whether a deadlock has let another session ignore the read locks of `session`.
    pub fn was_deadlocked(&self, session: SessionId) -> bool {
        self.owners
            .get(&session)
            .is_some_and(|owner| owner.was_deadlocked)
    }
}
