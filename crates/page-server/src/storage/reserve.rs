//! Keeps space for the indexes that free a full directory store.
//!
//! A collection deletes only after it has written an index. The file `reserve` holds nothing but
//! that space, and all page servers share it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rand::Rng;

use super::Storage;
use crate::StorageError;

const FILE_NAME: &str = "reserve";
const RESERVE_SIZE: u64 = 4 << 20;
/// Uploads compete for what is released, so one attempt does not get it all.
const RELEASE_SIZE: u64 = 128 << 10;

impl Storage {
    /// Grows the reserve to its full size, or as far as the store has space.
    pub async fn refill_reserve(&self) {
        self.update_reserve(|file, size| {
            // A compressing file system would store zeros in no space.
            let mut contents = vec![0; RESERVE_SIZE.saturating_sub(size) as usize];
            rand::rng().fill_bytes(&mut contents);
            file.write_all_at(&contents, size)
        })
        .await;
    }

    pub async fn shrink_reserve(&self) {
        self.update_reserve(|file, size| file.set_len(size.saturating_sub(RELEASE_SIZE)))
            .await;
    }

    /// Passes the file and its size to `update`, if the store is a directory.
    async fn update_reserve(&self, update: fn(&File, u64) -> io::Result<()>) {
        let Some(root) = &self.object_directory else {
            return;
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
        let check_and_update = async {
            self.check_root().await?;
            Ok::<_, StorageError>(tokio::task::spawn_blocking(update_file).await??)
        };
        if let Err(error) = check_and_update.await {
            tracing::debug!(%error, "cannot resize the object store's reserve");
        }
    }
}
