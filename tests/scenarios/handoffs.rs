//! Handoffs that sessions postpone, or should not.

use std::time::Duration;

use serde_json::json;
use tenure_bench::postponed::{PostponedOptions, measure_rounds};
use tenure_bench::{Load, LoadOptions, Rate, Target};
use tokio_postgres::{Client, NoTls};

use crate::support::{TestCluster, get_sqlstate, query_integer, wait_until};

/// P3.
const MAX_WAIT: Duration = Duration::from_secs(10);

/// Returns a load of unnamed statements, its database's name and one more session.
async fn start_load(cluster: &TestCluster, session_count: usize) -> (Load, String, Client) {
    let options = LoadOptions {
        rate: Rate::PerSecond(300),
        session_count,
        key_count: Some(1000),
        ..LoadOptions::default()
    };
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let load = Load::start(&target, options).await.unwrap();
    let database = load.get_databases().remove(0);
    let (client, connection) = database.endpoints[0].connect(NoTls).await.unwrap();
    tokio::spawn(connection);
    (load, database.name, client)
}

async fn check_load(load: Load) {
    load.wait_for_commits(100).await.unwrap();
    let result = crate::support::stop_error_free_load(load).await;
    assert!(result.waits.get_longest() <= MAX_WAIT);
}

/// pgbouncer/pgbouncer#715: cancelling a pause that awaits a slow query strands its caller.
#[tokio::test]
async fn handoff_behind_a_slow_query_is_cancelled_or_outlives_its_controller() {
    let cluster = TestCluster::start(&["--no-restart", "--controllers", "1"]).await;
    let (load, name, client) = start_load(&cluster, 20).await;
    let node = cluster.get_writer_node(&name).await;
    // Without a write before it, the query would finish on the old node and block nothing.
    let write = "CREATE TABLE notes (n INTEGER)";
    client.batch_execute(write).await.unwrap();
    client
        .batch_execute("BEGIN; INSERT INTO notes VALUES (1)")
        .await
        .unwrap();
    let endless_query =
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT count(*) FROM r";
    let request_blocked_handoff = async || {
        let path = cluster.request_handoff(&name, json!({})).await;
        wait_until("the handoff waits for the query", async || {
            let state = &cluster.get(&path).await.expect_status(200)["state"];
            assert_ne!(state, "completed");
            state != "preparing"
        })
        .await;
        path
    };
    let operate = async {
        load.wait_for_commits(100).await.unwrap();
        let path = request_blocked_handoff().await;
        assert_eq!(
            cluster.delete(&path).await.expect_status(200)["state"],
            "cancelled"
        );
        load.wait_for_commits(100).await.unwrap();

        let path = request_blocked_handoff().await;
        cluster.kill_node("controller-1").await;
        load.wait_for_commits(100).await.unwrap();
        cluster.start_node("controller-1");
        assert_eq!(cluster.get_writer_node(&name).await, node);
        client.cancel_token().cancel_query(NoTls).await.unwrap();
        cluster.wait_for_handoff_state(&path, "completed").await;
    };
    let (result, ()) = tokio::join!(query_integer(&client, endless_query), operate);
    assert_eq!(get_sqlstate(&result), Some("57014"));
    client.batch_execute("ROLLBACK").await.unwrap();
    cluster.move_writer(&name).await;
    check_load(load).await;
}

/// The same report, when the blockers never end. `tenure-bench postponed` times this.
#[tokio::test]
async fn handoff_outlasts_overlapping_pins_and_an_open_transaction() {
    let cluster = TestCluster::start(&[]).await;
    let (load, ..) = start_load(&cluster, 20).await;
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let options = PostponedOptions {
        round_count: 2,
        duration: Duration::from_secs(2),
    };
    let rounds = measure_rounds(&load, target.get_admin().unwrap(), &options).await;
    assert_eq!(rounds.unwrap().len(), 2);
    check_load(load).await;
}

/// MagicStack/asyncpg#1153, psycopg/psycopg#1105: a pool's own cleanup pins nearly every session.
#[tokio::test]
async fn cleanup_of_python_pools_does_not_pin() {
    let cluster = TestCluster::start(&[]).await;
    cluster
        .run_python_suite("tests/scenarios/test_pool_cleanup.py")
        .await;
}

/// postgresql-interfaces/psqlodbc#143: the parameters that a driver sets at startup pin its session.
#[tokio::test]
async fn startup_and_rollbacks_of_pgjdbc_do_not_pin() {
    let cluster = TestCluster::start(&[]).await;
    cluster
        .run_java_suite("tests/scenarios/PoolCleanupTest.java")
        .await;
}

/// brianc/node-postgres#2326: an ordinary parameterized query pins its session.
#[tokio::test]
async fn only_the_temp_table_among_300_sessions_postpones_a_handoff() {
    let cluster = TestCluster::start(&[]).await;
    let (load, name, client) = start_load(&cluster, 300).await;
    load.wait_for_commits(600).await.unwrap();
    cluster.move_writer(&name).await;

    let node = cluster.get_writer_node(&name).await;
    client
        .batch_execute("CREATE TEMP TABLE scratch (n integer)")
        .await
        .unwrap();
    let path = cluster.request_handoff(&name, json!({})).await;
    cluster.wait_for_handoff_state(&path, "postponed").await;
    load.wait_for_commits(300).await.unwrap();
    let handoff = cluster.get(&path).await.expect_status(200);
    let blockers = handoff["blocked_by"].as_array().unwrap();
    assert!(
        matches!(&blockers[..], [blocker] if blocker["reason"] == "temp_object"),
        "{handoff}"
    );
    assert_eq!(cluster.get_writer_node(&name).await, node);

    drop(client);
    cluster.wait_for_handoff_state(&path, "completed").await;
    check_load(load).await;
}
