//! P6 and P7 for sessions that release their leases under `idle_lease_timeout_ms`.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::support::{TestCluster, TestDatabase, get_sqlstate, query_integer, wait_until};
use crate::{count_items, insert_item, start_shop};

const PATH: &str = "/v1/databases/shop";
/// Many times each test's `idle_lease_timeout_ms` and `idle_timeout_ms`.
const OBSERVATION_TIME: Duration = Duration::from_millis(400);

async fn start_with_options(options: Value) -> (TestCluster, TestDatabase) {
    start_shop(&["--gateways", "2", "--no-restart"], options).await
}

async fn list_lease_flags(cluster: &TestCluster) -> Vec<bool> {
    let response = cluster
        .get(&format!("{PATH}/sessions"))
        .await
        .expect_status(200);
    let sessions = response["sessions"].as_array().unwrap().iter();
    sessions
        .map(|it| it["has_lease"].as_bool().unwrap())
        .collect()
}

async fn wait_for_lease_flags(cluster: &TestCluster, expected: &[bool]) {
    let description = format!("has_lease is {expected:?}");
    wait_until(&description, async || {
        list_lease_flags(cluster).await == expected
    })
    .await;
}

async fn replace_gateway(cluster: &TestCluster) {
    let output = cluster.run_cli(&["node", "replace", "gateway-1"]).await;
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn idle_connection_lets_its_database_stop_and_keeps_its_state_through_a_replacement() {
    let options = json!({"idle_timeout_ms": 20, "session_state": "migrate"});
    let (cluster, database) = start_with_options(options).await;
    let client = cluster.connect(&database).await;
    let script = "SET TimeZone = 'Asia/Tokyo'; PRAGMA foreign_keys = OFF";
    for sql in script.split(';') {
        client.batch_execute(sql).await.unwrap();
    }
    insert_item(&client, "first").await.unwrap();
    let statement = client.prepare("SELECT current_setting('TimeZone'), last_insert_rowid()");
    let statement = statement.await.unwrap();
    sleep(OBSERVATION_TIME).await;
    wait_for_lease_flags(&cluster, &[true]).await;

    let timeout = json!({"idle_lease_timeout_ms": 20});
    cluster
        .patch("/v1/cluster", timeout)
        .await
        .expect_status(200);
    let stopped = cluster.wait_for_database_state("shop", "stopped").await;
    replace_gateway(&cluster).await;
    client.batch_execute("-- ping").await.unwrap();
    assert_eq!(list_lease_flags(&cluster).await, [false]);
    assert_eq!(cluster.get_database("shop").await["term"], stopped["term"]);

    // The gateway learns of this change only from the next writer.
    cluster
        .patch(PATH, json!({"idle_lease_timeout_ms": 0}))
        .await
        .expect_status(200);
    let row = client.query_one(&statement, &[]).await.unwrap();
    assert_eq!((row.get(0), row.get(1)), ("Asia/Tokyo", 1i64));
    assert_eq!(
        query_integer(&client, "PRAGMA foreign_keys").await.unwrap(),
        0
    );
    sleep(OBSERVATION_TIME).await;
    assert_eq!(list_lease_flags(&cluster).await, [true]);
}

#[tokio::test]
async fn transactions_and_session_state_keep_the_lease() {
    let (cluster, database) = start_with_options(json!({"idle_lease_timeout_ms": 20})).await;
    let client = cluster.connect(&database).await;
    for (setup, cleanup) in [
        ("BEGIN", "COMMIT"),
        ("BEGIN; SELECT 1 / 0", "ROLLBACK"),
        ("CREATE TEMP TABLE scratch (n int)", "DROP TABLE scratch"),
        ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)"),
        ("LISTEN events", "UNLISTEN *"),
        ("PREPARE one AS SELECT 1", "DEALLOCATE one"),
        ("PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON"),
    ] {
        wait_for_lease_flags(&cluster, &[false]).await;
        let result = client.batch_execute(setup).await;
        assert_eq!(result.is_err(), cleanup == "ROLLBACK", "{setup}");
        sleep(OBSERVATION_TIME).await;
        let response = cluster.post(&format!("{PATH}/stop"), json!({})).await;
        assert_eq!(response.status, 409, "{setup}");
        client.batch_execute(cleanup).await.unwrap();
        cluster.stop_writer("shop").await;
    }
}

#[tokio::test]
async fn max_sessions_counts_leases_and_refuses_only_the_statement() {
    let (cluster, database) = start_with_options(json!({"idle_lease_timeout_ms": 20})).await;
    let (first, second) = (
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    );
    cluster.stop_writer("shop").await;
    cluster
        .patch(PATH, json!({"max_sessions": 1}))
        .await
        .expect_status(200);
    second.batch_execute("BEGIN").await.unwrap();
    assert_eq!(
        get_sqlstate(&insert_item(&first, "refused").await),
        Some("53300")
    );
    second.batch_execute("COMMIT").await.unwrap();
    cluster.stop_writer("shop").await;
    assert_eq!(count_items(&first).await, 0);
}

#[tokio::test]
async fn released_session_never_reaches_a_new_database_of_the_same_name() {
    let (cluster, database) = start_with_options(json!({"idle_lease_timeout_ms": 20})).await;
    let old_client = cluster.connect(&database).await;
    cluster.stop_writer("shop").await;
    cluster.delete(PATH).await.expect_status(204);
    let new_client = cluster
        .connect(&cluster.create_database("shop", json!({})).await)
        .await;
    new_client
        .batch_execute("CREATE TABLE items (tag text)")
        .await
        .unwrap();
    assert!(insert_item(&old_client, "foreign").await.is_err());
    wait_until("the old session is closed", async || old_client.is_closed()).await;
    assert_eq!(count_items(&new_client).await, 0);
}

#[tokio::test]
async fn suspension_and_restore_of_a_stopped_database_close_its_released_sessions() {
    let (cluster, database) = start_with_options(json!({"idle_lease_timeout_ms": 20})).await;
    let lsn = cluster.get_database("shop").await["commit_lsn"].clone();
    for (operation, body) in [("restore", json!({"lsn": lsn})), ("suspend", json!({}))] {
        let client = cluster.connect(&database).await;
        cluster.stop_writer("shop").await;
        cluster
            .post(&format!("{PATH}/{operation}"), body)
            .await
            .expect_status(200);
        wait_until("the session is closed", async || client.is_closed()).await;
    }
}

#[tokio::test]
async fn writes_run_once_while_releases_race_stops_handoffs_replacements_and_a_failover() {
    let options = json!({"idle_lease_timeout_ms": 1, "idle_timeout_ms": 1, "autoscale": false});
    let (cluster, database) = start_with_options(options).await;
    let (is_finished, has_fault, is_paused) =
        (Cell::new(false), Cell::new(false), Cell::new(false));
    let commit_count = Cell::new(0);
    let run_client = async |index: usize| {
        let client = cluster.try_connect(&database, index % 2).await.unwrap();
        for sequence in (0..).take_while(|_| !is_finished.get()) {
            sleep(Duration::from_millis(rand::random_range(0..40))).await;
            if is_paused.get() {
                continue;
            }
            let tag = format!("{index}-{sequence}");
            let result = insert_item(&client, &tag).await;
            let row_count = match get_sqlstate(&result) {
                Some("40001") if has_fault.get() => 0,
                Some("08007") if has_fault.get() => {
                    let error = result.unwrap_err();
                    assert!(tenure_bench::is_commit_confirmed(&error), "{error:?}");
                    1
                }
                _ => result.map(|()| 1).unwrap(),
            };
            commit_count.update(|count| count + row_count);
        }
    };
    let wait_for_commits = async || {
        let expected_count = commit_count.get() + 10;
        wait_until("writes commit", async || {
            commit_count.get() >= expected_count
        })
        .await;
    };
    let operate_cluster = async {
        for _ in 0..3 {
            is_paused.set(true);
            cluster.wait_for_database_state("shop", "stopped").await;
            is_paused.set(false);
            replace_gateway(&cluster).await;
            wait_for_commits().await;
            // A transaction keeps the database running, so that there is a writer to move.
            let client = cluster.connect(&database).await;
            client.batch_execute("BEGIN").await.unwrap();
            cluster.move_writer("shop").await;
            drop(client);
            wait_for_commits().await;
        }
        let client = cluster.connect(&database).await;
        client.batch_execute("BEGIN").await.unwrap();
        has_fault.set(true);
        cluster
            .kill_node(&cluster.get_writer_node("shop").await)
            .await;
        drop(client);
        wait_for_commits().await;
        is_paused.set(true);
        cluster.wait_for_database_state("shop", "stopped").await;
        is_finished.set(true);
    };
    tokio::join!(join_all((0..4).map(&run_client)), operate_cluster);
    assert_eq!(
        count_items(&cluster.connect(&database).await).await,
        commit_count.get()
    );
}

/// Drivers send `BEGIN` and the first statement together.
#[tokio::test]
async fn block_that_gets_no_lease_runs_no_statement_outside_a_transaction() {
    let (cluster, database) = start_with_options(json!({"idle_lease_timeout_ms": 20})).await;
    let (client, other) = (
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    );
    cluster.stop_writer("shop").await;
    cluster
        .patch(PATH, json!({"max_sessions": 1}))
        .await
        .expect_status(200);
    other.batch_execute("BEGIN").await.unwrap();
    let empty_result = client.batch_execute("BEGIN; COMMIT").await;
    let begin_result = client.batch_execute("BEGIN").await;
    other.batch_execute("COMMIT").await.unwrap();
    cluster.stop_writer("shop").await;
    let insert_result = insert_item(&client, "undone").await;
    client.batch_execute("ROLLBACK").await.unwrap();
    assert_eq!(count_items(&client).await, 0);
    assert_eq!(
        [&empty_result, &begin_result, &insert_result].map(get_sqlstate),
        [None, None, Some("53300")]
    );
}

#[tokio::test]
async fn interrupted_wait_of_begin_fails_no_later_statement() {
    let (cluster, database) = start_with_options(json!({"idle_lease_timeout_ms": 20})).await;
    let client = cluster.connect(&database).await;
    wait_for_lease_flags(&cluster, &[false]).await;
    cluster.stop_writer("shop").await;
    let compute_ids = cluster.list_node_ids("compute");
    compute_ids.iter().for_each(|id| cluster.pause_node(id));
    client
        .batch_execute("SET statement_timeout = 10")
        .await
        .unwrap();
    client.batch_execute("BEGIN").await.unwrap();
    compute_ids.iter().for_each(|id| cluster.resume_node(id));
    client
        .batch_execute("SET statement_timeout = 0")
        .await
        .unwrap();
    insert_item(&client, "undone").await.unwrap();
    client.batch_execute("ROLLBACK").await.unwrap();
    assert_eq!(count_items(&client).await, 0);
}
