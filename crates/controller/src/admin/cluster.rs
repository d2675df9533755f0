//! Shows and changes the settings and the version of the whole cluster.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tenure_protocol::{ClusterVersion, IsolationLevel, Role, SessionStatePolicy};

use super::limits::convert_timeout;
use super::nodes::wait_for_gateway_builds;
use super::{ApiError, ApiResult, JsonBody};
use crate::catalog::{Catalog, CatalogError, Command};
use crate::driver::Controller;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct UpdateBody {
    default_session_state: Option<SessionStatePolicy>,
    default_isolation: Option<IsolationLevel>,
    idle_lease_timeout_ms: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct UpgradeBody {
    version: Option<ClusterVersion>,
}

#[derive(Serialize)]
pub(super) struct ClusterView {
    default_session_state: SessionStatePolicy,
    default_isolation: IsolationLevel,
    idle_lease_timeout_ms: u32,
    version: ClusterVersion,
    /// The newest version that every node supports.
    available_version: ClusterVersion,
    is_history_held: bool,
}

pub(super) async fn get_cluster(
    State(controller): State<Arc<Controller>>,
) -> ApiResult<Json<ClusterView>> {
    controller.confirm_leadership().await?;
    Ok(controller.read_catalog(describe_cluster))
}

pub(super) async fn update_cluster(
    State(controller): State<Arc<Controller>>,
    JsonBody(body): JsonBody<UpdateBody>,
) -> ApiResult<Json<ClusterView>> {
    let lease_timeout_ms = convert_timeout("idle_lease_timeout_ms", body.idle_lease_timeout_ms, 0)?;
    // The policy goes last, because an old cluster version refuses the others.
    let commands = [
        lease_timeout_ms.map(Command::SetIdleLeaseTimeout),
        body.default_isolation.map(Command::SetDefaultIsolation),
        (body.default_session_state).map(Command::SetDefaultSessionState),
    ];
    if commands.iter().all(Option::is_none) {
        return Err(ApiError::invalid(
            "the body needs default_session_state, default_isolation or idle_lease_timeout_ms",
        ));
    }
    for command in commands.into_iter().flatten() {
        controller.propose_command(command).await?;
    }
    Ok(controller.read_catalog(describe_cluster))
}

/// The default is the newest version of any node, so that a forgotten node causes an error.
pub(super) async fn upgrade_cluster(
    State(controller): State<Arc<Controller>>,
    JsonBody(body): JsonBody<UpgradeBody>,
) -> ApiResult<Json<ClusterView>> {
    let _guard = controller.build_lock.write().await;
    controller.confirm_leadership().await?;
    wait_for_gateway_builds(&controller).await?;
    let newest = controller.read_catalog(|catalog| iter_newest_versions(catalog).max());
    let version = body.version.or(newest);
    let version = version.ok_or_else(|| ApiError::unavailable("no node has registered"))?;
    let nodes = list_unregistered_controllers(&controller);
    if !nodes.is_empty() {
        return Err(CatalogError::NodesNotUpgraded { version, nodes }.into());
    }
    tenure_node::wait_at_failpoint("before-version-raise").await;
    controller
        .propose_command(Command::RaiseVersion(version))
        .await?;
    Ok(controller.read_catalog(describe_cluster))
}

pub(super) async fn release_history(
    State(controller): State<Arc<Controller>>,
) -> ApiResult<Json<ClusterView>> {
    controller.confirm_leadership().await?;
    if controller.read_catalog(Catalog::is_history_held) {
        controller.propose_command(Command::ReleaseHistory).await?;
    }
    Ok(controller.read_catalog(describe_cluster))
}

/// A member of Raft applies the log even if the catalog does not have its build.
fn list_unregistered_controllers(controller: &Controller) -> Vec<String> {
    let mut addresses = controller.replica.list_addresses();
    controller.read_catalog(|catalog| {
        for node in catalog.get_nodes().iter_role(Role::Controller) {
            addresses.retain(|address| *address != node.registration.peer.address);
        }
    });
    let describe_member = |address| format!("the controller at {address} (not registered)");
    addresses.iter().map(describe_member).collect()
}

fn iter_newest_versions(catalog: &Catalog) -> impl Iterator<Item = ClusterVersion> {
    (catalog.get_nodes().iter()).map(|node| node.registration.build.versions.newest)
}

fn describe_cluster(catalog: &Catalog) -> Json<ClusterView> {
    let version = catalog.get_version();
    Json(ClusterView {
        default_session_state: catalog.get_default_session_state(),
        default_isolation: catalog.get_default_isolation(),
        idle_lease_timeout_ms: catalog.get_idle_lease_timeout_ms(),
        is_history_held: catalog.is_history_held(),
        version,
        available_version: iter_newest_versions(catalog)
            .min()
            .map_or(version, |newest| newest.max(version)),
    })
}
