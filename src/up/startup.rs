//! The steps of `tenure up` before the cluster takes connections.

use std::fs::{DirBuilder, File, TryLockError};
use std::net::TcpListener;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tenure_protocol::{Role, Size};

use super::plan::{ClusterPlan, NodePlan};
use crate::admin::{self, AdminClient, Output, RestoreOptions};
use crate::cluster_directory::{self, ClusterDirectory};

const SETTINGS_VERSION: u32 = 1;
const DEFAULT_REPLICA_COUNT: u16 = 3;
const DEMO_NAME: &str = "demo";
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// How long the nodes of a killed `up` may take to exit and release their ports.
const PORT_RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

/// The contents of `settings.json`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Settings {
    version: u32,
    pub controller_count: u16,
    pub acceptor_count: u16,
    pub zone_count: Option<u16>,
    /// `None` for the default, which moves with the data directory.
    pub object_store: Option<String>,
    pub is_demo_created: bool,
}

impl Settings {
    /// Combines the stored settings, if any, with the counts on the command line.
    pub fn load(
        directory: &ClusterDirectory,
        controller_count: Option<u16>,
        acceptor_count: Option<u16>,
        zone_count: Option<u16>,
        object_store: Option<String>,
        is_restore: bool,
    ) -> anyhow::Result<Self> {
        let object_store = match object_store {
            Some(path) if !path.contains("://") => {
                Some(std::path::absolute(path)?.display().to_string())
            }
            url => url,
        };
        let path = directory.get_settings_path();
        let stored: Option<Self> = cluster_directory::read_json(&path)?;
        let zone_count = zone_count.or(stored.as_ref().and_then(|stored| stored.zone_count));
        let min_node_count = zone_count.unwrap_or(1);
        let controller_count = controller_count.map(|count| count.max(min_node_count));
        let mut settings = stored.unwrap_or(Self {
            version: SETTINGS_VERSION,
            controller_count: controller_count.unwrap_or(DEFAULT_REPLICA_COUNT.max(min_node_count)),
            zone_count,
            acceptor_count: DEFAULT_REPLICA_COUNT,
            object_store: object_store.clone(),
            is_demo_created: false,
        });
        ensure!(
            settings.version == SETTINGS_VERSION,
            "{} has version {}; this build reads version {SETTINGS_VERSION}",
            path.display(),
            settings.version
        );
        ensure!(
            controller_count.is_none_or(|count| count == settings.controller_count),
            "the cluster in {} was created with --controllers {}, which cannot change",
            directory.get_path().display(),
            settings.controller_count
        );
        ensure!(
            min_node_count <= settings.controller_count,
            "--zones {min_node_count} needs a controller in each zone, and the cluster in {} was \
             created with --controllers {}, which cannot change",
            directory.get_path().display(),
            settings.controller_count
        );
        // An earlier restore may have been refused for its store. This one checks the store itself.
        if is_restore && object_store.is_some() && !settings.is_demo_created {
            settings.object_store.clone_from(&object_store);
        }
        ensure!(
            object_store.is_none() || object_store == settings.object_store,
            "the cluster in {} keeps its pages in {}, which --object-store cannot change",
            directory.get_path().display(),
            settings
                .object_store
                .as_deref()
                .unwrap_or("its data directory")
        );
        settings.acceptor_count = acceptor_count
            .unwrap_or(settings.acceptor_count)
            .max(min_node_count);
        settings.zone_count = zone_count;
        Ok(settings)
    }

    pub fn save(&self, directory: &ClusterDirectory) -> anyhow::Result<()> {
        cluster_directory::write_json(&directory.get_settings_path(), self)
    }
}

/// Creates the directory and locks it for as long as the returned handle is open.
pub fn lock_directory(directory: &ClusterDirectory) -> anyhow::Result<File> {
    let path = directory.get_path();
    let created = cluster_directory::create_durable_directory(path, DirBuilder::new().mode(0o700));
    let handle = created
        .and_then(|()| File::open(path))
        .with_context(|| format!("cannot use {} as the data directory", path.display()))?;
    match handle.try_lock() {
        Ok(()) => Ok(handle),
        Err(TryLockError::WouldBlock) => bail!(
            "another `tenure up` is running on {}; stop it, or pass another --data-dir and \
             --base-port",
            path.display()
        ),
        Err(error) => Err(error).with_context(|| format!("cannot lock {}", path.display())),
    }
}

pub async fn check_ports(plan: &ClusterPlan) -> anyhow::Result<()> {
    let deadline = Instant::now() + PORT_RELEASE_TIMEOUT;
    for node in &plan.nodes {
        for address in &node.addresses {
            while let Err(error) = TcpListener::bind(address) {
                ensure!(
                    Instant::now() < deadline,
                    "{} cannot listen on {address}: {error}. Stop the program that uses the port, \
                     or pass another --base-port",
                    node.id
                );
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }
    Ok(())
}

/// Returns the secret in `path`, generating it on the first start.
pub fn ensure_secret(path: &Path) -> anyhow::Result<String> {
    if let Some(secret) = cluster_directory::read_text(path)? {
        return Ok(secret);
    }
    let secret = format!(
        "{:032x}{:032x}",
        rand::random::<u128>(),
        rand::random::<u128>()
    );
    cluster_directory::write_text(path, &secret)?;
    Ok(secret)
}

/// Waits until the controller reports `planned_nodes` as `up`. It has no deadline, because recovery
/// takes longer the more databases there are, and giving up would only restart it.
pub async fn wait_until_up(
    client: &AdminClient,
    planned_nodes: &[NodePlan],
    directory: &ClusterDirectory,
) {
    let mut next_report_time = Instant::now() + PROGRESS_INTERVAL;
    loop {
        let wait_reason = match admin::list_nodes(client).await {
            Ok(nodes) => {
                let describe_pending = |id: &str| {
                    let node = nodes.iter().find(|node| node["id"] == id);
                    let state = node.and_then(|node| node["state"].as_str());
                    let notice = node.and_then(|node| node["notices"][0].as_str());
                    let notice = notice.map_or_else(String::new, |text| format!(" ({text})"));
                    (!matches!(state, Some("up" | "draining")))
                        .then(|| format!("{id} is {}{notice}", state.unwrap_or("not registered")))
                };
                let pending = planned_nodes
                    .iter()
                    .filter_map(|node| describe_pending(&node.id));
                pending.collect::<Vec<_>>().join(", ")
            }
            Err(error) => format!("{error:#}"),
        };
        if wait_reason.is_empty() {
            return;
        }
        if Instant::now() >= next_report_time {
            next_report_time = Instant::now() + PROGRESS_INTERVAL;
            let log_path = directory.get_log_path("*");
            let log_path = log_path.display();
            super::print_notice(format_args!(
                "Still starting: {wait_reason}. See {log_path}"
            ));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub async fn restore_backup(
    client: &AdminClient,
    plan: &ClusterPlan,
    directory: &ClusterDirectory,
    file: &Path,
    skip_damaged: bool,
    trust_disks: bool,
) -> anyhow::Result<()> {
    // Nodes that have data join only the restored catalog.
    let (storage_nodes, other_nodes): (Vec<_>, Vec<_>) = (plan.nodes.iter().cloned())
        .partition(|node| matches!(node.role, Role::Acceptor | Role::PageServer));
    wait_until_up(client, &other_nodes, directory).await;
    let acceptors = storage_nodes
        .into_iter()
        .filter(|node| node.role == Role::Acceptor);
    let options = RestoreOptions {
        acceptors: acceptors.map(|node| node.id).collect(),
        skip_damaged,
        ignore_backup_nodes: true,
        trust_disks,
    };
    admin::restore_catalog(client, file, &options, Output::new(false)).await
}

/// Creates `demo` on the first start, and returns its URL unless the user has deleted it.
pub async fn ensure_demo(
    client: &AdminClient,
    directory: &ClusterDirectory,
    settings: &mut Settings,
    size: Size,
) -> anyhow::Result<Option<String>> {
    let password_path = directory.get_password_path(DEMO_NAME);
    let path = ["databases", DEMO_NAME];
    if !settings.is_demo_created {
        let created = if client.find(&path).await?.is_some() {
            // An interrupted first start created it without saving the password.
            client
                .post(&["databases", DEMO_NAME, "password"], &json!({}))
                .await
        } else {
            let request = json!({ "name": DEMO_NAME, "size": size });
            client.post(&["databases"], &request).await
        };
        let created = created.context("cannot create the database demo")?;
        cluster_directory::write_text(&password_path, admin::get_text(&created, "password")?)?;
        settings.is_demo_created = true;
        settings.save(directory)?;
    }
    let password = cluster_directory::read_text(&password_path)?;
    let (Some(database), Some(password)) = (client.find(&path).await?, password) else {
        return Ok(None);
    };
    Ok(Some(
        admin::get_database_url(&database, Some(&password))?.into(),
    ))
}
