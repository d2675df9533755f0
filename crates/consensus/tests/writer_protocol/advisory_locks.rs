//! A writer whose advisory locks differ from those that a gateway states.

use std::time::Duration;

use tenure_protocol::messages::compute_control::WriterCommand;
use tenure_protocol::messages::controller::{ControllerResponse, WriterRequest};
use tenure_protocol::messages::session::*;
use tenure_protocol::statement::StateId;
use tenure_protocol::{SessionStatePolicy, SqlState, Term, WriterId};

use crate::handoff::{PAST_ELECTION_TIMEOUT, build_postponement, get_progress};
use crate::host::*;

/// Returns session 1, with the locks that it took at `writer`.
fn build_holder(writer: Option<u64>) -> AttachedSession {
    let mut session = build_attached_session(1, None);
    let id = writer.map(|writer| StateId {
        writer: WriterId(writer),
        sequence: 1,
    });
    session.pins.set_advisory_locks(id);
    session
}

fn is_terminated(host: &Host) -> bool {
    (host.gateway_messages.iter()).any(|message| {
        matches!(message, WriterMessage::Terminated(_, error) if error.state == SqlState::CRASH_SHUTDOWN)
    })
}

#[test]
fn session_ends_if_it_states_other_locks_than_the_writer_has() {
    for (work, stated_writer, expected) in [
        (Work::Read, 1, true),
        (Work::TakeAdvisoryLock, 2, true),
        (Work::TakeAdvisoryLock, 1, false),
    ] {
        let (mut cluster, holder) = (Cluster::start(), build_holder(Some(stated_writer)));
        assert!(cluster.is_served(OLD, 1, work));
        // The awaited reply may report the change.
        cluster.attach_sessions(
            OLD,
            &[AttachedSession {
                is_awaiting_reply: true,
                ..holder
            }],
        );
        assert!(!is_terminated(&cluster.hosts[OLD]));
        cluster.send_command(OLD, 1, SessionCommand::UpdatePins(holder.pins));
        assert_eq!(is_terminated(&cluster.hosts[OLD]), expected);
    }
}

#[test]
fn lock_whose_reply_was_lost_is_released() {
    for stated_writer in [Some(1), None] {
        let mut cluster = Cluster::start();
        assert!(cluster.is_served(OLD, 1, Work::TakeAdvisoryLock));
        cluster.attach_sessions(OLD, &[build_holder(stated_writer)]);
        cluster.begin_handoff(None);
        let is_pinned =
            get_progress(&mut cluster) == build_postponement(1, PinReason::AdvisoryLock);
        assert_eq!(is_pinned, stated_writer.is_some());
        assert_eq!(cluster.hosts[OLD].unlocked_sessions.is_empty(), is_pinned);
    }
}

#[test]
fn resumed_writer_releases_a_lock_that_was_released_on_its_candidate() {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::TakeAdvisoryLock));
    cluster.begin_handoff(Some(SessionStatePolicy::Migrate));
    cluster.grant_term(OLD);
    assert!(cluster.hosts[OLD].final_state.is_some());
    cluster.run_command(OLD, WriterCommand::RenewTerm(Term(1)));
    cluster.hosts[OLD].is_partitioned = true;
    cluster.advance_time(PAST_ELECTION_TIMEOUT);
    cluster.grant_term(OLD);
    cluster.heal_partition(OLD);
    cluster.attach_sessions(OLD, &[build_holder(None)]);
    assert_eq!(cluster.hosts[OLD].unlocked_sessions, [build_session(1)]);
}

#[test]
fn writer_of_a_failover_confirms_its_sessions_before_any_lock_call() {
    let mut cluster = Cluster::start();
    cluster.fail_over();
    cluster.attach_sessions(NEW, &[build_holder(Some(1))]);
    assert!(is_terminated(&cluster.hosts[NEW]));
    cluster.advance_time(Duration::from_secs(3));
    let (host, request) = (&mut cluster.hosts[NEW], WriterRequest::ListSessions);
    assert!(host.controller_calls.contains(&request));
    let response = ControllerResponse::Sessions {
        sessions: Vec::new(),
        down_gateways: Vec::new(),
        sessions_without_locks: Vec::new(),
        unreachable_gateways: Vec::new(),
    };
    (host.writer).handle_controller_response(&request, Ok(response), cluster.now);
    assert!(host.writer.confirm_sessions(cluster.now));
}

/// The gateway lists its sessions to the leader, and never attaches to the new writer.
#[test]
fn unattached_gateway_delays_lock_calls_only_while_it_may_have_a_holder() {
    let mut cluster = Cluster::start();
    cluster.fail_over();
    let sessions = [1, 2].map(build_session);
    for (without_lock_count, unreachable_count, expected) in
        [(0, 0, false), (1, 0, false), (2, 1, false), (2, 0, true)]
    {
        cluster.advance_time(Duration::from_secs(3));
        let (host, request) = (&mut cluster.hosts[NEW], WriterRequest::ListSessions);
        assert!(std::mem::take(&mut host.controller_calls).contains(&request));
        let response = ControllerResponse::Sessions {
            sessions: sessions.into(),
            sessions_without_locks: sessions[..without_lock_count].into(),
            down_gateways: Vec::new(),
            unreachable_gateways: vec![HOLDER.gateway.next(); unreachable_count],
        };
        (host.writer).handle_controller_response(&request, Ok(response), cluster.now);
        assert_eq!(host.writer.confirm_sessions(cluster.now), expected);
    }
}
