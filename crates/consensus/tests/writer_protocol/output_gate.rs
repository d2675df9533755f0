use std::time::Duration;

use tenure_consensus::writer::{Action, Timestamp, Writer};
use tenure_protocol::messages::controller::{ControllerError, WriterRequest};
use tenure_protocol::messages::session::{
    GatewayMessage, Notice, RequestId, SessionCommand, WriterMessage,
};
use tenure_protocol::notification::{NotificationBatch, NotificationRead};
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::statement::{Request, SessionState, StateId};
use tenure_protocol::{Lsn, Term, WriterId};

use crate::host::*;

#[test]
fn reads_and_writes_wait_for_a_majority() {
    let mut cluster = Cluster::start();
    cluster.hosts[OLD].is_partitioned = true;
    assert_eq!(cluster.execute_request(OLD, 1, Work::Read), None);
    assert_eq!(cluster.execute_request(OLD, 2, Work::Write), None);
    cluster.heal_partition(OLD);
    assert_eq!(cluster.hosts[OLD].take_responses().len(), 2);
}

#[test]
fn statement_inside_a_write_transaction_skips_the_gate_but_its_commit_does_not() {
    let mut cluster = Cluster::start();
    cluster.hosts[OLD].is_partitioned = true;
    assert!(cluster.is_served(OLD, 1, Work::BeginWrite));
    assert_eq!(cluster.execute_request(OLD, 1, Work::Commit), None);
}

#[test]
fn read_of_committed_data_waits_for_no_sync_and_no_other_session() {
    let mut cluster = Cluster::start();
    cluster.unsynced_replies = Some(Vec::new());
    assert_eq!(cluster.execute_request(OLD, 1, Work::Write), None);
    assert!(cluster.is_served(OLD, 2, Work::ReadOldData));
    assert_eq!(cluster.execute_request(OLD, 2, Work::Read), None);
    cluster.finish_syncs(OLD);
    assert_eq!(cluster.hosts[OLD].take_responses().len(), 2);
}

fn queue_request(writer: &mut Writer, sequence: u64, transaction: Option<StateId>, now: Timestamp) {
    let command = SessionCommand::Execute {
        id: RequestId(1),
        has_prepared_statement: false,
        request: Request {
            state: SessionState {
                transaction,
                ..SessionState::default()
            },
            timeouts: Default::default(),
            steps: Vec::new(),
        },
        transaction_image: None,
    };
    let message = GatewayMessage::Session(build_session(sequence), command);
    writer.handle_gateway_message(LINK, message, now);
}

#[test]
fn priority_request_and_its_append_overtake_queued_requests() {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::BeginWrite));
    let (writer, now) = (&mut cluster.hosts[OLD].writer, cluster.now);
    let transaction = StateId {
        writer: WriterId(1),
        sequence: 1,
    };
    queue_request(writer, 2, None, now);
    queue_request(writer, 1, Some(transaction), now);
    assert_eq!(writer.take_early_requests(|_, _| false), []);
    let requests = writer.take_early_requests(|_, request| request.state.transaction.is_some());
    assert!(requests.iter().map(|it| it.0).eq([build_session(1)]));
    writer.append_record("record".into(), &RecordOrigin::Internal);
    let appends = writer.take_appends(now);
    assert!(appends.len() >= 2);
    assert!(
        appends
            .iter()
            .all(|it| matches!(it, Action::SendToAcceptor(..)))
    );
    assert_eq!(writer.poll_execution().unwrap().0, build_session(2));
    assert_eq!(writer.poll_action(), None);
}

#[test]
fn nothing_overtakes_the_close_of_a_session() {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::BeginWrite));
    let (writer, now) = (&mut cluster.hosts[OLD].writer, cluster.now);
    queue_request(writer, 2, None, now);
    let close = GatewayMessage::Session(build_session(1), SessionCommand::Close);
    writer.handle_gateway_message(LINK, close, now);
    queue_request(writer, 1, None, now);
    writer.append_record("record".into(), &RecordOrigin::Internal);
    assert_eq!(writer.take_appends(now), []);
    let requests = writer.take_early_requests(|_, _| true);
    assert!(requests.iter().map(|it| it.0).eq([build_session(2)]));
    assert_eq!(
        writer.poll_action(),
        Some(Action::CloseSession(build_session(1)))
    );
}

#[test]
fn committed_reply_leaves_before_a_queued_request_runs() {
    let mut cluster = Cluster::start();
    cluster.unsynced_replies = Some(Vec::new());
    assert_eq!(cluster.execute_request(OLD, 1, Work::Write), None);
    let (writer, now) = (&mut cluster.hosts[OLD].writer, cluster.now);
    queue_request(writer, 2, None, now);
    assert_eq!(writer.take_safe_replies(now), []);
    for (id, reply) in cluster.unsynced_replies.take().unwrap() {
        writer.handle_acceptor_message(&id, reply);
    }
    assert!(matches!(
        writer.take_safe_replies(now)[..],
        [Action::SendToGateway(..)]
    ));
    assert!(writer.poll_execution().is_some());
}

#[test]
fn notification_precedes_the_replies_of_its_sender_and_its_listener() {
    let mut cluster = Cluster::start();
    cluster.unsynced_replies = Some(Vec::new());
    cluster.hosts[OLD].gateway_messages.clear();
    let batch = NotificationBatch {
        read: NotificationRead {
            listener: build_transaction(2, 0).unwrap().id,
            position: 0,
        },
        notifications: None,
        end_position: 0,
    };
    let writer = &mut cluster.hosts[OLD].writer;
    writer.handle_notifications(build_session(2), batch, Lsn(1));
    assert_eq!(cluster.execute_request(OLD, 1, Work::Write), None);
    assert_eq!(cluster.execute_request(OLD, 2, Work::ReadOldData), None);
    assert_eq!(cluster.hosts[OLD].gateway_messages, []);
    cluster.finish_syncs(OLD);
    assert!(matches!(
        cluster.hosts[OLD].gateway_messages[..],
        [
            WriterMessage::Notifications(_),
            WriterMessage::Response(..),
            WriterMessage::Response(..)
        ]
    ));
}

#[test]
fn deposed_writer_answers_only_further_reads_of_a_confirmed_snapshot() {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::BeginRead));
    cluster.fail_over();
    assert!(cluster.is_served(OLD, 1, Work::ReadSnapshot));
    assert_eq!(cluster.execute_request(OLD, 2, Work::BeginRead), None);
    assert!(cluster.is_served(OLD, 1, Work::ReadSnapshot));
    assert_eq!(cluster.execute_request(OLD, 1, Work::UpdateReturning), None);
}

#[test]
fn reads_do_not_hide_a_stall_of_commits() {
    let mut cluster = Cluster::start();
    cluster.unsynced_replies = Some(Vec::new());
    assert_eq!(cluster.execute_request(OLD, 1, Work::Write), None);
    for _ in 0..9 {
        cluster.advance_time(Duration::from_secs(1));
        assert!(cluster.is_served(OLD, 2, Work::ReadOldData));
    }
    cluster.advance_time(Duration::from_secs(2));
    assert!(cluster.hosts[OLD].has_exited);
}

#[test]
fn deposed_writer_serves_no_read_write_or_lease() {
    let mut cluster = Cluster::start();
    cluster.fail_over();
    assert_eq!(cluster.execute_request(OLD, 1, Work::Read), None);
    assert_eq!(cluster.execute_request(OLD, 2, Work::Write), None);
    cluster.send_command(OLD, 3, SessionCommand::Open(RequestId(0)));
    assert_eq!(cluster.hosts[OLD].take_responses(), []);
    assert!(
        cluster
            .acceptors
            .iter()
            .all(|(_, log)| log.get_status().flush_lsn == Lsn::ZERO)
    );

    let request = cluster.hosts[OLD].controller_calls.pop().unwrap();
    assert_eq!(
        request,
        WriterRequest::RenewTerm {
            held_term: Term(1),
            is_final_lsn_outstanding: false
        }
    );
    cluster.hosts[OLD].writer.handle_controller_response(
        &request,
        Err(ControllerError::Deposed),
        cluster.now,
    );
    cluster.run_until_idle();
    assert!(cluster.hosts[OLD].has_exited);
    assert_eq!(cluster.hosts[OLD].count_notices(&Notice::Gone), 1);
    assert_eq!(cluster.hosts[OLD].take_responses(), []);
}

#[test]
fn writer_without_a_majority_gives_up_instead_of_holding_replies_forever() {
    let mut cluster = Cluster::start();
    cluster.hosts[OLD].is_partitioned = true;
    assert_eq!(cluster.execute_request(OLD, 1, Work::Write), None);
    cluster.advance_time(Duration::from_secs(9));
    assert!(!cluster.hosts[OLD].has_exited);
    cluster.advance_time(Duration::from_secs(2));
    assert!(cluster.hosts[OLD].has_exited);
    assert!(matches!(
        cluster.hosts[OLD].controller_calls.pop(),
        Some(WriterRequest::ReportLost { .. })
    ));
}

#[test]
fn writer_gives_up_on_a_staged_record_that_has_no_reply_yet() {
    let mut cluster = Cluster::start();
    cluster.hosts[OLD].is_partitioned = true;
    (cluster.hosts[OLD].writer).append_record("staged".into(), &RecordOrigin::Internal);
    assert_eq!(cluster.execute_request(OLD, 1, Work::WaitForLock), None);
    cluster.advance_time(Duration::from_secs(9));
    assert!(!cluster.hosts[OLD].has_exited);
    cluster.advance_time(Duration::from_secs(2));
    assert!(cluster.hosts[OLD].has_exited);
}

#[test]
fn pause_of_the_writer_itself_is_not_a_stall() {
    let mut cluster = Cluster::start();
    cluster.hosts[OLD].is_partitioned = true;
    assert_eq!(cluster.execute_request(OLD, 1, Work::Write), None);
    cluster.now += Duration::from_secs(3600);
    cluster.run_until_idle();
    cluster.heal_partition(OLD);
    assert_eq!(cluster.hosts[OLD].take_responses().len(), 1);
}
