use std::time::Duration;

use tenure_protocol::messages::compute_control::*;
use tenure_protocol::messages::controller::{ControllerResponse, WriterRequest};
use tenure_protocol::messages::handoff::PhaseDurations;
use tenure_protocol::messages::session::*;
use tenure_protocol::{HandoffId, Lsn, SessionStatePolicy, Term};

use crate::host::*;

pub const PAST_ELECTION_TIMEOUT: Duration = Duration::from_millis(1100);

pub fn get_progress(cluster: &mut Cluster) -> Option<HandoffProgress> {
    cluster
        .get_status(OLD)
        .handoff
        .map(|(_, progress)| progress)
}

pub fn build_postponement(sequence: u64, reason: PinReason) -> Option<HandoffProgress> {
    Some(HandoffProgress::Postponed(vec![Blocker {
        session: build_session(sequence),
        reason,
    }]))
}

/// Returns a cluster whose old writer has sent its final LSN, which the candidate has not received.
fn start_drained_cluster() -> Cluster {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::Write));
    cluster.begin_handoff(None);
    cluster.grant_term(OLD);
    assert_eq!(
        cluster.hosts[OLD]
            .final_state
            .as_ref()
            .map(|state| state.lsn),
        Some(Lsn(1))
    );
    cluster
}

/// Returns a cluster whose frozen writer waits for its acceptors to store a write of session 1.
fn start_draining_cluster() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.begin_handoff(None);
    freeze_behind_write(&mut cluster);
    cluster
}

fn freeze_behind_write(cluster: &mut Cluster) {
    cluster.hosts[OLD].is_partitioned = true;
    assert_eq!(cluster.execute_request(OLD, 1, Work::Write), None);
    cluster.grant_term(OLD);
    assert_eq!(get_progress(cluster), Some(HandoffProgress::Draining));
}

#[test]
fn term_is_requested_during_the_copy_and_the_freeze_waits_for_readiness() {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::Write));
    cluster.start_candidate(None);
    (cluster.hosts[OLD].writer).handle_copy_sent(build_location(NEW).id);
    cluster.run_until_idle();
    cluster.grant_term(OLD);
    assert_eq!(get_progress(&mut cluster), Some(HandoffProgress::Preparing));
    assert!(cluster.is_served(OLD, 1, Work::Write));
    cluster.report_candidate_ready();
    let final_state = cluster.hosts[OLD].final_state.as_ref();
    assert_eq!(final_state.map(|state| state.lsn), Some(Lsn(2)));
}

#[test]
fn handoff_passes_the_log_and_redirects_late_requests() {
    let mut cluster = start_drained_cluster();
    assert_eq!(
        cluster.execute_request(OLD, 1, Work::Write),
        Some(SessionResponse::NotExecuted)
    );
    cluster.send_message(NEW, GatewayMessage::Watch);
    cluster.deliver_final_state();

    let Some(WriterMessage::Notice(Notice::Serving(route))) =
        cluster.hosts[NEW].gateway_messages.pop()
    else {
        panic!("the candidate does not serve")
    };
    assert_eq!(cluster.hosts[OLD].count_notices(&Notice::Moved(route)), 1);
    assert_eq!(
        cluster.execute_request(OLD, 1, Work::Write),
        Some(SessionResponse::NotExecuted)
    );
    cluster.send_message(
        NEW,
        GatewayMessage::Attach {
            holder: HOLDER,
            sessions: vec![build_attached_session(1, None)],
        },
    );
    assert!(cluster.is_served(NEW, 1, Work::Write));
    assert_eq!(cluster.get_status(NEW).commit_lsn, Lsn(2));
}

#[test]
fn final_lsn_waits_for_the_log() {
    let mut cluster = start_draining_cluster();
    assert_eq!(
        cluster.execute_request(OLD, 2, Work::Read),
        Some(SessionResponse::NotExecuted)
    );
    assert_eq!(cluster.hosts[OLD].final_state, None);
    cluster.heal_partition(OLD);
    assert_eq!(cluster.hosts[OLD].take_responses().len(), 1);
    assert_eq!(cluster.hosts[OLD].final_state.as_ref().unwrap().lsn, Lsn(1));
}

#[test]
fn candidate_reports_the_duration_of_each_phase() {
    let build_duration = |milliseconds| Some(Duration::from_millis(milliseconds));
    let mut cluster = Cluster::start();
    cluster.begin_handoff(None);
    cluster.advance_time(Duration::from_millis(3));
    let waiting = PhaseDurations {
        wait: build_duration(3),
        ..PhaseDurations::default()
    };
    assert_eq!(cluster.get_status(OLD).handoff_phases, Some(waiting));
    freeze_behind_write(&mut cluster);
    cluster.advance_time(Duration::from_millis(2));
    cluster.heal_partition(OLD);
    cluster.deliver_final_state();
    let expected = WriterRequest::ReportServing {
        term: Term(2),
        phases: Some(PhaseDurations {
            drain: build_duration(2),
            elect: build_duration(0),
            ..waiting
        }),
    };
    assert_eq!(cluster.hosts[NEW].controller_calls, [expected]);
}

#[test]
fn slow_log_lengthens_the_drain_and_every_freeze_is_reported() {
    let mut cluster = start_draining_cluster();
    cluster.advance_time(Duration::from_millis(500));
    assert_eq!(get_progress(&mut cluster), Some(HandoffProgress::Preparing));
    cluster.advance_time(Duration::from_millis(500 + 900));
    assert_eq!(get_progress(&mut cluster), Some(HandoffProgress::Draining));
    cluster.heal_partition(OLD);
    cluster.deliver_final_state();
    let Some(WriterRequest::ReportServing {
        phases: Some(phases),
        ..
    }) = cluster.hosts[NEW].controller_calls.pop()
    else {
        panic!("the candidate does not serve")
    };
    assert_eq!(
        (phases.thaw_count, phases.get_freeze()),
        (1, Some(Duration::from_millis(1400)))
    );
}

/// Counterexample: a paused gateway has a session that pins, and the writer of a failover hands off
/// before it has heard of that session.
#[test]
fn handoff_after_a_failover_waits_until_every_gateway_has_stated_its_sessions() {
    let mut cluster = Cluster::start();
    cluster.fail_over();
    let candidate = build_location(2);
    let command = WriterCommand::BeginHandoff {
        id: HandoffId(1),
        candidate: candidate.clone(),
        policy: None,
    };
    cluster.run_command(NEW, command);
    cluster.hosts[NEW]
        .writer
        .handle_candidate_progress(candidate.id, true);
    let answer_census = |cluster: &mut Cluster, sessions, unreachable_gateways| {
        cluster.advance_time(Duration::from_secs(1));
        let host = &mut cluster.hosts[NEW];
        let request = host.controller_calls.pop().unwrap();
        assert_eq!(request, WriterRequest::ListSessions);
        let response = ControllerResponse::Sessions {
            down_gateways: Vec::new(),
            sessions_without_locks: Vec::new(),
            sessions,
            unreachable_gateways,
        };
        host.writer
            .handle_controller_response(&request, Ok(response), cluster.now);
        cluster
            .get_status(NEW)
            .handoff
            .map(|(_, progress)| progress)
    };
    let expected = Some(HandoffProgress::AwaitingGateways);
    assert_eq!(
        answer_census(&mut cluster, vec![], vec![HOLDER.gateway]),
        expected
    );
    assert_eq!(
        answer_census(&mut cluster, vec![build_session(1)], vec![]),
        expected
    );

    let mut session = build_attached_session(1, None);
    session.pins.has_prepared_statement = true;
    cluster.attach_sessions(NEW, &[session]);
    // Session 3 has begun since the first list, so it can get its lease only from this writer.
    let progress = answer_census(
        &mut cluster,
        vec![build_session(1), build_session(3)],
        vec![],
    );
    assert_eq!(
        progress,
        build_postponement(1, PinReason::PreparedStatement)
    );
    cluster.send_command(NEW, 1, SessionCommand::Close);
    cluster.grant_term(NEW);
    assert!(cluster.hosts[NEW].final_state.is_some());
}

#[test]
fn temp_table_postpones_without_a_freeze_until_its_session_closes() {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::CreateTempTable));
    cluster.begin_handoff(None);
    cluster.advance_time(Duration::from_secs(3600));
    assert_eq!(
        get_progress(&mut cluster),
        build_postponement(1, PinReason::TempObject)
    );
    assert!(cluster.is_served(OLD, 2, Work::Write));
    assert_eq!(cluster.hosts[OLD].count_notices(&Notice::Frozen), 0);

    cluster.send_command(OLD, 1, SessionCommand::Close);
    cluster.grant_term(OLD);
    assert!(cluster.hosts[OLD].final_state.is_some());
}

#[test]
fn migrate_policy_passes_temp_objects_on() {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::CreateTempTable));
    cluster.begin_handoff(Some(SessionStatePolicy::Migrate));
    cluster.grant_term(OLD);
    assert!(
        cluster.hosts[OLD].final_state.as_ref().unwrap().leases[0]
            .temp_objects
            .is_some()
    );
}

#[test]
fn pin_taken_during_the_drain_thaws_the_writer() {
    let mut cluster = start_draining_cluster();
    cluster.send_command(
        OLD,
        2,
        SessionCommand::UpdatePins(Pins {
            has_prepared_statement: true,
            ..Pins::default()
        }),
    );
    cluster.heal_partition(OLD);
    assert_eq!(cluster.hosts[OLD].final_state, None);
    assert_eq!(
        get_progress(&mut cluster),
        build_postponement(2, PinReason::PreparedStatement)
    );
    assert!(cluster.is_served(OLD, 1, Work::Write));
}

/// Counterexample: the old writer thaws, takes new state, and then the stalled candidate wins.
#[test]
fn thaw_record_defeats_a_stalled_candidate() {
    let mut cluster = start_drained_cluster();
    cluster.hosts[OLD].is_partitioned = true;
    cluster.advance_time(PAST_ELECTION_TIMEOUT);
    assert_eq!(
        cluster.execute_request(OLD, 1, Work::CreateTempTable),
        Some(SessionResponse::NotExecuted)
    );

    cluster.heal_partition(OLD);
    assert!(matches!(
        cluster.hosts[OLD].controller_calls.pop(),
        Some(WriterRequest::ReportHandoffFailed { .. })
    ));
    assert!(cluster.is_served(OLD, 1, Work::CreateTempTable));
    cluster.deliver_final_state();
    assert!(cluster.hosts[NEW].has_exited);
    assert!(cluster.is_served(OLD, 1, Work::Write));
}

#[test]
fn old_writer_resumes_when_the_candidate_dies_after_fencing() {
    let mut cluster = start_drained_cluster();
    cluster.hosts[NEW].is_partitioned = true;
    cluster.deliver_final_state();
    cluster.deliver_delayed(NEW);
    cluster.hosts.truncate(NEW);

    cluster.advance_time(PAST_ELECTION_TIMEOUT);
    let renewal = WriterRequest::RenewTerm {
        held_term: Term(1),
        is_final_lsn_outstanding: true,
    };
    assert_eq!(cluster.hosts[OLD].controller_calls.last(), Some(&renewal));
    assert_eq!(
        cluster.execute_request(OLD, 1, Work::Read),
        Some(SessionResponse::NotExecuted)
    );
    cluster.grant_term(OLD);
    assert!(cluster.is_served(OLD, 1, Work::Write));
    let status = cluster.get_status(OLD);
    assert_eq!((status.term, status.session_count), (Some(Term(3)), 2));
}

#[test]
fn old_writer_that_is_granted_a_term_after_it_has_moved_reports_itself_lost() {
    let mut cluster = start_drained_cluster();
    cluster.hosts[NEW].is_partitioned = true;
    cluster.deliver_final_state();
    cluster.deliver_delayed(NEW);
    let candidate = cluster.hosts.pop().unwrap();
    cluster.advance_time(PAST_ELECTION_TIMEOUT);
    // The candidate's report arrives while the old writer's renewal is on its way.
    cluster.hosts.push(candidate);
    cluster.run_until_idle();
    assert!(!cluster.hosts[OLD].has_exited);
    let response = cluster.run_command(OLD, WriterCommand::GetStatus);
    assert_eq!(response, ComputeResponse::Unknown);

    cluster.grant_term(OLD);
    assert!(cluster.hosts[OLD].has_exited);
    let call = cluster.hosts[OLD].controller_calls.pop();
    assert!(matches!(call, Some(WriterRequest::ReportLost { .. })));
}

/// Counterexample: a cancel that races the election lets the old writer depose its successor.
#[test]
fn cancel_is_refused_once_the_final_lsn_is_sent() {
    let mut cluster = start_drained_cluster();
    let cancel = WriterCommand::CancelHandoff {
        candidate: build_location(NEW).id,
    };
    assert_eq!(cluster.run_command(OLD, cancel), ComputeResponse::TooLate);
    cluster.deliver_final_state();
    assert_eq!(
        cluster.run_command(NEW, WriterCommand::AbortCandidate),
        ComputeResponse::TooLate
    );
}

#[test]
fn cancel_during_the_drain_thaws_and_outlasts_a_late_begin() {
    let mut cluster = start_draining_cluster();
    let candidate = build_location(NEW);
    assert_eq!(
        cluster.run_command(
            OLD,
            WriterCommand::CancelHandoff {
                candidate: candidate.id
            }
        ),
        ComputeResponse::Done
    );
    cluster.run_command(
        OLD,
        WriterCommand::BeginHandoff {
            id: HandoffId(1),
            candidate,
            policy: None,
        },
    );
    assert_eq!(get_progress(&mut cluster), None);
    cluster.heal_partition(OLD);
    assert!(cluster.is_served(OLD, 2, Work::Read));
}

/// The planner cancels while the candidate's node is down, and forgets that once it is up again.
#[test]
fn cancelled_candidate_is_reported_to_the_catalog() {
    let mut cluster = Cluster::start();
    cluster.begin_handoff(None);
    let candidate = build_location(NEW).id;
    cluster.run_command(OLD, WriterCommand::CancelHandoff { candidate });
    assert!(matches!(
        cluster.hosts[OLD].controller_calls.pop(),
        Some(WriterRequest::ReportHandoffFailed { candidate: reported, .. }) if reported == candidate
    ));
}

#[test]
fn renewal_voids_the_candidates_term() {
    let mut cluster = start_draining_cluster();
    cluster.run_command(OLD, WriterCommand::RenewTerm(Term(1)));
    cluster.heal_partition(OLD);
    assert_eq!(cluster.hosts[OLD].final_state, None);

    cluster.grant_term(OLD);
    cluster.grant_term(OLD);
    let state = cluster.hosts[OLD].final_state.as_ref().unwrap();
    assert_eq!((state.term, state.grant.term), (Term(3), Term(4)));
}

#[test]
fn pins_stated_before_the_reply_to_a_pragma_do_not_clear_it() {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::SetPragma));
    let attach = GatewayMessage::Attach {
        holder: HOLDER,
        sessions: vec![build_attached_session(1, None)],
    };
    cluster.send_message(OLD, attach);
    cluster.send_command(OLD, 1, SessionCommand::UpdatePins(Pins::default()));
    cluster.begin_handoff(None);
    assert_eq!(
        get_progress(&mut cluster),
        build_postponement(1, PinReason::Pragma)
    );

    // This request's state has no PRAGMA, as after a reset.
    assert!(cluster.is_served(OLD, 1, Work::Read));
    assert_eq!(get_progress(&mut cluster), Some(HandoffProgress::Preparing));
}

/// The gateway followed the candidate, closed its sessions there, and no longer listens.
#[test]
fn resumed_writer_verifies_the_leases_of_a_gateway_that_does_not_attach_again() {
    let mut cluster = start_drained_cluster();
    cluster.run_command(OLD, WriterCommand::RenewTerm(Term(1)));
    cluster.hosts[OLD].is_partitioned = true;
    cluster.advance_time(PAST_ELECTION_TIMEOUT);
    cluster.grant_term(OLD);
    cluster.heal_partition(OLD);
    cluster.advance_time(Duration::from_secs(3));
    let calls = &cluster.hosts[OLD].controller_calls;
    assert!(calls.contains(&WriterRequest::ListSessions), "{calls:?}");
}

/// The gateway has missed the route that named the lost writer, and has not closed the session.
#[test]
fn sessions_are_unconfirmed_while_one_states_a_lost_advisory_lock() {
    let mut cluster = Cluster::start();
    cluster.fail_over();
    let mut session = build_attached_session(1, None);
    session.pins.has_advisory_lock = true;
    cluster.attach_sessions(NEW, &[session]);
    for (sessions, expected) in [(vec![build_session(1)], false), (vec![], true)] {
        cluster.advance_time(Duration::from_secs(1));
        let (writer, now) = (&mut cluster.hosts[NEW].writer, cluster.now);
        assert!(!writer.confirm_sessions(now));
        let response = ControllerResponse::Sessions {
            sessions,
            down_gateways: Vec::new(),
            sessions_without_locks: Vec::new(),
            unreachable_gateways: Vec::new(),
        };
        writer.handle_controller_response(&WriterRequest::ListSessions, Ok(response), now);
        assert_eq!(writer.confirm_sessions(now), expected);
    }
}
