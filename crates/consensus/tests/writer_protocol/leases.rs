use std::time::Duration;

use tenure_protocol::messages::compute_control::{ComputeResponse, WriterCommand};
use tenure_protocol::messages::controller::{ControllerResponse, WriterRequest};
use tenure_protocol::messages::session::*;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::{HandoffId, Lsn, SqlState};

use crate::host::*;

const STOP: WriterCommand = WriterCommand::Stop {
    are_gateways_polled: false,
};

fn has_reported_idle(cluster: &Cluster) -> bool {
    cluster.hosts[OLD]
        .controller_calls
        .contains(&WriterRequest::ReportIdle)
}

#[test]
fn idle_timeout_starts_when_the_last_session_closes() {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::Write));
    cluster.send_command(OLD, 1, SessionCommand::Close);
    cluster.advance_time(IDLE_TIMEOUT * 2);
    assert!(!has_reported_idle(&cluster));
    assert_eq!(cluster.run_command(OLD, STOP), ComputeResponse::HasLeases);

    cluster.send_command(OLD, 2, SessionCommand::Close);
    cluster.advance_time(IDLE_TIMEOUT - Duration::from_millis(1));
    assert!(!has_reported_idle(&cluster));
    cluster.advance_time(Duration::from_millis(1));
    assert!(has_reported_idle(&cluster));
    assert_eq!(
        cluster.run_command(OLD, STOP),
        ComputeResponse::Stopped { final_lsn: Lsn(1) }
    );

    cluster.send_command(OLD, 3, SessionCommand::Open(RequestId(0)));
    assert_eq!(
        cluster.hosts[OLD].take_responses(),
        [SessionResponse::NotExecuted]
    );
}

#[test]
fn writer_stopped_by_an_abandoned_stop_does_not_stay_assigned() {
    let mut cluster = Cluster::start();
    cluster.send_message(OLD, GatewayMessage::Detach);
    assert_eq!(
        cluster.run_command(OLD, STOP),
        ComputeResponse::Stopped { final_lsn: Lsn(0) }
    );
    cluster.advance_time(IDLE_TIMEOUT);
    assert!(has_reported_idle(&cluster));

    // The catalog ignores idle reports during a handoff.
    let command = WriterCommand::BeginHandoff {
        id: HandoffId(1),
        candidate: build_location(NEW),
        policy: None,
    };
    assert_eq!(cluster.run_command(OLD, command), ComputeResponse::Unknown);
}

/// The request of a closed session can outlast the stop, and then discards its staged records.
#[test]
fn record_after_a_stop_does_not_extend_the_log() {
    let mut cluster = Cluster::start();
    cluster.send_message(OLD, GatewayMessage::Detach);
    let expected = ComputeResponse::Stopped { final_lsn: Lsn(0) };
    assert_eq!(cluster.run_command(OLD, STOP), expected);
    cluster.hosts[OLD]
        .writer
        .append_record("discard".into(), &RecordOrigin::Internal);
    cluster.run_until_idle();
    assert_eq!(cluster.run_command(OLD, STOP), expected);
}

/// A stop waits for an upload, and in a full store the upload waits for a collection.
#[test]
fn stopped_writer_permits_a_collection_without_its_engine() {
    let mut cluster = Cluster::start();
    cluster.send_message(OLD, GatewayMessage::Detach);
    cluster.run_command(OLD, STOP);
    let writer = &mut cluster.hosts[OLD].writer;
    assert_eq!(
        writer.update_oldest_snapshot(None, cluster.now),
        Some(Lsn(0))
    );
}

#[test]
fn max_sessions_is_enforced() {
    let mut cluster = Cluster::start();
    for sequence in [3, 4, 3] {
        cluster.send_command(OLD, sequence, SessionCommand::Open(RequestId(0)));
    }
    let refusal = SessionResponse::TooManySessions { max_sessions: 3 };
    assert_eq!(
        cluster.hosts[OLD].take_responses(),
        [SessionResponse::Opened, refusal, SessionResponse::Opened]
    );
}

/// Counterexample: a successor that starts with no leases stops a database that has sessions.
#[test]
fn successor_does_not_stop_a_leased_database() {
    let mut cluster = Cluster::start();
    cluster.fail_over();
    assert_eq!(
        cluster.run_command(NEW, STOP),
        ComputeResponse::LeasesUnknown
    );

    let mut cluster = Cluster::start();
    cluster.begin_handoff(None);
    cluster.grant_term(OLD);
    cluster.deliver_final_state();
    assert_eq!(cluster.run_command(NEW, STOP), ComputeResponse::HasLeases);
}

/// Counterexample: a writer that was paused expires every lease when it resumes.
#[test]
fn leases_of_a_silent_gateway_end_only_on_the_controllers_word() {
    let mut cluster = Cluster::start();
    cluster.hosts[OLD]
        .writer
        .handle_link_closed(LINK, cluster.now);
    let answers = [
        (vec![], vec![HOLDER.gateway], 2),
        (vec![build_session(1)], vec![], 1),
        (vec![], vec![], 0),
    ];
    for (sessions, unreachable_gateways, expected_count) in answers {
        cluster.advance_time(Duration::from_secs(3600));
        let request = cluster.hosts[OLD].controller_calls.pop().unwrap();
        assert_eq!(request, WriterRequest::ListSessions);
        let response = ControllerResponse::Sessions {
            down_gateways: Vec::new(),
            sessions_without_locks: Vec::new(),
            sessions,
            unreachable_gateways,
        };
        cluster.hosts[OLD]
            .writer
            .handle_controller_response(&request, Ok(response), cluster.now);
        assert_eq!(cluster.get_status(OLD).session_count, expected_count);
    }
}

/// The old link may still deliver messages, and closes after the new one has attached.
#[test]
fn transaction_continues_on_a_link_that_replaces_its_own() {
    for closes_new_link in [false, true] {
        let mut cluster = Cluster::start();
        assert!(cluster.is_served(OLD, 1, Work::BeginWrite));
        let (new_link, now) = (tenure_consensus::writer::LinkId(2), cluster.now);
        let (holder, transaction) = (HOLDER, build_transaction(1, cluster.step_count));
        let sessions = vec![build_attached_session(1, transaction)];
        let writer = &mut cluster.hosts[OLD].writer;
        for (link, message) in [
            (new_link, GatewayMessage::ReplaceLink(holder)),
            (LINK, GatewayMessage::ReplaceLink(holder)),
            (LINK, GatewayMessage::Detach),
            (new_link, GatewayMessage::Attach { holder, sessions }),
        ] {
            writer.handle_gateway_message(link, message, now);
        }
        writer.handle_link_closed(if closes_new_link { new_link } else { LINK }, now);
        cluster.run_until_idle();
        let aborted_sessions = &cluster.hosts[OLD].aborted_sessions;
        assert_eq!(
            aborted_sessions.contains(&build_session(1)),
            closes_new_link
        );
    }
}

/// Counterexample: the next statement of a rolled-back transaction runs outside it.
#[test]
fn transaction_of_a_closed_link_cannot_continue() {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::BeginWrite));
    cluster.hosts[OLD]
        .writer
        .handle_link_closed(LINK, cluster.now);
    cluster.send_message(
        OLD,
        GatewayMessage::Attach {
            holder: HOLDER,
            sessions: vec![build_attached_session(1, None)],
        },
    );
    assert!(
        cluster.hosts[OLD]
            .aborted_sessions
            .contains(&build_session(1))
    );

    let Some(SessionResponse::Reply(reply)) = cluster.execute_request(OLD, 1, Work::Commit) else {
        panic!("no reply")
    };
    assert_eq!(reply.error.unwrap().state, SqlState::SERIALIZATION_FAILURE);
    assert_eq!(cluster.hosts[OLD].head_lsn, Lsn::ZERO);
}

#[test]
fn idle_holder_of_the_write_lock_is_terminated() {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::BeginWrite));
    cluster.advance_time(LOCK_TIMEOUT - Duration::from_millis(1));
    assert_eq!(cluster.hosts[OLD].aborted_sessions, []);
    cluster.advance_time(Duration::from_millis(1));
    assert_eq!(cluster.hosts[OLD].aborted_sessions, [build_session(1)]);
    let Some(WriterMessage::Terminated(_, error)) = cluster.hosts[OLD].gateway_messages.pop()
    else {
        panic!("not terminated")
    };
    assert_eq!(error.state, SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT);
}

/// Counterexample: the replaced process's `Close` or `Attach` ends the lease that its successor took.
#[test]
fn replaced_gateway_process_cannot_end_a_lease_of_its_successor() {
    let mut cluster = Cluster::start();
    let attach = GatewayMessage::Attach {
        holder: LeaseHolder { shard: 1, ..HOLDER },
        sessions: vec![build_attached_session(1, None)],
    };
    let (successor_link, now) = (tenure_consensus::writer::LinkId(2), cluster.now);
    (cluster.hosts[OLD].writer).handle_gateway_message(successor_link, attach, now);

    cluster.attach_sessions(OLD, &[build_attached_session(1, None)]);
    cluster.send_command(OLD, 1, SessionCommand::Close);
    cluster.attach_sessions(OLD, &[]);
    cluster.send_message(OLD, GatewayMessage::Detach);
    assert_eq!(cluster.get_status(OLD).session_count, 1);

    let close = GatewayMessage::Session(build_session(1), SessionCommand::Close);
    (cluster.hosts[OLD].writer).handle_gateway_message(successor_link, close, now);
    assert_eq!(cluster.get_status(OLD).session_count, 0);
}

/// Counterexample: the previous process's `Close` is lost, and its lease blocks the session's `Open`.
#[test]
fn successor_of_a_gateway_process_reopens_a_released_lease() {
    let mut cluster = Cluster::start();
    let holder = LeaseHolder { shard: 1, ..HOLDER };
    let sessions = Vec::new();
    cluster.send_message(OLD, GatewayMessage::Attach { holder, sessions });
    cluster.send_command(OLD, 1, SessionCommand::Open(RequestId(1)));
    assert_eq!(
        cluster.hosts[OLD].take_responses(),
        [SessionResponse::Opened]
    );
}

/// Counterexample: a list from the time between a release and a new lease ends that lease.
#[test]
fn verification_does_not_end_a_lease_that_was_acquired_again() {
    let mut cluster = Cluster::start();
    (cluster.hosts[OLD].writer).handle_link_closed(LINK, cluster.now);
    cluster.advance_time(Duration::from_secs(3600));
    let request = cluster.hosts[OLD].controller_calls.pop().unwrap();
    cluster.attach_sessions(OLD, &[]);
    cluster.send_command(OLD, 1, SessionCommand::Open(RequestId(1)));
    (cluster.hosts[OLD].writer).handle_link_closed(LINK, cluster.now);
    let response = ControllerResponse::Sessions {
        down_gateways: Vec::new(),
        sessions_without_locks: Vec::new(),
        sessions: Vec::new(),
        unreachable_gateways: Vec::new(),
    };
    (cluster.hosts[OLD].writer).handle_controller_response(&request, Ok(response), cluster.now);
    assert_eq!(cluster.get_status(OLD).session_count, 1);
}

#[test]
fn session_is_not_idle_while_its_reply_waits_at_the_gate() {
    let mut cluster = Cluster::start();
    let timeout = Duration::from_secs(1);
    cluster.lock_timeout = timeout;
    assert!(cluster.is_served(OLD, 1, Work::BeginWrite));
    cluster.hosts[OLD].is_partitioned = true;
    assert_eq!(cluster.execute_request(OLD, 1, Work::UpdateReturning), None);
    cluster.advance_time(timeout * 3 / 2);
    cluster.heal_partition(OLD);
    cluster.advance_time(timeout - Duration::from_millis(1));
    assert_eq!(cluster.hosts[OLD].aborted_sessions, []);
    cluster.advance_time(Duration::from_millis(1));
    assert_eq!(cluster.hosts[OLD].aborted_sessions, [build_session(1)]);
}

#[test]
fn census_that_a_down_gateway_prevents_is_postponed_unless_a_lease_needs_verification() {
    let mut cluster = Cluster::start();
    cluster.fail_over();
    cluster.attach_sessions(NEW, &[]);
    cluster.send_command(NEW, 1, SessionCommand::Open(RequestId(1)));
    let mut answer_request_after = |seconds, closes_link| {
        if closes_link {
            (cluster.hosts[NEW].writer).handle_link_closed(LINK, cluster.now);
        }
        cluster.advance_time(Duration::from_secs(seconds));
        let (host, request) = (&mut cluster.hosts[NEW], WriterRequest::ListSessions);
        let is_requested = std::mem::take(&mut host.controller_calls).contains(&request);
        let response = ControllerResponse::Sessions {
            down_gateways: vec![HOLDER.gateway.next()],
            sessions_without_locks: Vec::new(),
            sessions: vec![build_session(1)],
            unreachable_gateways: vec![HOLDER.gateway.next()],
        };
        if is_requested {
            (host.writer).handle_controller_response(&request, Ok(response), cluster.now);
        }
        is_requested
    };
    assert!(answer_request_after(2, false));
    assert!(!answer_request_after(15, false));
    assert!(answer_request_after(1, false));
    assert!(answer_request_after(2, true));
    assert!(answer_request_after(2, false));
}
