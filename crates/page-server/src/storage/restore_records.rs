//! Small objects that only a restore reads. Each repeats a fact that its backup may be too old for.
//!
//! ```text
//! acceptors/<node id>/<revision>    the acceptor's addresses, disks, zone and removal
//! branches/<database id>            the ancestors' objects that the branch's first index refers to
//! names/<database id>               the name of a deleted database, which outlasts the removal of its tombstone
//! rehearsals                        the epochs that a restore test has started
//! terms/<database id>               the log's terms as of an election that an acceptor may have missed
//! ```

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::PutMode;
use object_store::path::Path;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tenure_protocol::messages::append::TermHistory;
use tenure_protocol::messages::page_server::{AcceptorRecord, BorrowedObject};
use tenure_protocol::version::with_message_version;
use tenure_protocol::{ClusterVersion, DatabaseId, Epoch, NodeId, Revision};

use super::Storage;
use super::envelope::{Envelope, encode_envelope};
use crate::StorageError;

const ACCEPTOR_PREFIX: &str = "acceptors";
const BRANCH_PREFIX: &str = "branches";
const NAME_PREFIX: &str = "names";
const RESTORE_TESTS_NAME: &str = "rehearsals";
const MAGIC: &[u8; 4] = b"TNRR";
const FORMAT_VERSION: u16 = 1;
/// The cluster version whose message encoding each format version, from 1 on, has.
const ENCODINGS: [ClusterVersion; 2] = [ClusterVersion(5), ClusterVersion(6)];
const MAX_CONCURRENT_READ_COUNT: usize = 32;

impl Storage {
    /// The revision is in the name, so that a late write replaces no newer record.
    pub async fn write_acceptor_record(
        &self,
        id: &NodeId,
        record: &AcceptorRecord,
    ) -> Result<(), StorageError> {
        let path = get_acceptor_path(id, record.revision);
        (self.write_cluster_object(&path, encode_acceptor_record(record))).await
    }

    pub async fn list_acceptor_records(&self) -> Result<Vec<NodeId>, StorageError> {
        self.list_prefixes(ACCEPTOR_PREFIX, parse_acceptor_id).await
    }

    pub async fn read_acceptor_record(
        &self,
        id: &NodeId,
        before: Revision,
    ) -> Result<AcceptorRecord, StorageError> {
        let revisions = self.list_revisions(get_acceptor_prefix(id)).await?;
        match revisions.into_iter().filter(|it| *it < before).max() {
            Some(revision) => self.read_record(&get_acceptor_path(id, revision)).await,
            None => Ok(AcceptorRecord::default()),
        }
    }

    pub async fn write_restore_test_epochs(&self, epochs: &[Epoch]) -> Result<(), StorageError> {
        (self.write_cluster_record(&RESTORE_TESTS_NAME.into(), &epochs)).await
    }

    pub async fn read_restore_test_epochs(&self) -> Result<Vec<Epoch>, StorageError> {
        self.read_record(&RESTORE_TESTS_NAME.into()).await
    }

    /// Returns once every later restore will find `record`.
    pub(super) async fn write_cluster_record(
        &self,
        path: &Path,
        record: &impl Serialize,
    ) -> Result<(), StorageError> {
        (self.write_cluster_object(path, encode_envelope(MAGIC, FORMAT_VERSION, record))).await
    }

    async fn write_cluster_object(
        &self,
        path: &Path,
        contents: Vec<u8>,
    ) -> Result<(), StorageError> {
        self.ownership.check_owner().await?;
        let storage = self.with_reserve();
        (storage.write_object(path, contents.into(), PutMode::Overwrite)).await?;
        self.ownership.check_owner().await
    }

    pub async fn write_branch_record(
        self: &Arc<Self>,
        id: DatabaseId,
        objects: &[BorrowedObject],
    ) -> Result<(), StorageError> {
        let contents = encode_envelope(MAGIC, FORMAT_VERSION, &objects).into();
        (self.start_write(id, get_branch_path(id), contents, PutMode::Overwrite)?).await?
    }

    pub async fn list_branch_records(&self) -> Result<BTreeSet<DatabaseId>, StorageError> {
        self.list_ids(BRANCH_PREFIX).await
    }

    pub async fn read_branch_record(
        &self,
        id: DatabaseId,
    ) -> Result<Vec<BorrowedObject>, StorageError> {
        self.read_record(&get_branch_path(id)).await
    }

    pub async fn write_term_record(
        self: &Arc<Self>,
        id: DatabaseId,
        history: TermHistory,
    ) -> Result<(), StorageError> {
        let contents = encode_envelope(MAGIC, FORMAT_VERSION, &history).into();
        (self.start_write(id, get_term_path(id), contents, PutMode::Overwrite)?).await?
    }

    pub async fn read_term_record(&self, id: DatabaseId) -> Result<TermHistory, StorageError> {
        self.read_record(&get_term_path(id)).await
    }

    /// The tombstone of `id` must exist. Does nothing once the deletion of the objects has begun.
    pub async fn write_name_record(&self, id: DatabaseId, name: &str) -> Result<(), StorageError> {
        let contents = encode_envelope(MAGIC, FORMAT_VERSION, &name).into();
        match (self.with_reserve()).start_write(id, get_name_path(id), contents, PutMode::Overwrite)
        {
            Err(StorageError::Deleted(_)) => Ok(()),
            write => write?.await?,
        }
    }

    pub(super) async fn list_name_records(&self) -> Result<BTreeSet<DatabaseId>, StorageError> {
        self.list_ids(NAME_PREFIX).await
    }

    /// Returns the recorded names of the databases whose tombstones the operator has removed.
    pub async fn list_undeleted_names(&self) -> Result<Vec<(DatabaseId, String)>, StorageError> {
        let mut ids = self.list_name_records().await?;
        for id in self.list_tombstones().await? {
            ids.remove(&id);
        }
        let read_name = |id| async move {
            let name: String = self.read_record(&get_name_path(id)).await?;
            Ok::<_, StorageError>((id, name))
        };
        let reads = stream::iter(ids).map(read_name);
        let mut names: Vec<_> = reads
            .buffered(MAX_CONCURRENT_READ_COUNT)
            .try_collect()
            .await?;
        names.retain(|(_, name)| !name.is_empty());
        Ok(names)
    }

    pub(super) async fn decode_record<T: DeserializeOwned>(
        &self,
        path: &Path,
    ) -> Result<T, StorageError> {
        decode_envelope(path, &self.client.read_object(path).await?)
    }

    /// Returns the default for a missing or corrupt object, since an earlier release wrote none either.
    async fn read_record<T: DeserializeOwned + Default>(
        &self,
        path: &Path,
    ) -> Result<T, StorageError> {
        match self.decode_record(path).await {
            Err(error) if error.is_not_found() => Ok(T::default()),
            Err(error @ StorageError::Corrupt(_)) => {
                tracing::error!(%error, "restoring without this object");
                Ok(T::default())
            }
            result => result,
        }
    }
}

/// Uses format version 2 only for the fields that need it, which are empty before cluster version 6.
fn encode_acceptor_record(record: &AcceptorRecord) -> Vec<u8> {
    let version = 1 + u16::from(record.zone.is_some() || record.is_removed);
    with_message_version(ENCODINGS[usize::from(version) - 1], || {
        encode_envelope(MAGIC, version, record)
    })
}

fn decode_envelope<T: DeserializeOwned>(path: &Path, bytes: &[u8]) -> Result<T, StorageError> {
    let envelope = Envelope::parse(path, bytes, MAGIC, ENCODINGS.len() as u16)?;
    with_message_version(ENCODINGS[usize::from(envelope.version) - 1], || {
        envelope.decode_body()
    })
}

/// An object's path would escape some characters of `id`, and a directory's listing would not.
fn get_acceptor_prefix(id: &NodeId) -> String {
    let escape_byte = |byte: u8| match byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!("={byte:02x}"),
    };
    format!(
        "{ACCEPTOR_PREFIX}/{}",
        String::from_iter(id.as_str().bytes().map(escape_byte))
    )
}

/// Reverses the escapes of [`get_acceptor_prefix`].
fn parse_acceptor_id(name: &str) -> Option<NodeId> {
    let mut parts = name.split('=');
    let mut bytes = Vec::from(parts.next()?);
    for part in parts {
        let (digits, rest) = part.split_at_checked(2)?;
        bytes.push(u8::from_str_radix(digits, 16).ok()?);
        bytes.extend(rest.bytes());
    }
    Some(str::from_utf8(&bytes).ok()?.into())
}

fn get_acceptor_path(id: &NodeId, revision: Revision) -> Path {
    format!("{}/{revision}", get_acceptor_prefix(id)).into()
}

fn get_branch_path(id: DatabaseId) -> Path {
    format!("{BRANCH_PREFIX}/{id}").into()
}

fn get_name_path(id: DatabaseId) -> Path {
    format!("{NAME_PREFIX}/{id}").into()
}

fn get_term_path(id: DatabaseId) -> Path {
    format!("terms/{id}").into()
}

pub(super) fn list_record_paths(id: DatabaseId) -> [Path; 3] {
    [get_branch_path(id), get_name_path(id), get_term_path(id)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acceptor_record_has_the_released_format_without_a_zone_or_removal() {
        let released = AcceptorRecord {
            revision: Revision(7),
            addresses: vec!["host:1".into()],
            disk_ids: vec![8],
            ..AcceptorRecord::default()
        };
        let fields = (released.revision, &released.addresses, &released.disk_ids);
        let expected = encode_envelope(MAGIC, 1, &fields);
        assert_eq!(encode_acceptor_record(&released), expected);
        for (zone, is_removed) in [(None, false), (None, true), (Some("z1".into()), false)] {
            let record = AcceptorRecord {
                zone,
                is_removed,
                ..released.clone()
            };
            let decoded = decode_envelope(&"record".into(), &encode_acceptor_record(&record));
            assert_eq!(decoded.ok(), Some(record));
        }
    }

    #[test]
    fn acceptor_id_is_parsed_from_its_prefix() {
        for id in ["acceptor-1", "zone a/é=1", "="].map(NodeId::from) {
            let prefix = get_acceptor_prefix(&id);
            let (_, name) = prefix.split_once('/').unwrap();
            assert_eq!(parse_acceptor_id(name), Some(id));
        }
    }
}
