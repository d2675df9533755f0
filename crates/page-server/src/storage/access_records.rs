//! Stores each database's newest [`AccessRecord`] of each epoch, as `access/<database id>/<revision>`.

use std::ops::RangeBounds;
use std::sync::Arc;

use object_store::PutMode;
use object_store::path::Path;
use tenure_protocol::messages::page_server::AccessRecord;
use tenure_protocol::version::with_message_version;
use tenure_protocol::{ClusterVersion, DatabaseId, Revision};

use super::Storage;
use super::envelope::{Envelope, encode_envelope};
use crate::StorageError;

const PREFIX: &str = "access";
const MAGIC: &[u8; 4] = b"TNAC";
/// The cluster version whose message encoding each format version, from 1 on, has.
const ENCODINGS: [ClusterVersion; 3] = [ClusterVersion(4), ClusterVersion(5), ClusterVersion(7)];

impl Storage {
    /// Returns once every later restore will find `record` or a newer one.
    pub async fn write_access_record(
        self: &Arc<Self>,
        record: &AccessRecord,
    ) -> Result<(), StorageError> {
        let (id, contents) = (record.database, encode_record(record));
        let path = get_path(id, record.revision);
        (self
            .with_reserve()
            .start_write(id, path, contents.into(), PutMode::Overwrite)?)
        .await??;
        self.ownership.check_owner().await?;
        // A restore that undoes this epoch needs the record of the one before.
        let epoch_start = record.revision.get_epoch().build_revision(0);
        self.delete_access_records(id, epoch_start..record.revision)
            .await
    }

    pub async fn list_access_records(&self) -> Result<Vec<DatabaseId>, StorageError> {
        self.list_database_prefixes(PREFIX).await
    }

    /// The inner error is the revision of a corrupt record.
    pub async fn read_access_record(
        &self,
        id: DatabaseId,
        before: Revision,
    ) -> Result<Result<Option<AccessRecord>, Revision>, StorageError> {
        let revisions = self.list_revisions(get_access_prefix(id)).await?;
        let Some(revision) = revisions.into_iter().filter(|it| *it < before).max() else {
            return Ok(Ok(None));
        };
        let path = get_path(id, revision);
        let bytes = self.client.read_object(&path).await?;
        match decode_record(&path, &bytes) {
            Err(StorageError::Corrupt(_)) => Ok(Err(revision)),
            result => Ok(Ok(Some(result?))),
        }
    }

    pub(super) async fn delete_access_records(
        &self,
        id: DatabaseId,
        range: impl RangeBounds<Revision>,
    ) -> Result<(), StorageError> {
        let revisions = self
            .list_revisions(get_access_prefix(id))
            .await?
            .into_iter();
        let paths = Vec::from_iter(
            revisions
                .filter(|it| range.contains(it))
                .map(|it| get_path(id, it)),
        );
        match paths.is_empty() {
            true => Ok(()),
            false => self.client.delete_paths(paths).await,
        }
    }

    pub(super) async fn list_revisions(
        &self,
        prefix: String,
    ) -> Result<Vec<Revision>, StorageError> {
        let parse_revision = |name: &str| name.parse().ok().map(Revision);
        self.ownership.list_names(prefix, parse_revision).await
    }
}

/// Uses the oldest format version that has all of `record`. `definition` is empty before cluster version 7.
fn encode_record(record: &AccessRecord) -> Vec<u8> {
    let version = if record.definition.is_empty() {
        1 + u16::from(!record.logins.is_empty() || record.predecessor.is_some())
    } else {
        3
    };
    with_message_version(ENCODINGS[usize::from(version) - 1], || {
        encode_envelope(MAGIC, version, record)
    })
}

fn decode_record(path: &Path, bytes: &[u8]) -> Result<AccessRecord, StorageError> {
    let envelope = Envelope::parse(path, bytes, MAGIC, ENCODINGS.len() as u16)?;
    with_message_version(ENCODINGS[usize::from(envelope.version) - 1], || {
        envelope.decode_body()
    })
}

pub(super) fn get_access_prefix(id: DatabaseId) -> String {
    format!("{PREFIX}/{id}")
}

fn get_path(id: DatabaseId, revision: Revision) -> Path {
    format!("{}/{revision}", get_access_prefix(id)).into()
}

#[cfg(test)]
mod tests {
    use tenure_protocol::messages::controller::ScramVerifier;
    use tenure_protocol::messages::page_server::Predecessor;
    use tenure_protocol::{Login, LoginAccess, LoginGrant, Lsn};

    use super::*;

    #[test]
    fn an_access_record_has_its_golden_bytes() {
        let mut record = AccessRecord {
            database: DatabaseId(1),
            revision: Revision(2),
            name: "a".into(),
            verifier: ScramVerifier {
                salt: [3; 16],
                iteration_count: 4,
                stored_key: [5; 32],
                server_key: [6; 32],
            },
            is_suspended: true,
            is_deleted: false,
            logins: Vec::new(),
            predecessor: None,
            definition: Vec::new(),
        };
        let expected: [&[u8]; _] = [
            &[1, 2, 1, b'a'],
            &[3; 16],
            &[4],
            &[5; 32],
            &[6; 32],
            &[1, 0],
        ];
        assert_encoding(&record, 1, &expected.concat());

        record.logins.push(Login {
            name: "b".into(),
            verifier: record.verifier.clone(),
            grant: LoginGrant {
                id: Revision(7),
                access: LoginAccess::ReadWrite,
            },
        });
        record.predecessor = Some(Predecessor {
            id: DatabaseId(8),
            first_id: DatabaseId(9),
            end_lsn: Lsn(10),
            replaced_at_us: 11,
        });
        let (prefix, verifier) = (expected.concat(), expected[1..5].concat());
        let expected: [&[u8]; _] = [&prefix, &[1, 1, b'b'], &verifier, &[7, 1, 1, 8, 9, 10, 11]];
        assert_encoding(&record, 2, &expected.concat());

        record.definition = vec![12, 13];
        assert_encoding(&record, 3, &[expected.concat(), vec![2, 12, 13]].concat());
    }

    fn assert_encoding(record: &AccessRecord, version: u8, body: &[u8]) {
        let bytes = encode_record(record);
        assert_eq!(bytes[4..bytes.len() - 4], [&[version, 0], body].concat());
        assert_eq!(decode_record(&"path".into(), &bytes).unwrap(), *record);
    }
}
