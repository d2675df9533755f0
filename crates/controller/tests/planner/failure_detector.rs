//! Which probe histories make a node down, expired or up again.

use std::time::Duration;

use tenure_controller::catalog::{Command, Health};
use tenure_controller::planner::{FailureDetector, ProbeResult, ProbeTarget};
use tenure_node::links::RoundTrip;
use tenure_protocol::Revision;
use tenure_protocol::messages::links::LinkStatus;
use tenure_protocol::messages::probe::ProbeResponse;

use crate::script::{NODES, Script, build_registration};

pub struct Leader {
    pub script: Script,
    pub detector: FailureDetector,
    /// Each with the node that reports it, and that node's peer.
    pub abnormal_links: Vec<(&'static str, &'static str, LinkStatus)>,
}

fn build_answer(incarnation: Option<Revision>) -> ProbeResult {
    let response = ProbeResponse {
        incarnation,
        ..ProbeResponse::default()
    };
    ProbeResult::Answered(response, RoundTrip::default())
}

impl Leader {
    pub fn new(script: Script) -> Self {
        let (peer, nodes) = (
            build_registration("controller-1", 0).peer,
            script.catalog.get_nodes(),
        );
        Self {
            detector: FailureDetector::new(peer, nodes, Duration::from_secs(10)),
            script,
            abnormal_links: Vec::new(),
        }
    }

    fn get_incarnation(&self, name: &str) -> Revision {
        self.script.catalog.get_nodes()[&name.into()].incarnation
    }

    pub fn get_health(&self, name: &str) -> Health {
        self.script.catalog.get_nodes()[&name.into()].health
    }

    fn record_probe(&mut self, name: &str, incarnation: Revision, result: &ProbeResult) {
        let target = ProbeTarget {
            node: name.into(),
            incarnation,
            path: build_registration(name, 0).peer.address.into(),
        };
        self.detector.record_probe(&target, result.clone());
    }

    pub fn commit_changes(&mut self) {
        self.detector.take_due_probes(&self.script.catalog);
        while let Some(command) = self.detector.plan_command(self.script.catalog.get_nodes()) {
            self.script.apply_command(command).unwrap();
        }
    }

    /// The hosts of the two ends account for all of `elapsed`.
    pub fn answer_probe(&mut self, name: &str, elapsed: Duration) {
        let round_trip = RoundTrip {
            elapsed,
            scheduling_delay: elapsed,
        };
        self.answer_probe_after(name, round_trip);
    }

    pub fn answer_probe_after(&mut self, name: &str, round_trip: RoundTrip) {
        let incarnation = self.get_incarnation(name);
        let links = self.abnormal_links.iter().filter(|link| link.0 == name);
        let response = ProbeResponse {
            incarnation: Some(incarnation),
            abnormal_links: links
                .map(|&(_, peer, status)| (peer.into(), status))
                .collect(),
            ..ProbeResponse::default()
        };
        self.record_probe(
            name,
            incarnation,
            &ProbeResult::Answered(response, round_trip),
        );
    }

    pub fn run_rounds(&mut self, round_count: usize, has_quorum: bool, silent_nodes: &[&str]) {
        for _ in 0..round_count {
            self.detector
                .begin_round(self.script.catalog.get_nodes(), has_quorum);
            self.commit_changes();
            for name in NODES.iter().filter(|name| !silent_nodes.contains(name)) {
                self.answer_probe(name, Duration::ZERO);
            }
            self.commit_changes();
        }
    }
}

#[test]
fn compute_node_gets_a_longer_timeout_after_a_late_answer() {
    for (prompt_round_count, expected_round_count) in [(0, 12), (100, 9), (200, 6)] {
        let mut leader = Leader::new(Script::create_stopped());
        leader.run_rounds(1000, true, &[]);
        leader.run_rounds(1, true, &["small-1"]);
        leader.answer_probe("small-1", Duration::from_millis(100));
        leader.run_rounds(prompt_round_count, true, &[]);
        leader.run_rounds(expected_round_count - 1, true, &["small-1"]);
        assert_eq!(
            leader.get_health("small-1"),
            Health::Up,
            "{prompt_round_count}"
        );
        leader.run_rounds(1, true, &["small-1"]);
        assert_eq!(
            leader.get_health("small-1"),
            Health::Down,
            "{prompt_round_count}"
        );
    }
}

#[test]
fn gateway_is_revoked_a_second_after_its_process_has_ended() {
    let mut leader = Leader::new(Script::create_stopped());
    leader.run_rounds(1, true, &[]);
    leader.record_probe(
        "gateway-1",
        leader.get_incarnation("gateway-1"),
        &ProbeResult::Refused,
    );
    leader.run_rounds(10, true, &["gateway-1"]);
    assert_eq!(leader.get_health("gateway-1"), Health::Expired);
}

#[test]
fn silence_makes_a_node_down_and_then_expired() {
    let mut leader = Leader::new(Script::create_stopped());
    let silent_nodes = ["acceptor-1", "gateway-1"];
    for (round_count, expected) in [
        (11, [Health::Up, Health::Up]),
        (1, [Health::Down, Health::Down]),
        (88, [Health::Expired, Health::Down]),
        (500, [Health::Expired, Health::Expired]),
    ] {
        leader.run_rounds(round_count, true, &silent_nodes);
        assert_eq!(silent_nodes.map(|name| leader.get_health(name)), expected);
    }
    leader.run_rounds(1, true, &[]);
    assert_eq!(
        silent_nodes.map(|name| leader.get_health(name)),
        [Health::Up, Health::Expired]
    );
    assert_eq!(
        leader
            .detector
            .plan_command(leader.script.catalog.get_nodes()),
        None
    );
}

#[test]
fn refusal_or_restart_makes_a_node_down_at_once() {
    for result in [ProbeResult::Refused, build_answer(None)] {
        let mut leader = Leader::new(Script::create_stopped());
        leader.run_rounds(1, true, &[]);
        leader.record_probe("small-1", leader.get_incarnation("small-1"), &result);
        leader.commit_changes();
        assert_eq!(leader.get_health("small-1"), Health::Down);
    }
}

#[test]
fn new_incarnation_is_not_marked_down_for_its_predecessor_or_its_own_startup() {
    let mut leader = Leader::new(Script::create_stopped());
    leader.run_rounds(20, true, &["small-1"]);
    let old_incarnation = leader.get_incarnation("small-1");
    leader.script.register_node("small-1");
    leader.record_probe("small-1", old_incarnation, &ProbeResult::Refused);
    leader.record_probe(
        "small-1",
        leader.get_incarnation("small-1"),
        &build_answer(None),
    );
    leader.record_probe("small-1", old_incarnation, &ProbeResult::Refused);
    leader.commit_changes();
    assert_eq!(leader.get_health("small-1"), Health::Up);
}

#[test]
fn isolated_leader_marks_no_node_down() {
    let mut leader = Leader::new(Script::create_stopped());
    leader.run_rounds(5, true, &NODES);
    leader.run_rounds(1000, false, &NODES);
    leader.run_rounds(30, true, &NODES);
    assert_eq!(
        NODES.map(|name| leader.get_health(name)),
        [Health::Up; NODES.len()]
    );
    leader.run_rounds(20, true, &NODES);
    assert_eq!(leader.get_health("small-1"), Health::Down);
}

#[test]
fn new_leader_keeps_a_recorded_verdict_until_the_node_answers() {
    let mut leader = Leader::new(Script::create_stopped());
    leader.script.set_health("acceptor-1", Health::Expired);
    leader.run_rounds(20, true, &["acceptor-1"]);
    assert_eq!(leader.get_health("acceptor-1"), Health::Expired);
}

#[test]
fn acceptors_of_a_returning_zone_expire_only_after_another_timeout() {
    const ZONE: [&str; 2] = ["acceptor-1", "acceptor-2"];
    let register_in_zone = |script: &mut Script, name| {
        let mut registration = build_registration(name, script.catalog.get_revision().0);
        registration.failure_domain = Some("a".to_owned());
        script
            .apply_command(Command::Register(registration))
            .unwrap();
    };
    for has_restarted in [false, true] {
        let mut leader = Leader::new(Script::create_stopped());
        for name in ZONE {
            register_in_zone(&mut leader.script, name);
        }
        leader.run_rounds(200, true, &ZONE);
        assert_eq!(ZONE.map(|it| leader.get_health(it)), [Health::Expired; 2]);
        if has_restarted {
            register_in_zone(&mut leader.script, ZONE[0]);
            leader.commit_changes();
        }
        leader.run_rounds(90, true, &ZONE[1..]);
        assert_eq!(
            ZONE.map(|it| leader.get_health(it)),
            [Health::Up, Health::Down]
        );
        leader.run_rounds(10, true, &ZONE[1..]);
        assert_eq!(leader.get_health(ZONE[1]), Health::Expired);
    }
}

#[test]
fn new_leader_counts_the_silence_that_two_other_nodes_report() {
    for (reporters, silence_ms, expected) in [
        (&["gateway-1", "gateway-2"][..], 1200, Health::Down),
        (&["gateway-1", "gateway-2"][..], 1100, Health::Up),
        (&["gateway-1"][..], 1200, Health::Up),
    ] {
        let mut leader = Leader::new(Script::create_stopped());
        let status = LinkStatus {
            silence: Duration::from_millis(silence_ms),
            ..LinkStatus::default()
        };
        leader.abnormal_links = reporters
            .iter()
            .map(|it| (*it, "small-1", status))
            .collect();
        leader.run_rounds(3, true, &["small-1"]);
        assert_eq!(leader.get_health("small-1"), Health::Up);
        leader.run_rounds(1, true, &["small-1"]);
        assert_eq!(leader.get_health("small-1"), expected, "{reporters:?}");
    }
}

/// Returns the health of `small-1` in zone a, two rounds after an election. `reporters` have had no
/// answer from it for `silence_ms`.
fn evaluate_after_election(
    controller_zone: &str,
    reporters: &[&'static str],
    silence_ms: u64,
    silent_nodes: &[&str],
) -> Health {
    let mut script = Script::create_stopped();
    for (name, zone) in [("small-1", "a"), ("controller-2", controller_zone)] {
        let mut registration = build_registration(name, u64::MAX);
        registration.failure_domain = Some(zone.into());
        script
            .apply_command(Command::Register(registration))
            .unwrap();
    }
    let mut leader = Leader::new(script);
    let status = LinkStatus {
        silence: Duration::from_millis(silence_ms),
        ..LinkStatus::default()
    };
    leader.abnormal_links = reporters
        .iter()
        .map(|it| (*it, "small-1", status))
        .collect();
    leader.run_rounds(2, true, silent_nodes);
    leader.get_health("small-1")
}

#[test]
fn compute_node_that_is_lost_with_the_leaders_zone_is_down_one_round_after_the_election() {
    let (gateways, silent) = (["gateway-1", "gateway-2"], ["small-1"]);
    assert_eq!(
        evaluate_after_election("a", &gateways, 600, &silent),
        Health::Down
    );
    assert_eq!(
        evaluate_after_election("b", &gateways, 600, &silent),
        Health::Up
    );
    assert_eq!(
        evaluate_after_election("a", &gateways, 500, &silent),
        Health::Up
    );
    assert_eq!(
        evaluate_after_election("a", &gateways[..1], 600, &silent),
        Health::Up
    );
}

#[test]
fn controller_that_is_elected_as_its_zones_links_heal_fails_nothing_over() {
    let gateways = ["gateway-1", "gateway-2"];
    let other_nodes = Vec::from_iter(NODES.into_iter().filter(|it| !gateways.contains(it)));
    for silent_nodes in [&[][..], &other_nodes] {
        assert_eq!(
            evaluate_after_election("a", &gateways, 5000, silent_nodes),
            Health::Up
        );
    }
}

#[test]
fn page_servers_that_fail_together_expire_later() {
    let mut leader = Leader::new(Script::create_stopped());
    for name in ["pages-3", "pages-4", "pages-5"] {
        leader.script.register_node(name);
    }
    leader.run_rounds(2500, true, &[]);
    assert_eq!(leader.get_health("pages-3"), Health::Down);
    leader.run_rounds(500, true, &[]);
    assert_eq!(leader.get_health("pages-3"), Health::Expired);
}

#[test]
fn gateways_outlast_a_silence_of_all_nodes_but_not_their_own() {
    let mut leader = Leader::new(Script::create_stopped());
    leader.run_rounds(1, true, &[]);
    leader.run_rounds(3000, true, &NODES);
    assert_eq!(leader.get_health("gateway-1"), Health::Down);
    leader.run_rounds(10, true, &["gateway-2"]);
    assert_eq!(leader.get_health("gateway-1"), Health::Up);
    assert_eq!(leader.get_health("gateway-2"), Health::Down);
    leader.run_rounds(600, true, &["gateway-2"]);
    assert_eq!(leader.get_health("gateway-2"), Health::Expired);
}

#[test]
fn compute_nodes_return_together_after_a_silence_of_all_nodes() {
    for (late_round_count, expected) in [(20, Health::Down), (40, Health::Up)] {
        let mut leader = Leader::new(Script::create_stopped());
        leader.run_rounds(1, true, &[]);
        leader.run_rounds(70, true, &NODES);
        leader.run_rounds(late_round_count, true, &["small-1"]);
        assert_eq!(leader.get_health("acceptor-1"), Health::Up);
        assert_eq!(leader.get_health("small-2"), expected);
        leader.run_rounds(1, true, &[]);
        for name in ["small-1", "small-2"] {
            assert_eq!(leader.get_health(name), Health::Up);
        }
    }
}
