//! What the proposer sends and keeps, when acceptors are healthy, slow or paused.

use bytes::Bytes;
use tenure_protocol::Lsn;
use tenure_protocol::messages::append::ProposerMessage;

use crate::cluster::Action::*;
use crate::cluster::{A, B, C, Cluster};

fn append_in_one_turn(cluster: &mut Cluster, records: &[Bytes]) {
    cluster.update_writer(0, |writer| {
        for record in records {
            writer.proposer.append_record(record.clone());
            writer.log.get_or_insert_default().push(record.clone());
        }
        writer.proposer.request_round();
    });
}

/// Returns the number of records in each append that is in flight to `acceptor`.
fn list_batch_sizes(cluster: &Cluster, acceptor: usize) -> Vec<usize> {
    let requests = cluster.writers[0].connections[acceptor].requests.iter();
    let sizes = requests.filter_map(|message| match message {
        ProposerMessage::Append(append) => Some(append.records.len()),
        _ => None,
    });
    sizes.collect()
}

#[test]
fn one_turn_sends_one_append_and_the_commit_waits_for_a_tick() {
    let mut cluster = Cluster::start();
    assert!(!cluster.get_proposer(0).needs_tick());
    append_in_one_turn(&mut cluster, &["a".into(), "bc".into(), "d".into()]);
    assert_eq!(list_batch_sizes(&cluster, A), [3]);
    assert_eq!(cluster.get_proposer(0).get_uncommitted_bytes(), 4);

    cluster.run_actions([Exchange(0, A), Exchange(0, B), Exchange(0, C)]);
    assert_eq!(cluster.get_proposer(0).get_uncommitted_bytes(), 0);
    assert!(list_batch_sizes(&cluster, A).is_empty());
    cluster.advance_ticks(0, 1, &[A, B, C]);
    assert_eq!(cluster.acceptors[A].log.get_commit_lsn(), Lsn(3));
    assert!(!cluster.get_proposer(0).needs_tick());
}

#[test]
fn a_failover_tells_acceptors_its_start_without_a_tick() {
    let mut cluster = Cluster::start();
    cluster.replicate_records(0, 1, &[A, B, C]);
    cluster.run_actions([StartWriter]);
    cluster.run_until_idle(1, [A, B]);
    assert_eq!(cluster.acceptors[A].log.get_commit_lsn(), Lsn(1));
}

#[test]
fn a_record_above_every_limit_travels_alone() {
    let mut cluster = Cluster::start();
    let large = Bytes::from(vec![0; cluster.limits.max_in_flight_bytes + 1]);
    append_in_one_turn(&mut cluster, &["a".into(), large, "b".into()]);
    assert_eq!(list_batch_sizes(&cluster, A), [1, 1]);
    cluster.run_until_idle(0, [A, B]);
    assert_eq!(cluster.committed.len(), 3);
}

#[test]
fn a_paused_acceptor_costs_bounded_memory_and_catches_up_from_a_peer() {
    let mut cluster = Cluster::start();
    let limits = cluster.limits;
    let record = Bytes::from(vec![0; limits.max_batch_bytes]);
    for _ in 0..16 {
        append_in_one_turn(&mut cluster, std::slice::from_ref(&record));
        cluster.run_until_idle(0, [A, B]);
    }
    let window = limits.max_in_flight_bytes / record.len();
    assert_eq!(list_batch_sizes(&cluster, C), vec![1; window]);

    // The proposer has released the next record, so C waits for a peer.
    cluster.run_until_idle(0, [C]);
    assert_eq!(cluster.acceptors[C].disk.records.len(), window);
    // The read goes to A first, and to B once A times out.
    cluster.advance_ticks(0, limits.read_timeout_ticks, &[B, C]);
    assert_eq!(cluster.acceptors[C].disk.records.len(), 16);
}

#[test]
fn rounds_to_a_paused_acceptor_are_bounded() {
    let mut cluster = Cluster::start();
    let limit = cluster.limits.max_in_flight_appends;
    for _ in 0..2 * limit {
        cluster.run_actions([RequestRound(0), Exchange(0, A), Exchange(0, B)]);
    }
    assert!(cluster.writers[0].rounds.is_empty());
    assert_eq!(list_batch_sizes(&cluster, C).len(), limit);
}

#[test]
fn a_silent_acceptor_causes_no_ticks_until_it_answers() {
    let mut cluster = Cluster::start();
    cluster.replicate_records(0, 1, &[A, B]);
    cluster.advance_ticks(0, 1, &[A, B]);
    assert!(!cluster.get_proposer(0).needs_tick());
    cluster.run_until_idle(0, [C]);
    assert!(cluster.get_proposer(0).needs_tick());
    cluster.advance_ticks(0, 1, &[C]);
    assert_eq!(cluster.acceptors[C].log.get_commit_lsn(), Lsn(1));
}
