//! Restores the catalog from a [backup](super::backup), the acceptors and the object store.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tenure_protocol::messages::controller::Registration;
use tenure_protocol::{Build, ClusterVersion, Epoch, NodeId, Peer, Revision, Role};
use tokio::task::block_in_place;
use tokio::time::{Instant, timeout_at};

use super::{Backup, DamagedDatabase, Inventory, Restoration, RestoreError, plan_restoration};
use crate::catalog::{Catalog, CatalogError, Command, NewDatabase, RestoreStep, RestoredDatabase};
use crate::driver::{Controller, StoreEndpoint};
use crate::planner::place_restored_databases;
use crate::requests::RequestError;

/// A step ends at this many databases, or at one that refers to objects of another.
const DATABASES_PER_STEP: usize = 1024;
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RestoreRequest {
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

#[derive(Serialize)]
pub(crate) struct RestoreReport {
    epoch: Epoch,
    /// The fenced acceptors.
    acceptors: Vec<NodeId>,
    database_count: usize,
    recovered_databases: Vec<String>,
    deleted_databases: Vec<String>,
    skipped_databases: Vec<String>,
    dependent_databases: Vec<String>,
    /// These may lack their newest commits.
    uncertain_databases: Vec<String>,
}

/// A database that the backup lacks gets the settings of `template`. A restore that fails leaves the
/// catalog closed to everything but another restore.
pub(crate) async fn restore_catalog(
    controller: &Arc<Controller>,
    request: RestoreRequest,
    template: &NewDatabase,
) -> Result<RestoreReport, RestoreError> {
    let Ok(_guard) = controller.restore_lock.try_lock() else {
        return Err(RestoreError::ConcurrentRestore);
    };
    let prepare = async {
        let result = prepare_restore(controller, request, template).await;
        if result.is_err() && controller.read_catalog(Catalog::is_restoring) {
            controller.require_running_acceptors().await?;
        }
        result
    };
    let report = poll_blocking(controller.run_in_term(prepare)).await??;
    finish_restore(controller, report.epoch, report.acceptors.clone()).await?;
    tracing::warn!(epoch = %report.epoch, "restored the catalog");
    Ok(report)
}

/// Moves the runtime's other tasks, such as Raft's heartbeats, to another thread during each poll of `future`.
async fn poll_blocking<T>(future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    poll_fn(|context| block_in_place(|| future.as_mut().poll(context))).await
}

/// The last step can commit although its proposal fails in an election or times out. The local
/// catalog shows that, on a follower too.
async fn finish_restore(
    controller: &Arc<Controller>,
    epoch: Epoch,
    fenced_acceptors: Vec<NodeId>,
) -> Result<(), RestoreError> {
    tenure_node::wait_at_failpoint("before-restore-finish").await;
    if let Err(error) = controller.check_no_late_acceptor(&fenced_acceptors) {
        controller.require_running_acceptors().await?;
        return Err(error);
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
            return Err(RestoreError::UnknownOutcome(error));
        }
    }
    Ok(())
}

/// Runs every step but the last. Between its calls it computes for a time that grows with the database count.
async fn prepare_restore(
    controller: &Arc<Controller>,
    request: RestoreRequest,
    template: &NewDatabase,
) -> Result<RestoreReport, RestoreError> {
    let (backup, backup_id) = request.backup.decode_catalog()?;
    drop(request.backup);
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
    let mut acceptors = request.acceptors;
    if acceptors.is_empty() {
        let nodes = backup.get_nodes().iter_role(Role::Acceptor);
        let ids = nodes.map(|node| node.get_id().to_string());
        return Err(RestoreError::NoAcceptorList(ids.collect()));
    }

    let backup_nodes = backup
        .get_nodes()
        .iter()
        .filter(|_| !request.ignore_backup_nodes);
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
    let restoration = plan_restoration(&backup, &inventory, template);
    let dependent_names = restoration.list_dependent_names();
    let Restoration {
        databases,
        recovered_ids,
        damaged_databases,
        skipped_pins,
    } = restoration;
    report_damage(&damaged_databases, request.skip_damaged)?;
    if !request.trust_disks {
        // A late process may have the disk that is missing.
        controller.check_no_late_acceptor(&fenced_acceptors)?;
        controller.check_disks_are_recorded(&inventory, &backup, &databases)?;
    }
    let uncertain_databases =
        check_majorities(&inventory, &backup, &databases, request.trust_disks)?;
    (controller.fence_object_store(&store, &inventory, &databases)).await?;
    (controller.truncate_logs(epoch, &inventory, &databases)).await?;
    let nodes = controller.read_catalog(|catalog| catalog.get_nodes().clone());
    let databases = place_restored_databases(nodes, &fenced_acceptors, databases)?;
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
    let ignores_nodes = request.ignore_backup_nodes;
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
        Vec::from_iter(databases.map(|database| database.definition.name.clone()))
    };
    Ok(RestoreReport {
        epoch,
        acceptors: fenced_acceptors,
        database_count: list_names(false, true).len(),
        recovered_databases: list_names(false, false),
        deleted_databases: list_names(true, true),
        skipped_databases: Vec::from_iter(damaged_databases.into_iter().map(|it| it.name)),
        dependent_databases: dependent_names,
        uncertain_databases,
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

/// Returns the names of the databases that may lack commits. Fails if there are any, unless `is_loss_accepted`.
fn check_majorities(
    inventory: &Inventory,
    backup: &Catalog,
    databases: &[RestoredDatabase],
    is_loss_accepted: bool,
) -> Result<Vec<String>, RestoreError> {
    let lost = inventory.list_lost_acceptors(backup);
    let uncertain = (databases.iter()).filter(|it| inventory.lacks_majority(backup, &lost, it));
    let names = Vec::from_iter(uncertain.map(|it| it.definition.name.clone()));
    if !names.is_empty() {
        tracing::error!(?names, "databases may lack a majority of their acceptors");
    }
    if names.is_empty() || is_loss_accepted {
        return Ok(names);
    }
    Err(RestoreError::MissingMajority {
        names,
        lost_acceptors: Vec::from_iter(lost.iter().map(ToString::to_string)),
    })
}

fn report_damage(databases: &[DamagedDatabase], may_skip: bool) -> Result<(), RestoreError> {
    for database in databases {
        tracing::error!("cannot restore {database}");
    }
    if may_skip || databases.is_empty() {
        return Ok(());
    }
    Err(RestoreError::DamagedDatabases(databases.to_vec()))
}
