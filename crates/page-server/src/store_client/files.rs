//! The operations on a directory store that bypass the `object_store` crate.
//!
//! An object is written as `<name>#<number>` and then renamed, so a killed process leaves such a staged file.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;

use bytes::Bytes;
use tokio::fs;

use crate::StorageError;

/// Bounds what the sync of an acceptor on the same disk queues behind.
pub(super) const SYNC_CHUNK_SIZE: usize = 512 << 10;

/// Returns once the object `name` is durable. The store's own write would sync all of it at once.
pub(super) async fn write_large_file(
    root: PathBuf,
    name: String,
    contents: Bytes,
) -> Result<(), StorageError> {
    let write_file = move || {
        let (path, staged_path) = (root.join(&name), root.join(format!("{name}#1")));
        let directories = Vec::from_iter(
            path.ancestors()
                .skip(1)
                .take_while(|it| it.starts_with(&root)),
        );
        std::fs::create_dir_all(directories[0])?;
        tenure_node::replace_file(&path, &staged_path, |file| {
            contents.chunks(SYNC_CHUNK_SIZE).try_for_each(|chunk| {
                file.write_all(chunk)?;
                file.sync_data()
            })
        })?;
        directories[1..]
            .iter()
            .try_for_each(|directory| File::open(directory)?.sync_all())
    };
    Ok(tokio::task::spawn_blocking(write_file).await??)
}

/// Returns the names in `directory`, staged files included, or none if it does not exist.
///
/// The store's own listing omits each file whose `stat` fails. An I/O error, or the replacement of
/// an index during the listing, would then make a database appear to have no index.
pub(super) async fn list_file_names(directory: PathBuf) -> Result<Vec<String>, StorageError> {
    let read_names = move || -> io::Result<Vec<String>> {
        let entries = ignore_not_found(std::fs::read_dir(directory))?;
        (entries.into_iter().flatten())
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    };
    Ok(tokio::task::spawn_blocking(read_names).await??)
}

pub(super) fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// `is_abandoned` receives the name of the object that a file would have become.
pub async fn delete_staged_files(
    directory: PathBuf,
    is_abandoned: impl Fn(&str) -> bool,
) -> Result<(), StorageError> {
    for file_name in list_file_names(directory.clone()).await? {
        if let Some((name, _)) = file_name.split_once('#')
            && is_abandoned(name)
        {
            ignore_not_found(fs::remove_file(directory.join(file_name)).await)?;
        }
    }
    Ok(())
}
