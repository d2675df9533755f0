//! A cluster for fault scenarios: its nodes stay down until a scenario starts them again.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Deref;
use std::time::Instant;

use tenure_bench::{LocalNodes, Proxies, Target};

use crate::fault_intervals::{Outage, Subject};
use crate::support::{TestCluster, wait_until};

pub const GATEWAY_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    Pause,
}

pub struct FaultCluster {
    /// The processes that run behind proxies. They end before the directory is deleted.
    proxied_nodes: Option<LocalNodes>,
    cluster: TestCluster,
    /// For each restarted node, the registrations of its earlier processes.
    past_registration_counts: RefCell<BTreeMap<String, usize>>,
    outages: RefCell<Vec<Outage>>,
}

impl Deref for FaultCluster {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}

impl FaultCluster {
    pub async fn start(arguments: &[&str]) -> Self {
        let gateways = format!("--gateways={GATEWAY_COUNT}");
        let common = ["--no-restart", "--compute=small=3", &gateways];
        let cluster = TestCluster::start(&[&common, arguments].concat()).await;
        let cluster = Self {
            proxied_nodes: None,
            cluster,
            past_registration_counts: RefCell::default(),
            outages: RefCell::default(),
        };
        cluster.wait_until_healthy().await;
        cluster
    }

    /// The nodes of such a cluster cannot be killed or paused.
    pub async fn start_behind_proxies() -> (Self, Proxies) {
        let mut cluster = Self::start(&[]).await;
        let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
        let mut nodes = LocalNodes::from_data_dir(cluster.get_data_path()).unwrap();
        let (admin, ids) = (target.get_admin().unwrap(), nodes.list_ids());
        let proxies = nodes.restart_behind_proxies(admin, &ids).await.unwrap();
        cluster.proxied_nodes = Some(nodes);
        (cluster, proxies)
    }

    pub async fn wait_for_notice(&self, text: &str) {
        let has_notice = async || self.get("/v1/nodes").await.body.to_string().contains(text);
        wait_until(&format!("a notice says {text:?}"), has_notice).await;
    }

    pub async fn wait_until_healthy(&self) {
        for node in &self.manifest.nodes {
            self.wait_until_up(&node.id).await;
        }
    }

    pub async fn find_leader(&self) -> String {
        let response = self.get("/v1/nodes").await.expect_status(200);
        let mut nodes = response["nodes"].as_array().unwrap().iter();
        let leader = nodes.find(|node| node["is_leader"] == true).unwrap();
        leader["id"].as_str().unwrap().to_owned()
    }

    pub fn begin_outage(&self, subject: Subject) {
        self.outages.borrow_mut().push(Outage {
            subject,
            started_at: Instant::now(),
            healed_at: None,
        });
    }

    pub fn end_outages(&self, subject: &Subject) {
        let mut outages = self.outages.borrow_mut();
        for outage in outages.iter_mut().filter(|it| it.subject == *subject) {
            outage.healed_at.get_or_insert_with(Instant::now);
        }
    }

    /// Returns the outages that had not ended at `epoch`.
    pub fn list_outages(&self, epoch: Instant) -> Vec<Outage> {
        let mut outages = self.outages.borrow().clone();
        outages.retain(|outage| outage.healed_at.is_none_or(|time| time > epoch));
        outages
    }

    pub async fn kill_node(&self, id: &str) {
        self.begin_outage(Subject::Node(id.into()));
        self.cluster.kill_node(id).await;
    }

    pub fn pause_node(&self, id: &str) {
        self.begin_outage(Subject::Node(id.into()));
        self.cluster.pause_node(id);
    }

    pub async fn inject_fault(&self, fault: Fault, id: &str) {
        eprintln!("{fault:?} {id}");
        match fault {
            Fault::Kill => self.kill_node(id).await,
            Fault::Pause => self.pause_node(id),
        }
    }

    /// Undoes `fault`, and waits until the node is `up`.
    pub async fn heal_fault(&self, fault: Fault, id: &str) {
        self.undo_fault(fault, id);
        self.wait_until_up(id).await;
    }

    pub fn undo_fault(&self, fault: Fault, id: &str) {
        eprintln!("Undo {fault:?} {id}");
        match fault {
            Fault::Kill => self.start_killed_node(id, |_| {}),
            Fault::Pause => self.resume_node(id),
        }
    }

    fn start_killed_node(&self, id: &str, edit_argv: impl FnOnce(&mut Vec<String>)) {
        let entry = (id.to_owned(), self.count_registrations(id));
        self.past_registration_counts.borrow_mut().extend([entry]);
        self.start_node_with(id, edit_argv);
    }

    /// Starts the nodes together, and waits until they are `up`.
    pub async fn start_nodes(&self, ids: &[impl AsRef<str>]) {
        self.start_nodes_with(ids, |_, _| {}).await;
    }

    /// Like [`Self::start_nodes`]. `edit_argv` gets each node's id and argv.
    pub async fn start_nodes_with(
        &self,
        ids: &[impl AsRef<str>],
        edit_argv: impl Fn(&str, &mut Vec<String>),
    ) {
        for id in ids.iter().map(AsRef::as_ref) {
            eprintln!("Start {id}");
            self.start_killed_node(id, |argv| edit_argv(id, argv));
        }
        for id in ids {
            self.wait_until_up(id.as_ref()).await;
        }
    }

    /// Until a process registers, the admin API may still show its predecessor as `up`.
    async fn wait_until_up(&self, id: &str) {
        let past_count = self.past_registration_counts.borrow().get(id).copied();
        let is_registered = async || Some(self.count_registrations(id)) > past_count;
        wait_until(&format!("{id} has registered"), is_registered).await;
        self.wait_for_node_state(id, "up").await;
        self.end_outages(&Subject::Node(id.into()));
    }

    fn count_registrations(&self, id: &str) -> usize {
        self.read_log(id).matches("registered incarnation").count()
    }

    /// Returns 0 for a series that node `id` has not created yet.
    pub async fn fetch_metric(&self, id: &str, series: &str) -> f64 {
        let url = format!("{}/metrics", self.get_node(id).monitoring_url.unwrap());
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let response = http.build().unwrap().get(url).send().await.unwrap();
        let text = response.text().await.unwrap();
        let mut values = (text.lines()).filter_map(|it| it.strip_prefix(series)?.strip_prefix(' '));
        values.next().map_or(0.0, |value| value.parse().unwrap())
    }

    pub fn list_all_node_ids(&self) -> Vec<String> {
        let nodes = self.manifest.nodes.iter();
        nodes.map(|node| node.id.clone()).collect()
    }

    /// Kills the nodes at one instant: none of them sees another die.
    pub async fn kill_nodes(&self, ids: &[impl AsRef<str>]) {
        ids.iter().for_each(|id| self.pause_node(id.as_ref()));
        for id in ids {
            self.inject_fault(Fault::Kill, id.as_ref()).await;
        }
    }
}
