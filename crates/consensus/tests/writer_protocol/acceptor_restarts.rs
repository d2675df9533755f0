//! An acceptor restarts during a handoff, while another is down.

use std::time::Duration;

use tenure_consensus::feed::{FeedError, FeedReport};
use tenure_consensus::log::AcceptorLog;
use tenure_protocol::messages::acceptor_control::CatalogLog;
use tenure_protocol::messages::compute_control::WriterCommand;
use tenure_protocol::messages::controller::{ControllerResponse, WriterRequest};
use tenure_protocol::messages::handoff::CandidateMessage;
use tenure_protocol::outcome::RecordOrigin;
use tenure_protocol::{DatabaseId, HandoffId, Revision, SessionStatePolicy, Term};

use crate::handoff::PAST_ELECTION_TIMEOUT;
use crate::host::*;

/// Acceptor `a` restarts and promises the candidate's term, and `c` stops answering.
fn restart_acceptor(cluster: &mut Cluster) {
    cluster.down_acceptor = Some("c".into());
    let ((id, log), revision) = (&mut cluster.acceptors[0], Revision(2));
    *log = AcceptorLog::new(revision, log.get_metadata().clone());
    let catalog = CatalogLog {
        database: DatabaseId(1),
        revision,
        newest_term: Term(2),
        seal: None,
    };
    drop(log.handle_catalog(&catalog));
    cluster.hosts[OLD].writer.handle_acceptor_connected(id);
    cluster.run_until_idle();
}

#[test]
fn writer_renews_past_a_term_that_it_has_not_sent() {
    let mut cluster = Cluster::start();
    cluster.begin_handoff(None);
    // The pin postpones the freeze, although the term has been requested.
    assert!(cluster.is_served(OLD, 1, Work::CreateTempTable));
    cluster.grant_term(OLD);
    restart_acceptor(&mut cluster);
    cluster.grant_term(OLD);
    assert!(cluster.is_served(OLD, 2, Work::Write));
}

#[test]
fn writer_renews_past_a_sent_term_only_on_the_word_of_its_candidate() {
    for (error, expected) in [
        (FeedError::NeverElected, true),
        (FeedError::Gone, false),
        (FeedError::Closed, false),
    ] {
        let mut cluster = Cluster::start();
        cluster.begin_handoff(None);
        cluster.grant_term(OLD);
        restart_acceptor(&mut cluster);
        cluster.deliver_final_state();
        cluster.advance_time(PAST_ELECTION_TIMEOUT);
        cluster.run_command(NEW, WriterCommand::AbortCandidate);
        cluster.grant_term(OLD);
        assert_eq!(
            cluster.hosts[NEW].writer.build_exit_message(),
            CandidateMessage::NeverElected(())
        );
        let (writer, candidate) = (&mut cluster.hosts[OLD].writer, build_location(NEW).id);
        FeedReport::Failed(error).deliver_to(writer, candidate, cluster.now);
        cluster.run_until_idle();
        cluster.advance_time(Duration::from_secs(1));
        assert_eq!(cluster.is_served(OLD, 1, Work::Write), expected);
    }
}

#[test]
fn candidate_that_has_won_never_reports_its_term_as_unused() {
    let mut cluster = Cluster::start();
    cluster.begin_handoff(None);
    cluster.grant_term(OLD);
    cluster.deliver_final_state();
    let writer = &mut cluster.hosts[NEW].writer;
    writer.fail("its engine failed".into());
    assert_eq!(writer.build_exit_message(), CandidateMessage::Gone);
}

/// Until then it could not renew past that term, which a restarting acceptor would promise.
#[test]
fn successor_requests_no_handoff_term_before_its_start_is_committed() {
    let mut cluster = Cluster::start();
    cluster.begin_handoff(None);
    cluster.grant_term(OLD);
    cluster.hosts[NEW].is_partitioned = true;
    cluster.deliver_final_state();
    // The votes arrive, and the new term's first appends stay delayed.
    cluster.deliver_delayed(NEW);
    cluster.hosts[NEW].is_partitioned = true;
    cluster.run_until_idle();
    let call = cluster.hosts[NEW].controller_calls.pop();
    assert!(matches!(call, Some(WriterRequest::ReportServing { .. })));

    let candidate = build_location(2);
    let command = WriterCommand::BeginHandoff {
        id: HandoffId(2),
        candidate: candidate.clone(),
        policy: Some(SessionStatePolicy::Migrate),
    };
    cluster.run_command(NEW, command);
    let writer = &mut cluster.hosts[NEW].writer;
    writer.handle_candidate_progress(candidate.id, true);
    cluster.run_until_idle();
    assert_eq!(cluster.hosts[NEW].controller_calls, []);

    cluster.heal_partition(NEW);
    let call = cluster.hosts[NEW].controller_calls.pop();
    assert!(matches!(call, Some(WriterRequest::IssueHandoffTerm { .. })));
}

/// Returns the undelivered call and response for the handoff term, which the writer has renewed past.
fn renew_before_handoff_grant(cluster: &mut Cluster) -> (WriterRequest, ControllerResponse) {
    cluster.begin_handoff(None);
    let request = cluster.hosts[OLD].controller_calls.pop().unwrap();
    let response = ControllerResponse::Granted(cluster.issue_grant());
    restart_acceptor(cluster);
    cluster.grant_term(OLD);
    (request, response)
}

#[test]
fn writer_renews_past_a_term_whose_grant_arrives_after_the_renewal() {
    let mut cluster = Cluster::start();
    let (request, response) = renew_before_handoff_grant(&mut cluster);
    let writer = &mut cluster.hosts[OLD].writer;
    writer.handle_controller_response(&request, Ok(response), cluster.now);
    cluster.run_until_idle();
    assert!(cluster.is_served(OLD, 2, Work::Write));
}

#[test]
fn writer_renews_past_a_term_whose_grant_is_lost() {
    let mut cluster = Cluster::start();
    renew_before_handoff_grant(&mut cluster);
    cluster.advance_time(Duration::from_secs(5));
    let is_served = cluster.is_served(OLD, 2, Work::Write);
    assert!(is_served, "the writer waits for the third acceptor");
}

#[test]
fn writer_renews_past_the_term_of_a_lost_candidate_after_a_thaw() {
    let mut cluster = Cluster::start();
    cluster.begin_handoff(None);
    cluster.grant_term(OLD);
    cluster.advance_time(PAST_ELECTION_TIMEOUT);
    assert!(cluster.is_served(OLD, 1, Work::Write));
    restart_acceptor(&mut cluster);
    cluster.grant_term(OLD);
    assert!(cluster.is_served(OLD, 2, Work::Write));
}

/// The candidate is lost with the final LSN, and the writer renews. With `has_committed`, the candidate
/// first commits on `a` and `c`, and `a` restarts on an outdated disk.
fn lose_candidate_and_restart_acceptor(has_committed: bool) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.begin_handoff(None);
    cluster.grant_term(OLD);
    if has_committed {
        let writer = cluster.hosts[OLD].writer.clone();
        let acceptor = cluster.acceptors[0].clone();
        cluster.down_acceptor = Some("b".into());
        cluster.deliver_final_state();
        cluster.hosts[NEW]
            .writer
            .append_record("record".into(), &RecordOrigin::Internal);
        cluster.run_until_idle();
        assert!(cluster.hosts[NEW].writer.get_commit_lsn() > writer.get_commit_lsn());
        cluster.hosts[NEW].writer.fail("its node died".into());
        // The candidate's message to its predecessor is lost.
        cluster.hosts[OLD].writer = writer;
        cluster.hosts[OLD].is_engine_closed = false;
        cluster.acceptors[0] = acceptor;
    }
    restart_acceptor(&mut cluster);
    cluster.advance_time(PAST_ELECTION_TIMEOUT);
    cluster.grant_term(OLD);
    cluster.advance_time(Duration::from_secs(5));
    cluster
}

#[test]
fn writer_waits_for_the_only_acceptor_with_a_lost_candidates_commit() {
    let [unused, mut used] = [false, true].map(lose_candidate_and_restart_acceptor);
    assert_eq!(unused.acceptors[..2], used.acceptors[..2]);
    assert_eq!(used.hosts[OLD].writer.get_won_term(), Some(Term(1)));
    assert!(!used.is_served(OLD, 1, Work::Write));
}

#[test]
#[should_panic(expected = "the writer waits for the third acceptor")]
fn known_issue_writer_renews_past_a_candidate_that_is_lost_with_the_final_lsn() {
    let mut cluster = lose_candidate_and_restart_acceptor(false);
    let is_served = cluster.is_served(OLD, 1, Work::Write);
    assert!(is_served, "the writer waits for the third acceptor");
}
