use std::time::Duration;

use tenure_protocol::NodeId;

use crate::host::*;

const BATCH_INTERVAL: Duration = Duration::from_millis(2);
const WRITES_PER_INTERVAL: u32 = 10;

fn write_for_an_interval(cluster: &mut Cluster) {
    for _ in 0..WRITES_PER_INTERVAL {
        cluster.advance_time(BATCH_INTERVAL / WRITES_PER_INTERVAL);
        assert!(cluster.is_served(OLD, 1, Work::Write));
    }
    assert!(cluster.is_served(OLD, 1, Work::Write));
}

/// Returns the acceptors that have the whole log, and the others.
fn partition_acceptors(cluster: &Cluster) -> [Vec<NodeId>; 2] {
    [true, false].map(|is_current| {
        (cluster.acceptors.iter())
            .filter(|(_, log)| {
                (log.get_status().flush_lsn == cluster.hosts[OLD].head_lsn) == is_current
            })
            .map(|(id, _)| id.clone())
            .collect()
    })
}

/// Also returns an acceptor that is not the standby.
fn start_busy_cluster() -> (Cluster, NodeId) {
    let mut cluster = Cluster::start();
    write_for_an_interval(&mut cluster);
    let [mut current, lagging] = partition_acceptors(&cluster);
    assert_eq!(lagging.len(), 1);
    (cluster, current.remove(0))
}

#[test]
fn standby_catches_up_within_an_interval_and_a_quiet_log_has_none() {
    let (mut cluster, _) = start_busy_cluster();
    cluster.advance_time(BATCH_INTERVAL);
    for _ in 0..3 {
        assert_eq!(partition_acceptors(&cluster)[1], []);
        cluster.advance_time(2 * BATCH_INTERVAL);
        assert!(cluster.is_served(OLD, 1, Work::Write));
    }
}

#[test]
fn silent_acceptor_delays_replies_for_one_interval() {
    for work in [Work::Read, Work::Write] {
        let (mut cluster, active) = start_busy_cluster();
        cluster.down_acceptor = Some(active);
        assert_eq!(cluster.execute_request(OLD, 1, work), None);
        cluster.advance_time(BATCH_INTERVAL);
        assert_eq!(cluster.hosts[OLD].take_responses().len(), 1);
        (0..3).for_each(|_| write_for_an_interval(&mut cluster));
    }
}

#[test]
fn disconnected_acceptor_delays_no_reply() {
    let (mut cluster, active) = start_busy_cluster();
    (cluster.hosts[OLD].writer).handle_acceptor_disconnected(&active, false);
    assert!(cluster.is_served(OLD, 1, Work::Write));
}

#[test]
fn freeze_sends_the_standby_the_whole_log() {
    let (mut cluster, _) = start_busy_cluster();
    cluster.begin_handoff(None);
    cluster.grant_term(OLD);
    assert!(cluster.hosts[OLD].final_state.is_some());
    assert_eq!(partition_acceptors(&cluster)[1], []);
}
