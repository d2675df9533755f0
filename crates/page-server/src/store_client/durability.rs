//! The syncs of a directory store that the `object_store` crate omits.
//!
//! It syncs a new file, its directory and the directories that the same call creates. It syncs no
//! deletion, and nothing that a failed call or an operator's copy has left.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use object_store::path::Path as ObjectPath;
use tokio::task::spawn_blocking;

use super::StoreClient;
use super::files::ignore_not_found;
use crate::StorageError;

/// Every path that this module has synced, in any test.
#[cfg(test)]
pub static SYNCED_PATHS: parking_lot::Mutex<Vec<PathBuf>> = parking_lot::Mutex::new(Vec::new());

impl StoreClient {
    /// Makes the name of the existing object `path` durable. Its contents are synced before it gets one.
    pub async fn sync_name(&self, path: &ObjectPath) -> Result<(), StorageError> {
        let ancestors = Path::new(path.as_ref()).ancestors().skip(1);
        self.sync_directories(ancestors.collect()).await
    }

    pub async fn sync_deletions(&self, paths: &[ObjectPath]) -> Result<(), StorageError> {
        let parents = (paths.iter()).filter_map(|path| Path::new(path.as_ref()).parent());
        let parents = parents.collect();
        self.sync_directories(parents).await
    }

    /// Deletes `paths` so that a power loss cannot return one with other contents.
    pub async fn delete_atomically(&self, paths: Vec<ObjectPath>) -> Result<(), StorageError> {
        (self.run_with_links(&paths, self.delete_paths(paths.clone()))).await
    }

    /// Runs `unlink`, which durably deletes or replaces `paths`.
    ///
    /// A file system may free a file's blocks before its unlink is durable. A second link, named like
    /// a staged file, keeps them until then.
    pub async fn run_with_links(
        &self,
        paths: &[ObjectPath],
        unlink: impl Future<Output = Result<(), StorageError>>,
    ) -> Result<(), StorageError> {
        let mut links = Vec::new();
        if let Some(root) = &self.object_directory {
            for path in paths {
                let link = root.join(format!("{path}#0"));
                // It fails if another process is deleting the object, or the store is full.
                if tokio::fs::hard_link(root.join(path.as_ref()), &link)
                    .await
                    .is_ok()
                {
                    links.push(link);
                }
            }
        }
        unlink.await?;
        for link in links {
            ignore_not_found(tokio::fs::remove_file(link).await)?;
        }
        Ok(())
    }

    /// Makes every object durable. The store may be a copy that is still only in the page cache.
    pub async fn sync_store(&self) -> Result<(), StorageError> {
        match self.object_directory.clone() {
            Some(root) => Ok(spawn_blocking(move || sync_tree(root)).await??),
            None => Ok(()),
        }
    }

    /// `directories` are relative to the root.
    async fn sync_directories(&self, directories: BTreeSet<&Path>) -> Result<(), StorageError> {
        let Some(root) = &self.object_directory else {
            return Ok(());
        };
        let paths = Vec::from_iter(directories.iter().map(|directory| root.join(directory)));
        let sync_all = move || paths.iter().try_for_each(|path| sync_path(path));
        Ok(spawn_blocking(sync_all).await??)
    }
}

/// A `path` that another process has removed needs no sync.
pub(super) fn sync_path(path: &Path) -> io::Result<()> {
    #[cfg(test)]
    SYNCED_PATHS.lock().push(path.to_owned());
    ignore_not_found(File::open(path))?.map_or(Ok(()), |file| file.sync_all())
}

/// A small store is synced file by file, which does not wait for the writes of other programs.
fn sync_tree(root: PathBuf) -> io::Result<()> {
    let mut paths = vec![root];
    let mut listed_count = 0;
    while let Some(path) = paths.get(listed_count) {
        listed_count += 1;
        if path.is_dir() {
            match fs::read_dir(path) {
                // For example `lost+found`, which has no object.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                entries => {
                    for entry in ignore_not_found(entries)?.into_iter().flatten() {
                        paths.push(entry?.path());
                    }
                }
            }
        }
        #[cfg(target_os = "linux")]
        {
            const MAX_SYNCED_FILE_COUNT: usize = 256;
            if paths.len() > MAX_SYNCED_FILE_COUNT {
                return Ok(rustix::fs::syncfs(File::open(&paths[0])?)?);
            }
        }
    }
    paths.iter().try_for_each(|path| match sync_path(path) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        result => result,
    })
}
