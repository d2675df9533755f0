//! Handoffs between this build and 48f26e56, whose open transactions cannot move.

use std::num::NonZeroUsize;
use std::time::Duration;

use serde_json::json;
use tenure_bench::{Load, LoadOptions, Rate, Target, Workload};

use crate::support::{
    RELEASED_TENURE, TENURE, TestCluster, TestDatabase, query_integer, stop_error_free_load,
};
use crate::upgrades::replace_process;

const INSERT: &str = "INSERT INTO item DEFAULT VALUES RETURNING id";

/// Starts 48f26e56 with a writer of `shop`, and upgrades the other compute node and `node_ids`.
async fn start_mixed_cluster(node_ids: &[&str]) -> (TestCluster, TestDatabase) {
    let arguments = ["--no-restart", "--compute", "small=2", "--gateways", "2"];
    let mut cluster = TestCluster::new(&arguments, &[]);
    cluster.install_executable(RELEASED_TENURE);
    cluster.start_again().await;
    let database = cluster
        .create_database("shop", json!({"session_state": "migrate"}))
        .await;
    let session = cluster.connect(&database).await;
    session
        .batch_execute("CREATE TABLE item (id serial PRIMARY KEY)")
        .await
        .unwrap();
    cluster.install_executable(TENURE);
    for id in node_ids.iter().chain(&["compute-small-2"]) {
        replace_process(&cluster, id, None).await;
    }
    (cluster, database)
}

#[tokio::test]
async fn handoffs_in_both_directions_cause_no_error_under_load() {
    let (cluster, _) = start_mixed_cluster(&["gateway-1", "gateway-2"]).await;
    let options = LoadOptions {
        workload: Workload::Transactions,
        key_count: Some(100),
        rate: Rate::PerSecond(300),
        session_count: 20,
        thread_count: NonZeroUsize::MIN,
        ..LoadOptions::default()
    };
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let load = Load::start(&target, options).await.unwrap();
    let name = load.get_databases().remove(0).name;
    for _ in 0..6 {
        load.wait_for_commits(100).await.unwrap();
        cluster.move_writer(&name).await;
    }
    stop_error_free_load(load).await;
}

#[tokio::test]
async fn transactions_that_always_overlap_are_held_for_the_handoff() {
    let (cluster, database) = start_mixed_cluster(&["gateway-1", "gateway-2"]).await;
    let run_sessions = async |is_finished: &std::cell::Cell<bool>| {
        let run_session = async |index: usize| {
            let session = cluster.try_connect(&database, index % 2).await.unwrap();
            let mut commit_count = 0;
            while !is_finished.get() {
                session
                    .batch_execute(&format!("BEGIN; {INSERT}"))
                    .await
                    .unwrap();
                tokio::time::sleep(Duration::from_millis(20 + 3 * index as u64)).await;
                session.batch_execute("COMMIT").await.unwrap();
                commit_count += 1;
            }
            commit_count
        };
        futures::future::join_all((0..20).map(run_session)).await
    };
    let commit_counts = cluster.run_during_handoffs("shop", 4, run_sessions).await;
    let row_count = query_integer(
        &cluster.connect(&database).await,
        "SELECT count(*) FROM item",
    )
    .await;
    assert_eq!(row_count.unwrap(), commit_counts.iter().sum::<i64>());
}

#[tokio::test]
async fn transaction_that_begins_with_the_previous_commit_is_held_for_the_handoff() {
    let (cluster, database) = start_mixed_cluster(&["gateway-1"]).await;
    let session = cluster.connect(&database).await;
    session.batch_execute("BEGIN; TABLE item").await.unwrap();
    let run_session = async |is_finished: &std::cell::Cell<bool>| {
        while !is_finished.get() {
            let script = "COMMIT; BEGIN; TABLE item";
            session.batch_execute(script).await.unwrap();
        }
    };
    cluster.run_during_handoffs("shop", 2, run_session).await;
}

#[tokio::test]
async fn open_transaction_postpones_the_handoff_and_session_state_moves() {
    let (cluster, database) = start_mixed_cluster(&["gateway-1"]).await;
    let (session, other) = (
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    );
    let script = "SELECT pg_advisory_lock(1); SELECT pg_advisory_lock(1); CREATE TEMP TABLE note AS SELECT 7 AS n";
    session.batch_execute(script).await.unwrap();
    let mut last_id = 0;
    for ending in ["ROLLBACK", "ROLLBACK", "COMMIT", "COMMIT"] {
        session
            .batch_execute("BEGIN; SELECT * FROM item WHERE id = 1")
            .await
            .unwrap();
        let id = query_integer(&session, INSERT).await.unwrap();
        assert!(
            id > std::mem::replace(&mut last_id, id),
            "id {id} was given twice"
        );
        let node = cluster.get_writer_node("shop").await;
        let path = cluster.request_handoff("shop", json!({})).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        other.batch_execute("SELECT * FROM item").await.unwrap();
        assert_eq!(cluster.get_writer_node("shop").await, node);
        session.batch_execute(ending).await.unwrap();
        cluster.wait_for_handoff_state(&path, "completed").await;
        let row = other
            .query_typed("SELECT pg_try_advisory_lock(1)", &[])
            .await
            .unwrap();
        assert!(!row[0].get::<_, bool>(0));
    }
    let sum = query_integer(&session, "SELECT sum(n) FROM item, note").await;
    assert_eq!(sum.unwrap(), 14);
}

#[tokio::test]
async fn candidate_declines_the_transaction_of_a_gateway_that_is_not_upgraded() {
    let (cluster, database) = start_mixed_cluster(&[]).await;
    let session = cluster.connect(&database).await;
    session
        .batch_execute(&format!("BEGIN; {INSERT}"))
        .await
        .unwrap();
    let path = cluster.request_handoff("shop", json!({})).await;
    cluster.wait_for_handoff_state(&path, "failed").await;
    assert!(
        cluster
            .read_log("compute-small-2")
            .contains("upgrade the gateways first")
    );
    session.batch_execute("COMMIT").await.unwrap();
    let row_count = query_integer(&session, "SELECT count(*) FROM item").await;
    assert_eq!(row_count.unwrap(), 1);
    cluster.move_writer("shop").await;
}

#[tokio::test]
async fn upgraded_nodes_move_serializable_transactions_at_the_released_version() {
    let (cluster, database) = start_mixed_cluster(&["gateway-1", "compute-small-1"]).await;
    let session = cluster.connect(&database).await;
    let script = format!("BEGIN ISOLATION LEVEL READ COMMITTED; {INSERT}");
    session.batch_execute(&script).await.unwrap();
    for sql in [
        "SHOW transaction_isolation",
        "SELECT current_setting('transaction_isolation')",
    ] {
        cluster.move_writer("shop").await;
        assert_eq!(
            session.query_one(sql, &[]).await.unwrap().get::<_, &str>(0),
            "serializable"
        );
    }
    session.batch_execute("COMMIT").await.unwrap();
    let row_count = query_integer(&session, "SELECT count(*) FROM item").await;
    assert_eq!(row_count.unwrap(), 1);
    for id in cluster.list_node_ids("controller") {
        replace_process(&cluster, &id, None).await;
    }
    let settings = json!({"default_isolation": "read_committed"});
    for response in [
        cluster.patch("/v1/cluster", settings.clone()).await,
        cluster.patch("/v1/databases/shop", settings).await,
        cluster.get("/v1/databases/shop/statements").await,
        cluster.post("/v1/operator-logins", json!({})).await,
    ] {
        assert_eq!(
            response.expect_status(409)["error"]["code"],
            "cluster_version_too_old"
        );
    }
}

#[tokio::test]
async fn handoff_keeps_the_rolled_back_ids_of_a_temp_table() {
    let (cluster, database) = start_mixed_cluster(&["gateway-1"]).await;
    let session = cluster.connect(&database).await;
    let script = format!("CREATE TEMP TABLE item (id serial PRIMARY KEY); {INSERT}");
    session.batch_execute(&script).await.unwrap();
    session.batch_execute("BEGIN").await.unwrap();
    let last_id = query_integer(&session, INSERT).await.unwrap();
    session.batch_execute("ROLLBACK").await.unwrap();
    cluster.move_writer("shop").await;
    let id = query_integer(&session, INSERT).await.unwrap();
    assert!(id > last_id, "id {id} was given twice");
}
