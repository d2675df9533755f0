//! Reads, creates and replaces the object that names the store's owner.
//!
//! A restore replaces the owner with one of a new epoch, which it first claims by creating the
//! object `epochs/<number>`. So restoring one backup twice never yields the same epoch. Of
//! two concurrent restores, the later claim wins. A late write of the loser [fails](super::owner_swap),
//! except on an S3 server without `If-Match`. There the winner's page servers undo it.
//!
//! Two clusters may share nothing but the store. So a restore announces itself there, and the page
//! servers of a cluster that is still running *object* by deleting the announcement.

use std::time::Duration;

use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt, PutMode, PutPayload};
use tenure_protocol::{CatalogId, Epoch, StoreOwner};

use super::Storage;
use crate::StorageError;

pub const RESTORE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const OBJECTION_POLL_COUNT: usize = 5;
pub(super) const CLAIM_PREFIX: &str = "epochs";
const RESTORE_REQUEST_NAME: &str = "restore-request";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnerObject {
    pub owner: StoreOwner,
    /// A copy of the store has the same `owner`, but another inode or modification time.
    pub(super) metadata: ObjectMeta,
}

impl Storage {
    pub async fn read_owner_object(&self) -> Result<Option<OwnerObject>, StorageError> {
        let response = match self.object_store.get(&StoreOwner::OBJECT_NAME.into()).await {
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

    /// Fails unless the store still has the owner that this storage was made for, if any.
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

    pub(super) async fn require_owner(
        &self,
        expected: Option<StoreOwner>,
    ) -> Result<(), StorageError> {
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

    pub(super) async fn require_newest_claim(&self, epoch: Epoch) -> Result<(), StorageError> {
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
            && self.has_object(&get_claim_path(catalog.epoch)).await?
        {
            tracing::warn!("undoing the late write of the owner {}", owner.catalog);
            self.swap_owner(Some(owner), StoreOwner { catalog, ..owner })
                .await?;
        }
        Ok(())
    }

    pub(super) async fn find_newest_claim(&self) -> Result<Epoch, StorageError> {
        let epochs = self.list_names(CLAIM_PREFIX.into(), |name| name.parse().ok().map(Epoch));
        Ok(epochs.await?.into_iter().max().unwrap_or_default())
    }

    /// The S3 client repeats a write whose response was lost, and then finds its own object.
    async fn claim_epoch(&self, epoch: Epoch) -> Result<(), StorageError> {
        let (path, nonce) = (get_claim_path(epoch), rand::random::<u64>().to_string());
        match self
            .put_with_reserve(&path, nonce.clone(), PutMode::Create)
            .await
        {
            Err(StorageError::ObjectStore(object_store::Error::AlreadyExists { .. })) => {
                let is_own = self.read_object(&path).await? == nonce;
                is_own.then_some(()).ok_or(StorageError::LaterClaim(epoch))
            }
            result => result,
        }
    }

    async fn create_object(&self, path: &Path, contents: PutPayload) -> object_store::Result<()> {
        let write = (self.object_store).put_opts(path, contents, PutMode::Create.into());
        write.await.map(drop)
    }

    /// Returns whether the store refuses to create an object that exists.
    pub async fn supports_conditional_writes(&self) -> Result<bool, StorageError> {
        if self.object_directory.is_some() {
            return Ok(true);
        }
        let nonce = rand::random();
        self.write_probe(nonce).await?;
        let result = self
            .create_object(&get_probe_path(nonce), PutPayload::new())
            .await;
        self.delete_probe(nonce).await?;
        match result {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(true),
            result => Ok(result.map(|()| false)?),
        }
    }

    pub(super) async fn write_owner(
        &self,
        owner: StoreOwner,
        mode: PutMode,
    ) -> Result<(), StorageError> {
        self.put_with_reserve(&StoreOwner::OBJECT_NAME.into(), format!("{owner}\n"), mode)
            .await
    }

    /// Announces a restore, and fails if a running cluster objects. The nonce tells this
    /// announcement from one that another attempt has made after the objection.
    pub async fn wait_for_objections(&self) -> Result<(), StorageError> {
        let (path, nonce) = (
            RESTORE_REQUEST_NAME.into(),
            rand::random::<u64>().to_string(),
        );
        (self.put_with_reserve(&path, nonce.clone(), PutMode::Overwrite)).await?;
        for _ in 0..OBJECTION_POLL_COUNT {
            tokio::time::sleep(RESTORE_POLL_INTERVAL).await;
            match self.read_object(&path).await {
                Ok(contents) if contents == nonce => {}
                Ok(_) => return Err(StorageError::OtherRestore),
                Err(error) if error.is_not_found() => return Err(StorageError::InUse),
                Err(error) => return Err(error),
            }
        }
        self.delete_restore_request().await
    }

    pub async fn is_restore_requested(&self) -> Result<bool, StorageError> {
        self.has_object(&RESTORE_REQUEST_NAME.into()).await
    }

    pub async fn delete_restore_request(&self) -> Result<(), StorageError> {
        self.delete_paths(vec![RESTORE_REQUEST_NAME.into()]).await
    }

    pub async fn write_probe(&self, nonce: u64) -> Result<(), StorageError> {
        let path = get_probe_path(nonce);
        self.object_store.put(&path, PutPayload::new()).await?;
        Ok(())
    }

    /// Returns this store's [location](Self::compute_location) if it has the probe.
    pub async fn locate_probe(
        &self,
        owner: StoreOwner,
        nonce: u64,
    ) -> Result<Option<(Epoch, u32)>, StorageError> {
        let is_found = self.has_object(&get_probe_path(nonce)).await?;
        let object = self.read_owner_object().await?;
        let location = object.as_ref().map(|it| self.compute_owner_location(it));
        compare_owners(object, Some(owner)).map(|()| location.filter(|_| is_found))
    }

    pub async fn delete_probe(&self, nonce: u64) -> Result<(), StorageError> {
        self.delete_paths(vec![get_probe_path(nonce)]).await
    }

    pub async fn has_object(&self, path: &Path) -> Result<bool, StorageError> {
        match self.object_store.head(path).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

pub(super) fn compare_owners(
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

pub(super) fn get_probe_path(nonce: u64) -> Path {
    format!("probe-{nonce:016x}").into()
}
