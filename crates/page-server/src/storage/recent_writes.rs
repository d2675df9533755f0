//! Detects a rollback of the object store, after which even its `owner` is the same file.
//!
//! A rollback that loses any write also loses every later one. So it is enough to look for the
//! writes that no later one follows. Damage to one database can look the same, so a loss only ends
//! this storage: the [verifier](crate::verifier) of its successor decides.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::future::{try_join, try_join_all};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tenure_protocol::messages::page_server::StoreWrite;
use tenure_protocol::{DatabaseId, NodeId, Revision};
use tokio::time::timeout;

use super::{ObjectId, PartId, Storage};
use crate::StorageError;
use crate::index::IndexVersion;

const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(10);
const JOIN_MARKER_TIMEOUT: Duration = Duration::from_secs(3);
const LATENCY_FACTOR: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct RecentWrites {
    unchecked: Mutex<Vec<Entry>>,
    /// Held during a check, whose result the callers that wait for it share.
    checked: tokio::sync::Mutex<CheckedWrites>,
    /// The last index or tombstone of this storage that has passed a check.
    last_write: Mutex<Option<StoreWrite>>,
    /// The newest index of each database that this storage has tried to write.
    attempted_versions: Mutex<FxHashMap<DatabaseId, IndexVersion>>,
    has_lost_write: AtomicBool,
}

#[derive(Debug, Default)]
struct CheckedWrites {
    entries: Vec<Entry>,
    /// The start of the last successful check.
    checked_at: Option<Instant>,
}

#[derive(Clone, Debug)]
struct Entry {
    write: StoreWrite,
    origin: Origin,
    recorded_at: Instant,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Origin {
    Local {
        started_at: Option<Instant>,
    },
    Peer(NodeId),
    /// The store had it when it was verified, so it can supersede a peer's write.
    Verified,
}

impl Entry {
    /// Returns whether each state of the store that has `self` has had `other`.
    fn is_after(&self, other: &Self) -> bool {
        match self.origin {
            Origin::Local { started_at } => started_at > Some(other.recorded_at),
            Origin::Peer(_) => self.origin == other.origin && self.recorded_at > other.recorded_at,
            Origin::Verified => false,
        }
    }
}

impl Storage {
    pub(super) fn record_index_attempt(&self, database: DatabaseId, version: IndexVersion) {
        (self.recent_writes.attempted_versions.lock()).insert(database, version);
    }

    /// `write` has completed. `started_at` is `None` if an earlier attempt made it.
    pub(super) fn record_write(&self, write: StoreWrite, started_at: Option<Instant>) {
        self.recent_writes.unchecked.lock().push(Entry {
            write,
            origin: Origin::Local { started_at },
            recorded_at: Instant::now(),
        });
    }

    pub fn record_verified_write(&self, write: StoreWrite) {
        self.recent_writes.unchecked.lock().push(Entry {
            write,
            origin: Origin::Verified,
            recorded_at: Instant::now(),
        });
    }

    /// Writes an empty object, which follows even the writes that no running node remembers.
    pub async fn write_join_marker(&self) -> Result<StoreWrite, StorageError> {
        let nonce = rand::random();
        let path = get_join_marker_path(nonce);
        let put = self.client.object_store.put(&path, Default::default());
        (timeout(JOIN_MARKER_TIMEOUT, put).await).map_err(|_| StorageError::Timeout)??;
        Ok(StoreWrite::JoinMarker(nonce))
    }

    pub fn record_peer_write(&self, peer: NodeId, write: StoreWrite) {
        let (origin, mut entries) = (Origin::Peer(peer), self.recent_writes.unchecked.lock());
        entries.retain(|entry| entry.origin != origin);
        entries.push(Entry {
            write,
            origin,
            recorded_at: Instant::now(),
        });
    }

    /// Records `write`, and fails unless the store has it and all earlier ones.
    pub(super) async fn confirm_write(
        &self,
        write: StoreWrite,
        started_at: Option<Instant>,
    ) -> Result<(), StorageError> {
        self.record_write(write, started_at);
        self.check_recent_writes().await?;
        *self.recent_writes.last_write.lock() = Some(write);
        Ok(())
    }

    pub fn get_last_write(&self) -> Option<StoreWrite> {
        *self.recent_writes.last_write.lock()
    }

    pub fn has_lost_write(&self) -> bool {
        self.recent_writes.has_lost_write.load(Ordering::SeqCst)
    }

    /// Fails, now and in all later calls, if the store has lost a write that was recorded before this call.
    pub async fn check_recent_writes(&self) -> Result<(), StorageError> {
        let (writes, called_at) = (&self.recent_writes, Instant::now());
        let mut checked = writes.checked.lock().await;
        if self.has_lost_write() {
            self.ownership.report_mismatch();
            return Err(StorageError::Replaced);
        } else if checked.checked_at > Some(called_at) {
            return Ok(());
        }
        let (started_at, unchecked) = (Instant::now(), writes.unchecked.lock().clone());
        let local_entries = unchecked
            .iter()
            .filter(|it| matches!(it.origin, Origin::Local { .. }));
        let new_writes = Vec::from_iter(local_entries.map(|entry| entry.write));
        let mut entries = [checked.entries.as_slice(), &unchecked].concat();
        let searches = Vec::from_iter(
            entries
                .iter()
                .map(|it| self.find_write(it.write, &new_writes)),
        );
        let results = try_join_all(searches).await?;
        for (entry, result) in entries.iter_mut().zip(results) {
            let Some(write) = result else {
                tracing::error!(write = ?entry.write, "the object store has lost a write");
                self.is_rollback_suspected.store(true, Ordering::SeqCst);
                writes.has_lost_write.store(true, Ordering::SeqCst);
                self.ownership.report_mismatch();
                return Err(StorageError::Replaced);
            };
            entry.write = write;
        }
        let is_latest = |entry: &&Entry| !entries.iter().any(|other| other.is_after(entry));
        checked.entries = entries.iter().filter(is_latest).cloned().collect();
        checked.checked_at = Some(started_at);
        (writes.unchecked.lock()).retain(|entry| entry.recorded_at >= started_at);
        Ok(())
    }

    /// Returns `write` or the one that has superseded it, or `None` if it is lost. `new_writes` may
    /// follow a rollback, and so supersede nothing.
    pub async fn find_write(
        &self,
        write: StoreWrite,
        new_writes: &[StoreWrite],
    ) -> Result<Option<StoreWrite>, StorageError> {
        let search = |duration| self.search_for_write(write, new_writes, duration);
        match search(SEARCH_TIMEOUT).await {
            Ok(Some(found)) => return Ok(Some(found)),
            // While no listing works, the write is neither found nor lost, and the caller fails.
            Ok(None) => drop(self.measure_listing_latency().await?),
            Err(_) => {}
        }
        let started_at = Instant::now();
        self.ownership.check_owner().await?;
        match search(SEARCH_TIMEOUT + started_at.elapsed() * LATENCY_FACTOR).await {
            Ok(found) => Ok(found),
            // An error or a hang for one database's objects must not stop the uploads of the others.
            _ => Ok(Some(write)),
        }
    }

    /// Fails unless a listing and a read that concern no database succeed.
    pub async fn measure_listing_latency(&self) -> Result<Duration, StorageError> {
        let started_at = Instant::now();
        let requests = try_join(
            self.ownership.find_newest_claim(),
            self.ownership.check_owner(),
        );
        (timeout(SUCCESSOR_TIMEOUT, requests).await).map_err(|_| StorageError::Timeout)??;
        Ok(started_at.elapsed())
    }

    async fn search_for_write(
        &self,
        write: StoreWrite,
        new_writes: &[StoreWrite],
        head_timeout: Duration,
    ) -> Result<Option<StoreWrite>, StorageError> {
        let (database, path, superseded_version) = match write {
            StoreWrite::Tombstone(database) => {
                return timeout(head_timeout, self.find_tombstone(database))
                    .await
                    .map_err(|_| StorageError::Cancelled)?;
            }
            StoreWrite::JoinMarker(nonce) => {
                let result = timeout(
                    head_timeout,
                    self.client.has_object(&get_join_marker_path(nonce)),
                )
                .await;
                let is_found = result.map_err(|_| StorageError::Cancelled)??;
                return Ok(is_found.then_some(write));
            }
            StoreWrite::Index { database, version } => {
                let version = build_version(version);
                (database, version.get_path(database), version)
            }
            StoreWrite::Layer {
                database,
                version,
                nonce,
            } => {
                let object = ObjectId {
                    owner: database,
                    version: build_version(version),
                    nonce,
                };
                // Only another process takes a layer that awaits its index for an orphan.
                let versions = self.recent_writes.attempted_versions.lock();
                let attempted_version = versions.get(&database).copied().unwrap_or_default();
                let previous_version = build_version((version.0, version.1.saturating_sub(1)));
                let path = PartId { object, index: 0 }.get_path();
                (database, path, attempted_version.max(previous_version))
            }
        };
        self.client.usage.lock().read_count += 1;
        let result = timeout(head_timeout, self.client.has_object(&path)).await;
        if result.map_err(|_| StorageError::Cancelled)?? {
            return Ok(Some(write));
        }
        // The object is missing, so a failure from here on leaves the decision to the verifier.
        let search = self.find_successor(database, superseded_version, new_writes);
        let result = timeout(SUCCESSOR_TIMEOUT, search).await;
        Ok(result.ok().and_then(Result::ok).flatten())
    }

    async fn find_successor(
        &self,
        database: DatabaseId,
        superseded_version: IndexVersion,
        new_writes: &[StoreWrite],
    ) -> Result<Option<StoreWrite>, StorageError> {
        let versions = self.list_indexes(database).await?.into_iter();
        let mut newer_indexes = (versions.filter(|version| *version > superseded_version))
            .map(|version| describe_index_write(database, version));
        match newer_indexes.find(|index| !new_writes.contains(index)) {
            Some(index) => Ok(Some(index)),
            None => self.find_tombstone(database).await,
        }
    }

    async fn find_tombstone(&self, id: DatabaseId) -> Result<Option<StoreWrite>, StorageError> {
        Ok((self.has_tombstone(id).await?).then_some(StoreWrite::Tombstone(id)))
    }
}

pub(super) fn describe_index_write(database: DatabaseId, version: IndexVersion) -> StoreWrite {
    let version = (version.generation, version.sequence);
    StoreWrite::Index { database, version }
}

pub(super) fn get_join_marker_path(nonce: u64) -> Path {
    format!("joins/{nonce:016x}").into()
}

fn build_version((generation, sequence): (Revision, u64)) -> IndexVersion {
    IndexVersion {
        generation,
        sequence,
    }
}
