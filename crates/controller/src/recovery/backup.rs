//! The file format of a catalog's backup.

use std::io::{self, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use base64::write::EncoderWriter;
use serde::{Deserialize, Serialize};
use tenure_node::get_build;
use tenure_protocol::{CatalogId, ClusterVersion};

use crate::catalog::{Catalog, stored};
use crate::checksum_writer::ChecksumWriter;

#[derive(Debug, thiserror::Error)]
pub(crate) enum BackupError {
    #[error("the backup has format version {actual}, and this build reads versions 1 to {newest}")]
    NewerFormat {
        actual: ClusterVersion,
        newest: ClusterVersion,
    },
    #[error("the backup is corrupt")]
    Corrupt,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backup {
    format_version: ClusterVersion,
    database_count: usize,
    /// The CRC-32 of `catalog`.
    checksum: u32,
    /// The encoding of a Raft snapshot's state, in base64.
    catalog: String,
}

impl Backup {
    /// Writes the JSON text of a backup of `catalog` in parts.
    pub(crate) fn write_json(catalog: &Catalog, output: &mut impl Write) -> io::Result<()> {
        let (version, count) = (catalog.get_format_version(), catalog.count_databases());
        write!(
            output,
            r#"{{"format_version":{version},"database_count":{count},"catalog":""#
        )?;
        let mut encoder = EncoderWriter::new(ChecksumWriter::new(&mut *output), &BASE64_STANDARD);
        stored::write_value(catalog, version, &mut encoder)?;
        let checksum = encoder.finish()?.get_checksum();
        drop(encoder);
        write!(output, r#"","checksum":{checksum}}}"#)?;
        output.flush()
    }

    /// Returns `None` if the backup is corrupt, or of a later version than this build reads.
    pub fn get_catalog_id(&self) -> Option<CatalogId> {
        self.decode_catalog().ok().map(|(_, id)| id)
    }

    pub(crate) fn decode_catalog(&self) -> Result<(Catalog, CatalogId), BackupError> {
        let newest = get_build().versions.newest;
        if self.format_version > newest {
            let actual = self.format_version;
            return Err(BackupError::NewerFormat { actual, newest });
        }
        let decode = || {
            (crc32fast::hash(self.catalog.as_bytes()) == self.checksum).then_some(())?;
            let bytes = BASE64_STANDARD.decode(&self.catalog).ok()?;
            let catalog: Catalog = stored::decode_value(&bytes, newest).ok()?;
            catalog.get_id().map(|id| (catalog, id))
        };
        decode().ok_or(BackupError::Corrupt)
    }
}
