//! A writer answers whether a request committed only once that is final.

use std::time::Duration;

use tenure_consensus::writer::LinkId;
use tenure_protocol::messages::append::ProposerMessage;
use tenure_protocol::messages::controller::ControllerResponse;
use tenure_protocol::messages::session::*;
use tenure_protocol::notification::{NotificationBatch, NotificationRead};
use tenure_protocol::outcome::RequestOutcome::{NotCommitted, Unknown};
use tenure_protocol::outcome::*;
use tenure_protocol::{ClusterVersion, Lsn, Term};

use crate::host::*;

const SECOND_LINK: LinkId = LinkId(2);
/// That of [`Cluster::execute_request`].
const REQUEST_ID: RequestId = RequestId(1);

fn build_committed(commit_count: u32, last_lsn: u64) -> RequestOutcome {
    RequestOutcome::Committed {
        commit_count,
        last_lsn: Lsn(last_lsn),
        has_session_state: false,
    }
}

/// Asks about the request that session `sequence` sent to the first writer, after `after_lsn`.
fn build_query(sequence: u64, after_lsn: u64) -> GatewayMessage {
    let query = OutcomeQuery {
        id: REQUEST_ID,
        writer: build_location(OLD).id,
        term: Term(1),
        after_lsn: Lsn(after_lsn),
    };
    GatewayMessage::Session(
        build_session(sequence),
        SessionCommand::ResolveOutcome(query),
    )
}

fn build_attachment() -> GatewayMessage {
    GatewayMessage::Attach {
        holder: HOLDER,
        sessions: [1, 2].map(|it| build_attached_session(it, None)).into(),
    }
}

/// Delivers `messages` within one turn.
fn send_messages(cluster: &mut Cluster, host: usize, link: LinkId, messages: &[GatewayMessage]) {
    for message in messages {
        (cluster.hosts[host].writer).handle_gateway_message(link, message.clone(), cluster.now);
    }
    cluster.run_until_idle();
}

/// Returns the answers that `host` gives at once. Session `n` asks from `after_lsns[n - 1]` on.
fn query_outcomes(cluster: &mut Cluster, host: usize, after_lsns: &[u64]) -> Vec<RequestOutcome> {
    let queries = (1..)
        .zip(after_lsns)
        .map(|(sequence, lsn)| build_query(sequence, *lsn));
    let messages = Vec::from_iter([build_attachment()].into_iter().chain(queries));
    send_messages(cluster, host, SECOND_LINK, &messages);
    take_outcomes(cluster, host)
}

/// In the order of their sessions.
fn take_outcomes(cluster: &mut Cluster, host: usize) -> Vec<RequestOutcome> {
    let messages = cluster.hosts[host].gateway_messages.drain(..);
    let mut answers = Vec::from_iter(messages.filter_map(|message| match message {
        WriterMessage::Outcome(answer) => Some(answer),
        _ => None,
    }));
    answers.sort_by_key(|(request, _)| request.session);
    answers.into_iter().map(|(_, outcome)| outcome).collect()
}

fn take_log_ends(cluster: &mut Cluster) -> Vec<LogEnd> {
    let messages = cluster.hosts[OLD].gateway_messages.drain(..);
    let get_log_end = |message| match message {
        WriterMessage::LogEnd(log_end) => Some(log_end),
        _ => None,
    };
    messages.filter_map(get_log_end).collect()
}

#[test]
fn successor_finds_a_logged_commit_and_no_other() {
    let mut cluster = Cluster::start();
    cluster.execute_request(OLD, 1, Work::Write);
    cluster.hosts[OLD].is_partitioned = true;
    cluster.execute_request(OLD, 2, Work::Write);
    cluster.fail_over();
    let outcomes = query_outcomes(&mut cluster, NEW, &[0, 0]);
    assert_eq!(outcomes, [build_committed(1, 1), NotCommitted]);

    // The old writer resumes with the second record in its socket.
    cluster.heal_partition(OLD);
    cluster.fail_over();
    assert_eq!(query_outcomes(&mut cluster, 2, &[0, 0]), outcomes);
}

#[test]
fn election_without_a_committed_start_proves_no_absence() {
    let mut cluster = Cluster::start();
    cluster.is_message_lost = |acceptor, _| acceptor != "a";
    assert_eq!(cluster.execute_request(OLD, 1, Work::Write), None);
    cluster.is_message_lost =
        |acceptor, message| acceptor == "a" || !matches!(message, ProposerMessage::RequestVote(_));
    cluster.fail_over();
    assert_eq!(cluster.get_status(NEW).term, Some(Term(2)));
    assert_eq!(query_outcomes(&mut cluster, NEW, &[0]), []);

    cluster.hosts[NEW].is_partitioned = true;
    cluster.is_message_lost = |acceptor, _| acceptor == "c";
    cluster.fail_over();
    assert_eq!(
        query_outcomes(&mut cluster, 2, &[0]),
        [build_committed(1, 1)]
    );
    assert_eq!(take_outcomes(&mut cluster, NEW), []);
}

#[test]
fn only_the_logged_commits_of_a_pipeline_count() {
    let mut cluster = Cluster::start();
    cluster.execute_request(OLD, 1, Work::WaitForLock);
    for is_partitioned in [false, false, true] {
        cluster.hosts[OLD].is_partitioned = is_partitioned;
        cluster.hosts[OLD].append_record(RecordOrigin::Commit(vec![build_session(1)]));
        cluster.run_until_idle();
    }
    cluster.fail_over();
    assert_eq!(
        query_outcomes(&mut cluster, NEW, &[0]),
        [build_committed(2, 2)]
    );
}

#[test]
fn commit_of_a_closed_session_names_its_request() {
    let mut cluster = Cluster::start();
    cluster.execute_request(OLD, 1, Work::WaitForLock);
    cluster.send_message(OLD, GatewayMessage::Detach);
    cluster.hosts[OLD].append_record(RecordOrigin::Commit(vec![build_session(1)]));
    cluster.run_until_idle();
    cluster.fail_over();
    let outcomes = query_outcomes(&mut cluster, NEW, &[0, 0]);
    assert_eq!(outcomes, [build_committed(1, 1), NotCommitted]);
}

#[test]
fn record_without_its_requests_hides_only_the_outcomes_that_span_it() {
    let without_request = RecordOrigin::Commit(vec![build_session(9)]);
    for (version, origin) in [
        (OUTCOME_VERSION, RecordOrigin::Unknown),
        (OUTCOME_VERSION, without_request),
        (ClusterVersion(6), RecordOrigin::Internal),
    ] {
        let mut cluster = Cluster::start_with_version(version);
        cluster.hosts[OLD].append_record(origin);
        cluster.hosts[OLD]
            .writer
            .set_cluster_version(OUTCOME_VERSION);
        cluster.execute_request(OLD, 2, Work::Write);
        cluster.fail_over();
        let outcomes = query_outcomes(&mut cluster, NEW, &[0, 1]);
        assert_eq!(outcomes, [Unknown, build_committed(1, 2)]);
    }
}

#[test]
fn trim_during_a_scan_hides_an_outcome_only_once_every_acceptor_has_trimmed() {
    for (trimmed_count, expected) in [(2, build_committed(1, 1)), (3, Unknown)] {
        let mut cluster = Cluster::start();
        cluster.execute_request(OLD, 1, Work::Write);
        cluster.execute_request(OLD, 2, Work::Write);
        cluster.fail_over();
        cluster.hosts[NEW].is_partitioned = true;
        assert_eq!(query_outcomes(&mut cluster, NEW, &[0, 1]), []);
        for (_, log) in &mut cluster.acceptors[..trimmed_count] {
            assert!(log.trim(Lsn(1)).is_some());
        }
        cluster.heal_partition(NEW);
        assert_eq!(
            take_outcomes(&mut cluster, NEW),
            [expected, build_committed(1, 2)]
        );
    }
}

#[test]
fn scan_leaves_a_silent_acceptor() {
    let mut cluster = Cluster::start();
    cluster.execute_request(OLD, 1, Work::Write);
    cluster.fail_over();
    cluster.down_acceptor = Some("a".into());
    assert_eq!(query_outcomes(&mut cluster, NEW, &[0]), []);
    cluster.advance_time(Duration::from_millis(200));
    assert_eq!(take_outcomes(&mut cluster, NEW), [build_committed(1, 1)]);
}

#[test]
fn candidate_answers_only_once_its_predecessor_cannot_resume() {
    let mut cluster = Cluster::start();
    cluster.begin_handoff(None);
    cluster.grant_term(OLD);
    cluster.deliver_final_state();
    assert!(cluster.get_status(NEW).is_start_committed);
    assert_eq!(query_outcomes(&mut cluster, NEW, &[0]), []);

    let report = cluster.hosts[NEW].controller_calls.pop().unwrap();
    let response = Ok(ControllerResponse::Done);
    (cluster.hosts[NEW].writer).handle_controller_response(&report, response, cluster.now);
    cluster.run_until_idle();
    assert_eq!(take_outcomes(&mut cluster, NEW), [NotCommitted]);
}

#[test]
fn writer_answers_for_its_own_request_once_that_has_ended_and_is_durable() {
    let mut cluster = Cluster::start();
    cluster.execute_request(OLD, 1, Work::WaitForLock);
    assert_eq!(query_outcomes(&mut cluster, OLD, &[0, 0]), [NotCommitted]);

    cluster.unsynced_replies = Some(Vec::new());
    cluster.hosts[OLD].append_record(RecordOrigin::Commit(vec![build_session(1)]));
    cluster.finish_long_read(OLD);
    assert_eq!(take_outcomes(&mut cluster, OLD), []);
    cluster.finish_syncs(OLD);
    assert_eq!(take_outcomes(&mut cluster, OLD), [build_committed(1, 1)]);
}

#[test]
fn commit_without_a_record_is_neither_revealed_nor_denied_before_the_next_record() {
    let mut cluster = Cluster::start();
    let batch = NotificationBatch {
        read: NotificationRead {
            listener: build_transaction(2, 0).unwrap().id,
            position: 0,
        },
        notifications: Some(Vec::new()),
        end_position: 1,
    };
    let writer = &mut cluster.hosts[OLD].writer;
    writer.handle_unlogged_commit();
    writer.handle_notifications(build_session(2), batch, Lsn::ZERO);
    send_messages(&mut cluster, OLD, LINK, &[build_query(1, 0)]);
    let count_revelations = |cluster: &Cluster| {
        let is_revealing = |message: &&WriterMessage| {
            matches!(
                message,
                WriterMessage::Notifications(_) | WriterMessage::Outcome(_)
            )
        };
        (cluster.hosts[OLD].gateway_messages.iter())
            .filter(is_revealing)
            .count()
    };
    assert_eq!(count_revelations(&cluster), 0);

    cluster.hosts[OLD].append_record(RecordOrigin::Internal);
    cluster.run_until_idle();
    assert_eq!(count_revelations(&cluster), 2);
    assert_eq!(take_outcomes(&mut cluster, OLD), [Unknown]);
}

#[test]
fn commit_that_only_one_acceptor_has_is_not_confirmed() {
    let mut cluster = Cluster::start();
    cluster.is_message_lost = |acceptor, _| acceptor != "a";
    assert_eq!(cluster.execute_request(OLD, 1, Work::Write), None);
    assert_eq!(query_outcomes(&mut cluster, OLD, &[0]), []);
}

#[test]
fn late_attach_does_not_revive_the_connection_of_a_resolved_request() {
    let mut cluster = Cluster::start();
    assert_eq!(query_outcomes(&mut cluster, OLD, &[0]), [NotCommitted]);
    (cluster.hosts[OLD].writer).handle_link_closed(SECOND_LINK, cluster.now);
    cluster.send_message(OLD, build_attachment());
    let response = cluster.execute_request(OLD, 1, Work::Write);
    assert_eq!(response, Some(SessionResponse::NotExecuted));
}

#[test]
fn log_end_follows_a_change_and_names_only_requests_without_a_commit() {
    let mut cluster = Cluster::start();
    let log_end = |lsn, uncommitted_requests| LogEnd {
        lsn: Lsn(lsn),
        uncommitted_requests,
    };
    assert_eq!(take_log_ends(&mut cluster), [log_end(0, Vec::new())]);
    for sequence in [1, 2] {
        cluster.execute_request(OLD, sequence, Work::WaitForLock);
    }
    cluster.hosts[OLD].append_record(RecordOrigin::Commit(vec![build_session(1)]));
    cluster.run_until_idle();
    cluster.advance_time(Duration::from_secs(5));
    let request = RequestKey {
        session: build_session(2),
        id: REQUEST_ID,
    };
    assert_eq!(take_log_ends(&mut cluster), [log_end(1, vec![request])]);
}

#[test]
fn no_log_end_is_sent_before_its_cluster_version() {
    let mut cluster = Cluster::start_with_version(ClusterVersion(6));
    cluster.execute_request(OLD, 1, Work::Write);
    cluster.advance_time(Duration::from_secs(5));
    assert_eq!(take_log_ends(&mut cluster), []);

    cluster.hosts[OLD]
        .writer
        .set_cluster_version(OUTCOME_VERSION);
    cluster.run_until_idle();
    cluster.advance_time(Duration::from_secs(5));
    assert_eq!(take_log_ends(&mut cluster).len(), 1);
}
