//! Restores the catalog from a [backup](super::backup), the acceptors and the object store.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use futures::StreamExt;
use serde::Deserialize;
use serde_json::{Value, json};
use tenure_protocol::messages::controller::Registration;
use tenure_protocol::{Build, ClusterVersion, DatabaseId, Epoch, NodeId, Peer, Revision, Role};
use tokio::task::block_in_place;
use tokio::time::{Instant, timeout_at};

use super::backup::{Backup, MAX_BACKUP_SIZE, require_leadership};
use super::databases::{RETENTION_RANGE_MS, build_new_database};
use super::error::build_body_size_error;
use super::{ApiError, ApiResult, parse_body};
use crate::catalog::{Catalog, CatalogError, Command, RestoreStep, RestoredDatabase};
use crate::driver::{Controller, InventoryError, StoreEndpoint};
use crate::planner::{
    DamagedDatabase, Inventory, Restoration, place_restored_databases, plan_restoration,
};
use crate::requests::RequestError;

/// A step ends at this many databases, or at one that refers to objects of another.
const DATABASES_PER_STEP: usize = 1024;
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_REPORTED_DAMAGE_COUNT: usize = 10;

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
    #[serde(default)]
    trust_disks: bool,
}

/// A restore that fails leaves the catalog closed to everything but another restore.
pub(super) async fn restore_backup(
    State(controller): State<Arc<Controller>>,
    body: Body,
) -> ApiResult<Json<Value>> {
    let body = read_body(body).await?;
    require_leadership(&controller).await?;
    let Ok(_guard) = controller.restore_lock.try_lock() else {
        return Err(ApiError::unavailable("another restore is running"));
    };
    let prepare = async {
        let result = prepare_restore(&controller, body).await;
        if result.is_err() && controller.read_catalog(Catalog::is_restoring) {
            controller.require_running_acceptors().await?;
        }
        result
    };
    let prepared = poll_blocking(controller.run_in_term(prepare)).await??;
    finish_restore(&controller, prepared.epoch, prepared.fenced_acceptors).await?;
    tracing::warn!(epoch = %prepared.epoch, "restored the catalog");
    Ok(Json(prepared.response))
}

/// Moves the runtime's other tasks, such as Raft's heartbeats, to another thread during each poll of `future`.
async fn poll_blocking<T>(future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    poll_fn(|context| block_in_place(|| future.as_mut().poll(context))).await
}

async fn read_body(body: Body) -> ApiResult<RestoreBody> {
    let (mut stream, mut chunks, mut size) = (body.into_data_stream(), Vec::new(), 0);
    while let Some(chunk) = stream.next().await {
        let chunk =
            chunk.map_err(|error| ApiError::invalid(format!("cannot read the body: {error}")))?;
        size += chunk.len();
        if size > MAX_BACKUP_SIZE {
            return Err(build_body_size_error(MAX_BACKUP_SIZE));
        }
        chunks.push(chunk);
    }
    block_in_place(move || parse_body(&chunks.concat()))
}

/// A restore that lacks only its last step.
struct PreparedRestore {
    epoch: Epoch,
    fenced_acceptors: Vec<NodeId>,
    response: Value,
}

/// The last step can commit although its proposal fails in an election or times out. The local
/// catalog shows that, on a follower too.
async fn finish_restore(
    controller: &Arc<Controller>,
    epoch: Epoch,
    fenced_acceptors: Vec<NodeId>,
) -> ApiResult<()> {
    tenure_node::wait_at_failpoint("before-restore-finish").await;
    if let Err(error) = controller.check_no_late_acceptor(&fenced_acceptors) {
        controller.require_running_acceptors().await?;
        return Err(error.into());
    }
    let command = Command::Restore(epoch, RestoreStep::Finish { fenced_acceptors });
    let error = match controller.propose_command(command).await {
        Err(RequestError::Replica(error)) => error,
        result => return Ok(result.map(drop)?),
    };
    let is_finished =
        |catalog: &Catalog| catalog.get_revision().get_epoch() == epoch && !catalog.is_restoring();
    let mut revisions = controller.replica.watch_revision();
    let deadline = Instant::now() + OUTCOME_TIMEOUT;
    while !controller.read_catalog(is_finished) {
        if !matches!(timeout_at(deadline, revisions.changed()).await, Ok(Ok(()))) {
            return Err(ApiError::unavailable(format!(
                "the outcome of the restore's last step is unknown: {error}. Repeat the restore \
                 unless `tenure db list` shows the databases"
            )));
        }
    }
    Ok(())
}

/// Between its calls it computes for a time that grows with the database count.
async fn prepare_restore(
    controller: &Arc<Controller>,
    body: RestoreBody,
) -> ApiResult<PreparedRestore> {
    let (backup, backup_id) = body.backup.decode_catalog()?;
    drop(body.backup);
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
    // Nothing reveals a silent acceptor that is not in the backup, and it may hold the newest commits.
    let mut acceptors = body.acceptors;
    if acceptors.is_empty() {
        let nodes = backup.get_nodes().iter_role(Role::Acceptor);
        return Err(ApiError::invalid(format!(
            "list every acceptor that still exists with --acceptors, including any that was added \
             after the backup, which has {}",
            Vec::from_iter(nodes.map(|node| node.get_id().as_str())).join(",")
        )));
    }

    let backup_nodes = backup
        .get_nodes()
        .iter()
        .filter(|_| !body.ignore_backup_nodes);
    let backup_nodes = Vec::from_iter(backup_nodes.cloned());
    let cluster_id = backup_id.cluster_id;
    let started_at = Instant::now();
    let mut waiting_acceptors = controller.refusals.list_peers(Role::Acceptor);
    controller.require_running_acceptors().await?;
    let takeover = controller.take_over_store(&backup, backup_id, &backup_nodes, &acceptors);
    let takeover = takeover.await;
    controller.wait_for_refusals(started_at).await;
    controller.require_running_acceptors().await?;
    let (page_server, owner) = takeover?;
    let store = StoreEndpoint {
        page_server,
        catalog: Some(owner.catalog),
    };
    // These stop refusing at the first step, and are then unknown until they have registered.
    waiting_acceptors.extend(controller.refusals.list_peers(Role::Acceptor));
    acceptors.extend(waiting_acceptors.iter().map(|peer| peer.id.clone()));
    acceptors.extend(controller.read_catalog(|catalog| list_required_acceptors(catalog, &backup)));
    acceptors.sort();
    acceptors.dedup();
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
            // A drain in the backup may have been cancelled since.
            is_draining: current.get(node.get_id()).is_some_and(|it| it.is_draining),
        };
        apply_step(step).await?;
    }
    for peer in waiting_acceptors {
        let step = RestoreStep::AddNode {
            registration: build_acceptor_registration(peer, actual),
            is_draining: false,
        };
        apply_step(step).await?;
    }

    let inventory = controller.collect_inventory(epoch, &acceptors, &store, &backup);
    let (inventory, fenced_acceptors) = inventory.await?;
    (controller.restore_acceptor_records(epoch, &store, &inventory, &backup)).await?;
    // Nobody learns this password. The retention is the longest, since the real one is unknown.
    let template = json!({"name": "recovered", "retention_ms": RETENTION_RANGE_MS.end()});
    let template = serde_json::from_value(template).map_err(ApiError::unavailable)?;
    let (_, template) = build_new_database(controller, template, None).await?;
    let restoration = plan_restoration(&backup, &inventory, &template);
    let dependent_names = restoration.list_dependent_names();
    let Restoration {
        mut databases,
        recovered_ids,
        damaged_databases,
        skipped_pins,
    } = restoration;
    report_damage(&damaged_databases, body.skip_damaged)?;
    if !body.trust_disks {
        // A late process may have the disk that is missing.
        controller.check_no_late_acceptor(&fenced_acceptors)?;
        controller.check_disks_are_recorded(&inventory, &backup, &databases)?;
        check_majorities(&inventory, &backup, &databases)?;
    }
    (controller.fence_object_store(&store, &inventory, &databases)).await?;
    (controller.truncate_logs(epoch, &inventory, &databases)).await?;
    if controller.read_catalog(Catalog::requires_placements) {
        let nodes = controller.read_catalog(|catalog| catalog.get_nodes().clone());
        databases = place_restored_databases(nodes, &fenced_acceptors, databases)?;
    }
    let steps = databases.split_inclusive(|database| !database.borrowed_objects.is_empty());
    for step in Vec::from_iter(steps.flat_map(|step| step.chunks(DATABASES_PER_STEP))) {
        apply_step(RestoreStep::AddDatabases(step.to_vec())).await?;
    }
    for (database, borrowed_objects) in skipped_pins {
        let command = Command::SetSkippedPins {
            database,
            borrowed_objects,
        };
        controller.propose_command(command).await?;
    }
    let level = backup.get_default_isolation();
    let lease_timeout_ms = backup.get_idle_lease_timeout_ms();
    let defaults = [
        Some(Command::SetDefaultSessionState(
            backup.get_default_session_state(),
        )),
        // A backup with another level or a timeout has a version that can store it.
        (level != Default::default()).then_some(Command::SetDefaultIsolation(level)),
        (lease_timeout_ms > 0).then_some(Command::SetIdleLeaseTimeout(lease_timeout_ms)),
    ];
    for command in defaults.into_iter().flatten() {
        controller.propose_command(command).await?;
    }
    let ignores_nodes = body.ignore_backup_nodes;
    (controller.update_restore_test_records(&store, &inventory, &databases, epoch, ignores_nodes))
        .await?;

    let has_known_name = |database: &RestoredDatabase| {
        backup.get_database(database.id).is_some()
            || (!recovered_ids.contains(&database.id) && backup.get_entry(database.id).is_none())
    };
    let list_names = |is_deleted, is_in_backup| {
        let databases = databases.iter().filter(|database| {
            database.log.is_deleted() == is_deleted
                && database.lineage.successor.is_none()
                && has_known_name(database) == is_in_backup
        });
        Vec::from_iter(databases.map(|database| &database.definition.name))
    };
    let response = json!({
        "epoch": epoch,
        "acceptors": fenced_acceptors,
        "database_count": list_names(false, true).len(),
        "recovered_databases": list_names(false, false),
        "deleted_databases": list_names(true, true),
        "skipped_databases": Vec::from_iter(damaged_databases.iter().map(|damaged| &damaged.name)),
        "dependent_databases": dependent_names,
    });
    Ok(PreparedRestore {
        epoch,
        fenced_acceptors,
        response,
    })
}

/// Returns the acceptors that a failed restore saw running, or left in `catalog` although `backup`
/// lacks them.
fn list_required_acceptors(catalog: &Catalog, backup: &Catalog) -> Vec<NodeId> {
    let acceptors = catalog.get_nodes().iter_role(Role::Acceptor);
    acceptors
        .map(|node| node.get_id().clone())
        .filter(|id| catalog.is_restoring() && backup.get_nodes().get(id).is_none())
        .chain(catalog.get_acceptor_records().required_ids.iter().cloned())
        .collect()
}

/// The acceptor's own registration replaces this one.
fn build_acceptor_registration(peer: Peer, version: ClusterVersion) -> Registration {
    Registration {
        peer,
        role: Role::Acceptor,
        size: None,
        shard_count: 0,
        max_writer_count: None,
        failure_domain: None,
        sql_address: None,
        nonce: 0,
        replaced_incarnation: Revision::ZERO,
        store_location: None,
        previous_store_locations: Vec::new(),
        build: Build::create_unknown(version),
    }
}

/// A restore without any surviving log or disk is exempt: it is known to give each database's last upload.
fn check_majorities(
    inventory: &Inventory,
    backup: &Catalog,
    databases: &[RestoredDatabase],
) -> ApiResult<()> {
    let has_log = |id: &DatabaseId| {
        (inventory.list_logs(*id).iter()).any(|(acceptor, _)| inventory.has_complete_disk(acceptor))
    };
    let has_survivor = inventory.logs.keys().any(has_log) || inventory.has_surviving_disk(backup);
    let lost = inventory.list_lost_acceptors(backup);
    let uncertain = (databases.iter()).filter(|it| inventory.lacks_majority(backup, &lost, it));
    let names = Vec::from_iter(uncertain.map(|it| it.definition.name.as_str()));
    if names.is_empty() || !has_survivor {
        return Ok(());
    }
    tracing::error!(?names, "databases may lack a majority of their acceptors");
    Err(ApiError::unavailable(format!(
        "databases that may lack a majority of their acceptors: {}, such as {}. They can lose their \
         newest commits, and get transactions that had failed. The acceptors known to be absent or \
         empty are [{}]. Start each acceptor that still exists on the disk that it last ran on, or \
         accept that with --trust-disks. The leader's log lists all",
        names.len(),
        names[..names.len().min(MAX_REPORTED_DAMAGE_COUNT)].join(", "),
        Vec::from_iter(lost.ids.iter().map(|id| id.as_str())).join(", "),
    )))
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
        match error {
            InventoryError::Request(error) => error.into(),
            error => Self::unavailable(error),
        }
    }
}
