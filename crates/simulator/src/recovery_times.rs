//! Time limits after a fault of a whole node, which only simulated time can assert.

use std::time::Duration;

use futures::channel::oneshot;
use tenure_protocol::DatabaseSettings;

use crate::cluster::get_cluster;
use crate::faults::FaultKind;
use crate::network::Slowdown;
use crate::nodes::kill_process;
use crate::runtime::random::draw_duration;
use crate::runtime::{NodeIndex, ProcessState, check, get_current_node, get_time, sleep, spawn_on};
use crate::scenario::Scenario;
use crate::statement::Statement;
use crate::workload::Session;
use crate::{run_simulation, start_cluster};

const SEED_COUNT: u64 = 30;

/// Runs `test` on `gateway-2`. Unless there are `faults`, any error of a client is a violation.
fn run_test<F: Future<Output = ()> + 'static>(faults: &[FaultKind], test: impl Fn() -> F) {
    let build_scenario = || {
        let scenario = Scenario::build_quiet();
        Scenario {
            settings: DatabaseSettings {
                max_sessions: 1,
                ..scenario.settings
            },
            faults: faults.to_vec(),
            ..scenario
        }
    };
    for seed in 0..SEED_COUNT {
        let test = test();
        let report = run_simulation(seed, false, build_scenario, async move {
            start_cluster().await;
            let (sender, receiver) = oneshot::channel();
            spawn_on(NodeIndex::find("gateway-2"), async move {
                test.await;
                sender.send(()).unwrap();
            });
            receiver.await.unwrap();
        });
        assert_eq!(report.violation, None, "{faults:?}, seed {seed}");
    }
}

fn check_each_loss<F: Future<Output = ()> + 'static>(test: fn(ProcessState) -> F) {
    run_test(&[FaultKind::Kill], || test(ProcessState::Exited));
    run_test(&[FaultKind::PowerLoss], || test(ProcessState::PoweredOff));
    run_test(&[FaultKind::Pause], || test(ProcessState::Paused));
}

fn lose_node(name: &str, state: ProcessState) {
    match state {
        ProcessState::Paused => NodeIndex::find(name).pause(),
        _ => kill_process(NodeIndex::find(name), state),
    }
}

async fn open_session() -> Option<Session> {
    let database = get_cluster().databases.borrow()[0];
    Session::open(&get_current_node().get_server()?, database).await
}

#[test]
fn sessions_of_a_lost_gateway_stop_counting_within_five_seconds() {
    check_each_loss(|state| async move {
        spawn_on(NodeIndex::find("gateway-1"), async {
            let _session = open_session().await.unwrap();
            std::future::pending().await
        });
        sleep(Duration::from_secs(1)).await;
        assert!(open_session().await.is_none());
        sleep(draw_duration(100_000, 8_000_000)).await;
        lose_node("gateway-1", state);
        let deadline = get_time() + Duration::from_secs(5);
        while open_session().await.is_none() {
            check!(get_time() < deadline, "the session still counts");
            sleep(Duration::from_millis(100)).await;
        }
    });
}

#[test]
fn lost_writer_is_replaced_within_700_milliseconds() {
    check_each_loss(|state| async move {
        let mut session = open_session().await.unwrap();
        sleep(draw_duration(30_000_000, 31_000_000)).await;
        lose_node("compute-1", state);
        let lost_at = get_time();
        let create_steps = || vec![Statement::Read(1, 1).into()];
        while session.run_request(create_steps(), false).await.is_err() {}
        let wait = get_time() - lost_at;
        check!(wait < Duration::from_millis(700), "the read took {wait:?}");
    });
}

#[test]
fn writer_leaves_a_slow_and_lossy_machine_within_ten_seconds_and_without_errors() {
    run_test(&[], || async {
        let mut session = open_session().await.unwrap();
        sleep(draw_duration(30_000_000, 31_000_000)).await;
        let (cluster, node) = (get_cluster(), NodeIndex::find("compute-1"));
        let directions = Vec::from_iter(cluster.nodes.iter().map(|(peer, _)| (node, *peer)));
        let (delay, loss_percent) = (Duration::from_millis(50), 10);
        cluster.network.set_slowdown(
            &directions,
            Some(Slowdown {
                delay,
                loss_percent,
            }),
        );
        let deadline = get_time() + Duration::from_secs(10);
        loop {
            let sent_at = get_time();
            let _ = session
                .run_request(vec![Statement::Read(1, 1).into()], false)
                .await;
            check!(get_time() < deadline, "reads are still slow");
            if get_time() < sent_at + delay {
                return;
            }
        }
    });
}
