//! Keeps space for the writes that free a full store.
//!
//! A collection deletes only after it has written an index. The object `reserve` holds nothing but
//! that space, and all page servers share it. Every other write refills it first, so none can take
//! what a collection has released.
//!
//! A directory releases as much as a write needs. A bucket releases all of it, and only the page server
//! that did so refills it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering;

use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use rand::Rng;

use super::StoreClient;
use crate::StorageError;
use crate::error::find_http_status;

const FILE_NAME: &str = "reserve";
const RESERVE_SIZE: u64 = 4 << 20;
/// What a write needs beyond its contents: directories, and the rest of its last block.
const WRITE_OVERHEAD: u64 = 128 << 10;
/// S3 has no status for an exceeded quota, and servers differ.
const QUOTA_STATUSES: [u16; 4] = [400, 403, 413, 507];

impl StoreClient {
    /// Returns a client whose writes may take space from the reserve.
    pub fn with_reserve(&self) -> Self {
        Self {
            can_use_reserve: true,
            ..self.clone()
        }
    }

    /// Writes an object of a restore, without which nothing can free a full store.
    pub async fn put_with_reserve(
        &self,
        path: &Path,
        contents: String,
        mode: PutMode,
    ) -> Result<(), StorageError> {
        let put = || async {
            let put =
                (self.object_store).put_opts(path, contents.clone().into(), mode.clone().into());
            Ok(put.await.map(drop)?)
        };
        (self.with_reserve().run_with_reserve(contents.len(), put)).await
    }

    /// Runs `put`, which writes `size` bytes.
    pub async fn run_with_reserve<F: Future<Output = Result<(), StorageError>>>(
        &self,
        size: usize,
        put: impl Fn() -> F,
    ) -> Result<(), StorageError> {
        if self.object_directory.is_none() {
            return self.run_with_bucket_reserve(put).await;
        }
        if !self.can_use_reserve {
            self.refill_reserve().await?;
        } else if put().await.is_ok() {
            return Ok(());
        } else {
            let released_size = size as u64 + WRITE_OVERHEAD;
            self.update_reserve(move |file, size| file.set_len(size.saturating_sub(released_size)))
                .await?;
        }
        put().await
    }

    async fn run_with_bucket_reserve<F: Future<Output = Result<(), StorageError>>>(
        &self,
        put: impl Fn() -> F,
    ) -> Result<(), StorageError> {
        if self.can_use_reserve {
            match put().await {
                Err(StorageError::ObjectStore(error)) if may_exceed_quota(&error) => {
                    self.release_bucket_reserve().await?
                }
                result => return result,
            }
        } else if self.is_reserve_in_use().await {
            self.ensure_bucket_reserve().await?;
        }
        put().await
    }

    pub async fn release_bucket_reserve(&self) -> Result<(), StorageError> {
        self.delete_paths(vec![FILE_NAME.into()]).await?;
        self.is_reserve_released.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Does nothing for a directory, where each write checks the reserve.
    pub async fn ensure_bucket_reserve(&self) -> Result<(), StorageError> {
        let path = FILE_NAME.into();
        if self.object_directory.is_none() && !self.has_object(&path).await? {
            self.object_store
                .put(&path, generate_contents(RESERVE_SIZE).into())
                .await?;
        }
        self.is_reserve_released.store(false, Ordering::Relaxed);
        Ok(())
    }

    pub async fn is_reserve_in_use(&self) -> bool {
        let Some(root) = &self.object_directory else {
            return self.is_reserve_released.load(Ordering::Relaxed);
        };
        (tokio::fs::metadata(root.join(FILE_NAME)).await).is_ok_and(|it| it.len() < RESERVE_SIZE)
    }

    /// Grows the reserve to its full size, and fails if the store lacks the space.
    async fn refill_reserve(&self) -> Result<(), StorageError> {
        self.update_reserve(|file, size| {
            file.write_all_at(&generate_contents(RESERVE_SIZE.saturating_sub(size)), size)
        })
        .await
    }

    /// Passes the file and its size to `update`, if the store is a directory. Only a lack of space
    /// is an error, since the store works without a reserve.
    async fn update_reserve(
        &self,
        update: impl FnOnce(&File, u64) -> io::Result<()> + Send + 'static,
    ) -> Result<(), StorageError> {
        let Some(root) = &self.object_directory else {
            return Ok(());
        };
        let path = root.join(FILE_NAME);
        let update_file = move || {
            let file = File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .open(path)?;
            update(&file, file.metadata()?.len())
        };
        if let Err(error) = tokio::task::spawn_blocking(update_file).await? {
            if matches!(
                error.kind(),
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded
            ) {
                return Err(error.into());
            }
            tracing::debug!(%error, "cannot resize the object store's reserve");
        }
        Ok(())
    }
}

fn may_exceed_quota(error: &object_store::Error) -> bool {
    find_http_status(error).is_some_and(|status| QUOTA_STATUSES.contains(&status))
}

/// A compressing store would keep zeros in no space.
fn generate_contents(size: u64) -> Vec<u8> {
    let mut contents = vec![0; size as usize];
    rand::rng().fill_bytes(&mut contents);
    contents
}
