//! A writer whose acceptors do not answer gives up after ten seconds of its own running time.

use std::time::Duration;

use tenure_protocol::messages::controller::WriterRequest;

use crate::host::*;

fn start_stalled(work: Work) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.hosts[OLD].is_partitioned = true;
    assert_eq!(cluster.execute_request(OLD, 1, work), None);
    cluster
}

#[test]
fn writer_gives_up_after_ten_seconds() {
    let mut cluster = start_stalled(Work::Read);
    cluster.advance_time(Duration::from_millis(9_999));
    assert!(!cluster.hosts[OLD].has_exited);
    cluster.advance_time(Duration::from_millis(1));
    assert!(cluster.hosts[OLD].has_exited);
    let call = cluster.hosts[OLD].controller_calls.pop();
    assert!(matches!(call, Some(WriterRequest::ReportLost { .. })));
}

#[test]
fn pause_of_the_writer_itself_is_not_a_stall() {
    let mut cluster = start_stalled(Work::Write);
    cluster.advance_time(Duration::from_millis(500));
    cluster.now += Duration::from_secs(3600);
    cluster.run_until_idle();
    cluster.heal_partition(OLD);
    assert_eq!(cluster.hosts[OLD].take_responses().len(), 1);
}

#[test]
fn slow_transfer_to_a_majority_is_no_stall() {
    for (acceptors, expected) in [(&["a", "b"][..], false), (&["a"], true)] {
        let mut cluster = Cluster::start();
        cluster.hosts[OLD].is_partitioned = true;
        assert_eq!(cluster.execute_request(OLD, 1, Work::Write), None);
        for _ in 0..30 {
            cluster.advance_time(Duration::from_secs(1));
            for id in acceptors {
                cluster.hosts[OLD]
                    .writer
                    .handle_acceptor_transfer(&(*id).into());
            }
        }
        assert_eq!(cluster.hosts[OLD].has_exited, expected);
        cluster.advance_time(Duration::from_secs(11));
        assert!(cluster.hosts[OLD].has_exited);
    }
}

/// An acceptor that lacks the space for a record closes the connection after receiving it.
#[test]
fn transfer_that_is_repeated_on_a_new_connection_is_no_progress() {
    let mut cluster = Cluster::start();
    cluster.hosts[OLD].is_partitioned = true;
    assert_eq!(cluster.execute_request(OLD, 1, Work::Write), None);
    for _ in 0..11 {
        for id in ["a", "b"].map(Into::into) {
            cluster.hosts[OLD]
                .writer
                .handle_acceptor_disconnected(&id, false);
            cluster.hosts[OLD].writer.handle_acceptor_connected(&id);
            cluster.run_until_idle();
            cluster.hosts[OLD].writer.handle_acceptor_transfer(&id);
        }
        cluster.advance_time(Duration::from_secs(1));
    }
    assert!(cluster.hosts[OLD].has_exited);
}

/// Returns whether the writer outlasts a transfer of a minute with `reset_count` resets, 3 s apart.
fn survives_resets(reset_count: u32, is_transfer_interrupted: bool) -> bool {
    let mut cluster = start_stalled(Work::Write);
    for second in 0..60 {
        for id in ["a", "b"].map(Into::into) {
            if second % 3 == 1 && second / 3 < reset_count {
                let writer = &mut cluster.hosts[OLD].writer;
                writer.handle_acceptor_disconnected(&id, is_transfer_interrupted);
                writer.handle_acceptor_connected(&id);
                cluster.run_until_idle();
            }
            cluster.hosts[OLD].writer.handle_acceptor_transfer(&id);
        }
        cluster.advance_time(Duration::from_secs(1));
    }
    !cluster.hosts[OLD].has_exited
}

#[test]
fn slow_transfer_survives_two_connection_resets() {
    assert!(survives_resets(2, false));
}

#[test]
fn slow_transfer_survives_ten_interruptions_and_no_more() {
    assert!(survives_resets(10, true));
    assert!(!survives_resets(11, true));
}
