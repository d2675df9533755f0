//! Handoffs, with each way that one can be cancelled, fail or race a failure.

use std::time::Duration;

use tenure_controller::catalog::{
    CatalogError, DatabaseCommand, Effect, HandoffRequest, HandoffRequester, HandoffState, Health,
    Outcome,
};
use tenure_protocol::messages::compute_control::ComputeResponse;
use tenure_protocol::messages::controller::WriterRequest;
use tenure_protocol::messages::handoff::PhaseDurations;
use tenure_protocol::{Size, Term, WriterId};

use crate::script::{Script, build_handoff_command, list_names, unwrap_grant};

const PHASES: PhaseDurations = PhaseDurations {
    prepare: Duration::from_millis(4),
    wait: Some(Duration::from_millis(3)),
    drain: Some(Duration::from_millis(2)),
    elect: Some(Duration::from_millis(1)),
    thaw_count: 0,
    undone_freeze: Duration::ZERO,
};

/// Returns a script whose writer on `small-1` is handing off to `large-1`, and the candidate.
fn create_preparing_script() -> (Script, WriterId) {
    let mut script = Script::create_running();
    script
        .edit_database(build_handoff_command(Some(Size::Large), None))
        .unwrap();
    assert_eq!(script.list_calls(), ["large-1 Start"]);
    script.acknowledge_call("large-1 Start");
    script.acknowledge_call("small-1 BeginHandoff");
    script.acknowledge_all();
    let candidate = script.get_candidate().unwrap();
    (script, candidate)
}

/// As above, once the candidate has been issued term 2.
fn create_draining_script() -> (Script, WriterId) {
    let (mut script, candidate) = create_preparing_script();
    assert_eq!(
        unwrap_grant(issue_term(&mut script, Term(1), candidate)).term,
        Term(2)
    );
    (script, candidate)
}

fn issue_term(script: &mut Script, held_term: Term, candidate: WriterId) -> Outcome {
    let request = WriterRequest::IssueHandoffTerm {
        held_term,
        candidate,
    };
    script.send_writer_request(script.get_writer(), request)
}

fn cancel_handoff(script: &mut Script) {
    script
        .edit_database(DatabaseCommand::CancelHandoff(script.get_handoff().id))
        .unwrap();
}

fn report_failure(script: &mut Script) {
    let request = WriterRequest::ReportHandoffFailed {
        candidate: script.get_candidate().unwrap(),
        reason: "too slow".to_owned(),
        phases: None,
    };
    script
        .send_writer_request(script.get_writer(), request)
        .unwrap();
}

#[test]
fn handoff_completes_on_the_candidates_report() {
    let (mut script, candidate) = create_draining_script();
    let old_writer = script.get_writer();
    assert_eq!(
        unwrap_grant(issue_term(&mut script, Term(1), candidate)).term,
        Term(2)
    );
    let report = WriterRequest::ReportServing {
        term: Term(2),
        phases: Some(PHASES),
    };
    script.catalog.set_time(7, None);
    script.send_writer_request(candidate, report).unwrap();
    let handoff = script.get_handoff();
    assert_eq!((handoff.requested_at_us, handoff.ended_at_us), (0, Some(7)));
    assert_eq!(
        (&handoff.state, handoff.phases),
        (&HandoffState::Completed, Some(PHASES))
    );
    assert_eq!(
        (script.get_writer(), script.get_entry().size),
        (candidate, Size::Large)
    );
    assert_eq!(
        script.get_assignment().get_route().unwrap().lost_writer,
        None
    );
    assert_eq!(
        script.send_writer_request(old_writer, WriterRequest::ReportIdle),
        Err(CatalogError::Deposed)
    );

    assert!(!script.has_call("small-1 Remove"));
    script.advance_time(3000);
    script.acknowledge_call("small-1 Remove");
    assert_eq!(script.get_entry().cleanups, []);
}

#[test]
fn requests_are_validated() {
    let mut script = Script::create_running();
    let mut request = |size, node| {
        script
            .edit_database(build_handoff_command(size, node))
            .unwrap_err()
    };
    assert!(matches!(
        request(None, Some("absent")),
        CatalogError::UnknownNode(_)
    ));
    assert!(matches!(
        request(None, Some("pages-1")),
        CatalogError::WrongRole { .. }
    ));
    assert!(matches!(
        request(Some(Size::Medium), None),
        CatalogError::NoHandoffTarget(_)
    ));
    let error = request(Some(Size::Small), Some("large-1"));
    assert!(matches!(error, CatalogError::SizeMismatch { .. }));

    script
        .edit_database(build_handoff_command(None, None))
        .unwrap();
    assert_eq!(script.list_calls(), ["small-2 Start"]);
    let expected = CatalogError::HandoffInProgress(script.get_handoff().id);
    assert_eq!(
        script.edit_database(build_handoff_command(None, None)),
        Err(expected)
    );
}

#[test]
fn stopped_database_only_changes_its_size_and_history_is_bounded() {
    let mut script = Script::create_stopped();
    for _ in 0..40 {
        script
            .edit_database(build_handoff_command(Some(Size::Large), None))
            .unwrap();
    }
    assert_eq!(script.get_handoff().state, HandoffState::Completed);
    assert_eq!(script.get_entry().handoffs.len(), 16);
    assert!(script.planner.is_idle());
    script.edit_database(DatabaseCommand::Wake).unwrap();
    assert_eq!(script.get_writer_node(), "large-1");
}

#[test]
fn idle_report_does_not_interrupt_a_handoff() {
    let (mut script, _) = create_preparing_script();
    script
        .send_writer_request(script.get_writer(), WriterRequest::ReportIdle)
        .unwrap();
    assert_eq!(script.get_assignment().stop, None);
}

#[test]
fn cancel_before_the_term_needs_no_answer() {
    let (mut script, candidate) = create_preparing_script();
    cancel_handoff(&mut script);
    assert_eq!(script.get_handoff().state, HandoffState::Cancelled);
    assert_eq!(
        issue_term(&mut script, Term(1), candidate),
        Err(CatalogError::Stale)
    );
    assert_eq!(
        script.list_calls(),
        ["large-1 Remove", "small-1 CancelHandoff"]
    );
    assert_eq!(script.get_entry().size, Size::Small);
}

/// Counterexample 13: the catalog learns of the election late.
#[test]
fn cancel_loses_to_an_election_that_the_catalog_has_not_heard_of() {
    let (mut script, candidate) = create_draining_script();
    cancel_handoff(&mut script);
    let drop_candidate = DatabaseCommand::DropCandidate {
        candidate,
        is_confirmed: false,
        reason: String::new(),
    };
    assert_eq!(
        script.edit_database(drop_candidate),
        Err(CatalogError::Stale)
    );
    script.change_leader();
    script.answer_compute("small-1 CancelHandoff", ComputeResponse::TooLate);
    assert_eq!(script.get_handoff().state, HandoffState::Cancelling);
    script.report_serving(candidate, Term(2)).unwrap();
    assert_eq!(script.get_handoff().state, HandoffState::Completed);
}

/// Counterexample 9: a restarted acceptor promises the unused term and refuses the writer.
#[test]
fn cancelled_term_is_void_and_the_writer_can_renew_past_it() {
    let (mut script, candidate) = create_draining_script();
    cancel_handoff(&mut script);
    script.answer_compute("small-1 CancelHandoff", ComputeResponse::TooLate);
    script.advance_time(5);
    script.acknowledge_call("small-1 CancelHandoff");
    assert_eq!(script.get_handoff().state, HandoffState::Cancelled);
    assert_eq!(script.get_assignment().grant.term, Term(1));
    assert_eq!(
        script.report_serving(candidate, Term(2)),
        Err(CatalogError::Deposed)
    );

    let acceptor = "acceptor-1".into();
    let log = script.catalog.iter_logs(&acceptor, None).next().unwrap();
    assert_eq!(log.newest_term, Term(2));
    // The writer must renew before an acceptor restarts, when it could lack the votes.
    script.acknowledge_call("small-1 RenewTerm");
    assert_eq!(
        unwrap_grant(script.renew_term(Term(1), false)).term,
        Term(3)
    );
}

#[test]
fn renewal_without_a_final_lsn_voids_the_term_and_keeps_the_handoff() {
    let (mut script, candidate) = create_draining_script();
    assert_eq!(
        unwrap_grant(script.renew_term(Term(1), false)).term,
        Term(3)
    );
    assert_eq!(
        issue_term(&mut script, Term(1), candidate),
        Err(CatalogError::Stale)
    );
    assert_eq!(
        script.report_serving(candidate, Term(2)),
        Err(CatalogError::Stale)
    );
    assert_eq!(
        unwrap_grant(issue_term(&mut script, Term(3), candidate)).term,
        Term(4)
    );
    script.report_serving(candidate, Term(4)).unwrap();
    assert_eq!(script.get_handoff().state, HandoffState::Completed);
}

/// Counterexample 8: the catalog still names the old writer when the acceptors refuse it.
#[test]
fn old_writer_cannot_depose_a_serving_candidate() {
    let (mut script, candidate) = create_draining_script();
    let old_writer = script.get_writer();
    assert_eq!(
        script.renew_term(Term(1), true),
        Ok(Effect::CandidateContested)
    );
    script.change_leader();
    script.answer_compute("large-1 AbortCandidate", ComputeResponse::TooLate);
    assert_eq!(
        (script.get_writer(), script.get_entry().newest_term),
        (candidate, Term(2))
    );
    let request = WriterRequest::RenewTerm {
        held_term: Term(1),
        is_final_lsn_outstanding: true,
    };
    assert_eq!(
        script.send_writer_request(old_writer, request),
        Err(CatalogError::Deposed)
    );

    let report = WriterRequest::ReportServing {
        term: Term(2),
        phases: Some(PHASES),
    };
    script.send_writer_request(candidate, report).unwrap();
    assert_eq!(script.get_handoff().phases, Some(PHASES));
}

#[test]
fn old_writer_resumes_once_the_candidate_is_aborted_or_lost() {
    let abort = |script: &mut Script| drop(script.acknowledge_call("large-1 AbortCandidate"));
    let lose = |script: &mut Script| script.set_health("large-1", Health::Down);
    for resolve_candidate in [abort, lose] {
        let (mut script, candidate) = create_draining_script();
        let writer = script.get_writer();
        assert_eq!(
            script.renew_term(Term(1), true),
            Ok(Effect::CandidateContested)
        );
        resolve_candidate(&mut script);
        assert_eq!(unwrap_grant(script.renew_term(Term(1), true)).term, Term(3));
        script.report_serving(writer, Term(3)).unwrap();
        let route = script.get_assignment().get_route().unwrap();
        assert_eq!(route.lost_writer, Some(candidate));
        assert!(script.has_call("gateway-1 UpdateRoutes"));
        assert!(script.has_call("large-2 Start"));
    }
}

#[test]
fn candidate_gets_no_term_before_its_election_is_recorded() {
    let (mut script, candidate) = create_draining_script();
    let request = WriterRequest::RenewTerm {
        held_term: Term(2),
        is_final_lsn_outstanding: false,
    };
    assert_eq!(
        script.send_writer_request(candidate, request),
        Err(CatalogError::CandidateNotServing)
    );
}

#[test]
fn loss_of_the_old_writer_keeps_a_serving_candidate() {
    let (mut script, candidate) = create_draining_script();
    script.set_health("small-1", Health::Down);
    assert_eq!(script.list_calls(), ["large-1 AbortCandidate"]);
    script.answer_compute("large-1 AbortCandidate", ComputeResponse::TooLate);
    assert_eq!(script.get_writer(), candidate);
    assert_eq!(script.get_handoff().state, HandoffState::Completed);
}

#[test]
fn loss_of_the_old_writer_fails_over_to_the_requested_size() {
    for (mut script, candidate) in [create_preparing_script(), create_draining_script()] {
        let old_writer = script.get_writer();
        script.set_health("small-1", Health::Down);
        script.acknowledge_all();
        assert!(script.get_writer() > candidate);
        assert!(script.get_writer_node().starts_with("large"));
        assert_eq!(script.get_assignment().lost_writer, Some(old_writer));
        assert_eq!(script.get_handoff().state, HandoffState::InProgress);
        script.start_writer();
        assert_eq!(script.get_handoff().state, HandoffState::Completed);
    }
}

#[test]
fn candidate_that_dies_after_the_switch_causes_a_failover() {
    let (mut script, candidate) = create_draining_script();
    script.set_health("large-1", Health::Down);
    script.answer_compute("small-1 CancelHandoff", ComputeResponse::Unknown);
    assert_eq!(script.get_writer_node(), "large-2");
    assert_eq!(script.get_assignment().lost_writer, Some(candidate));
}

#[test]
fn failed_candidates_are_retried_a_few_times() {
    let (mut script, _) = create_preparing_script();
    let writer = script.get_writer();
    for _ in 0..3 {
        assert_eq!(script.get_handoff().state, HandoffState::InProgress);
        report_failure(&mut script);
    }
    let handoff = script.get_handoff();
    assert_eq!(handoff.state, HandoffState::Failed);
    assert_eq!(
        list_names(&handoff.to_nodes),
        ["large-1", "large-2", "large-1"]
    );
    assert_eq!(handoff.failure.as_deref(), Some("too slow"));
    assert_eq!(
        (script.get_writer(), script.get_entry().size),
        (writer, Size::Small)
    );
}

#[test]
fn handoff_to_a_named_node_is_tried_once() {
    let mut script = Script::create_running();
    script
        .edit_database(build_handoff_command(None, Some("large-2")))
        .unwrap();
    script.answer_compute("large-2 Start", ComputeResponse::Unknown);
    assert_eq!(script.get_handoff().state, HandoffState::Failed);
}

#[test]
fn drain_replaces_the_autoscalers_handoff_and_ends_with_the_drain() {
    let mut script = Script::create_running();
    let request = HandoffRequest {
        size: Some(Size::Large),
        ..HandoffRequest::new(HandoffRequester::Autoscaler)
    };
    script
        .edit_database(DatabaseCommand::RequestHandoff(request))
        .unwrap();
    script.set_draining("small-1", true);
    assert_eq!(
        script.get_entry().handoffs[0].state,
        HandoffState::Cancelled
    );
    assert_eq!(
        script.get_handoff().request.requester,
        HandoffRequester::Drain
    );
    assert!(script.has_call("small-2 Start"));
    script.set_draining("small-1", false);
    assert_eq!(script.get_handoff().state, HandoffState::Cancelled);
}

#[test]
fn drain_uses_any_size_and_retries_after_a_backoff() {
    let mut script = Script::create_running();
    script.set_health("small-2", Health::Down);
    script.set_draining("small-1", true);
    (0..3).for_each(|_| report_failure(&mut script));
    assert_eq!(script.get_handoff().state, HandoffState::Failed);
    script.advance_time(1000);
    let candidate = script.get_candidate().unwrap();
    let grant = unwrap_grant(issue_term(&mut script, Term(1), candidate));
    script.report_serving(candidate, grant.term).unwrap();
    assert_eq!(
        (script.get_writer_node(), script.get_entry().size),
        ("large-1", Size::Small)
    );
    assert_eq!(
        script.catalog.get_nodes()[&"small-1".into()].database_count,
        0
    );
}

/// Its `Start` may still be on its way, and arrive after the node's sweep.
#[test]
fn candidate_on_a_node_that_is_down_is_removed_when_the_node_returns() {
    let (mut script, _) = create_preparing_script();
    script.set_health("large-1", Health::Down);
    script.acknowledge_all();
    script.set_health("large-1", Health::Up);
    assert!(script.has_call("large-1 Remove"));
}
