//! Reads, creates and replaces the object that names the store's owner.
//!
//! A restore replaces the owner with one of a new epoch, which it first claims by creating the
//! empty object `epochs/<number>`. So restoring one backup twice never yields the same epoch.
//!
//! Two clusters may share nothing but the store. So a restore announces itself there, and the page
//! servers of a cluster that is still running *object* by deleting the announcement.

use std::time::Duration;

use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode, PutPayload};
use tenure_protocol::{CatalogId, Epoch, StoreOwner};

use super::Storage;
use crate::StorageError;

pub const RESTORE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const OBJECTION_TIMEOUT: Duration = RESTORE_POLL_INTERVAL.saturating_mul(5);
const RESTORE_REQUEST_NAME: &str = "restore-request";

impl Storage {
    pub async fn read_owner(&self) -> Result<Option<StoreOwner>, StorageError> {
        let bytes = match self.object_store.get(&StoreOwner::OBJECT_NAME.into()).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            result => result?.bytes().await?,
        };
        let owner = StoreOwner::parse(&String::from_utf8_lossy(&bytes));
        owner.map(Some).ok_or(StorageError::UnreadableOwner)
    }

    /// Fails unless the store still has the owner that this storage was made for, if any.
    ///
    /// A restore reads the store after it has replaced the owner. So it sees all that was written
    /// before a successful check, and relies on nothing that those writes made unnecessary.
    pub async fn check_owner(&self) -> Result<(), StorageError> {
        let Some(expected) = self.owner else {
            return Ok(());
        };
        match self.read_owner().await? {
            Some(owner) if owner == expected => Ok(()),
            Some(owner) => Err(StorageError::OtherOwner(owner.catalog)),
            None => Err(StorageError::MissingOwner),
        }
    }

    /// Does nothing if the store has an owner.
    pub async fn create_owner(&self, owner: StoreOwner) -> Result<(), StorageError> {
        match self.write_owner(owner, PutMode::Create).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Gives the store, whose owner must be `previous`, to the cluster of `above` in a new epoch.
    pub async fn replace_owner(
        &self,
        previous: Option<StoreOwner>,
        above: CatalogId,
    ) -> Result<StoreOwner, StorageError> {
        let claimed = self.list_names("epochs".into(), |name| name.parse().ok().map(Epoch));
        let epochs = (claimed.await?.into_iter()).chain(previous.map(|owner| owner.catalog.epoch));
        let epoch = epochs.fold(above.epoch, Ord::max).next();
        match self.read_owner().await? {
            owner if owner == previous => {}
            Some(owner) => return Err(StorageError::OtherOwner(owner.catalog)),
            None => return Err(StorageError::MissingOwner),
        }
        let (path, options) = (format!("epochs/{epoch}").into(), PutMode::Create.into());
        (self
            .object_store
            .put_opts(&path, PutPayload::new(), options))
        .await?;
        let owner = StoreOwner {
            catalog: CatalogId { epoch, ..above },
            store_id: previous.map_or_else(rand::random, |owner| owner.store_id),
        };
        self.write_owner(owner, PutMode::Overwrite).await?;
        Ok(owner)
    }

    async fn write_owner(&self, owner: StoreOwner, mode: PutMode) -> object_store::Result<()> {
        let (path, contents) = (StoreOwner::OBJECT_NAME.into(), format!("{owner}\n"));
        let write = (self.object_store).put_opts(&path, contents.into(), mode.into());
        write.await.map(drop)
    }

    /// Announces a restore, and fails if a running cluster objects.
    pub async fn wait_for_objections(&self) -> Result<(), StorageError> {
        let path = RESTORE_REQUEST_NAME.into();
        self.object_store.put(&path, PutPayload::new()).await?;
        tokio::time::sleep(OBJECTION_TIMEOUT).await;
        match self.is_restore_requested().await? {
            true => self.delete_restore_request().await,
            false => Err(StorageError::InUse),
        }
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

    pub async fn has_probe(&self, nonce: u64) -> Result<bool, StorageError> {
        let is_found = self.has_object(&get_probe_path(nonce)).await?;
        self.check_owner().await.map(|()| is_found)
    }

    pub async fn delete_probe(&self, nonce: u64) -> Result<(), StorageError> {
        self.delete_paths(vec![get_probe_path(nonce)]).await
    }

    pub(super) async fn has_object(&self, path: &Path) -> Result<bool, StorageError> {
        match self.object_store.head(path).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

fn get_probe_path(nonce: u64) -> Path {
    format!("probe-{nonce:016x}").into()
}
