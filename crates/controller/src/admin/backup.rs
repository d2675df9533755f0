//! Backs up and restores the catalog. A backup can be larger than a message between nodes, so
//! these calls are not forwarded: a follower answers 421, and the client tries another controller.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tenure_node::get_build;
use tenure_protocol::{CatalogId, ClusterVersion, NodeId, Role};

use super::databases::{RETENTION_RANGE_MS, build_new_database};
use super::{ApiError, ApiResult, JsonBody};
use crate::catalog::{Catalog, CatalogError, Command, RestoreStep, stored};
use crate::driver::{Controller, InventoryError};
use crate::planner::{DamagedDatabase, Restoration, plan_restoration};

/// Enough for several hundred thousand databases.
pub(super) const MAX_BACKUP_SIZE: usize = 512 << 20;
/// A step ends at this many databases, or at one that refers to objects of another.
const DATABASES_PER_STEP: usize = 1024;
const MAX_REPORTED_DAMAGE_COUNT: usize = 10;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Backup {
    format_version: ClusterVersion,
    database_count: usize,
    /// The CRC-32 of `catalog`.
    checksum: u32,
    /// The encoding of a Raft snapshot's state, in base64.
    catalog: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RestoreBody {
    backup: Backup,
    #[serde(default)]
    acceptors: Vec<NodeId>,
    #[serde(default)]
    skip_damaged: bool,
    #[serde(default)]
    ignore_backup_nodes: bool,
}

impl Backup {
    fn decode_catalog(&self) -> ApiResult<(Catalog, CatalogId)> {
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

async fn require_leadership(controller: &Controller) -> ApiResult<()> {
    controller.confirm_leadership().await.map_err(|error| {
        let message =
            format!("{error}; this call must go to the leader, so pass every controller's URL");
        ApiError::new(StatusCode::MISDIRECTED_REQUEST, "not_leader", message)
    })
}

pub(super) async fn create_backup(
    State(controller): State<Arc<Controller>>,
) -> ApiResult<Json<Backup>> {
    require_leadership(&controller).await?;
    let (format_version, bytes, database_count) = controller.read_catalog(|catalog| {
        if catalog.is_restoring() {
            return Err(ApiError::from(CatalogError::Restoring));
        }
        let version = catalog.get_version();
        let bytes = stored::encode_value(catalog, version);
        Ok((version, bytes, catalog.iter_by_name(None, |_| true).count()))
    })?;
    let catalog = BASE64_STANDARD.encode(bytes);
    Ok(Json(Backup {
        format_version,
        database_count,
        checksum: crc32fast::hash(catalog.as_bytes()),
        catalog,
    }))
}

/// A restore that fails leaves the catalog closed to everything but another restore.
pub(super) async fn restore_backup(
    State(controller): State<Arc<Controller>>,
    JsonBody(body): JsonBody<RestoreBody>,
) -> ApiResult<Json<Value>> {
    require_leadership(&controller).await?;
    let (backup, backup_id) = body.backup.decode_catalog()?;
    if !controller.read_catalog(Catalog::is_empty) {
        return Err(CatalogError::NotEmpty.into());
    }
    controller.wait_for_cluster_version().await?;
    let (actual, required) = (
        controller.read_catalog(Catalog::get_version),
        backup.get_version(),
    );
    if actual < required {
        return Err(CatalogError::VersionRequired { actual, required }.into());
    }
    // Nothing reveals an acceptor that was added after the backup, and it may hold the newest commits.
    let mut acceptors = body.acceptors;
    if acceptors.is_empty() {
        let nodes = backup.get_nodes().iter_role(Role::Acceptor);
        return Err(ApiError::invalid(format!(
            "list every acceptor that still exists with --acceptors, including any that was added \
             after the backup, which has {}",
            Vec::from_iter(nodes.map(|node| node.get_id().as_str())).join(",")
        )));
    }
    acceptors.sort();
    acceptors.dedup();

    let backup_nodes = backup
        .get_nodes()
        .iter()
        .filter(|_| !body.ignore_backup_nodes);
    let backup_nodes = Vec::from_iter(backup_nodes.cloned());
    let cluster_id = backup_id.cluster_id;
    (controller.check_catalog_is_lost(cluster_id, &backup_nodes)).await?;
    let store = (controller.find_object_store(&backup, backup_id, &backup_nodes)).await?;
    let owner = (controller.take_over_store(&store, backup_id, &backup_nodes)).await?;
    let page_server = store.page_server;
    let (epoch, store_id) = (owner.catalog.epoch, Some(owner.store_id));
    let apply_step = |step| controller.propose_command(Command::Restore(epoch, step));
    apply_step(RestoreStep::Begin {
        cluster_id,
        store_id,
    })
    .await?;
    controller
        .propose_command(Command::SetDefaultSessionState(
            backup.get_default_session_state(),
        ))
        .await?;
    let current = controller.read_catalog(|catalog| catalog.get_nodes().clone());
    for node in Vec::from_iter(current.iter().chain(&backup_nodes)) {
        let step = RestoreStep::AddNode {
            registration: node.registration.clone(),
            is_draining: node.is_draining,
        };
        apply_step(step).await?;
    }

    let inventory = controller.collect_inventory(epoch, &acceptors, &page_server);
    let (inventory, fenced_acceptors) = inventory.await?;
    // Nobody learns this password. The retention is the longest, since the real one is unknown.
    let template = json!({"name": "recovered", "retention_ms": RETENTION_RANGE_MS.end()});
    let template = serde_json::from_value(template).map_err(ApiError::unavailable)?;
    let (_, template) = build_new_database(&controller, template, None).await?;
    let Restoration {
        databases,
        damaged_databases,
    } = plan_restoration(&backup, &inventory, &template);
    report_damage(&damaged_databases, body.skip_damaged)?;
    (controller.fence_object_store(&page_server, &inventory, &databases)).await?;
    controller.wait_for_registration(&page_server.id).await?;
    let steps = databases.split_inclusive(|database| !database.borrowed_objects.is_empty());
    for step in Vec::from_iter(steps.flat_map(|step| step.chunks(DATABASES_PER_STEP))) {
        apply_step(RestoreStep::AddDatabases(step.to_vec())).await?;
    }
    apply_step(RestoreStep::Finish {
        fenced_acceptors: fenced_acceptors.clone(),
    })
    .await?;
    tracing::warn!(%epoch, "restored the catalog");

    let list_names = |is_deleted, is_in_backup| {
        let databases = databases.iter().filter(|database| {
            database.log.is_deleted() == is_deleted
                && backup.get_database(database.id).is_some() == is_in_backup
        });
        Vec::from_iter(databases.map(|database| &database.definition.name))
    };
    Ok(Json(json!({
        "epoch": epoch,
        "acceptors": fenced_acceptors,
        "database_count": list_names(false, true).len(),
        "recovered_databases": list_names(false, false),
        "deleted_databases": list_names(true, true),
        "skipped_databases": Vec::from_iter(damaged_databases.iter().map(|damaged| &damaged.name)),
    })))
}

fn report_damage(databases: &[DamagedDatabase], may_skip: bool) -> ApiResult<()> {
    for database in databases {
        tracing::error!("cannot restore {database}");
    }
    if may_skip || databases.is_empty() {
        return Ok(());
    }
    let examples = databases.iter().take(MAX_REPORTED_DAMAGE_COUNT);
    let message = format!(
        "databases with missing or damaged objects: {}. {}. Put the objects back and repeat the \
         restore, or pass --skip-damaged to restore the other databases. The leader's log lists all",
        databases.len(),
        Vec::from_iter(examples.map(ToString::to_string)).join("; "),
    );
    Err(ApiError::new(
        StatusCode::CONFLICT,
        "databases_damaged",
        message,
    ))
}

impl From<InventoryError> for ApiError {
    fn from(error: InventoryError) -> Self {
        Self::unavailable(error)
    }
}
