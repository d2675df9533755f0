//! Assigns each node of a local cluster its name, ports and command line.
//!
//! | Offset from the base port | Use |
//! | --- | --- |
//! | 0-9 | SQL ports of the first ten gateways |
//! | 10-19 | admin APIs |
//! | 20-29, 30-59, 60-79 | controllers, acceptors, page servers |
//! | 80-199 | compute nodes and gateways in the order of their creation, then `POST /sql`, then monitoring |
//!
//! The nodes with a disk have fixed offsets, so changing one count moves none of them.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::Context;
use tenure_protocol::{Role, Size};

use crate::cluster_directory::ClusterDirectory;

const SQL_OFFSETS: Range<u16> = 0..10;
const ADMIN_OFFSETS: Range<u16> = 10..20;
const CONTROLLER_OFFSETS: Range<u16> = 20..30;
const ACCEPTOR_OFFSETS: Range<u16> = 30..60;
const PAGE_SERVER_OFFSETS: Range<u16> = 60..80;
const SHARED_OFFSETS: Range<u16> = 80..200;

/// The number of compute nodes of each size.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ComputeCounts(Vec<(Size, u16)>);

impl FromStr for ComputeCounts {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut counts: Vec<(Size, u16)> = Vec::new();
        for item in text.split(',') {
            let parse_item = || {
                let (size, count) = item.split_once('=')?;
                let size = size.trim().to_lowercase().parse().ok()?;
                Some((size, count.trim().parse().ok()?))
            };
            let (size, count) = parse_item().ok_or_else(|| {
                format!("{item:?} is not SIZE=COUNT with a size of small, medium or large")
            })?;
            if counts.iter().any(|(other, _)| *other == size) {
                return Err(format!("size {size} is given twice"));
            }
            counts.push((size, count));
        }
        if counts.iter().all(|(_, count)| *count == 0) {
            return Err("a cluster needs at least one compute node".into());
        }
        counts.sort();
        Ok(Self(counts))
    }
}

impl ComputeCounts {
    /// Adds nodes of the smallest size in use until there are `min_total` nodes.
    pub fn with_min_total(mut self, min_total: u16) -> Self {
        let counts = self.0.iter().map(|(_, count)| *count);
        let missing_count = counts.fold(min_total, u16::saturating_sub);
        if let Some((_, count)) = self.0.iter_mut().find(|(_, count)| *count > 0) {
            *count += missing_count;
        }
        self
    }

    pub fn get_smallest_size(&self) -> Size {
        let smallest = self.0.iter().find(|(_, count)| *count > 0);
        smallest.expect("parsing requires one node").0
    }
}

#[derive(Debug)]
pub struct NodeCounts {
    /// `None` if the nodes have no failure domain.
    pub zones: Option<u16>,
    pub gateways: u16,
    pub controllers: u16,
    pub acceptors: u16,
    pub page_servers: u16,
    pub compute: ComputeCounts,
}

#[derive(Clone, Debug)]
pub struct NodePlan {
    pub id: String,
    pub role: Role,
    pub failure_domain: Option<String>,
    pub data_dir: Option<PathBuf>,
    pub argv: Vec<String>,
    pub addresses: Vec<SocketAddr>,
    pub monitoring_url: Option<String>,
}

impl NodePlan {
    fn add_flag(&mut self, name: &str, value: impl ToString) -> &mut Self {
        self.argv.extend([name.to_owned(), value.to_string()]);
        self
    }

    fn add_address(&mut self, name: &str, address: SocketAddr) -> &mut Self {
        self.addresses.push(address);
        self.add_flag(name, address)
    }
}

#[derive(Debug, Default)]
pub struct ClusterPlan {
    pub nodes: Vec<NodePlan>,
    pub admin_urls: Vec<String>,
    pub gateways: Vec<String>,
    pub http_urls: Vec<String>,
}

pub fn plan_cluster(
    executable: &Path,
    directory: &ClusterDirectory,
    base_port: u16,
    counts: &NodeCounts,
    object_store: &str,
    deletion_grace_seconds: Option<u32>,
) -> anyhow::Result<ClusterPlan> {
    let get_address = |offset| SocketAddr::from((Ipv4Addr::LOCALHOST, base_port + offset));
    let list_addresses = |offsets: Range<u16>, count| offsets.take(count).map(get_address);
    let controllers: Vec<_> = list_addresses(CONTROLLER_OFFSETS, counts.controllers.into())
        .map(|address| address.to_string())
        .collect();
    let create_node = |role: Role, id: String, address| {
        let has_disk = matches!(role, Role::Controller | Role::Acceptor | Role::PageServer);
        let mut node = NodePlan {
            data_dir: has_disk.then(|| directory.get_node_path(&id)),
            argv: vec![executable.display().to_string(), role.to_string()],
            addresses: Vec::new(),
            monitoring_url: None,
            failure_domain: None,
            id: id.clone(),
            role,
        };
        node.add_flag("--node-id", id)
            .add_address("--listen", address)
            .add_flag("--controllers", controllers.join(","))
            .add_flag("--secret-file", directory.get_secret_path().display());
        if let Some(path) = node.data_dir.clone() {
            node.add_flag("--data-dir", path.display());
        }
        node
    };
    let create_nodes = |role: Role, offsets, count: u16| {
        let addresses = list_addresses(offsets, count.into()).zip(1..);
        addresses
            .map(move |(address, number)| create_node(role, format!("{role}-{number}"), address))
    };
    let mut shared_offsets = SHARED_OFFSETS;
    let mut allocate_address = || {
        let offset = shared_offsets.next();
        offset.map(get_address).context(
            "these gateways and compute nodes need more than 200 ports; \
             lower --gateways or --compute",
        )
    };

    let mut plan = ClusterPlan::default();
    let controller_nodes = create_nodes(Role::Controller, CONTROLLER_OFFSETS, counts.controllers);
    for (mut node, address) in controller_nodes.zip(ADMIN_OFFSETS.map(get_address)) {
        let token_path = directory.get_admin_token_path();
        node.add_address("--admin-listen", address)
            .add_flag("--admin-token-file", token_path.display())
            .add_flag("--acceptors-per-database", counts.acceptors.min(3));
        if let Some(seconds) = deletion_grace_seconds {
            node.add_flag("--deletion-grace-seconds", seconds);
        }
        plan.admin_urls.push(format!("http://{address}"));
        plan.nodes.push(node);
    }
    plan.nodes.extend(create_nodes(
        Role::Acceptor,
        ACCEPTOR_OFFSETS,
        counts.acceptors,
    ));
    for mut node in create_nodes(Role::PageServer, PAGE_SERVER_OFFSETS, counts.page_servers) {
        node.add_flag("--object-store", object_store);
        plan.nodes.push(node);
    }
    for &(size, count) in &counts.compute.0 {
        for number in 1..=count {
            let id = format!("compute-{size}-{number}");
            let mut node = create_node(Role::Compute, id, allocate_address()?);
            node.add_flag("--size", size);
            plan.nodes.push(node);
        }
    }
    let mut sql_addresses = SQL_OFFSETS.map(get_address);
    for number in 1..=counts.gateways {
        let id = format!("gateway-{number}");
        let mut node = create_node(Role::Gateway, id, allocate_address()?);
        let address = sql_addresses
            .next()
            .map_or_else(&mut allocate_address, Ok)?;
        node.add_address("--sql-listen", address);
        plan.gateways.push(address.to_string());
        plan.nodes.push(node);
    }
    // HTTP and monitoring take the ports that are left, which in a very large cluster are too few.
    let gateways = plan
        .nodes
        .iter_mut()
        .filter(|node| node.role == Role::Gateway);
    for (node, address) in gateways.zip(shared_offsets.by_ref().map(get_address)) {
        node.add_address("--http-listen", address);
        plan.http_urls.push(format!("http://{address}"));
    }
    for (node, address) in plan.nodes.iter_mut().zip(shared_offsets.map(get_address)) {
        node.add_address("--monitoring-listen", address);
        node.monitoring_url = Some(format!("http://{address}"));
    }
    if let Some(zone_count) = counts.zones {
        assign_zones(&mut plan.nodes, zone_count);
    }
    Ok(plan)
}

/// Assigns each role round-robin, so that adding a node moves no disk to another zone.
fn assign_zones(nodes: &mut [NodePlan], zone_count: u16) {
    for role_nodes in nodes.chunk_by_mut(|left, right| left.role == right.role) {
        for (node, number) in role_nodes.iter_mut().zip((1..=zone_count).cycle()) {
            let zone = format!("zone-{number}");
            node.add_flag("--failure-domain", &zone);
            node.failure_domain = Some(zone);
        }
    }
}
