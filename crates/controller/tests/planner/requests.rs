//! Requests that the leader answers by calling other nodes.

use std::cell::RefCell;
use std::time::Duration;

use futures::FutureExt;
use tenure_controller::catalog::{Catalog, Command, Effect, Health};
use tenure_controller::planner::{Call, Reply};
use tenure_controller::requests::{
    Leader, ProvenLinks, RequestError, Watchers, answer_request, check_new_candidate,
};
use tenure_protocol::messages::acceptor_control::{AcceptorResponse, LogStatus};
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse, WriterRequest,
};
use tenure_protocol::{DatabaseId, Lsn, NodeId, Peer, Revision, Size, Term, WriterId};

use crate::script::{Script, build_handoff_command};

const TRIM_LSN: Lsn = Lsn(5);

/// Its timeouts never expire, and a node that is down never answers it.
struct MockLeader {
    script: RefCell<Script>,
    watchers: Watchers,
    proven_links: ProvenLinks,
    slow_gateway: &'static str,
}

impl Leader for MockLeader {
    fn read_catalog<T>(&self, reader: impl FnOnce(&Catalog) -> T) -> T {
        reader(&self.script.borrow().catalog)
    }

    async fn confirm_leadership(&self) -> Result<(), RequestError> {
        Ok(())
    }

    async fn commit_command(&self, command: Command) -> Result<Effect, RequestError> {
        Ok(self.script.borrow_mut().apply_command(command)?)
    }

    fn get_watchers(&self) -> &Watchers {
        &self.watchers
    }

    fn get_proven_links(&self) -> &ProvenLinks {
        &self.proven_links
    }

    async fn request_wake(&self, _: DatabaseId, _: &NodeId) -> Result<(), RequestError> {
        unreachable!("the database is awake")
    }

    fn finish_wake(&self, _: DatabaseId) {}

    fn suspect_writer(&self, _: DatabaseId, _: NodeId) {}

    fn request_probe(&self, _: NodeId) {}

    async fn call_node(&self, call: Call) -> Option<Reply> {
        if !self.read_catalog(|catalog| catalog.get_nodes()[&call.get_peer().id].is_up()) {
            return std::future::pending().await;
        }
        let status = LogStatus {
            trim_lsn: TRIM_LSN,
            ..LogStatus::default()
        };
        Some(Reply::Acceptor(AcceptorResponse::LogStatus(Some(status))))
    }

    async fn check_links(&self, node: Peer, peers: Vec<Peer>) -> Option<Vec<Option<Duration>>> {
        let delay_ms = if node.id.as_str() == self.slow_gateway {
            40
        } else {
            1
        };
        Some(vec![Some(Duration::from_millis(delay_ms)); peers.len()])
    }

    async fn sleep(&self, _: Duration) {
        std::future::pending().await
    }
}

impl MockLeader {
    fn new(script: Script) -> Self {
        Self {
            script: script.into(),
            watchers: Watchers::default(),
            proven_links: ProvenLinks::default(),
            slow_gateway: "",
        }
    }

    /// Returns `None` if `request` fails, or would wait for a timeout.
    fn send_request(&self, request: ControllerRequest) -> Option<ControllerResponse> {
        answer_request(self, request).now_or_never()?.ok()
    }
}

/// Returns a leader whose database has a new candidate, and the writer's request for its term.
fn start_handoff() -> (MockLeader, ControllerRequest) {
    let mut script = Script::create_running();
    script.register_node("gateway-8");
    script.register_node("gateway-9");
    (script.edit_database(build_handoff_command(Some(Size::Large), None))).unwrap();
    script.acknowledge_all();
    let request = ControllerRequest::Writer {
        database: script.id,
        writer: script.get_writer(),
        request: WriterRequest::IssueHandoffTerm {
            held_term: script.get_assignment().grant.term,
            candidate: script.get_candidate().unwrap(),
        },
    };
    (MockLeader::new(script), request)
}

/// Requests a handoff's term once with each of `slow_gateways`, and returns whether it was granted.
fn request_terms<const N: usize>(slow_gateways: [&'static str; N]) -> [bool; N] {
    let (mut leader, request) = start_handoff();
    slow_gateways.map(|gateway| {
        leader.slow_gateway = gateway;
        let response = leader.send_request(request.clone());
        matches!(response, Some(ControllerResponse::Granted(_)))
    })
}

#[test]
fn candidate_gets_its_term_although_another_link_is_slow_in_each_check() {
    assert_eq!(request_terms(["gateway-8", "gateway-9"]), [false, true]);
}

#[test]
fn request_for_the_term_pings_only_what_the_first_check_has_not_proven() {
    for (slow_gateway, is_granted) in [("gateway-9", true), ("gateway-8", false)] {
        let (mut leader, request) = start_handoff();
        leader.slow_gateway = "gateway-8";
        let id = leader.script.borrow().id;
        assert_eq!(check_new_candidate(&leader, id).now_or_never(), None);
        leader.slow_gateway = slow_gateway;
        assert_eq!(leader.send_request(request).is_some(), is_granted);
    }
}

#[test]
fn candidate_gets_no_term_while_one_link_stays_slow() {
    assert_eq!(request_terms(["gateway-8"; 5]), [false; 5]);
}

#[test]
fn released_lsns_do_not_wait_for_an_acceptor_that_is_down() {
    let mut script = Script::create_running();
    let (id, acceptor) = (script.id, script.get_entry().acceptors[0].clone());
    script.set_health(acceptor.as_str(), Health::Down);
    let request = ControllerRequest::ListReleasedLsns((None, Revision::ZERO));
    let response = MockLeader::new(script).send_request(request);
    let Some(ControllerResponse::ReleasedLsns(released)) = response else {
        panic!("expected released LSNs, got {response:?}");
    };
    assert_eq!(released.lsns, [(id, TRIM_LSN)]);
    assert_eq!(released.unreachable_log, None);
}

/// Returns the answer to `request`, and whether it needed a proposal.
fn send_writer_request(
    leader: &MockLeader,
    writer: WriterId,
    request: WriterRequest,
) -> (Result<ControllerResponse, ControllerError>, bool) {
    let (database, revision) = (
        leader.script.borrow().id,
        leader.read_catalog(Catalog::get_revision),
    );
    let request = ControllerRequest::Writer {
        database,
        writer,
        request,
    };
    let response = answer_request(leader, request).now_or_never().unwrap();
    (
        response,
        leader.read_catalog(Catalog::get_revision) > revision,
    )
}

#[test]
fn only_a_writer_that_the_catalog_has_dropped_is_deposed_without_a_proposal() {
    let mut script = Script::create_running();
    let lost_writer = script.get_writer();
    script.set_health("small-1", Health::Down);
    let later_writer = WriterId(script.catalog.get_revision().0 + 100);
    let leader = MockLeader::new(script);
    for (writer, needs_proposal) in [(lost_writer, false), (later_writer, true)] {
        let request = WriterRequest::RenewTerm {
            held_term: Term(1),
            is_final_lsn_outstanding: false,
        };
        let expected = (Err(ControllerError::Deposed), needs_proposal);
        assert_eq!(send_writer_request(&leader, writer, request), expected);
    }
}

#[test]
fn repeated_serving_report_needs_no_proposal() {
    let mut script = Script::create_running();
    script.renew_term(Term(1), false).unwrap();
    let writer = script.get_writer();
    let leader = MockLeader::new(script);
    for needs_proposal in [true, false] {
        let (term, phases) = (Term(2), None);
        let request = WriterRequest::ReportServing { term, phases };
        let expected = (Ok(ControllerResponse::Done), needs_proposal);
        assert_eq!(send_writer_request(&leader, writer, request), expected);
    }
}
