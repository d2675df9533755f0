//! Opens the object store that `--object-store` names.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use object_store::ObjectStore;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use tenure_protocol::StoreOwner;

use super::durability::sync_path;
use super::parse_id;
use crate::Error;

/// Opens a directory, which is created if missing, or an `s3://bucket/prefix` URL, whose endpoint
/// and credentials come from the `AWS_*` environment variables.
pub fn open_object_store(location: &str) -> Result<Arc<dyn ObjectStore>, Error> {
    let unsupported = || Error::UnsupportedObjectStore(location.to_owned());
    match location.split_once("://") {
        None if !location.is_empty() => {
            create_durable_directory(Path::new(location)).map_err(|source| Error::Directory {
                path: location.into(),
                source,
            })?;
            // Without fsync, a power loss could take uploads whose records acceptors have trimmed.
            Ok(Arc::new(
                LocalFileSystem::new_with_prefix(location)?.with_fsync(true),
            ))
        }
        Some((scheme, path)) if scheme.eq_ignore_ascii_case("s3") => {
            let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
            if bucket.is_empty() {
                return Err(unsupported());
            }
            let store = AmazonS3Builder::from_env()
                .with_bucket_name(bucket)
                .build()?;
            Ok(Arc::new(PrefixStore::new(store, prefix)))
        }
        _ => Err(unsupported()),
    }
}

/// Returns whether any cluster has written to `location`. Fails unless it can be opened and listed.
pub async fn is_object_store_used(location: &str) -> Result<bool, Error> {
    let listing = open_object_store(location)?
        .list_with_delimiter(None)
        .await?;
    let objects = listing.objects.iter().map(|object| &object.location);
    let mut names = objects
        .chain(&listing.common_prefixes)
        .filter_map(|path| path.filename());
    Ok(names.any(|name| name == StoreOwner::OBJECT_NAME || parse_id(name).is_some()))
}

/// The store syncs the directories below its root, but not those that lead to the root.
fn create_durable_directory(path: &Path) -> io::Result<()> {
    std::fs::create_dir_all(path)?;
    let device = path.metadata()?.dev();
    for directory in path.canonicalize()?.ancestors() {
        match File::open(directory) {
            // A mount point exists already, and its file system may not support a sync.
            Ok(file) if file.metadata()?.dev() != device => break,
            Ok(_) => sync_path(directory)?,
            // This user did not create a directory that it cannot read, nor any above it.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => break,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
