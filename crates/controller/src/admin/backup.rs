//! Backs up the catalog. A backup can be larger than a message between nodes, so neither this call
//! nor a restore is forwarded: a follower answers 421, and the client tries another controller.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use base64::write::EncoderWriter;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tenure_node::get_build;
use tenure_protocol::{CatalogId, ClusterVersion};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::{ApiError, ApiResult};
use crate::catalog::{Catalog, CatalogError, stored};
use crate::checksum_writer::ChecksumWriter;
use crate::driver::Controller;

/// Enough for about 14 million databases.
pub(super) const MAX_BACKUP_SIZE: usize = 4 << 30;
const CHUNK_SIZE: usize = 256 << 10;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);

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
    fn write_json(catalog: &Catalog, output: &mut impl Write) -> io::Result<()> {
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

    pub(super) fn decode_catalog(&self) -> ApiResult<(Catalog, CatalogId)> {
        let newest = get_build().versions.newest;
        if self.format_version > newest {
            return Err(ApiError::invalid(format!(
                "the backup has format version {}, and this build reads versions 1 to {newest}",
                self.format_version
            )));
        }
        let decode = || {
            (crc32fast::hash(self.catalog.as_bytes()) == self.checksum).then_some(())?;
            let bytes = BASE64_STANDARD.decode(&self.catalog).ok()?;
            let catalog: Catalog = stored::decode_value(&bytes, newest).ok()?;
            catalog.get_id().map(|id| (catalog, id))
        };
        decode().ok_or_else(|| ApiError::invalid("the backup is corrupt"))
    }
}

pub(super) async fn require_leadership(controller: &Controller) -> ApiResult<()> {
    controller.confirm_leadership().await.map_err(|error| {
        let message =
            format!("{error}; this call must go to the leader, so pass every controller's URL");
        ApiError::new(StatusCode::MISDIRECTED_REQUEST, "not_leader", message)
    })
}

pub(super) async fn create_backup(
    State(controller): State<Arc<Controller>>,
) -> ApiResult<Response> {
    require_leadership(&controller).await?;
    controller.flush_acceptor_records().await;
    let catalog = controller.read_catalog(|catalog| {
        if catalog.is_restoring() {
            return Err(ApiError::from(CatalogError::Restoring));
        }
        if catalog.is_empty() && catalog.get_store_id().is_none() {
            return Err(ApiError::unavailable(
                "the catalog has no database and no object store, so there is nothing to back up. If \
                 the controllers have lost their disks, run `tenure catalog restore`",
            ));
        }
        Ok(catalog.clone())
    })?;
    let (sender, mut receiver) = mpsc::channel(1);
    // A write fails only once the client has disconnected or stalled. Its JSON is then incomplete.
    tokio::task::spawn_blocking(move || {
        Backup::write_json(
            &catalog,
            &mut BufWriter::with_capacity(CHUNK_SIZE, ChunkSender(sender)),
        )
    });
    let chunks = stream::poll_fn(move |context| receiver.poll_recv(context));
    let body = Body::from_stream(chunks.map(io::Result::Ok));
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

struct ChunkSender(mpsc::Sender<Vec<u8>>);

impl Write for ChunkSender {
    fn write(&mut self, chunk: &[u8]) -> io::Result<usize> {
        let send = self.0.send_timeout(chunk.to_vec(), CHUNK_TIMEOUT);
        Handle::current().block_on(send).map_err(io::Error::other)?;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
