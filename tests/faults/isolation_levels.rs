//! The lower isolation levels hold through handoffs and failovers.

use tenure_bench::{LoadOptions, Rate};
use tenure_checker::{Isolation, ViolationKind, check_isolation};

use crate::cluster::{Fault, FaultCluster};
use crate::promises::{CONFLICT_MESSAGE, Faults, Record};
use crate::run::{Run, create_load_options};
use crate::support::get_sqlstate;

/// So few that concurrent transactions often show the anomalies that their level permits.
const LIST_COUNT: u32 = 6;
const HANDOFFS_PER_FAULT: usize = 5;
const COMMITS_PER_STEP: u64 = 300;

/// Panics unless the run keeps every promise at `isolation`.
async fn run_with_faults(isolation: Isolation) -> Record {
    let cluster = FaultCluster::start(&[]).await;
    let options = LoadOptions {
        isolation: Some(isolation),
        // Transactions then overlap on a machine of any speed.
        rate: Rate::Peak,
        key_count: Some(LIST_COUNT),
        zipf_exponent: 0.0,
        ..create_load_options()
    };
    let run = Run::start_with_options(&cluster, options).await;
    for fault in [Fault::Kill, Fault::Pause] {
        for _ in 0..HANDOFFS_PER_FAULT {
            run.complete_handoff().await;
            run.wait_for_commits(COMMITS_PER_STEP).await;
        }
        let node = run.get_writer_node().await;
        cluster.inject_fault(fault, &node).await;
        cluster.wait_for_node_state(&node, "down").await;
        run.wait_for_commits(COMMITS_PER_STEP).await;
        cluster.heal_fault(fault, &node).await;
    }
    let record = run.finish_record().await;
    record.assert_promises(&Faults::lose_writer());
    record
}

fn assert_cycle(record: &Record, stricter_isolation: Isolation) {
    let counts = check_isolation(&record.history, stricter_isolation).violation_counts;
    eprintln!("violations at {stricter_isolation:?}: {counts:?}");
    assert!(counts.contains_key(&ViolationKind::Cycle));
}

fn count_conflicts(record: &Record) -> usize {
    (record.errors.iter())
        .filter(|error| error.message.contains(CONFLICT_MESSAGE))
        .count()
}

#[tokio::test]
async fn repeatable_read_holds_under_faults_and_is_not_serializable() {
    let record = run_with_faults(Isolation::RepeatableRead).await;
    assert_cycle(&record, Isolation::Serializable);
    assert_ne!(count_conflicts(&record), 0);
}

#[tokio::test]
async fn read_committed_holds_under_faults_and_is_not_repeatable() {
    let record = run_with_faults(Isolation::ReadCommitted).await;
    assert_cycle(&record, Isolation::RepeatableRead);
    assert_eq!(count_conflicts(&record), 0);
}

/// Its timeout is stopped from the end of a request until the compute node reports the reply as sent.
#[tokio::test]
async fn predicted_lock_of_a_silent_client_expires() {
    let cluster = FaultCluster::start(&[]).await;
    let database = cluster.create_database("shop", serde_json::json!({})).await;
    let (reader, writer) = (
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    );
    let schema =
        "CREATE TABLE item (id INTEGER PRIMARY KEY, value INTEGER); INSERT INTO item VALUES (1, 0)";
    writer.batch_execute(schema).await.unwrap();
    let read = "BEGIN; SELECT value FROM item WHERE id = 1";
    reader.batch_execute(read).await.unwrap();
    let update = "UPDATE item SET value = value + 1 WHERE id = 1";
    writer.batch_execute(update).await.unwrap();
    let result = reader.batch_execute(update).await;
    assert_eq!(get_sqlstate(&result), Some("40001"));
}
