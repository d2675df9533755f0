//! Which reports make a link faulty, whom they count against, and when a writer moves.

use std::time::Duration;

use tenure_controller::catalog::{
    Command, DatabaseCommand, HandoffRequester, HandoffState, Health, LinkFault,
};
use tenure_node::links::RoundTrip;
use tenure_protocol::SessionStatePolicy;
use tenure_protocol::messages::compute_control::ComputeResponse;
use tenure_protocol::messages::links::{LinkStatus, OBJECT_STORE_PEER};

use crate::failure_detector::Leader;
use crate::script::{Script, list_names};

const ACCEPTORS: [&str; 3] = ["acceptor-1", "acceptor-2", "acceptor-3"];
const COMPUTE_NODES: [&str; 4] = ["small-1", "small-2", "large-1", "large-2"];
const CONTROLLERS: [&str; 3] = ["controller-1", "controller-2", "controller-3"];
const CUT: LinkStatus = LinkStatus {
    silence: Duration::from_secs(2),
    slow_time: Duration::ZERO,
    round_trip: Duration::ZERO,
    stall_count: 0,
};
const SLOW: LinkStatus = LinkStatus {
    silence: Duration::ZERO,
    slow_time: Duration::from_secs(3),
    round_trip: Duration::from_millis(50),
    stall_count: 0,
};

impl Leader {
    /// The writer is on `small-1`.
    fn create_running() -> Self {
        let mut leader = Self::new(Script::create_running());
        leader.run_rounds(20, true, &[]);
        leader
    }

    fn create_with_controllers() -> Self {
        let mut script = Script::create_stopped();
        for name in CONTROLLERS {
            script.register_node(name);
        }
        Self::new(script)
    }

    /// Returns whether the leader would pass leadership on after a round in which `controllers` answer.
    fn run_controller_round(&mut self, controllers: &[&str], round_trip: Duration) -> bool {
        self.run_rounds(1, true, &[]);
        for name in controllers {
            let round_trip = RoundTrip {
                elapsed: round_trip,
                scheduling_delay: Duration::ZERO,
            };
            self.answer_probe_after(name, round_trip);
        }
        self.commit_changes();
        (self
            .detector
            .poll_successor(self.script.catalog.get_nodes()))
        .is_some()
    }

    fn report_links(&mut self, nodes: &[&'static str], peers: &[&'static str], status: LinkStatus) {
        for node in nodes {
            self.abnormal_links
                .extend(peers.iter().map(|peer| (*node, *peer, status)));
        }
        self.run_rounds(2, true, &[]);
    }

    fn heal_links(&mut self, round_count: usize) {
        self.abnormal_links.clear();
        self.run_rounds(round_count, true, &[]);
    }

    fn list_notices(&self, name: &str) -> Vec<String> {
        self.detector
            .list_notices(&self.script.catalog.get_nodes()[&name.into()])
    }

    fn report_stuck_request(&mut self) {
        self.script.planner.suspect_writer("gateway-1".into());
        self.script.run_planner();
        if self.script.has_call("small-1 GetStatus") {
            self.script
                .answer_compute("small-1 GetStatus", ComputeResponse::Done);
        }
    }

    fn count_handoffs(&self) -> usize {
        self.script.get_entry().handoffs.len()
    }
}

#[test]
fn slow_writer_is_handed_off_and_never_failed_over() {
    let mut leader = Leader::create_running();
    leader.report_links(&["small-1"], &ACCEPTORS[..1], SLOW);
    let notice = "the link from small-1 to acceptor-1 is slow: a round trip takes 50 ms";
    assert_eq!(leader.list_notices("small-1"), [notice]);
    assert_eq!(leader.count_handoffs(), 0, "a majority is still fast");

    leader.report_links(&["small-1"], &ACCEPTORS[1..2], SLOW);
    assert_eq!(
        leader.script.get_handoff().request.requester,
        HandoffRequester::LinkFault
    );
    leader.script.advance_time(60_000);
    leader.report_stuck_request();
    leader.heal_links(2);
    assert_eq!(leader.script.get_handoff().state, HandoffState::Cancelled);
    assert_eq!(leader.script.get_writer_node(), "small-1");
}

#[test]
fn writer_stays_if_no_node_has_better_links() {
    for status in [SLOW, CUT] {
        let mut leader = Leader::create_running();
        leader.report_links(&COMPUTE_NODES, &ACCEPTORS, status);
        leader.report_stuck_request();
        assert_eq!(
            (
                leader.count_handoffs(),
                leader.script.get_entry().newest_term.0
            ),
            (0, 1)
        );
    }
}

#[test]
fn peer_that_ignores_the_leader_too_makes_no_link_faulty() {
    let mut leader = Leader::create_running();
    leader.run_rounds(9, true, &ACCEPTORS);
    // The acceptors answer the leader a little before they answer the writer's node.
    leader.report_links(&["small-1"], &ACCEPTORS, CUT);
    assert_eq!(leader.get_health("acceptor-1"), Health::Up);
    assert_eq!(leader.list_notices("small-1"), [""; 0]);
    leader.run_rounds(10, true, &[]);
    assert_eq!(leader.list_notices("small-1").len(), 3);
}

#[test]
fn silence_from_before_the_pause_of_its_reporter_is_not_a_cut() {
    let mut leader = Leader::create_running();
    leader.run_rounds(9, true, &["gateway-1"]);
    leader.report_links(&["gateway-1"], &["small-1"], CUT);
    assert_eq!(leader.list_notices("small-1"), [""; 0]);
    leader.run_rounds(10, true, &[]);
    assert_eq!(leader.list_notices("small-1").len(), 1);
}

#[test]
fn retransmissions_on_a_lossy_link_are_not_a_cut() {
    for (silence_ms, expected) in [(2400, "loses packets"), (2500, "is cut")] {
        let mut leader = Leader::create_running();
        let status = LinkStatus {
            silence: Duration::from_millis(silence_ms),
            stall_count: 4,
            ..CUT
        };
        leader.report_links(&["gateway-1"], &["small-1"], status);
        leader.run_rounds(10, true, &[]);
        assert_eq!(
            leader.list_notices("small-1"),
            [format!("the link from gateway-1 to small-1 {expected}")]
        );
    }
}

#[test]
fn cut_off_writer_fails_over_only_once_a_request_is_stuck() {
    let mut leader = Leader::create_running();
    leader.report_links(&["gateway-1", "gateway-2"], &["small-1"], CUT);
    // No node can relay the gateways.
    leader.report_links(&COMPUTE_NODES[1..], &["small-1"], CUT);
    leader.report_stuck_request();
    leader.script.advance_time(60_000);
    assert_eq!(
        leader.script.get_writer_node(),
        "small-1",
        "the handoff gets its chance"
    );
    leader.report_stuck_request();
    assert_eq!(leader.script.get_writer_node(), "small-2");
}

#[test]
fn pinned_writer_stays_while_any_node_can_relay_its_gateway() {
    for relay_cut_count in 0..COMPUTE_NODES.len() {
        let mut leader = Leader::create_running();
        leader.report_links(&["gateway-1"], &["small-1"], CUT);
        leader.report_links(&COMPUTE_NODES[1..=relay_cut_count], &["small-1"], CUT);
        let nodes = leader.script.catalog.get_nodes();
        let relay =
            nodes.find_session_relay(&nodes[&"gateway-1".into()], &nodes[&"small-1".into()]);
        let has_relay = relay
            .is_some_and(|it| COMPUTE_NODES[relay_cut_count + 1..].contains(&it.get_id().as_str()));
        assert_eq!(has_relay, relay_cut_count < 3);
        for _ in 0..3 {
            leader.script.advance_time(60_000);
            leader.report_stuck_request();
        }
        let mut handoffs = leader.script.get_entry().handoffs.iter();
        let is_pin_kept = handoffs.all(|it| it.request.policy.is_none());
        assert_eq!(is_pin_kept, has_relay);
        assert_eq!(leader.script.get_writer_node() == "small-1", has_relay);
    }
}

#[test]
fn long_statement_through_a_working_gateway_is_not_a_stuck_request() {
    let mut leader = Leader::create_running();
    leader.report_links(&["gateway-2"], &["small-1"], CUT);
    leader.script.advance_time(60_000);
    leader.report_stuck_request();
    assert_eq!(
        (leader.count_handoffs(), leader.script.get_writer_node()),
        (1, "small-1")
    );
}

#[test]
fn election_that_is_cut_off_from_the_acceptors_moves_without_any_request() {
    let mut leader = Leader::new(Script::create_stopped());
    leader.run_rounds(20, true, &[]);
    leader.script.edit_database(DatabaseCommand::Wake).unwrap();
    leader.report_links(&["small-1", "small-2"], &ACCEPTORS[..2], CUT);
    assert_eq!(leader.script.get_writer_node(), "large-1");
}

#[test]
fn gateway_that_blames_many_nodes_moves_nothing() {
    let mut leader = Leader::create_running();
    leader.report_links(&["gateway-1"], &COMPUTE_NODES[..2], CUT);
    leader.script.advance_time(60_000);
    leader.report_stuck_request();
    assert_eq!(leader.list_notices("gateway-1").len(), 2);
    assert_eq!(
        (leader.count_handoffs(), leader.script.get_writer_node()),
        (0, "small-1")
    );

    leader.report_links(&["gateway-2"], &COMPUTE_NODES[..2], CUT);
    assert_eq!(leader.script.get_handoff().to_nodes, ["large-1".into()]);
}

#[test]
fn gateway_cannot_move_the_fleet_one_node_at_a_time() {
    let mut leader = Leader::create_running();
    leader.report_links(&["gateway-1"], &["large-1"], CUT);
    assert_eq!(leader.list_notices("large-1").len(), 1);
    leader.heal_links(3000);
    leader.report_links(&["gateway-1"], &["small-1"], CUT);
    assert_eq!(leader.count_handoffs(), 0);
}

#[test]
fn writer_moves_onto_a_recovered_node_later_after_each_fault() {
    let mut leader = Leader::create_running();
    for (handoff_count, recovery_round_count) in [100, 200, 400].into_iter().enumerate() {
        leader.report_links(&COMPUTE_NODES[1..], &ACCEPTORS, SLOW);
        leader.heal_links(recovery_round_count - 5);
        leader.report_links(&["small-1"], &ACCEPTORS, SLOW);
        leader.script.advance_time(1000);
        assert_eq!(leader.count_handoffs(), handoff_count);
        leader.run_rounds(5, true, &[]);
        leader.script.advance_time(1000);
        assert_eq!(leader.count_handoffs(), handoff_count + 1);
        leader.heal_links(2);
    }
}

#[test]
fn page_server_that_cannot_follow_the_log_stops_being_the_uploader() {
    let mut leader = Leader::create_running();
    let get_uploader = |leader: &Leader| leader.script.get_entry().uploader.clone().unwrap().node;
    assert_eq!(get_uploader(&leader), "pages-1".into());
    leader.report_links(&["pages-1"], &ACCEPTORS, CUT);
    leader.heal_links(200);
    assert_eq!(get_uploader(&leader), "pages-2".into());
}

#[test]
fn page_server_that_cannot_reach_the_store_stops_being_the_uploader() {
    for (cut_nodes, expected) in [
        (&["pages-1"][..], "pages-2"),
        (&["pages-1", "pages-2"], "pages-1"),
    ] {
        let mut leader = Leader::create_running();
        leader.report_links(cut_nodes, &[OBJECT_STORE_PEER], CUT);
        let uploader = leader.script.get_entry().uploader.clone().unwrap();
        assert_eq!(uploader.node, expected.into());
    }
}

#[test]
fn the_attachment_is_repeated_while_the_writer_cannot_reach_the_uploader() {
    for (page_server, expected) in [("pages-1", true), ("pages-2", false)] {
        let mut script = Script::create_running();
        let faults =
            COMPUTE_NODES.map(|node| (node.into(), [(page_server.into(), LinkFault::Cut)].into()));
        script
            .apply_command(Command::SetLinkFaults(faults.into()))
            .unwrap();
        for _ in 0..3 {
            script.acknowledge_all();
            script.advance_time(10_000);
            assert_eq!(script.has_call("pages-1 Attach"), expected);
        }
    }
}

fn cut_link(script: &mut Script, node: &str, peer: &str) {
    let faults = vec![(node.into(), [(peer.into(), LinkFault::Cut)].into())];
    script
        .apply_command(Command::SetLinkFaults(faults))
        .unwrap();
}

#[test]
fn replacement_of_an_acceptor_avoids_a_cut_link() {
    let mut script = Script::create_running();
    script.register_node("acceptor-4");
    script.register_node("acceptor-5");
    cut_link(&mut script, "small-1", "acceptor-4");
    script.set_health("acceptor-3", Health::Expired);
    script.advance_time(60_000);
    let entry = script.get_entry();
    let next_names = list_names(entry.next_acceptors.as_ref().unwrap());
    assert!(
        next_names.contains(&"acceptor-5") || entry.get_active_handoff().is_some(),
        "the writer cannot reach the joining acceptor: {next_names:?}"
    );
}

#[test]
fn page_server_that_cannot_call_a_controller_stops_being_the_uploader() {
    let mut script = Script::create_running();
    script.register_node("controller-1");
    cut_link(&mut script, "pages-1", "controller-1");
    script.advance_time(60_000);
    let node = &script.get_entry().uploader.as_ref().unwrap().node;
    assert_eq!(node.as_str(), "pages-2", "the uploader is {node}");
}

#[test]
fn drain_applies_its_policy_to_the_handoff_of_a_slow_link() {
    let mut leader = Leader::create_running();
    leader.report_links(&["small-1"], &ACCEPTORS, SLOW);
    assert_eq!(leader.count_handoffs(), 1);
    let policy = Some(SessionStatePolicy::Migrate);
    let drain = Command::SetDraining {
        node: "small-1".into(),
        is_draining: true,
        policy,
    };
    leader.script.apply_command(drain).unwrap();
    leader.script.acknowledge_all();
    let actual = leader.script.get_handoff().request.policy;
    assert_eq!(actual, policy, "the handoff's policy is {actual:?}");
}

#[test]
fn joining_acceptor_whose_link_is_cut_is_replaced_or_else_the_writer_moves() {
    for has_other_spare in [true, false] {
        let mut script = Script::create_running();
        script.register_node("acceptor-4");
        script.set_health("acceptor-3", Health::Expired);
        if has_other_spare {
            script.register_node("acceptor-5");
        }
        script.acknowledge_all();
        cut_link(&mut script, "small-1", "acceptor-4");
        script.advance_time(60_000);
        let entry = script.get_entry();
        let next_names = list_names(entry.next_acceptors.as_ref().unwrap());
        assert_eq!(next_names.contains(&"acceptor-4"), !has_other_spare);
        assert_eq!(entry.get_active_handoff().is_some(), !has_other_spare);
        assert_eq!(script.get_writer_node(), "small-1");
    }
}

#[test]
fn uploader_stays_while_it_can_call_one_controller() {
    let mut script = Script::create_running();
    for name in ["controller-1", "controller-2"] {
        script.register_node(name);
    }
    cut_link(&mut script, "pages-1", "controller-1");
    script.advance_time(60_000);
    assert_eq!(
        script.get_entry().uploader.as_ref().unwrap().node.as_str(),
        "pages-1"
    );
}

#[test]
fn leadership_does_not_pass_to_a_follower_whose_links_are_turning_as_slow() {
    const FOLLOWERS: [&str; 2] = ["controller-2", "controller-3"];
    for is_every_link_slow in [false, true] {
        let mut leader = Leader::create_with_controllers();
        let first_sample = LinkStatus {
            slow_time: Duration::from_millis(100),
            ..SLOW
        };
        leader
            .abnormal_links
            .extend(FOLLOWERS.map(|name| (name, "controller-1", SLOW)));
        if is_every_link_slow {
            leader
                .abnormal_links
                .push((FOLLOWERS[0], FOLLOWERS[1], first_sample));
        }
        for _ in 0..3 {
            leader
                .detector
                .begin_round(leader.script.catalog.get_nodes(), true);
            for name in ["controller-1", "controller-2", "controller-3"] {
                leader.answer_probe(name, Duration::ZERO);
            }
        }
        let successor = leader
            .detector
            .poll_successor(leader.script.catalog.get_nodes());
        assert_eq!(successor.is_none(), is_every_link_slow);
    }
}

#[test]
fn leadership_passes_to_a_follower_that_was_down_only_once_its_links_can_have_been_reported() {
    let mut leader = Leader::create_with_controllers();
    while leader.get_health("controller-2") == Health::Up {
        assert!(!leader.run_controller_round(&CONTROLLERS[..1], Duration::ZERO));
    }
    let slow_links = CONTROLLERS[1..]
        .iter()
        .map(|it| (*it, CONTROLLERS[0], SLOW));
    leader.abnormal_links.extend(slow_links);
    let round_count = (1..100).find(|_| leader.run_controller_round(&CONTROLLERS, Duration::ZERO));
    assert_eq!(round_count, Some(51));
}

#[test]
fn leader_with_one_fast_link_stays_however_it_reaches_itself() {
    let mut leader = Leader::create_with_controllers();
    for _ in 0..50 {
        leader.run_rounds(1, true, &[]);
        leader.answer_probe("controller-2", Duration::ZERO);
        let slow_controllers = ["controller-1", "controller-3"];
        assert!(!leader.run_controller_round(&slow_controllers, Duration::from_millis(100)));
    }
    assert_eq!(leader.list_notices("controller-1").len(), 2);
}

#[test]
fn controller_that_answers_each_probe_late_stays_up_until_it_misses_one() {
    const ROUND_TRIP: Duration = Duration::from_millis(1100);
    let mut leader = Leader::create_with_controllers();
    for _ in 0..3 {
        leader.run_controller_round(&CONTROLLERS, ROUND_TRIP);
        leader.run_rounds(13, true, &[]);
        assert_eq!(leader.get_health("controller-2"), Health::Up);
    }
    leader.run_rounds(10, true, &[]);
    assert_eq!(leader.get_health("controller-2"), Health::Down);
}
