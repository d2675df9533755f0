//! Backs up the catalog. A backup can be larger than a message between nodes, so neither this call
//! nor a restore is forwarded: a follower answers 421, and the client tries another controller.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use tenure_node::get_build;
use tenure_protocol::{CatalogId, ClusterVersion};

use super::{ApiError, ApiResult};
use crate::catalog::{Catalog, CatalogError, stored};
use crate::driver::Controller;

/// Enough for about 1.5 million databases.
pub(super) const MAX_BACKUP_SIZE: usize = 512 << 20;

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
    fn encode_catalog(source: &Catalog) -> Self {
        let format_version = source.get_format_version();
        let catalog = BASE64_STANDARD.encode(stored::encode_value(source, format_version));
        Self {
            format_version,
            database_count: source.count_databases(),
            checksum: crc32fast::hash(catalog.as_bytes()),
            catalog,
        }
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
    let encode = move || Json(Backup::encode_catalog(&catalog)).into_response();
    tokio::task::spawn_blocking(encode)
        .await
        .map_err(ApiError::unavailable)
}
