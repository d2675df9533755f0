//! P2 and P5: a lost writer gives errors rather than replays, and a deposed one does nothing.

use std::time::Duration;

use serde_json::Value;

use crate::support::{TestCluster, get_sqlstate, query_integer, wait_until};
use crate::{count_items, insert_item, start_default_shop};

async fn list_acceptor_values(cluster: &TestCluster, field: &str) -> Vec<u64> {
    let log = cluster
        .get("/v1/databases/shop/log")
        .await
        .expect_status(200);
    let read_field = |acceptor: &Value| acceptor[field].as_u64().unwrap_or_default();
    log["acceptors"]
        .as_array()
        .unwrap()
        .iter()
        .map(read_field)
        .collect()
}

#[tokio::test]
async fn writer_killed_in_a_commit_gives_its_outcome_and_no_replay() {
    let (cluster, database) = start_default_shop().await;
    let [committing, idle, in_transaction, with_temp_table] =
        futures::future::join_all([0; 4].map(|_| cluster.connect(&database)))
            .await
            .try_into()
            .unwrap();
    let prepared_count = idle
        .prepare("SELECT count(*) FROM items WHERE tag = $1")
        .await
        .unwrap();
    in_transaction
        .batch_execute("BEGIN; SELECT * FROM items")
        .await
        .unwrap();
    with_temp_table
        .batch_execute("CREATE TEMP TABLE items (tag TEXT)")
        .await
        .unwrap();

    // With two acceptors paused, the commit reaches the third and cannot be acknowledged.
    let writer_node = cluster.get_writer_node("shop").await;
    let commit_lsn = cluster.get_database("shop").await["commit_lsn"]
        .as_u64()
        .unwrap();
    let paused_acceptors = ["acceptor-1", "acceptor-2"];
    paused_acceptors
        .iter()
        .for_each(|id| cluster.pause_node(id));
    let kill_writer = async {
        let is_appended = async || {
            list_acceptor_values(&cluster, "flush_lsn")
                .await
                .contains(&(commit_lsn + 1))
        };
        wait_until("an acceptor has the record", is_appended).await;
        cluster.kill_node(&writer_node).await;
        paused_acceptors
            .iter()
            .for_each(|id| cluster.resume_node(id));
    };
    let (result, ()) = tokio::join!(insert_item(&committing, "in doubt"), kill_writer);
    let is_committed = result
        .as_ref()
        .is_err_and(tenure_bench::is_commit_confirmed);
    assert!(
        is_committed || get_sqlstate(&result) == Some("40001"),
        "{result:?}"
    );

    let row_count: i64 = idle
        .query_one(&prepared_count, &[&"in doubt"])
        .await
        .unwrap()
        .get(0);
    assert_eq!(row_count, i64::from(is_committed));
    assert_eq!(count_items(&committing).await, row_count);
    assert_eq!(
        get_sqlstate(&insert_item(&in_transaction, "aborted").await),
        Some("40001")
    );
    assert_eq!(
        get_sqlstate(&insert_item(&in_transaction, "aborted").await),
        Some("25P02")
    );
    assert!(
        insert_item(&with_temp_table, "meant for the temp table")
            .await
            .is_err()
    );
    wait_until("the session with a temp table is closed", async || {
        with_temp_table.is_closed()
    })
    .await;
    assert_eq!(count_items(&idle).await, row_count);
}

#[tokio::test]
async fn writer_paused_for_30_s_appends_nothing_and_serves_no_stale_read() {
    let (cluster, database) = start_default_shop().await;
    let [stale_reader, stale_writer] = [
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    ];
    assert_eq!(count_items(&stale_reader).await, 0);

    // The first gateway is paused too, so it still routes to the old writer when both resume.
    let paused_nodes = [
        cluster.get_writer_node("shop").await,
        "gateway-1".to_owned(),
    ];
    paused_nodes.iter().for_each(|id| cluster.pause_node(id));
    let pause = tokio::time::sleep(Duration::from_secs(30));
    let current = cluster.try_connect(&database, 1).await.unwrap();
    insert_item(&current, "on the successor").await.unwrap();
    let successor = cluster.get_database("shop").await;
    assert_ne!(successor["node"], *paused_nodes[0]);

    let resume = async {
        pause.await;
        paused_nodes.iter().for_each(|id| cluster.resume_node(id));
    };
    let read = query_integer(
        &stale_reader,
        "SELECT count(*) FROM items WHERE tag = 'on the successor'",
    );
    let (read, write, ()) = tokio::join!(read, insert_item(&stale_writer, "late"), resume);
    assert!(
        matches!(read, Ok(1)) || get_sqlstate(&read) == Some("40001"),
        "{read:?}"
    );
    assert!(
        write.is_ok() || get_sqlstate(&write) == Some("40001"),
        "{write:?}"
    );

    let is_refused = async || {
        list_acceptor_values(&cluster, "stale_term_refusal_count")
            .await
            .iter()
            .sum::<u64>()
            > 0
    };
    wait_until("the old writer has been refused", is_refused).await;
    let late_count = query_integer(&current, "SELECT count(*) FROM items WHERE tag = 'late'")
        .await
        .unwrap();
    assert_eq!(late_count, i64::from(write.is_ok()));
    let database = cluster.get_database("shop").await;
    assert_eq!(
        (&database["term"], &database["node"]),
        (&successor["term"], &successor["node"])
    );
    assert_eq!(
        database["commit_lsn"],
        successor["commit_lsn"].as_i64().unwrap() + late_count
    );
    assert_eq!(count_items(&stale_reader).await, 1 + late_count);
}
