//! Reads, creates and replaces the object that names the store's owner.
//!
//! A restore replaces the owner with one of a new epoch, which it first claims by creating the
//! object `epochs/<number>`. So restoring one backup twice never yields the same epoch. Of
//! two concurrent restores, the later claim wins. A late write of the loser [fails](swap),
//! except on an S3 server without `If-Match`. There the winner's page servers undo it.

mod locations;
mod probes;
mod restore_requests;
mod swap;

use std::sync::Arc;

use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt, PutMode};
use tenure_protocol::{CatalogId, Epoch, StoreOwner};
use tokio::sync::Notify;

use crate::StorageError;
use crate::store_client::StoreClient;
pub use locations::LocationStatus;
pub use probes::get_probe_path;
pub use restore_requests::RESTORE_POLL_INTERVAL;

const CLAIM_PREFIX: &str = "epochs";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnerObject {
    pub owner: StoreOwner,
    /// A copy of the store has the same `owner`, but another inode or modification time.
    metadata: ObjectMeta,
}

#[derive(Clone, Debug)]
pub struct Ownership {
    client: StoreClient,
    /// The value of `--object-store`.
    location: Arc<str>,
    /// The owner that the store must have, or `None` for any.
    owner: Option<OwnerObject>,
    owner_mismatch: Arc<Notify>,
}

impl Ownership {
    pub fn new(client: StoreClient, location: &str) -> Self {
        Self {
            client,
            location: location.into(),
            owner: None,
            owner_mismatch: Arc::default(),
        }
    }

    pub fn with_owner(&self, owner: OwnerObject) -> Self {
        Self {
            owner: Some(owner),
            ..self.clone()
        }
    }

    pub fn get_expected_owner(&self) -> Option<StoreOwner> {
        self.owner.as_ref().map(|object| object.owner)
    }

    /// Makes the page server verify the store again.
    pub fn report_mismatch(&self) {
        self.owner_mismatch.notify_one();
    }

    /// Fails while a directory store is missing, where a listing would be empty and a write would
    /// create the directories anew.
    pub async fn check_root(&self) -> Result<(), StorageError> {
        match self.client.object_directory {
            Some(_) => self.check_owner().await,
            None => Ok(()),
        }
    }

    /// Like [`StoreClient::list_names`], but a missing directory store is an error.
    pub async fn list_names<T>(
        &self,
        prefix: String,
        parse: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<T>, StorageError> {
        self.check_root().await?;
        let names = self.client.list_names(prefix, parse).await?;
        self.check_root().await.map(|()| names)
    }

    pub async fn read_owner_object(&self) -> Result<Option<OwnerObject>, StorageError> {
        let response = match self
            .client
            .object_store
            .get(&StoreOwner::OBJECT_NAME.into())
            .await
        {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            result => result?,
        };
        let metadata = response.meta.clone();
        let owner = StoreOwner::parse(&String::from_utf8_lossy(&response.bytes().await?));
        let owner = owner.ok_or(StorageError::UnreadableOwner)?;
        Ok(Some(OwnerObject { owner, metadata }))
    }

    pub fn has_owner_object(&self, object: &OwnerObject) -> bool {
        self.owner.as_ref() == Some(object)
    }

    /// Returns once [`Self::check_owner`] has found another owner object or a write is lost, on any clone.
    pub async fn wait_for_owner_mismatch(&self) {
        self.owner_mismatch.notified().await;
    }

    /// Fails unless the store still has the expected owner, if any.
    ///
    /// A restore reads the store after it has replaced the owner. So it sees all that was written
    /// before a successful check, and relies on nothing that those writes made unnecessary.
    pub async fn check_owner(&self) -> Result<(), StorageError> {
        let Some(expected) = &self.owner else {
            return Ok(());
        };
        let actual = self.read_owner_object().await?;
        if actual.as_ref() == Some(expected) {
            return Ok(());
        }
        self.owner_mismatch.notify_one();
        compare_owners(actual, Some(expected.owner)).and(Err(StorageError::Replaced))
    }

    async fn require_owner(&self, expected: Option<StoreOwner>) -> Result<(), StorageError> {
        compare_owners(self.read_owner_object().await?, expected)
    }

    /// Does nothing if the store has an owner.
    pub async fn create_owner(&self, owner: StoreOwner) -> Result<(), StorageError> {
        match self.write_owner(owner, PutMode::Create).await {
            Err(StorageError::ObjectStore(object_store::Error::AlreadyExists { .. })) => Ok(()),
            result => result,
        }
    }

    /// Gives the store, whose owner must be `previous`, to the cluster of `above` in a new epoch.
    pub async fn replace_owner(
        &self,
        previous: Option<StoreOwner>,
        above: CatalogId,
    ) -> Result<StoreOwner, StorageError> {
        let previous_epoch = previous.map_or(Epoch::ZERO, |owner| owner.catalog.epoch);
        let epoch = self.find_newest_claim().await?;
        let epoch = epoch.max(previous_epoch).max(above.epoch).next();
        self.require_owner(previous).await?;
        self.claim_epoch(epoch).await?;
        let owner = StoreOwner {
            catalog: CatalogId { epoch, ..above },
            // Concurrent restores of a store without an owner must agree on its id.
            store_id: previous.map_or(above.cluster_id, |owner| owner.store_id),
        };
        let result = self.swap_owner(previous, owner).await;
        self.require_newest_claim(epoch).await?;
        result.map(|()| owner)
    }

    async fn require_newest_claim(&self, epoch: Epoch) -> Result<(), StorageError> {
        match self.find_newest_claim().await? {
            newest if newest > epoch => {
                self.owner_mismatch.notify_one();
                Err(StorageError::LaterClaim(newest))
            }
            _ => Ok(()),
        }
    }

    /// Gives the store back to `catalog`, if that has claimed it and `owner` is an earlier restore's.
    pub async fn repair_owner(
        &self,
        owner: StoreOwner,
        catalog: CatalogId,
    ) -> Result<(), StorageError> {
        if owner.catalog.cluster_id == catalog.cluster_id
            && (Epoch(1)..catalog.epoch).contains(&owner.catalog.epoch)
            && self
                .client
                .has_object(&get_claim_path(catalog.epoch))
                .await?
        {
            tracing::warn!("undoing the late write of the owner {}", owner.catalog);
            self.swap_owner(Some(owner), StoreOwner { catalog, ..owner })
                .await?;
        }
        Ok(())
    }

    pub async fn find_newest_claim(&self) -> Result<Epoch, StorageError> {
        let epochs = self.list_names(CLAIM_PREFIX.into(), |name| name.parse().ok().map(Epoch));
        Ok(epochs.await?.into_iter().max().unwrap_or_default())
    }

    /// The S3 client repeats a write whose response was lost, and then finds its own object.
    async fn claim_epoch(&self, epoch: Epoch) -> Result<(), StorageError> {
        let (path, nonce) = (get_claim_path(epoch), rand::random::<u64>().to_string());
        match self
            .client
            .put_with_reserve(&path, nonce.clone(), PutMode::Create)
            .await
        {
            Err(StorageError::ObjectStore(object_store::Error::AlreadyExists { .. })) => {
                let is_own = self.client.read_object(&path).await? == nonce;
                is_own.then_some(()).ok_or(StorageError::LaterClaim(epoch))
            }
            result => result,
        }
    }

    async fn write_owner(&self, owner: StoreOwner, mode: PutMode) -> Result<(), StorageError> {
        self.client
            .put_with_reserve(&StoreOwner::OBJECT_NAME.into(), format!("{owner}\n"), mode)
            .await
    }
}

fn compare_owners(
    actual: Option<OwnerObject>,
    expected: Option<StoreOwner>,
) -> Result<(), StorageError> {
    match actual.map(|object| object.owner) {
        owner if owner == expected => Ok(()),
        Some(owner) => Err(StorageError::OtherOwner(owner.catalog)),
        None => Err(StorageError::MissingOwner),
    }
}

fn get_claim_path(epoch: Epoch) -> Path {
    format!("{CLAIM_PREFIX}/{epoch}").into()
}
