//! Two clusters may share nothing but the store. So a restore announces itself there, and the page
//! servers of a cluster that is still running [veto](crate::restore_veto) it by deleting the announcement.

use std::time::Duration;

use object_store::PutMode;

use super::Ownership;
use crate::StorageError;

pub const RESTORE_POLL_INTERVAL: Duration = Duration::from_secs(1);
const VETO_POLL_COUNT: usize = 5;
const RESTORE_REQUEST_NAME: &str = "restore-request";

impl Ownership {
    /// Announces a restore, and fails if a running cluster vetoes it. The nonce tells this
    /// announcement from one that another attempt has made after the veto.
    pub async fn wait_for_veto(&self) -> Result<(), StorageError> {
        let (path, nonce) = (
            RESTORE_REQUEST_NAME.into(),
            rand::random::<u64>().to_string(),
        );
        (self
            .client
            .put_with_reserve(&path, nonce.clone(), PutMode::Overwrite))
        .await?;
        for _ in 0..VETO_POLL_COUNT {
            tokio::time::sleep(RESTORE_POLL_INTERVAL).await;
            match self.client.read_object(&path).await {
                Ok(contents) if contents == nonce => {}
                Ok(_) => return Err(StorageError::OtherRestore),
                Err(error) if error.is_not_found() => return Err(StorageError::InUse),
                Err(error) => return Err(error),
            }
        }
        self.delete_restore_request().await
    }

    pub async fn is_restore_requested(&self) -> Result<bool, StorageError> {
        self.client.has_object(&RESTORE_REQUEST_NAME.into()).await
    }

    pub async fn delete_restore_request(&self) -> Result<(), StorageError> {
        self.client
            .delete_paths(vec![RESTORE_REQUEST_NAME.into()])
            .await
    }
}
