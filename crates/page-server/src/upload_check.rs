//! Compares the indexes in the object store with the LSNs that were sealed or trimmed.
//!
//! A damaged database shows nothing about the store's age, and must not keep every page server out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tenure_protocol::messages::page_server::{StoreWrite, StoredDatabase};
use tenure_protocol::{DatabaseId, Lsn, Revision};
use tokio::time::{sleep, timeout};

use crate::StorageError;
use crate::error::OwnershipError;
use crate::storage::Storage;

/// If requests fail for more databases, the fault is the store's.
const MAX_FAILED_DATABASE_COUNT: usize = 16;
/// The last requests of a batch fail if none of them completes within this time.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The number of consecutive requests that the check of one database can take.
const MAX_REQUEST_COUNT: u32 = 4;

type Failures = BTreeMap<DatabaseId, StorageError>;

pub struct UploadCheck<'a> {
    storage: &'a Storage,
    checked_ids: BTreeSet<DatabaseId>,
    unreadable_id: Option<DatabaseId>,
    failures: Failures,
    index_versions: BTreeMap<DatabaseId, (Revision, u64)>,
    newest_generation: Revision,
}

impl<'a> UploadCheck<'a> {
    pub fn new(storage: &'a Storage) -> Self {
        Self {
            storage,
            checked_ids: BTreeSet::new(),
            unreadable_id: None,
            failures: Failures::new(),
            index_versions: BTreeMap::new(),
            newest_generation: Revision::ZERO,
        }
    }

    /// An index is written after the revision that issued its generation. So a snapshot of the store
    /// that has the index also has every upload that was complete at that revision.
    pub fn get_newest_generation(&self) -> Revision {
        self.newest_generation
    }

    /// Returns a database that has an index, which may be outdated but cannot be read.
    pub fn find_unreadable_database(&self) -> Option<DatabaseId> {
        self.unreadable_id.or(self.failures.keys().next().copied())
    }

    pub fn list_indexes(&self) -> Vec<StoreWrite> {
        (self.index_versions.iter())
            .map(|(&database, &version)| StoreWrite::Index { database, version })
            .collect()
    }

    /// Fails unless the store has each database of `uploads` through its LSN, or that one is damaged.
    pub async fn check_uploads(
        &mut self,
        uploads: &[(DatabaseId, Lsn)],
    ) -> Result<(), OwnershipError> {
        let mut uploads = uploads.to_vec();
        uploads.retain(|(id, lsn)| *lsn > Lsn::ZERO && !self.failures.contains_key(id));
        let failures = self.run_attempt(&uploads, PROGRESS_TIMEOUT).await?;
        if failures.is_empty() {
            return Ok(());
        }
        uploads.retain(|(id, _)| failures.contains_key(id));
        sleep(RETRY_DELAY).await;
        // A failure is the database's only if other requests succeed before and after it.
        let latency = self.storage.measure_listing_latency().await?;
        let progress_timeout = PROGRESS_TIMEOUT + latency * MAX_REQUEST_COUNT;
        let failures = self.run_attempt(&uploads, progress_timeout).await?;
        self.storage.measure_listing_latency().await?;
        self.failures.extend(failures);
        self.check_failure_count(MAX_FAILED_DATABASE_COUNT)
    }

    /// Fails if most databases could not be checked.
    pub fn finish_check(mut self) -> Result<(), OwnershipError> {
        self.check_failure_count(self.checked_ids.len())?;
        for (database, error) in self.failures {
            tracing::warn!(%database, %error, "the check of the object store omits a database");
        }
        Ok(())
    }

    fn check_failure_count(&mut self, max_count: usize) -> Result<(), OwnershipError> {
        if self.failures.len() > max_count
            && let Some((_, error)) = self.failures.pop_first()
        {
            return Err(error.into());
        }
        Ok(())
    }

    async fn run_attempt(
        &mut self,
        uploads: &[(DatabaseId, Lsn)],
        progress_timeout: Duration,
    ) -> Result<Failures, OwnershipError> {
        let (storage, mut checks) = (self.storage, FuturesUnordered::new());
        let mut failures = Failures::new();
        for &(id, lsn) in uploads {
            checks.push(async move { (id, check_upload(storage, id, lsn).await) });
            failures.insert(id, StorageError::Timeout);
        }
        loop {
            let (id, result) = match timeout(progress_timeout, checks.next()).await {
                Ok(Some(check)) => check,
                Err(_) if checks.len() > MAX_FAILED_DATABASE_COUNT => continue,
                Ok(None) | Err(_) => return Ok(failures),
            };
            match result {
                Ok(stored) => {
                    failures.remove(&id);
                    self.checked_ids.insert(id);
                    match stored {
                        StoredDatabase::Indexed(index) => {
                            self.index_versions.insert(id, index.version);
                            self.newest_generation = self.newest_generation.max(index.version.0);
                        }
                        StoredDatabase::Unreadable(_) => self.unreadable_id = Some(id),
                        StoredDatabase::NoIndex => {}
                    }
                }
                Err(OwnershipError::Storage(
                    error @ (StorageError::ObjectStore(_) | StorageError::Directory(_)),
                )) => drop(failures.insert(id, error)),
                Err(error) => return Err(error),
            }
        }
    }
}

/// Fails unless an index reaches `lsn`, or the database is damaged.
async fn check_upload(
    storage: &Storage,
    database: DatabaseId,
    lsn: Lsn,
) -> Result<StoredDatabase, OwnershipError> {
    match storage.describe_database(database).await? {
        StoredDatabase::Indexed(index) if index.end_lsn < lsn => {
            Err(OwnershipError::OutdatedCopy { database, lsn })
        }
        StoredDatabase::NoIndex if !storage.has_ever_stored(database).await? => {
            Err(OwnershipError::MissingDatabase(database))
        }
        stored => Ok(stored),
    }
}
