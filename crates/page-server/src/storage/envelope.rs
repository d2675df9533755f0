//! Frames the metadata of an object: `magic version:u16 body checksum:u32`.

use bytes::BufMut;
use object_store::path::Path;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::StorageError;

pub(super) fn encode_envelope(magic: &[u8; 4], version: u16, body: &impl Serialize) -> Vec<u8> {
    let mut bytes = magic.to_vec();
    bytes.put_u16_le(version);
    postcard::to_extend(body, &mut bytes).expect("the body has a postcard encoding");
    bytes.put_u32_le(crc32fast::hash(&bytes));
    bytes
}

/// An envelope whose magic and checksum are verified.
pub(super) struct Envelope<'a> {
    pub version: u16,
    path: &'a Path,
    body: &'a [u8],
}

impl<'a> Envelope<'a> {
    /// Accepts the versions from 1 through `max_version`.
    pub fn parse(
        path: &'a Path,
        bytes: &'a [u8],
        magic: &[u8; 4],
        max_version: u16,
    ) -> Result<Self, StorageError> {
        let (version, body) = (bytes.split_last_chunk())
            .filter(|(contents, sum)| crc32fast::hash(contents) == u32::from_le_bytes(**sum))
            .and_then(|(contents, _)| contents.strip_prefix(magic)?.split_first_chunk())
            .ok_or_else(|| StorageError::Corrupt(path.to_string()))?;
        let version = u16::from_le_bytes(*version);
        if !(1..=max_version).contains(&version) {
            let object = path.to_string();
            return Err(StorageError::UnknownVersion { object, version });
        }
        Ok(Self {
            version,
            path,
            body,
        })
    }

    pub fn decode_body<T: DeserializeOwned>(&self) -> Result<T, StorageError> {
        postcard::from_bytes_exact(self.body)
            .map_err(|_| StorageError::Corrupt(self.path.to_string()))
    }
}
