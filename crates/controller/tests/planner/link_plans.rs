//! Which links the nodes of a large cluster ping, and what their probes contain.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_controller::catalog::{Command, Health};
use tenure_controller::planner::ProbeResult;
use tenure_protocol::Role;
use tenure_protocol::messages::links::LinkStatus;
use tenure_protocol::messages::probe::{Probe, ProbeResponse};

use crate::failure_detector::Leader;
use crate::script::{Script, build_registration};

struct Fleet {
    leader: Leader,
    responses: BTreeMap<String, ProbeResponse>,
    probes: BTreeMap<String, Probe>,
}

impl Fleet {
    /// The digit after the hyphen of a node's name is its zone.
    fn new() -> Self {
        let mut script = Script::create_stopped();
        script.catalog = Default::default();
        for prefix in ["acceptor", "gateway", "pages", "small"] {
            for index in 10..40 {
                let mut registration = build_registration(&format!("{prefix}-{index}"), 0);
                registration.failure_domain = Some((index / 10).to_string());
                script
                    .catalog
                    .apply(
                        script.catalog.get_revision().next(),
                        Command::Register(registration),
                    )
                    .unwrap();
            }
        }

        let mut fleet = Self {
            leader: Leader::new(script),
            responses: BTreeMap::new(),
            probes: BTreeMap::new(),
        };
        fleet.run_rounds(20);
        fleet
    }

    fn run_rounds(&mut self, round_count: usize) {
        let Leader {
            script, detector, ..
        } = &mut self.leader;
        for _ in 0..round_count {
            detector.begin_round(script.catalog.get_nodes(), true);
            for (target, probe) in detector.take_due_probes(&script.catalog) {
                let response = self.responses.entry(target.node.to_string()).or_default();
                response.incarnation = Some(target.incarnation);
                if let Some(directory) = &probe.directory {
                    response.directory_revision = directory.revision;
                }
                detector.record_probe(
                    &target,
                    ProbeResult::Answered(response.clone(), Default::default()),
                );
                self.probes.insert(target.node.to_string(), probe);
            }
        }
    }

    fn list_pinged(&self, node: &str, prefix: &str) -> Vec<&str> {
        let peers = &self.probes[node].link_plan.as_ref().unwrap().peers;
        Vec::from_iter(
            peers
                .iter()
                .filter_map(|peer| peer.id.as_str().strip_prefix(prefix)),
        )
    }
}

#[test]
fn idle_node_pings_one_node_of_each_role_and_zone() {
    let fleet = Fleet::new();
    let mut pinged_acceptors = BTreeSet::new();
    for node in fleet.probes.keys().filter(|node| node.starts_with("small")) {
        assert!(fleet.list_pinged(node, "").len() <= 9);
        let acceptors = fleet.list_pinged(node, "acceptor-");
        assert_eq!(
            Vec::from_iter(acceptors.iter().map(|index| &index[..1])),
            ["1", "2", "3"]
        );
        pinged_acceptors.extend(acceptors);
    }
    assert_eq!(pinged_acceptors.len(), 30);
}

#[test]
fn suspect_link_extends_the_plans_at_both_ends_until_it_heals() {
    let mut fleet = Fleet::new();
    let status = LinkStatus {
        silence: Duration::from_millis(500),
        ..LinkStatus::default()
    };
    for (links, expected_count) in [(vec![("small-10".into(), status)], 30), (Vec::new(), 3)] {
        fleet
            .responses
            .get_mut("gateway-10")
            .unwrap()
            .abnormal_links = links;
        fleet.run_rounds(2);
        assert_eq!(
            fleet.list_pinged("gateway-10", "small").len(),
            expected_count
        );
        let gateways = fleet
            .probes
            .keys()
            .filter(|node| node.starts_with("gateway"));
        let callers = gateways.filter(|node| !fleet.list_pinged(node, "small-10").is_empty());
        assert_eq!(callers.count(), expected_count);
    }
}

#[test]
fn probe_lists_the_nodes_only_until_its_recipient_has_the_latest_list() {
    let mut fleet = Fleet::new();
    let count_listed = |fleet: &mut Fleet| {
        fleet.run_rounds(1);
        let probe = &fleet.probes["gateway-10"];
        (
            probe.directory.as_ref().map(|it| it.peers.len()),
            probe.live_gateways.incarnations.len(),
        )
    };
    assert_eq!(count_listed(&mut fleet), (None, 0));
    fleet.leader.script.set_health("small-10", Health::Down);
    assert_eq!(count_listed(&mut fleet), (Some(29), 30));
    assert_eq!(count_listed(&mut fleet), (None, 0));
}

/// Without a relay, a follower whose link to the leader is cut cannot forward an admin call.
#[test]
fn follower_gets_another_follower_as_its_relay() {
    let mut fleet = Fleet::new();
    for name in ["controller-1", "controller-2", "controller-3"] {
        let mut registration = build_registration(name, 0);
        registration.role = Role::Controller;
        let command = Command::Register(registration);
        fleet.leader.script.apply_command(command).unwrap();
    }
    fleet.run_rounds(20);
    for node in ["gateway-10", "controller-2"] {
        let plan = fleet.probes[node].link_plan.as_ref().unwrap();
        assert!(!plan.followers.is_empty(), "{node} has no relay");
    }
}
