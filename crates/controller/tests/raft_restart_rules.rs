//! The restart rules, without I/O.

use tenure_controller::raft::restart::{
    LogId, MemberState, MemberView, ProcessId, Restart, StartPlan, Vote,
};

const EMPTY: MemberState = MemberState {
    vote: None,
    last_log_id: None,
};

fn create_log_id(term: u64, index: u64) -> Option<LogId> {
    Some(LogId::new(Vote::new(term, 0).leader_id, index))
}

fn create_state(term: u64, index: u64) -> MemberState {
    MemberState {
        vote: Some(Vote::new_committed(term, 0)),
        last_log_id: create_log_id(term, index),
    }
}

fn create_restart(member_index: usize, peer_states: [MemberState; 2]) -> Restart {
    let mut restart = Restart::new(member_index, 3);
    for (peer_index, state) in (0..3)
        .filter(|index| *index != member_index)
        .zip(peer_states)
    {
        restart.record_peer_state(peer_index, state);
    }
    restart
}

#[test]
fn start_needs_every_peer_unless_a_nonempty_disk_is_trusted() {
    for (trust_disk, local, expected) in [
        (false, create_state(1, 5), false),
        (true, create_state(1, 5), true),
        (true, EMPTY, false),
    ] {
        let mut restart = Restart::new(0, 3);
        if trust_disk {
            restart.trust_disk(local);
        }
        restart.record_peer_state(1, EMPTY);
        assert_eq!(
            restart.plan_start(local),
            None,
            "peer 2 has not been probed"
        );
        restart.record_failed_probe(2);
        assert_eq!(
            restart.plan_start(local).is_some(),
            expected,
            "{trust_disk} {local:?}"
        );
    }
}

#[test]
fn highest_vote_is_adopted_and_never_lowered() {
    let candidate = MemberState {
        vote: Some(Vote::new(4, 2)),
        ..create_state(2, 5)
    };
    let restart = create_restart(0, [create_state(3, 9), candidate]);
    let expected = StartPlan {
        adopted_vote: candidate.vote,
        should_initialize: false,
    };
    assert_eq!(restart.plan_start(EMPTY), Some(expected));
    assert_eq!(
        restart.plan_start(create_state(5, 9)).unwrap().adopted_vote,
        None
    );
}

#[test]
fn only_member_zero_of_an_empty_cluster_initializes() {
    let should_initialize = |index, peers, local| {
        create_restart(index, peers)
            .plan_start(local)
            .unwrap()
            .should_initialize
    };
    let has_voted = MemberState {
        vote: Some(Vote::new(1, 0)),
        ..EMPTY
    };
    assert!(should_initialize(0, [EMPTY; 2], EMPTY));
    assert!(!should_initialize(1, [EMPTY; 2], EMPTY));
    assert!(should_initialize(0, [EMPTY, has_voted], EMPTY));
    assert!(!should_initialize(0, [EMPTY, create_state(1, 0)], EMPTY));
    assert!(!should_initialize(0, [EMPTY; 2], create_state(1, 1)));
}

#[test]
fn floor_is_the_highest_log_id_and_follows_later_responses() {
    let mut restart = create_restart(2, [create_state(2, 11), create_state(1, 20)]);
    assert!(!restart.reaches_floor(create_log_id(2, 10)));
    assert!(!restart.reaches_floor(create_log_id(1, 20)));
    assert!(restart.reaches_floor(create_log_id(2, 11)));
    assert!(restart.reaches_floor(create_log_id(3, 5)));

    // The only holder of entry 11 crashed before it synced.
    restart.record_peer_state(0, create_state(2, 10));
    assert!(restart.reaches_floor(create_log_id(2, 10)));
}

#[test]
fn trusted_disk_disregards_the_floor_of_a_peer_only_while_it_is_unreachable() {
    let local = create_state(2, 10);
    let mut restart = create_restart(2, [create_state(2, 11), local]);
    restart.record_failed_probe(0);
    assert!(!restart.reaches_floor(local.last_log_id));
    restart.trust_disk(local);
    assert!(restart.reaches_floor(local.last_log_id));
    restart.record_peer_state(0, create_state(2, 11));
    assert!(!restart.reaches_floor(local.last_log_id));
}

fn record_view(restart: &mut Restart, index: usize, processes: [u64; 3], is_new_sender: bool) {
    let view = MemberView {
        processes: processes.map(|id| Some(ProcessId(id))).into(),
        is_new_sender,
        is_running: true,
        ..MemberView::default()
    };
    let acceptance_count = restart.get_acceptance_count();
    restart.record_probe(index, (create_state(1, 5), view), acceptance_count);
}

#[test]
fn start_waits_while_a_peer_is_a_process_that_the_other_has_seen_replaced() {
    let mut restart = Restart::new(0, 3);
    record_view(&mut restart, 1, [10, 11, 22], false);
    record_view(&mut restart, 2, [10, 11, 12], false);
    assert_eq!(restart.plan_start(create_state(1, 5)), None);
    assert_eq!(Vec::from_iter(restart.iter_disputed_peers()), [2]);
    assert_eq!(restart.find_process(2), Some(ProcessId(22)));
    record_view(&mut restart, 2, [10, 11, 22], false);
    assert!(restart.plan_start(create_state(1, 5)).is_some());
}

#[test]
fn start_needs_responses_from_after_the_last_peer_dropped_the_predecessor() {
    let mut restart = Restart::new(0, 3);
    record_view(&mut restart, 1, [10, 11, 12], true);
    record_view(&mut restart, 2, [10, 11, 12], true);
    assert_eq!(restart.plan_start(EMPTY), None);
    record_view(&mut restart, 1, [10, 11, 12], false);
    assert!(restart.plan_start(EMPTY).is_some());
}

#[test]
fn peer_that_has_not_started_raft_may_be_unknown_to_the_other() {
    let mut restart = Restart::new(0, 3);
    record_view(&mut restart, 1, [10, 11, 12], false);
    let view = MemberView {
        processes: vec![Some(ProcessId(10)), None, Some(ProcessId(22))],
        ..MemberView::default()
    };
    restart.record_probe(2, (create_state(1, 5), view), 0);
    assert!(restart.plan_start(create_state(1, 5)).is_some());
}

#[test]
fn trust_ends_with_the_discarded_log() {
    let mut restart = Restart::new(0, 3);
    restart.trust_disk(create_state(1, 5));
    restart.record_peer_state(1, create_state(2, 9));
    restart.record_failed_probe(2);
    restart.record_discarded_log();
    assert_eq!(restart.plan_start(EMPTY), None);
}
