//! Cuts or slows the links between one node and all nodes of one role, and measures how long it
//! takes until commits, logins, wakes and a database in a handoff have their normal latency again.

mod canary;
mod options;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use reqwest::Method;
use serde::Serialize;
use serde_json::{Value, json};
use tenure_protocol::Role;
use tokio::time::{Instant, sleep, timeout};

use self::canary::{Canary, Operation};
pub use self::options::{Direction, LinkFaultOptions};
use crate::{AdminClient, Database, Error, LoadOptions, LocalNodes, Target};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Serialize)]
pub struct LinkFaultReport {
    /// For each client, by its operation and the number of its gateway: the time from the fault to
    /// the end of its last slow or failed operation. `None` if it never recovered.
    pub recovery_ms: BTreeMap<String, Option<u128>>,
    pub error_counts: BTreeMap<String, u64>,
    /// What the admin API said about an impaired link, or that a node at its end is down.
    pub notice: Option<String>,
    /// False if the roles exchange no messages, so that there is nothing to notice.
    pub is_link_used: bool,
}

impl LinkFaultReport {
    pub fn is_valid(&self) -> bool {
        self.recovery_ms.values().all(Option::is_some) && self.notice.is_some() == self.is_link_used
    }
}

impl fmt::Display for LinkFaultReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let clients = self.recovery_ms.iter();
        match clients.max_by_key(|(_, time_ms)| time_ms.unwrap_or(u128::MAX)) {
            None | Some((_, Some(0))) => write!(formatter, "no effect")?,
            Some((name, Some(time_ms))) => write!(formatter, "normal after {time_ms} ms ({name})")?,
            Some((name, None)) => write!(formatter, "NO RECOVERY ({name})")?,
        }
        let notice = self.notice.as_deref().unwrap_or("no notice");
        write!(formatter, "; errors {:?}; {notice}", self.error_counts)
    }
}

/// Restarts every node of the `tenure up --no-restart` in `data_dir` behind a proxy. The nodes end
/// with this process.
pub async fn measure_link_fault(
    data_dir: &Path,
    options: LinkFaultOptions,
) -> Result<LinkFaultReport, Error> {
    let (target, mut nodes) = (
        Target::from_data_dir(data_dir)?,
        LocalNodes::from_data_dir(data_dir)?,
    );
    let admin = target.get_admin()?;
    let proxies = nodes
        .restart_behind_proxies(admin, &nodes.list_ids())
        .await?;
    let [steady, moved, stopped] = &place_databases(&target).await?;
    let (node, mut peers) = (
        list_nodes(admin, options.node).await?,
        list_nodes(admin, options.peers).await?,
    );
    let node = &node[..1];
    peers.retain(|id| *id != node[0]);

    // No healthy set of nodes includes a gateway that has no good link to a role that it needs.
    let is_gateway_isolated =
        options.node == Role::Gateway && matches!(options.peers, Role::Compute | Role::Controller);
    let last_gateway = steady.endpoints.len() - 1;
    let mut canaries = vec![Canary::start(
        "wake",
        Operation::Wake,
        admin,
        stopped,
        last_gateway,
    )];
    for index in usize::from(is_gateway_isolated)..=last_gateway {
        canaries.push(Canary::start(
            "commit",
            Operation::Commit,
            admin,
            steady,
            index,
        ));
        canaries.push(Canary::start(
            "login",
            Operation::Login,
            admin,
            steady,
            index,
        ));
        canaries.push(Canary::start(
            "handoff",
            Operation::Commit,
            admin,
            moved,
            index,
        ));
    }
    let mut canaries = try_join_all(canaries).await?;

    if options.direction != Direction::Inbound {
        proxies.impair_links(node, &peers, options.get_impairment());
    }
    if options.direction != Direction::Outbound {
        proxies.impair_links(&peers, node, options.get_impairment());
    }
    let impaired_at = Instant::now();
    let is_link_used = (options.direction != Direction::Inbound
        && options.node.calls(options.peers))
        || (options.direction != Direction::Outbound && options.peers.calls(options.node));
    let is_reported = Cell::new(false);
    let find_notice = async {
        let notice = match is_link_used {
            true => timeout(
                RECOVERY_TIMEOUT / 2,
                wait_for_notice(admin, &node[0], &peers),
            )
            .await
            .ok(),
            false => None,
        };
        is_reported.set(true);
        notice
    };
    let recoveries = join_all(canaries.iter_mut().map(async |canary| {
        let recovery = canary.wait_for_recovery(options.get_tolerance(), || is_reported.get());
        let recovered_at = timeout(RECOVERY_TIMEOUT, recovery).await.ok();
        let elapsed = recovered_at.map(|time| time.unwrap_or(impaired_at) - impaired_at);
        (
            canary.name.clone(),
            elapsed.map(|elapsed| elapsed.as_millis()),
        )
    }));
    let (notice, recoveries, handoff) =
        tokio::join!(find_notice, recoveries, move_writer(admin, moved, None));
    handoff?;

    let mut error_counts = BTreeMap::new();
    proxies.heal_links();
    for canary in &mut canaries {
        canary.check_row_count().await?;
        for (label, count) in &canary.error_counts {
            *error_counts.entry(label.clone()).or_default() += count;
        }
    }
    Ok(LinkFaultReport {
        recovery_ms: recoveries.into_iter().collect(),
        error_counts,
        notice,
        is_link_used,
    })
}

/// Returns a database on the first compute node, one on the second, and one that stops when it is
/// idle. Others make the first node the least loaded, so that wakes and handoffs prefer it.
async fn place_databases(target: &Target) -> Result<[Database; 3], Error> {
    let admin = target.get_admin()?;
    let nodes = list_nodes(admin, Role::Compute).await?;
    if nodes.len() < 3 || list_nodes(admin, Role::Gateway).await?.len() < 2 {
        let message = "link faults need `tenure up --no-restart --compute small=3 --gateways 2`";
        return Err(Error::InvalidOptions(message.into()));
    }
    let create_database = async || {
        let name = format!("link_{:08x}", rand::random::<u32>());
        target.create_database(name, &LoadOptions::default()).await
    };
    let start_database = async |node: &str| {
        let database = create_database().await?;
        Canary::start("setup", Operation::Commit, admin, &database, 0).await?;
        move_writer(admin, &database, Some(node)).await?;
        Ok::<_, Error>(database)
    };
    for node in nodes[1..].iter().chain(&nodes[1..]) {
        start_database(node).await?;
    }
    let stopped = create_database().await?;
    let (path, settings) = (
        format!("/v1/databases/{}", stopped.name),
        json!({ "idle_timeout_ms": 1 }),
    );
    admin
        .call_api(Method::PATCH, &path, Some(&settings))
        .await?;
    Ok([
        start_database(&nodes[0]).await?,
        start_database(&nodes[1]).await?,
        stopped,
    ])
}

async fn move_writer(
    admin: &AdminClient,
    database: &Database,
    node: Option<&str>,
) -> Result<(), Error> {
    let path = format!("/v1/databases/{}", database.name);
    let (handoffs_path, request) = (format!("{path}/handoffs"), json!({ "node": node }));
    admin.select_controller().await?;
    admin
        .call_api(Method::POST, &handoffs_path, Some(&request))
        .await?;
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        let status = admin.call_api(Method::GET, &path, None).await?["handoff"].take();
        if status["state"] == "completed" {
            return Ok(());
        } else if status["state"] == "failed" || Instant::now() >= deadline {
            let expected = "completed";
            return Err(Error::HandoffState { expected, status });
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the ids of the nodes of `role`, with the leader first.
async fn list_nodes(admin: &AdminClient, role: Role) -> Result<Vec<String>, Error> {
    let mut nodes = admin.list_nodes().await?;
    nodes.retain(|node| node["role"] == role.to_string());
    nodes.sort_by_key(|node| node["is_leader"] != true);
    let ids = nodes.iter().filter_map(|node| node["id"].as_str());
    Ok(ids.map(str::to_owned).collect())
}

async fn wait_for_notice(admin: &AdminClient, id: &str, peers: &[String]) -> String {
    let names_link =
        |text: &&str| text.contains(id) && peers.iter().any(|peer| text.contains(peer));
    loop {
        for node in admin.list_nodes().await.unwrap_or_default() {
            let notices = node["notices"].as_array().into_iter().flatten();
            if let Some(notice) = notices.filter_map(Value::as_str).find(names_link) {
                return notice.to_owned();
            } else if node["id"] == id && node["state"] == "down" {
                return format!("{id} is down");
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
