//! Long reads finish on the old node.

use std::time::Duration;

use futures::TryStreamExt;
use serde_json::{Value, json};
use tokio_postgres::NoTls;

use super::{Bank, NAME, STREAMED_ROW_COUNT, STREAMING_QUERY, format_deposit, run_script};
use crate::support::{get_sqlstate, wait_until};

/// Exceeds the delays after which an old writer is removed, and its answers are given up.
const PAST_RETIREMENT: Duration = Duration::from_secs(6);

async fn count_databases(bank: &Bank, node: &str) -> Value {
    let response = bank.get("/v1/nodes").await.expect_status(200);
    let mut nodes = response["nodes"].as_array().unwrap().iter();
    nodes.find(|it| it["id"] == node).unwrap()["database_count"].clone()
}

#[tokio::test]
async fn drained_node_stays_until_its_reads_end_and_their_transactions_follow() {
    let bank = Bank::start().await;
    let old_node = bank.get_writer_node(NAME).await;
    let read = "SELECT balance FROM accounts WHERE id = 1";
    let streaming = bank
        .open_session("BEGIN; SELECT balance FROM accounts WHERE id = 2")
        .await;
    let aggregating = bank
        .open_session(&format!("BEGIN; {read}; SAVEPOINT s"))
        .await;
    let endless_query =
        "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r";
    let operate = async {
        let rows = streaming
            .query_typed_raw::<i64, _>(STREAMING_QUERY, [])
            .await
            .unwrap();
        // A statement that has barely started would move instead.
        tokio::time::sleep(Duration::from_secs(1)).await;
        bank.post(&format!("/v1/nodes/{old_node}/drain"), json!({}))
            .await
            .expect_status(202);
        wait_until("the writer has moved", async || {
            bank.get_writer_node(NAME).await != old_node
        })
        .await;
        bank.open_session(&format_deposit(1, 1)).await;
        bank.move_writer(NAME).await;
        tokio::time::sleep(PAST_RETIREMENT).await;

        assert_eq!(
            rows.try_collect::<Vec<_>>().await.unwrap().len(),
            STREAMED_ROW_COUNT
        );
        run_script(&streaming, &format!("{}; COMMIT", format_deposit(2, 5))).await;
        assert_eq!(count_databases(&bank, &old_node).await, 1);
        aggregating
            .cancel_token()
            .cancel_query(NoTls)
            .await
            .unwrap();
    };
    let (result, ()) = tokio::join!(aggregating.batch_execute(endless_query), operate);
    assert_eq!(get_sqlstate(&result), Some("57014"));
    wait_until("the node is empty", async || {
        count_databases(&bank, &old_node).await == 0
    })
    .await;
    bank.kill_node(&old_node).await;
    assert_eq!(
        run_script(&aggregating, &format!("ROLLBACK TO s; {read}; COMMIT")).await,
        ["0"]
    );
    assert_eq!(bank.read_balances().await, ["1", "5", "0"]);
}

#[tokio::test]
async fn read_finishes_on_a_writer_that_is_deposed_before_it_hears_of_its_successor() {
    let bank = Bank::start().await;
    let client = bank
        .open_session("BEGIN; SELECT balance FROM accounts WHERE id = 2")
        .await;
    let rows = client
        .query_typed_raw::<i64, _>(STREAMING_QUERY, [])
        .await
        .unwrap();
    let (path, _, _failpoint) = bank.hold_handoff("before-retirement").await;
    bank.wait_for_handoff_state(&path, "completed").await;
    tokio::time::sleep(PAST_RETIREMENT).await;
    assert_eq!(
        rows.try_collect::<Vec<_>>().await.unwrap().len(),
        STREAMED_ROW_COUNT
    );
    run_script(&client, &format!("{}; COMMIT", format_deposit(2, 5))).await;
    assert_eq!(bank.read_balances().await, ["0", "5", "0"]);
}

#[tokio::test]
async fn read_on_the_old_node_follows_a_change_of_page_servers() {
    const ROW_COUNT: usize = 70_000;
    let bank = Bank::start().await;
    let [first, second] = bank.list_node_ids("page-server").try_into().unwrap();
    let drain_node = async |node: &str| {
        (bank
            .post(&format!("/v1/nodes/{node}/drain"), json!({}))
            .await)
            .expect_status(202);
        wait_until("the page server is empty", async || {
            count_databases(&bank, node).await == 0
        })
        .await;
    };
    // The table exceeds the writer's cache.
    let sql = format!(
        "CREATE TABLE item AS SELECT hex(zeroblob(500)) AS padding FROM generate_series(1, {ROW_COUNT})"
    );
    let client = bank.open_session(&sql).await;
    drain_node(&first).await;
    let rows = client
        .query_typed_raw::<i64, _>("SELECT * FROM item", [])
        .await
        .unwrap();
    bank.move_writer(NAME).await;
    bank.delete(&format!("/v1/nodes/{first}/drain")).await;
    drain_node(&second).await;
    bank.kill_node(&second).await;
    assert_eq!(rows.try_collect::<Vec<_>>().await.unwrap().len(), ROW_COUNT);
}
