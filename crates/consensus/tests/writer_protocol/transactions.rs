//! Transactions and running requests at a freeze.

use std::time::Duration;

use tenure_protocol::messages::compute_control::*;
use tenure_protocol::messages::session::*;
use tenure_protocol::statement::Reply;
use tenure_protocol::{Lsn, SqlState};

use crate::handoff::{PAST_ELECTION_TIMEOUT, build_postponement, get_progress};
use crate::host::*;

/// Returns a cluster whose old writer has sent its final state after session 1 began `work`.
fn freeze_after(work: Work) -> Cluster {
    let mut cluster = Cluster::start();
    if work == Work::LongRead {
        cluster.execute_request(OLD, 1, Work::BeginWrite);
    }
    cluster.execute_request(OLD, 1, work);
    cluster.begin_handoff(None);
    cluster.grant_term(OLD);
    assert!(cluster.hosts[OLD].final_state.is_some());
    cluster
}

/// Hands off after session 1 began `work`, to a candidate that wins its term and dies unheard.
fn fall_back_to_old_writer(work: Work) -> Cluster {
    let mut cluster = freeze_after(work);
    cluster.hosts[NEW].is_partitioned = true;
    cluster.deliver_final_state();
    cluster.deliver_delayed(NEW);
    cluster.hosts.truncate(NEW);
    cluster.advance_time(PAST_ELECTION_TIMEOUT);
    cluster.grant_term(OLD);
    cluster
}

fn is_terminated(host: &Host) -> bool {
    (host.gateway_messages.iter()).any(|it| matches!(it, WriterMessage::Terminated(..)))
}

fn set_blocker(cluster: &mut Cluster, sequence: u64) {
    let (session, reason) = (build_session(sequence), PinReason::OpenTransaction);
    cluster.hosts[OLD].blockers = vec![Blocker { session, reason }];
}

#[test]
fn idle_transaction_moves_and_runs_no_further_step_on_the_old_writer() {
    let mut cluster = freeze_after(Work::BeginWrite);
    assert_eq!(
        cluster.execute_request(OLD, 1, Work::Update),
        Some(SessionResponse::NotExecuted)
    );
    cluster.deliver_final_state();
    cluster.attach_sessions(NEW, &[build_attached_session(1, build_transaction(1, 0))]);
    assert!(cluster.is_served(NEW, 1, Work::Commit));
    assert!(cluster.hosts[OLD].is_engine_closed);
}

#[test]
fn old_writer_resumes_a_transaction_that_ran_no_step_elsewhere() {
    let mut cluster = fall_back_to_old_writer(Work::BeginWrite);
    cluster.attach_sessions(OLD, &[build_attached_session(1, build_transaction(1, 0))]);
    cluster.advance_time(LOCK_TIMEOUT / 2);
    assert!(cluster.is_served(OLD, 1, Work::Commit));
}

/// Counterexample: the old writer commits its copy, which lacks an update made on the candidate.
#[test]
fn old_writer_refuses_a_transaction_that_ran_a_step_on_the_candidate() {
    let mut cluster = fall_back_to_old_writer(Work::BeginWrite);
    cluster.step_count = 1;
    let response = cluster.execute_request(OLD, 1, Work::Commit);
    let Some(SessionResponse::Reply(Reply {
        error: Some(error), ..
    })) = response
    else {
        panic!("unexpected {response:?}")
    };
    assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE);
    assert_eq!(cluster.hosts[OLD].aborted_sessions, [build_session(1)]);
}

/// Counterexample: the copy keeps its locks, and its idle timeout ends a session without a transaction.
#[test]
fn old_writer_drops_a_transaction_that_ended_on_the_candidate() {
    for is_attached in [true, false] {
        let mut cluster = fall_back_to_old_writer(Work::BeginWrite);
        match is_attached {
            true => cluster.attach_sessions(OLD, &[build_attached_session(1, None)]),
            false => cluster.advance_time(Duration::from_secs(5)),
        }
        assert!(
            cluster.hosts[OLD]
                .aborted_sessions
                .contains(&build_session(1))
        );
        cluster.advance_time(LOCK_TIMEOUT);
        assert!(!is_terminated(&cluster.hosts[OLD]));
    }
}

#[test]
fn transaction_that_ends_in_transit_is_rolled_back_on_the_successor() {
    let endings: [fn(&mut Cluster); 4] = [
        |cluster| cluster.attach_sessions(NEW, &[build_attached_session(2, None)]),
        |cluster| cluster.attach_sessions(NEW, &[build_attached_session(1, None)]),
        |cluster| cluster.advance_time(Duration::from_secs(5)),
        |cluster| {
            let session = AttachedSession {
                is_awaiting_reply: true,
                ..build_attached_session(1, None)
            };
            cluster.attach_sessions(NEW, &[session, build_attached_session(2, None)]);
            assert_eq!(cluster.hosts[NEW].aborted_sessions, []);
            cluster.send_command(NEW, 1, SessionCommand::ExpectTransaction(None));
        },
    ];
    for end_transaction in endings {
        let mut cluster = freeze_after(Work::BeginWrite);
        cluster.deliver_final_state();
        assert_eq!(cluster.hosts[NEW].aborted_sessions, []);
        end_transaction(&mut cluster);
        assert!(
            cluster.hosts[NEW]
                .aborted_sessions
                .contains(&build_session(1))
        );
    }
}

#[test]
fn idle_timeout_continues_on_the_successor_and_omits_the_freeze() {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::BeginWrite));
    cluster.advance_time(LOCK_TIMEOUT - Duration::from_millis(100));
    cluster.begin_handoff(None);
    cluster.grant_term(OLD);
    cluster.advance_time(Duration::from_millis(900));
    cluster.deliver_final_state();
    cluster.attach_sessions(NEW, &[build_attached_session(1, build_transaction(1, 0))]);
    cluster.advance_time(Duration::from_millis(99));
    assert!(!cluster.hosts.iter().any(is_terminated));
    cluster.advance_time(Duration::from_millis(1));
    assert!(is_terminated(&cluster.hosts[NEW]));
}

#[test]
fn waiting_request_returns_to_the_gateway_with_its_step() {
    let responses = freeze_after(Work::WaitForLock).hosts[OLD].take_responses();
    let [SessionResponse::Suspended(suspension)] = &responses[..] else {
        panic!("unexpected {responses:?}")
    };
    assert_eq!(
        (suspension.resume_step, &suspension.transaction_image),
        (Some(1), &None)
    );
}

#[test]
fn long_read_keeps_the_old_writer_and_its_transaction_follows() {
    let mut cluster = freeze_after(Work::LongRead);
    cluster.deliver_final_state();
    cluster.attach_sessions(NEW, &[build_attached_session(1, None)]);
    cluster.advance_time(Duration::from_secs(60));
    assert_eq!(
        cluster.run_command(OLD, WriterCommand::Remove),
        ComputeResponse::Busy
    );
    assert!(!cluster.hosts[OLD].is_engine_closed);

    let Some(SessionResponse::Suspended(suspension)) = cluster.finish_long_read(OLD) else {
        panic!("the read has no result")
    };
    assert!(cluster.hosts[OLD].is_engine_closed);
    cluster.transaction_image = suspension.transaction_image;
    assert!(cluster.is_served(NEW, 1, Work::Update));
    assert_eq!(cluster.hosts[NEW].installed_sessions, [build_session(1)]);
    assert!(!cluster.hosts[OLD].has_exited);
    cluster.advance_time(Duration::from_secs(15));
    assert!(cluster.hosts[OLD].has_exited);
}

#[test]
fn long_read_is_answered_after_a_fallback_although_its_gateway_attaches_late() {
    let mut cluster = fall_back_to_old_writer(Work::LongRead);
    cluster.advance_time(Duration::from_secs(6));
    assert!(matches!(
        cluster.finish_long_read(OLD),
        Some(SessionResponse::Reply(_))
    ));
}

#[test]
fn long_read_finishes_on_a_writer_that_learns_of_the_handoff_from_the_controller() {
    let mut cluster = freeze_after(Work::LongRead);
    assert_eq!(
        cluster.run_command(OLD, WriterCommand::Remove),
        ComputeResponse::Busy
    );
    assert!(matches!(
        cluster.finish_long_read(OLD),
        Some(SessionResponse::Suspended(_))
    ));
}

/// The read's result skips the gate, so a deposed writer must not get as far as the final LSN.
#[test]
fn final_lsn_waits_until_the_term_is_confirmed_for_a_long_read() {
    let mut cluster = Cluster::start();
    cluster.execute_request(OLD, 1, Work::BeginWrite);
    cluster.begin_handoff(None);
    cluster.hosts[OLD].is_partitioned = true;
    cluster.execute_request(OLD, 1, Work::LongRead);
    cluster.grant_term(OLD);
    assert_eq!(cluster.hosts[OLD].final_state, None);
    assert_eq!(cluster.finish_long_read(OLD), None);
    cluster.heal_partition(OLD);
    assert_eq!(cluster.hosts[OLD].take_responses().len(), 1);
    assert_eq!(
        cluster.hosts[OLD].final_state.as_ref().unwrap().leases[0].transaction,
        None
    );
}

#[test]
fn transaction_that_cannot_move_postpones_and_holds_nobody() {
    let mut cluster = Cluster::start();
    assert!(cluster.is_served(OLD, 1, Work::BeginWrite));
    cluster.begin_handoff(None);
    set_blocker(&mut cluster, 1);
    cluster.grant_term(OLD);
    assert_eq!(get_progress(&mut cluster), Some(HandoffProgress::Preparing));
    for _ in 0..200 {
        assert!(cluster.is_served(OLD, 2, Work::Read));
        cluster.advance_time(Duration::from_millis(100));
    }
    assert_eq!(cluster.hosts[OLD].count_notices(&Notice::Frozen), 0);
    assert_eq!(
        get_progress(&mut cluster),
        build_postponement(1, PinReason::OpenTransaction)
    );

    cluster.hosts[OLD].blockers.clear();
    assert!(cluster.is_served(OLD, 1, Work::Commit));
    assert!(cluster.hosts[OLD].final_state.is_some());
}

#[test]
fn blocker_is_not_reported_while_the_candidate_prepares() {
    let mut cluster = Cluster::start();
    set_blocker(&mut cluster, 1);
    cluster.start_candidate(None);
    cluster.advance_time(Duration::from_secs(5));
    cluster.report_candidate_ready();
    assert_eq!(get_progress(&mut cluster), Some(HandoffProgress::Preparing));
    cluster.advance_time(Duration::from_secs(1));
    assert_eq!(
        get_progress(&mut cluster),
        build_postponement(1, PinReason::OpenTransaction)
    );
}

#[test]
fn sessions_that_block_in_turn_are_held_for_a_bounded_time() {
    let mut cluster = Cluster::start();
    set_blocker(&mut cluster, 1);
    cluster.begin_handoff(None);
    set_blocker(&mut cluster, 2);
    cluster.advance_time(Duration::from_millis(100));
    assert_eq!(cluster.execute_request(OLD, 1, Work::BeginWrite), None);
    assert!(cluster.is_served(OLD, 3, Work::Write));

    cluster.advance_time(Duration::from_secs(4));
    assert_eq!(
        cluster.hosts[OLD].take_responses(),
        [SessionResponse::NotExecuted]
    );
    assert!(cluster.is_served(OLD, 1, Work::BeginWrite));
}

/// Only session 2 stays open, which leaves room for two jobs.
fn start_blocked_handoff() -> Cluster {
    let mut cluster = Cluster::start();
    set_blocker(&mut cluster, 1);
    cluster.begin_handoff(None);
    for sequence in [1, 3] {
        cluster.send_command(OLD, sequence, SessionCommand::Close);
    }
    cluster
}

/// Opens the session, and makes it the only blocker unless its first request is held.
fn try_start_job(cluster: &mut Cluster, sequence: u64) -> bool {
    cluster.send_command(OLD, sequence, SessionCommand::Open(RequestId(0)));
    assert!((cluster.hosts[OLD].take_responses()).contains(&SessionResponse::Opened));
    let is_served = cluster.execute_request(OLD, sequence, Work::Read).is_some();
    if is_served {
        set_blocker(cluster, sequence);
    }
    cluster.advance_time(Duration::from_millis(500));
    cluster.send_command(OLD, sequence - 1, SessionCommand::Close);
    is_served
}

#[test]
fn jobs_that_reconnect_are_held_and_older_sessions_are_not() {
    let mut cluster = start_blocked_handoff();
    let started = [10, 11, 12].map(|sequence| try_start_job(&mut cluster, sequence));
    assert_eq!(started, [true, true, false]);
    assert!(cluster.is_served(OLD, 2, Work::Write));

    cluster.hosts[OLD].blockers.clear();
    cluster.advance_time(Duration::from_millis(100));
    cluster.grant_term(OLD);
    assert!(cluster.hosts[OLD].final_state.is_some());
    assert_eq!(
        cluster.hosts[OLD].take_responses(),
        [SessionResponse::NotExecuted]
    );
}

#[test]
fn new_sessions_are_held_ever_less_often_while_that_does_not_help() {
    let mut cluster = start_blocked_handoff();
    let started = Vec::from_iter((10..250).map(|sequence| try_start_job(&mut cluster, sequence)));
    let list_run_lengths = |is_started| {
        let runs = started
            .chunk_by(bool::eq)
            .filter(|run| run[0] == is_started);
        Vec::from_iter(runs.map(<[_]>::len))
    };
    let (held_lengths, served_lengths) = (list_run_lengths(false), list_run_lengths(true));
    assert!(
        held_lengths.iter().all(|length| *length <= 8),
        "{held_lengths:?}"
    );
    assert!(
        served_lengths[2..5].is_sorted_by(|a, b| a < b),
        "{served_lengths:?}"
    );
}

#[test]
fn retired_writer_reports_the_oldest_snapshot_of_its_freeze() {
    let mut cluster = Cluster::start();
    let find_oldest = |cluster: &mut Cluster, engine_lsn: Option<u64>| {
        let writer = &mut cluster.hosts[OLD].writer;
        writer.update_oldest_snapshot(engine_lsn.map(Lsn), Duration::ZERO)
    };
    assert_eq!(find_oldest(&mut cluster, Some(3)), Some(Lsn::ZERO));
    for _ in 0..9 {
        assert!(cluster.is_served(OLD, 1, Work::Write));
    }
    assert_eq!(find_oldest(&mut cluster, Some(3)), Some(Lsn(3)));
    assert_eq!(find_oldest(&mut cluster, Some(5)), Some(Lsn(5)));
    cluster.begin_handoff(None);
    cluster.grant_term(OLD);
    assert_eq!(find_oldest(&mut cluster, Some(9)), Some(Lsn(5)));
    cluster.deliver_final_state();
    assert_eq!(find_oldest(&mut cluster, None), Some(Lsn(5)));
}
