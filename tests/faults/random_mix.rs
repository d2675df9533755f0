//! Overlapping faults, handoffs and cancels in a seeded order. `TENURE_FAULT_SEED` picks another.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use reqwest::Method;
use serde_json::json;

use crate::churn::Churn;
use crate::cluster::{Fault, FaultCluster};
use crate::disk_damage::{DAMAGES, Damage, Disk};
use crate::fault_intervals::Subject;
use crate::promises::Faults;
use crate::quiet_database::QuietDatabase;
use crate::run::Run;
use crate::support::{wait_for_value, wait_until};
use crate::zone_layout::{list_unspread_databases, list_zone_nodes};

const EVENT_COUNT: usize = 80;
const EVENT_COUNT_PER_ZONE: usize = 20;
const MAX_EVENT_INTERVAL_MS: u64 = 400;
const MAX_FAULT_COUNT: usize = 4;
const ADMIN_TIMEOUT: Duration = Duration::from_millis(500);
/// The fault model lets one acceptor, one controller and every page server lose its disk.
const DAMAGEABLE_IDS: [&str; 4] = [
    "acceptor-1",
    "controller-1",
    "page-server-1",
    "page-server-2",
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Severity {
    /// At most one acceptor, one page server and one controller fail at a time.
    Invisible,
    /// Any node fails, except the second gateway, so that some sessions see it all.
    Unlimited,
}

struct Schedule<'a> {
    run: &'a Run<'a>,
    severity: Severity,
    random: SmallRng,
    faults: BTreeMap<String, Fault>,
    disks: BTreeMap<String, Disk>,
    handoff_path: Option<String>,
}

impl<'a> Schedule<'a> {
    fn new(run: &'a Run<'a>, severity: Severity, default_seed: u64) -> Self {
        let seed = std::env::var("TENURE_FAULT_SEED").map_or(default_seed, |seed| {
            default_seed + 1000 * seed.parse::<u64>().unwrap()
        });
        eprintln!("== Seed {seed}");
        Self {
            run,
            severity,
            random: SmallRng::seed_from_u64(seed),
            faults: BTreeMap::new(),
            disks: BTreeMap::new(),
            handoff_path: None,
        }
    }

    /// Runs `event_count` events, then heals the cluster.
    async fn run_events(&mut self, event_count: usize) {
        for _ in 0..event_count {
            self.run_event().await;
        }
        for (id, fault) in std::mem::take(&mut self.faults) {
            self.run.cluster.undo_fault(fault, &id);
        }
        wait_for_failovers(self.run.cluster).await;
        wait_for_value("the last handoff has ended", async || {
            let state = self.run.get_status().await["handoff"]["state"].clone();
            (!matches!(state.as_str(), Some("preparing" | "postponed" | "draining"))).then_some(())
        })
        .await;
    }

    /// Stops the nodes of `zone` at one instant. Later events bring them back one by one.
    async fn stop_zone(&mut self, zone: usize, fault: Fault) {
        let cluster = self.run.cluster;
        let mut ids = list_zone_nodes(cluster, zone);
        ids.retain(|id| id != "gateway-2");
        match fault {
            Fault::Kill => cluster.kill_nodes(&ids).await,
            Fault::Pause => ids.iter().for_each(|id| cluster.pause_node(id)),
        }
        self.faults.extend(ids.into_iter().map(|id| (id, fault)));
    }

    /// Lasts until the acceptors of `zone` have expired, and creates a database and a branch then.
    async fn interrupt_zone(&mut self, zone: usize) {
        let cluster = self.run.cluster;
        let fault = *[Fault::Kill, Fault::Pause]
            .choose(&mut self.random)
            .unwrap();
        eprintln!("== {fault:?} zone {zone}");
        self.stop_zone(zone, fault).await;
        cluster.wait_for_notice("its logs stay").await;
        self.run.wait_for_progress().await;
        let live_zone = zone % 3 + 1;
        for body in [
            json!({ "name": format!("branch_{zone}"), "ancestor": { "name": "quiet" } }),
            json!({ "name": format!("new_{zone}") }),
        ] {
            let call =
                cluster.call_controller(live_zone - 1, Method::POST, "/v1/databases", Some(&body));
            call.await.unwrap().expect_status(201);
        }
        assert_eq!(list_unspread_databases(cluster, live_zone).await, [""; 0]);
    }

    /// The last commits are only in `zone` and one other, because `lagging_zone` is restarting.
    async fn destroy_zone(&mut self, zone: usize, lagging_zone: usize) {
        eprintln!("== Destroy zone {zone}");
        let cluster = self.run.cluster;
        let mut lagging_ids = list_zone_nodes(cluster, lagging_zone);
        lagging_ids.retain(|id| id.starts_with("acceptor") || id.starts_with("page-server"));
        cluster.kill_nodes(&lagging_ids).await;
        self.run.wait_for_progress().await;
        self.stop_zone(zone, Fault::Kill).await;
        self.disks
            .values()
            .for_each(|disk| disk.apply_damage(Damage::Empty));
        for id in lagging_ids {
            cluster.undo_fault(Fault::Kill, &id);
        }
    }

    async fn run_event(&mut self) {
        match self.random.random_range(0..10) {
            0..4 if self.faults.len() < MAX_FAULT_COUNT => self.inject_fault().await,
            0..7 => self.undo_fault().await,
            _ => self.request_or_cancel_handoff().await,
        }
        let interval_ms = self.random.random_range(0..MAX_EVENT_INTERVAL_MS);
        // Cubing makes short intervals common, so that events race.
        let interval_ms = interval_ms.pow(3) / MAX_EVENT_INTERVAL_MS.pow(2);
        tokio::time::sleep(Duration::from_millis(interval_ms * 2)).await;
    }

    async fn inject_fault(&mut self) {
        let cluster = self.run.cluster;
        let is_eligible = |id: &String| match self.severity {
            Severity::Unlimited => id != "gateway-2" && !self.faults.contains_key(id),
            Severity::Invisible => {
                let (role, _) = id.rsplit_once('-').unwrap();
                matches!(role, "acceptor" | "page-server" | "controller")
                    && !self.faults.keys().any(|other| other.starts_with(role))
            }
        };
        let ids = cluster.list_all_node_ids().into_iter();
        let ids: Vec<_> = ids.filter(is_eligible).collect();
        let Some(id) = ids.choose(&mut self.random) else {
            return;
        };
        let fault = *[Fault::Kill, Fault::Pause]
            .choose(&mut self.random)
            .unwrap();
        cluster.inject_fault(fault, id).await;
        if let (Fault::Kill, Some(disk)) = (fault, self.disks.get(id.as_str())) {
            disk.apply_damage(*DAMAGES.choose(&mut self.random).unwrap());
        }
        self.faults.insert(id.clone(), fault);
    }

    async fn undo_fault(&mut self) {
        let Some(id) = self.faults.keys().choose(&mut self.random).cloned() else {
            return;
        };
        let fault = self.faults.remove(&id).unwrap();
        match self.severity {
            Severity::Invisible => self.run.cluster.heal_fault(fault, &id).await,
            Severity::Unlimited => self.run.cluster.undo_fault(fault, &id),
        }
    }

    /// Asks a random controller, and accepts any result: there may be no leader.
    async fn request_or_cancel_handoff(&mut self) {
        let handoffs_path = format!("/v1/databases/{}/handoffs", self.run.database.name);
        let (index, should_cancel) = (
            self.random.random_range(0..3),
            self.random.random_ratio(1, 3),
        );
        let (method, path) = match &self.handoff_path {
            Some(path) if should_cancel => (Method::DELETE, path),
            _ => (Method::POST, &handoffs_path),
        };
        eprintln!("{method} {path}");
        let call = self.run.cluster.call_controller(index, method, path, None);
        if let Ok(Ok(response)) = tokio::time::timeout(ADMIN_TIMEOUT, call).await
            && response.status == 202
        {
            self.handoff_path = Some(format!("{handoffs_path}/{}", response.body["id"]));
        }
    }
}

/// Waits until every node is up. A node that was paused only briefly can then still serve a database
/// whose failover has begun.
async fn wait_for_failovers(cluster: &FaultCluster) {
    cluster.begin_outage(Subject::Failover);
    cluster.wait_until_healthy().await;
    let listing = cluster.get("/v1/databases").await.expect_status(200);
    for database in listing["databases"].as_array().unwrap() {
        let name = database["name"].as_str().unwrap();
        let has_started = async || cluster.get_database(name).await["state"] != "starting";
        wait_until(&format!("{name} is not starting"), has_started).await;
    }
    cluster.end_outages(&Subject::Failover);
}

async fn run_random_mix(severity: Severity, default_seed: u64) {
    let cluster = FaultCluster::start(&["--acceptors=4"]).await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let run = Run::start(&cluster).await;
    let disks = DAMAGEABLE_IDS.map(|id| (id.to_owned(), Disk::copy_from_node(&cluster, id)));
    quiet.wake_and_stop().await;
    let churn = Churn::start(&cluster).await;
    let mut schedule = Schedule::new(&run, severity, default_seed);
    schedule.disks = disks.into();
    schedule.run_events(EVENT_COUNT).await;
    quiet.wake_and_stop().await;
    let faults = match severity {
        Severity::Invisible => Faults::default(),
        Severity::Unlimited => Faults {
            killed_gateways: [0].into(),
            paused_gateways: [0].into(),
            ..Faults::lose_database()
        },
    };
    churn.check_promises(&cluster, &faults).await;
    run.check_promises(&faults).await;
}

/// Two zones have an outage in sequence, and the third is destroyed. Random faults overlap each return.
async fn run_zone_mix(default_seed: u64) {
    let cluster = FaultCluster::start(&["--zones=3", "--acceptors=6"]).await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let run = Run::start(&cluster).await;
    let churn = Churn::start(&cluster).await;
    let mut schedule = Schedule::new(&run, Severity::Unlimited, default_seed);
    let mut zones = [1, 2, 3];
    zones.shuffle(&mut schedule.random);
    // The fault model lets every disk of one zone fail.
    let mut damageable_ids = list_zone_nodes(&cluster, zones[2]);
    damageable_ids.retain(|id| cluster.get_node(id).data_dir.is_some());
    for id in damageable_ids {
        schedule
            .disks
            .insert(id.clone(), Disk::copy_from_node(&cluster, &id));
    }
    for zone in zones {
        match zone == zones[2] {
            true => schedule.destroy_zone(zone, zones[1]).await,
            false => schedule.interrupt_zone(zone).await,
        }
        schedule.run_events(EVENT_COUNT_PER_ZONE).await;
        quiet.wake_and_stop().await;
        assert_eq!(list_unspread_databases(&cluster, zone).await, [""; 0]);
    }
    let faults = Faults {
        killed_gateways: [0, 2].into(),
        paused_gateways: [0, 2].into(),
        ..Faults::lose_database()
    };
    churn.check_promises(&cluster, &faults).await;
    run.check_promises(&faults).await;
}

#[tokio::test]
async fn single_losses_are_invisible_1() {
    run_random_mix(Severity::Invisible, 1).await;
}

#[tokio::test]
async fn single_losses_are_invisible_2() {
    run_random_mix(Severity::Invisible, 2).await;
}

#[tokio::test]
async fn any_losses_give_no_wrong_answer_1() {
    run_random_mix(Severity::Unlimited, 1).await;
}

#[tokio::test]
async fn any_losses_give_no_wrong_answer_2() {
    run_random_mix(Severity::Unlimited, 2).await;
}

#[tokio::test]
async fn zone_destroyed_after_outages_loses_no_commit_1() {
    run_zone_mix(1).await;
}

#[tokio::test]
async fn zone_destroyed_after_outages_loses_no_commit_2() {
    run_zone_mix(2).await;
}
