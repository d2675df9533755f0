//! Copies a lock table to another writer, the long lists of acquisitions ahead of the rest.
//!
//! The importer repeats each session's acquisitions. Those of different sessions are from
//! different moments and may conflict, so its table is usable only after the final image.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tenure_protocol::SessionId;

use super::lock::Lock;
use super::owner::{Acquisition, Owner};
use super::read_locks::Exemption;
use super::{LockKind, LockMode, LockTable, LockTarget};
use crate::{LogSuffix, RowWrite};

#[derive(Default, Serialize, Deserialize)]
pub struct LockDelta(Vec<(SessionId, LogSuffix<Acquisition>)>);

#[derive(Serialize, Deserialize)]
pub struct LockTableImage {
    delta: LockDelta,
    /// Without their `acquisitions`.
    owners: Vec<(SessionId, Owner)>,
    /// The optional locks among the acquisitions that their sessions no longer hold.
    revoked_locks: Vec<(SessionId, LockTarget, LockMode)>,
    /// The locks that the acquisitions do not determine.
    locks: Vec<(LockTarget, Lock)>,
    delayed_writes: FxHashMap<SessionId, Vec<RowWrite>>,
    exemptions: Vec<Exemption>,
}

/// Tracks what one importer has been sent. It must get every result, in order.
#[derive(Default)]
pub struct LockExporter {
    sent_acquisitions: FxHashMap<SessionId, Vec<Acquisition>>,
}

impl LockDelta {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl LockExporter {
    /// Returns the releases, and about `remaining_size` bytes of the new acquisitions of each session
    /// that has at least `min_count` of them.
    pub fn export_delta(
        &mut self,
        table: &LockTable,
        min_count: usize,
        remaining_size: &mut usize,
    ) -> LockDelta {
        for (session, owner) in &table.owners {
            if owner.acquisitions.len() >= min_count {
                self.sent_acquisitions.entry(*session).or_default();
            }
        }
        let mut delta = LockDelta::default();
        self.sent_acquisitions.retain(|session, sent| {
            let log = table
                .owners
                .get(session)
                .map_or(&[][..], |it| &it.acquisitions);
            let index = (sent.iter().zip(log))
                .take_while(|(old, new)| old == new)
                .count();
            if index < sent.len() || *remaining_size > 0 && log.len() - index >= min_count {
                let suffix = LogSuffix::new(log, index, remaining_size, Acquisition::get_size);
                sent.splice(index.., suffix.entries.iter().cloned());
                delta.0.push((*session, suffix));
            }
            !sent.is_empty()
        });
        delta
    }

    pub fn export_image(&mut self, table: &LockTable) -> LockTableImage {
        let copy_owner = |owner: &Owner| Owner {
            acquisitions: Vec::new(),
            predictions: owner.predictions.clone(),
            wait: owner.wait.clone(),
            intentions: Default::default(),
            ..*owner
        };
        LockTableImage {
            delta: self.export_delta(table, 1, &mut { usize::MAX }),
            owners: (table.owners.iter())
                .map(|(id, owner)| (*id, copy_owner(owner)))
                .collect(),
            revoked_locks: table.list_revoked_locks(),
            locks: (table.locks.iter())
                .filter(|(target, lock)| {
                    matches!(target, LockTarget::Release(_))
                        || !lock.is_determined_by_acquisitions()
                })
                .map(|(target, lock)| (target.clone(), lock.clone()))
                .collect(),
            delayed_writes: table.delayed_writes.clone(),
            exemptions: table.exemptions.clone(),
        }
    }
}

impl Lock {
    fn is_determined_by_acquisitions(&self) -> bool {
        let other_kinds = [LockKind::Session, LockKind::Predicted];
        self.waiters.is_empty()
            && !self.is_stalled
            && (self.holders.iter()).all(|holder| {
                other_kinds
                    .iter()
                    .all(|kind| holder.get_modes(*kind).is_empty())
            })
    }
}

impl LockTable {
    /// The table must have only what earlier calls have added.
    pub fn import_delta(&mut self, delta: LockDelta) -> Result<(), String> {
        for (session, suffix) in delta.0 {
            let acquisitions = &mut self.owners.entry(session).or_default().acquisitions;
            suffix.check_continuity(acquisitions.len())?;
            let released = acquisitions.split_off(suffix.first_index);
            self.release_acquisitions(session, released);
            for acquisition in suffix.entries {
                self.repeat_acquisition(session, acquisition);
            }
        }
        Ok(())
    }

    /// Follows every [`Self::import_delta`].
    pub fn import_image(&mut self, image: LockTableImage) -> Result<(), String> {
        self.import_delta(image.delta)?;
        for (session, mut owner) in image.owners {
            let predictions = std::mem::take(&mut owner.predictions);
            owner.may_be_awaited = true;
            owner.acquisitions = self
                .owners
                .remove(&session)
                .unwrap_or_default()
                .acquisitions;
            self.owners.insert(session, owner);
            for acquisition in predictions {
                self.repeat_acquisition(session, acquisition);
            }
        }
        for (session, target, mode) in image.revoked_locks {
            self.update_lock(&target, |lock| {
                lock.remove_mode(session, Some(mode), LockKind::Optional)
            });
        }
        self.locks.extend(image.locks);
        self.delayed_writes = image.delayed_writes;
        self.exemptions = image.exemptions;
        self.check_consistency()
    }

    fn list_revoked_locks(&self) -> Vec<(SessionId, LockTarget, LockMode)> {
        let mut revoked_locks = Vec::new();
        for (&session, owner) in &self.owners {
            for acquisition in &owner.acquisitions {
                if let Acquisition::Lock(target, mode, LockKind::Optional) = acquisition
                    && !(self
                        .locks
                        .get(target)
                        .and_then(|lock| lock.find_holder(session)))
                    .is_some_and(|holder| holder.get_modes(LockKind::Optional).contains(*mode))
                {
                    revoked_locks.push((session, target.clone(), *mode));
                }
            }
        }
        revoked_locks
    }

    fn repeat_acquisition(&mut self, session: SessionId, acquisition: Acquisition) {
        match &acquisition {
            Acquisition::Read(read, kind) => {
                self.read_locks.insert((**read).clone(), (session, *kind));
            }
            Acquisition::Lock(
                target,
                mode,
                kind @ (LockKind::Transaction | LockKind::Optional),
            ) => {
                (self.locks.entry(target.clone()).or_default()).add_mode(session, *mode, *kind);
            }
            // The image has the whole lock.
            Acquisition::Lock(..) => {}
        }
        self.record_acquisition(session, acquisition);
    }
}
