//! Writes and finds *probes*: temporary objects that show what a store supports, and who shares it.

use bytes::Bytes;
use object_store::PutMode;
use object_store::path::Path;
use tenure_protocol::{Epoch, StoreOwner};

use super::{Ownership, compare_owners};
use crate::StorageError;

impl Ownership {
    /// Returns whether the store refuses to create an object that exists.
    pub async fn supports_conditional_writes(&self) -> Result<bool, StorageError> {
        if self.client.object_directory.is_some() {
            return Ok(true);
        }
        let nonce = rand::random();
        self.write_probe(nonce).await?;
        let result = self
            .client
            .put_object(&get_probe_path(nonce), Bytes::new(), PutMode::Create)
            .await;
        self.delete_probe(nonce).await?;
        match result {
            Err(StorageError::ObjectStore(object_store::Error::AlreadyExists { .. })) => Ok(true),
            result => result.map(|()| false),
        }
    }

    pub async fn write_probe(&self, nonce: u64) -> Result<(), StorageError> {
        let path = get_probe_path(nonce);
        self.client
            .put_object(&path, Bytes::new(), PutMode::Overwrite)
            .await
    }

    /// Returns this store's [location](Self::compute_location) if it has the probe.
    pub async fn locate_probe(
        &self,
        owner: StoreOwner,
        nonce: u64,
    ) -> Result<Option<(Epoch, u32)>, StorageError> {
        let is_found = self.client.has_object(&get_probe_path(nonce)).await?;
        let object = self.read_owner_object().await?;
        let location = object.as_ref().map(|it| self.compute_owner_location(it));
        compare_owners(object, Some(owner)).map(|()| location.filter(|_| is_found))
    }

    pub async fn delete_probe(&self, nonce: u64) -> Result<(), StorageError> {
        self.client.delete_paths(vec![get_probe_path(nonce)]).await
    }
}

pub fn get_probe_path(nonce: u64) -> Path {
    format!("probe-{nonce:016x}").into()
}
