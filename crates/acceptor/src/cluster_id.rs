//! Ties a data directory to the catalog that created its logs.
//!
//! A catalog that started over would issue database ids and terms a second time, and would list
//! none of the logs here. So would the controllers that a restore has replaced, should they return.
//! An acceptor with logs registers with neither.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tenure_node::{ControllerClient, Node, remove_file_durably};
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tenure_protocol::{CatalogId, Epoch};

use crate::disk_identity::{has_torn_marker, mark_incomplete, write_text_file};
use crate::disk_record::remove_disk_id;

const FILE_NAME: &str = "cluster.id";
const FORMAT_VERSION: u32 = 1;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Waits until the catalog is one that `directory` may belong to, and assigns the directory to it.
/// `log_epoch` is the highest epoch of its logs, if it has any.
pub async fn join_cluster(node: &Node, directory: &Path, log_epoch: Option<Epoch>) -> CatalogId {
    let stored_id = read_cluster_id(directory);
    let client = node.create_controller_client();
    let mut report_refusal = std::pin::pin!(node.report_refusal(format!(
        "the logs in {} belong to another catalog; waiting for `tenure catalog restore`. To \
         discard them instead, restart with an empty directory",
        directory.display()
    )));
    let catalog = loop {
        match fetch_own_cluster_id(node, &client, stored_id, log_epoch).await {
            Some(catalog) => break catalog,
            None => _ = tokio::time::timeout(RETRY_INTERVAL, &mut report_refusal).await,
        }
    };
    // Without the file the next start only skips this check, so a full disk may go on.
    if stored_id != Some(catalog.cluster_id)
        && let Err(error) = write_cluster_id(directory, catalog.cluster_id, log_epoch.is_some())
    {
        tracing::warn!(%error, "cannot write {FILE_NAME}");
        // With the previous catalog's id, the next start would refuse this one.
        if stored_id.is_some()
            && let Err(error) = remove_file_durably(&directory.join(FILE_NAME))
        {
            tracing::warn!(%error, "cannot remove {FILE_NAME}");
        }
    }
    catalog
}

/// Returns `None` unless the logs may belong to the catalog.
async fn fetch_own_cluster_id(
    node: &Node,
    client: &ControllerClient,
    stored_id: Option<u64>,
    log_epoch: Option<Epoch>,
) -> Option<CatalogId> {
    let Ok(ControllerResponse::CatalogId(catalog)) =
        client.call(&ControllerRequest::GetCatalogId).await
    else {
        return None;
    };
    let is_own_catalog = match (log_epoch, stored_id) {
        (None, _) => true,
        (Some(epoch), Some(id)) => id == catalog.cluster_id && epoch <= catalog.epoch,
        (Some(epoch), None) if epoch != catalog.epoch => epoch < catalog.epoch,
        // A catalog that started over does not know this node.
        (Some(_), None) => {
            let (acceptor, after) = (node.get_peer().id.clone(), None);
            (client
                .call(&ControllerRequest::ListLogs { acceptor, after })
                .await)
                .is_ok()
        }
    };
    is_own_catalog.then_some(catalog)
}

pub fn format_id(id: u64) -> String {
    let checksum = crc32fast::hash(&id.to_le_bytes());
    format!("{FORMAT_VERSION} {id:016x} {checksum:08x}\n")
}

/// Returns `None` if the file is missing or damaged.
pub fn read_cluster_id(directory: &Path) -> Option<u64> {
    parse_id(&fs::read_to_string(directory.join(FILE_NAME)).ok()?)
}

pub fn parse_id(text: &str) -> Option<u64> {
    let id = u64::from_str_radix(text.split(' ').nth(1)?, 16).ok()?;
    (text == format_id(id)).then_some(id)
}

fn write_cluster_id(directory: &Path, id: u64, has_logs: bool) -> std::io::Result<()> {
    mark_incomplete(directory)?;
    // It catches up with an empty catalog at once. A restore must still see that it has lost its logs.
    if !has_logs && has_torn_marker(directory) {
        remove_disk_id(directory)?;
    }
    write_text_file(directory, FILE_NAME, &format_id(id))
}
