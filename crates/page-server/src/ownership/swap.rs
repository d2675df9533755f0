//! Replaces the object `owner` so that a write that arrives after a later restore's has no effect.

use std::path::Path as FilePath;

use object_store::path::Path;
use object_store::{PutMode, UpdateVersion};
use tenure_node::wait_at_failpoint;
use tenure_protocol::{Epoch, StoreOwner};

use super::{CLAIM_PREFIX, Ownership, compare_owners};
use crate::StorageError;
use crate::error::find_http_status;

const STAGED_SUFFIX: &str = ".owner";
const NOT_IMPLEMENTED_STATUS: u16 = 501;

impl Ownership {
    /// The caller has claimed the epoch of `owner`.
    pub async fn swap_owner(
        &self,
        previous: Option<StoreOwner>,
        owner: StoreOwner,
    ) -> Result<(), StorageError> {
        match &self.client.object_directory {
            Some(root) => self.rename_staged_owner(root, previous, owner).await,
            None => self.put_owner_conditionally(previous, owner).await,
        }
    }

    /// A later restore deletes the staged file, and the rename then fails.
    async fn rename_staged_owner(
        &self,
        root: &FilePath,
        previous: Option<StoreOwner>,
        owner: StoreOwner,
    ) -> Result<(), StorageError> {
        let epoch = owner.catalog.epoch;
        let (staged_path, path) = (get_staged_path(epoch), Path::from(StoreOwner::OBJECT_NAME));
        (self
            .client
            .put_with_reserve(&staged_path, format!("{owner}\n"), PutMode::Overwrite))
        .await?;
        let parse_epoch = |name: &str| name.strip_suffix(STAGED_SUFFIX)?.parse().ok().map(Epoch);
        let epochs = self.list_names(CLAIM_PREFIX.into(), parse_epoch).await?;
        let earlier_epochs = epochs.into_iter().filter(|it| *it < epoch);
        let earlier_paths = earlier_epochs.map(get_staged_path).collect();
        self.client.delete_paths(earlier_paths).await?;
        // A restore that claims its epoch after this check finds the staged file.
        self.require_newest_claim(epoch).await?;
        self.require_owner(previous).await?;
        wait_at_failpoint("restore-claimed").await;
        let rename = async {
            tokio::fs::rename(root.join(staged_path.as_ref()), root.join(path.as_ref())).await?;
            self.client.sync_name(&path).await?;
            self.client.sync_name(&staged_path).await
        };
        self.client
            .run_with_links(std::slice::from_ref(&path), rename)
            .await
    }

    /// Writes unconditionally only if the server has refused `If-Match` as such. After any other
    /// failure, an unconditional write could arrive after a later restore's.
    async fn put_owner_conditionally(
        &self,
        previous: Option<StoreOwner>,
        owner: StoreOwner,
    ) -> Result<(), StorageError> {
        let object = self.read_owner_object().await?;
        let mode = match object.as_ref().map(|object| object.metadata.e_tag.clone()) {
            None => PutMode::Create,
            // A server without ETags has no `If-Match`.
            Some(None) => PutMode::Overwrite,
            Some(e_tag) => PutMode::Update(UpdateVersion {
                e_tag,
                version: None,
            }),
        };
        compare_owners(object.clone(), previous)?;
        wait_at_failpoint("restore-claimed").await;
        let Err(error) = self.write_owner(owner, mode).await else {
            return Ok(());
        };
        match self.read_owner_object().await? {
            // The write has taken effect, and its response was lost.
            Some(current) if current.owner == owner => Ok(()),
            current if current == object && is_condition_refused(&error) => {
                self.write_owner(owner, PutMode::Overwrite).await
            }
            current => compare_owners(current, previous).and(Err(error)),
        }
    }
}

/// Returns whether `error`, for an `If-Match` with the current ETag, shows that the server lacks that header.
fn is_condition_refused(error: &StorageError) -> bool {
    use object_store::Error::{NotImplemented, NotSupported, Precondition};
    let StorageError::ObjectStore(error) = error else {
        return false;
    };
    matches!(
        error,
        NotImplemented { .. } | NotSupported { .. } | Precondition { .. }
    ) || find_http_status(error) == Some(NOT_IMPLEMENTED_STATUS)
}

fn get_staged_path(epoch: Epoch) -> Path {
    format!("{CLAIM_PREFIX}/{epoch}{STAGED_SUFFIX}").into()
}
