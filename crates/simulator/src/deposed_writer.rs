//! A writer and one gateway are cut off, and another writer commits. Random faults seldom leave a
//! transaction open on such a writer.

use std::time::Duration;

use futures::channel::oneshot;
use tenure_protocol::statement::{Step, TransactionMode};

use crate::cluster::get_cluster;
use crate::faults::FaultKind;
use crate::runtime::{NodeIndex, check, get_current_node, run_with_timeout, spawn_on};
use crate::scenario::Scenario;
use crate::statement::Statement;
use crate::workload::Session;
use crate::{run_simulation, start_cluster};

const BEGIN: Step = Step::Begin(TransactionMode::Deferred);
const REPLY_TIMEOUT: Duration = Duration::from_millis(20);

async fn run_on<T: 'static>(node: &str, task: impl Future<Output = T> + 'static) -> T {
    let (sender, receiver) = oneshot::channel();
    spawn_on(NodeIndex::find(node), async {
        drop(sender.send(task.await))
    });
    receiver.await.unwrap()
}

async fn open_session() -> Session {
    let (gateway, database) = (
        get_current_node().get_server(),
        get_cluster().databases.borrow()[0],
    );
    Session::open(&gateway.unwrap(), database).await.unwrap()
}

fn create_read() -> Step {
    Statement::Read(1, 1).into()
}

fn create_append() -> Step {
    Statement::Append(1, get_cluster().oracle.create_value()).into()
}

async fn is_answered(session: &mut Session, steps: Vec<Step>) -> bool {
    let result = run_with_timeout(REPLY_TIMEOUT, session.run_request(steps, false)).await;
    matches!(result, Some(Ok(_)))
}

async fn depose_writer() {
    let (cluster, minority) = (
        get_cluster(),
        ["compute-1", "gateway-1"].map(NodeIndex::find),
    );
    for (peer, _) in cluster.nodes.iter().filter(|it| !minority.contains(&it.0)) {
        for node in minority {
            cluster.network.block(&[(node, *peer), (*peer, node)]);
        }
    }
    let commit = async {
        open_session()
            .await
            .run_request(vec![create_append()], true)
            .await
    };
    run_on("gateway-2", commit).await.unwrap();
}

async fn continue_transactions() {
    let (mut reader, mut writer) = (open_session().await, open_session().await);
    for session in [&mut reader, &mut writer] {
        assert!(is_answered(session, vec![BEGIN, create_read()]).await);
    }
    depose_writer().await;
    for step in [create_read(), Step::Commit] {
        check!(
            is_answered(&mut reader, vec![step]).await,
            "a confirmed snapshot needs a round"
        );
    }
    assert!(!is_answered(&mut reader, vec![BEGIN, create_read()]).await);
    assert!(!is_answered(&mut writer, vec![create_append()]).await);
}

fn find_violation(seed: u64, plant_bug: fn(&mut Scenario)) -> Option<String> {
    let build_scenario = || {
        let mut scenario = Scenario::build_quiet();
        scenario.faults = vec![FaultKind::Partition];
        plant_bug(&mut scenario);
        scenario
    };
    let run_test = async {
        start_cluster().await;
        run_on("gateway-1", continue_transactions()).await
    };
    run_simulation(seed, false, build_scenario, run_test).violation
}

#[test]
fn only_reads_of_a_confirmed_snapshot_are_answered() {
    for seed in 0..30 {
        assert_eq!(find_violation(seed, |_| {}), None, "seed {seed}");
    }
}

#[test]
fn first_read_without_a_confirmation_is_reported() {
    let violation = find_violation(0, |it| it.has_unconfirmed_first_reads = true).unwrap();
    assert!(violation.starts_with("output gate:"), "{violation}");
}

#[test]
fn write_without_a_confirmation_is_reported() {
    let violation = find_violation(0, |it| it.has_unconfirmed_writes = true).unwrap();
    assert!(violation.starts_with("output gate:"), "{violation}");
}
