//! The final part as a build of cluster version 4 encodes it, for a handoff in a rolling upgrade.
//!
//! That build moves a transaction as a log of statements, which this one can neither run nor write. So such
//! a handoff waits until no transaction is open, and carries only advisory locks and the ids in use. The
//! fields that are tuples here are skipped when read, and empty when written.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tenure_pages::{LastWrittenLsns, Version};
use tenure_protocol::statement::StateId;
use tenure_protocol::{ClusterVersion, Lsn, SessionId};

use super::parts::{AheadPart, encode_with_version, split_version};
use crate::Database;
use crate::interface::{EngineError, create_transfer_error};
use crate::locks::{AdvisoryKey, AdvisoryLock, AdvisoryLocks, LockMode, ReleaseHistory};
use crate::sequences::Counters;
use crate::state::SessionSlot;

const RELEASED_VERSION: ClusterVersion = ClusterVersion(4);

/// What the builds of an old writer and its candidate have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferFormat {
    /// No transaction can move.
    Released,
    /// Like `Current`, but the builds may give a query's rows in different orders.
    OtherRelease,
    Current,
}

impl TransferFormat {
    /// `newest_version` is the newest that both builds support, whichever the cluster has committed.
    pub fn for_peer(newest_version: ClusterVersion) -> Self {
        match newest_version >= ClusterVersion::FIRST_WITH_WRITE_BUFFERS {
            true if newest_version < ClusterVersion::NEWEST => Self::OtherRelease,
            true => Self::Current,
            false => Self::Released,
        }
    }
}

type Map<K, V> = Vec<(K, V)>;
/// The hash of a table's name.
type TableKey = u64;
type Assignments = Map<TableKey, Option<SessionId>>;
type StoredFloors = (
    SessionId,
    u64,
    Map<TableKey, i64>,
    Assignments,
    Vec<TableKey>,
    Vec<(TableKey, TableKey, i64)>,
);
type RowidSequence = (Lsn, i64, Option<SessionId>, i64, Map<(i64, SessionId), i64>);
type Predictions = (Map<u64, u32>, Map<u64, u32>, Map<SessionId, bool>, bool);
type AdvisoryReleases = (Map<AdvisoryKey, (SessionId, Lsn, Lsn)>, Lsn);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct FinalPart {
    header: Header,
    advisory_locks: Map<SessionId, SessionLocks>,
    tickets: (u64, Map<SessionId, (u64, Duration)>),
    rowid_sequences: Map<TableKey, RowidSequence>,
    predictions: Predictions,
    advisory_releases: Option<AdvisoryReleases>,
    id_floors: IdFloors,
    suspended_waits: (Vec<SessionId>, Vec<SessionId>),
    rolled_back_temp_ids: Map<SessionId, (IdFloors, i64)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Header {
    remainder: Option<AheadPart>,
    head: Version,
    recent_writes: Option<LastWrittenLsns>,
    /// The transactions would follow.
    transaction_count: usize,
}

#[derive(Serialize, Deserialize)]
struct SessionLocks {
    id: Option<StateId>,
    locks: Vec<SessionLock>,
}

#[derive(Serialize, Deserialize)]
struct SessionLock {
    key: AdvisoryKey,
    is_exclusive: bool,
    scope: LockScope,
    acquisition_count: u64,
}

/// The other scopes need a transaction.
#[derive(Serialize, Deserialize)]
enum LockScope {
    Session,
}

#[derive(Default, Serialize, Deserialize)]
struct IdFloors {
    /// The largest id that a client may have seen without a commit.
    active: Map<TableKey, i64>,
    assignments: Assignments,
    stored: Vec<StoredFloors>,
}

impl IdFloors {
    /// `session` is the owner of temp `counters`.
    fn from_counters(counters: &Counters, session: Option<SessionId>) -> Self {
        let assigned_floors = counters.export_assigned_floors();
        Self {
            active: counters.export_floors().collect(),
            assignments: assigned_floors.map(|key| (key, session)).collect(),
            stored: Vec::new(),
        }
    }

    fn install_in(self, counters: &mut Counters) {
        counters.import_floors(self.active, self.assignments.into_iter().map(|it| it.0));
    }
}

impl Database {
    /// Returns the sessions that postpone a handoff in [`TransferFormat::Released`].
    pub fn list_open_transactions(&self) -> Vec<SessionId> {
        let sessions = self.shared.sessions.borrow();
        let open = sessions
            .iter()
            .filter(|(_, slot)| slot.get_transfer_readiness().transaction.is_some());
        open.map(|(session, _)| *session).collect()
    }

    /// The database must be frozen. Fails if a transaction is open.
    pub fn export_released_part(&self) -> Result<Bytes, EngineError> {
        check_no_transaction(self.list_open_transactions().len())?;
        let mut part = FinalPart::default();
        part.header.head = self.shared.store.get_head();
        let sequences = self.shared.get_sequences().export_state();
        part.id_floors = IdFloors::from_counters(&sequences.counters, None);
        for (session, counters) in sequences.iter_temp_counters() {
            let floors = IdFloors::from_counters(counters, Some(*session));
            // With this count of generated ids, the importer takes no floor for an explicit id.
            (part.rolled_back_temp_ids)
                .extend((!floors.active.is_empty()).then_some((*session, (floors, i64::MAX))));
        }
        for (session, slot) in self.shared.sessions.borrow().iter() {
            if let SessionSlot::Idle(state) = slot
                && let AdvisoryLocks {
                    id: id @ Some(_),
                    entries,
                } = &state.advisory_locks
            {
                let locks = entries.iter().map(|(lock, count)| SessionLock {
                    key: lock.key,
                    is_exclusive: lock.mode == LockMode::Exclusive,
                    scope: LockScope::Session,
                    acquisition_count: *count,
                });
                part.advisory_locks.push((
                    *session,
                    SessionLocks {
                        id: *id,
                        locks: locks.collect(),
                    },
                ));
            }
        }
        Ok(encode_with_version(RELEASED_VERSION, &part))
    }

    /// Like [`Self::install_transactions`]. Fails if the part has a transaction.
    pub fn install_released_part(&self, bytes: &[u8]) -> Result<(), EngineError> {
        let (RELEASED_VERSION, bytes) = split_version(bytes)? else {
            return Err(create_transfer_error(format!(
                "the final part is not of version {RELEASED_VERSION}"
            )));
        };
        let (header, _): (Header, _) =
            postcard::take_from_bytes(bytes).map_err(create_transfer_error)?;
        check_no_transaction(header.transaction_count)?;
        self.check_final_head(header.head)?;
        let part: FinalPart = postcard::from_bytes_exact(bytes).map_err(create_transfer_error)?;
        (part.id_floors).install_in(&mut self.shared.get_sequences().counters);
        for (session, (floors, _)) in part.rolled_back_temp_ids {
            floors.install_in(self.shared.get_sequences().get_temp_counters(session));
        }
        let releases = ReleaseHistory::start_at(header.head.content_lsn);
        self.shared.get_locks().advisory_releases.replace(releases);
        let convert_locks = |(session, SessionLocks { id, locks })| {
            let entries = locks.into_iter().map(|lock| {
                let mode = if lock.is_exclusive {
                    LockMode::Exclusive
                } else {
                    LockMode::Share
                };
                (
                    AdvisoryLock {
                        key: lock.key,
                        mode,
                    },
                    lock.acquisition_count,
                )
            });
            (
                session,
                AdvisoryLocks {
                    id,
                    entries: entries.collect(),
                },
            )
        };
        self.finish_import(part.advisory_locks.into_iter().map(convert_locks).collect())
    }
}

fn check_no_transaction(transaction_count: usize) -> Result<(), EngineError> {
    match transaction_count {
        0 => Ok(()),
        _ => Err(EngineError::IncompatibleTransactions(transaction_count)),
    }
}
