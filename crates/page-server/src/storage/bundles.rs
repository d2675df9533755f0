//! Names, writes and reads [bundles](crate::bundles).

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use serde::{Deserialize, Serialize};
use tenure_protocol::{DatabaseId, Epoch, Lsn};

use super::envelope::{Envelope, encode_envelope};
use super::{BlockPointer, Storage};
use crate::StorageError;
use crate::store_client::delete_staged_files;

const PREFIX: &str = "bundles";
const MAGIC: &[u8; 4] = b"TNBN";
const FORMAT_VERSION: u16 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BundleId {
    /// The epoch in which the records were committed.
    pub epoch: Epoch,
    nonce: u64,
    /// It lets one request read exactly the header.
    header_size: u32,
}

impl BundleId {
    pub fn parse(name: &str) -> Option<Self> {
        let mut fields = name.splitn(3, '-');
        Some(Self {
            epoch: Epoch(fields.next()?.parse().ok()?),
            nonce: u64::from_str_radix(fields.next()?, 16).ok()?,
            header_size: fields.next()?.parse().ok()?,
        })
    }

    pub fn get_name(&self) -> String {
        format!("{}-{:016x}-{}", self.epoch, self.nonce, self.header_size)
    }

    fn get_path(&self) -> Path {
        format!("{PREFIX}/{}", self.get_name()).into()
    }
}

/// The records of `database` after `start_lsn` through `end_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRange {
    pub database: DatabaseId,
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BundleEntry {
    pub range: LogRange,
    /// Each record after its length.
    pub records: Bytes,
}

/// An offset counts from the end of the header.
type Header = Vec<(LogRange, BlockPointer)>;

impl Storage {
    pub async fn list_bundles(&self) -> Result<Vec<BundleId>, StorageError> {
        self.ownership
            .list_names(PREFIX.into(), BundleId::parse)
            .await
    }

    /// Returns once the bundle is durable.
    pub async fn write_bundle(
        self: &Arc<Self>,
        epoch: Epoch,
        entries: &[BundleEntry],
    ) -> Result<BundleId, StorageError> {
        self.check_recent_writes().await?;
        let (contents, header_size) = encode_bundle(entries);
        let id = BundleId {
            epoch,
            nonce: rand::random(),
            header_size,
        };
        let (storage, path) = (Arc::clone(self), id.get_path());
        let write = async move {
            storage
                .write_object(&path, contents.into(), PutMode::Overwrite)
                .await
        };
        tokio::spawn(write).await??;
        Ok(id)
    }

    /// Returns no range if the bundle has been deleted.
    pub async fn read_bundle_ranges(&self, id: BundleId) -> Result<Vec<LogRange>, StorageError> {
        self.client.usage.lock().read_count += 1;
        let path = id.get_path();
        let bytes = match self
            .client
            .object_store
            .get_range(&path, 0..id.header_size.into())
            .await
        {
            Err(object_store::Error::NotFound { .. }) => return Ok(Vec::new()),
            result => result?,
        };
        Ok(decode_header(&path, &bytes)?
            .into_iter()
            .map(|(range, _)| range)
            .collect())
    }

    /// Returns no entry if the bundle has been deleted.
    pub async fn read_bundle(&self, id: BundleId) -> Result<Vec<BundleEntry>, StorageError> {
        let path = id.get_path();
        match self.client.read_object(&path).await {
            Err(error) if error.is_not_found() => Ok(Vec::new()),
            result => decode_bundle(&path, &result?, id.header_size),
        }
    }

    /// A restore that has replaced the owner may rely on any bundle that exists.
    pub async fn delete_bundles(&self, ids: &[BundleId]) -> Result<(), StorageError> {
        if ids.is_empty() {
            return Ok(());
        }
        self.ownership.check_owner().await?;
        self.client
            .delete_atomically(ids.iter().map(BundleId::get_path).collect())
            .await
    }

    /// Deletes what killed processes left. A write in progress then fails, and is repeated.
    pub async fn delete_staged_bundles(&self) -> Result<(), StorageError> {
        match &self.client.object_directory {
            Some(root) => delete_staged_files(root.join(PREFIX), |_| true).await,
            None => Ok(()),
        }
    }
}

/// Returns the contents and the size of their header.
fn encode_bundle(entries: &[BundleEntry]) -> (Vec<u8>, u32) {
    let (mut header, mut offset) = (Header::new(), 0);
    for entry in entries {
        header.push((entry.range, BlockPointer::new(0, offset, &entry.records)));
        offset += entry.records.len() as u32;
    }
    let mut contents = encode_envelope(MAGIC, FORMAT_VERSION, &header);
    let header_size = contents.len() as u32;
    contents.reserve_exact(offset as usize);
    for entry in entries {
        contents.extend_from_slice(&entry.records);
    }
    (contents, header_size)
}

fn decode_header(path: &Path, bytes: &[u8]) -> Result<Header, StorageError> {
    Envelope::parse(path, bytes, MAGIC, FORMAT_VERSION)?.decode_body()
}

fn decode_bundle(
    path: &Path,
    contents: &Bytes,
    header_size: u32,
) -> Result<Vec<BundleEntry>, StorageError> {
    let corrupt = || StorageError::Corrupt(path.to_string());
    let (header, blocks) = contents
        .split_at_checked(header_size as usize)
        .ok_or_else(corrupt)?;
    let decode_entry = |(range, pointer): (LogRange, BlockPointer)| {
        let Range { start, end } = pointer.get_range();
        let block = blocks.get(start as usize..end as usize);
        let block = block
            .filter(|block| pointer.matches(block))
            .ok_or_else(corrupt)?;
        Ok(BundleEntry {
            range,
            records: contents.slice_ref(block),
        })
    };
    decode_header(path, header)?
        .into_iter()
        .map(decode_entry)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_has_its_golden_bytes_and_any_damage_is_detected() {
        let range = LogRange {
            database: DatabaseId(7),
            start_lsn: Lsn(8),
            end_lsn: Lsn(9),
        };
        let entries = [BundleEntry {
            range,
            records: Bytes::from_static(b"\x01\0\0\0r"),
        }];
        let (contents, header_size) = encode_bundle(&entries);
        assert_eq!(
            contents,
            b"TNBN\x01\0\x01\x07\x08\x09\0\x05\xbd\x9d\xa7\xaa\x04\xc8\x59\x02\x34\x01\0\0\0r"
        );
        let decode = |bytes: Vec<u8>| decode_bundle(&Path::default(), &bytes.into(), header_size);
        assert_eq!(decode(contents.clone()).unwrap(), entries);
        for index in 0..contents.len() {
            let mut damaged = contents.clone();
            damaged[index] ^= 1;
            decode(damaged).unwrap_err();
            decode(contents[..index].to_vec()).unwrap_err();
        }
    }
}
