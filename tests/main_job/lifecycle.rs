//! P6 and P7: a database stops when idle, never under a session, and wakes on connect.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio_postgres::SimpleQueryMessage;

use crate::support::{query_integer, wait_until};
use crate::{count_items, insert_item, start_shop};

const IDLE_TIMEOUT: Duration = Duration::from_millis(200);

#[tokio::test]
async fn database_stops_only_without_sessions_and_wakes_on_connect() {
    let options = json!({ "idle_timeout_ms": IDLE_TIMEOUT.as_millis() });
    let (cluster, database) = start_shop(&["--gateways", "2", "--no-restart"], options).await;
    cluster.wait_for_database_state("shop", "stopped").await;
    let client = cluster.try_connect(&database, 1).await.unwrap();
    insert_item(&client, "kept").await.unwrap();

    // The silent session's lease must hold on a woken writer, after a handoff and after a failover.
    for step in ["wake", "handoff", "failover"] {
        if step == "handoff" {
            let path = cluster.request_handoff("shop", json!({})).await;
            cluster.wait_for_handoff_state(&path, "completed").await;
        } else if step == "failover" {
            let node = cluster.get_writer_node("shop").await;
            cluster.kill_node(&node).await;
            crate::support::wait_until("the writer is replaced", async || {
                cluster.get_writer_node("shop").await != node
            })
            .await;
        }
        let term = cluster.get_database("shop").await["term"].clone();
        assert_eq!(
            cluster
                .post("/v1/databases/shop/stop", json!({}))
                .await
                .status,
            409,
            "{step}"
        );
        tokio::time::sleep(10 * IDLE_TIMEOUT).await;
        let status = cluster.get_database("shop").await;
        assert_eq!(
            (&status["state"], &status["term"]),
            (&json!("running"), &term),
            "{step}"
        );
    }

    drop(client);
    let stopped = cluster.wait_for_database_state("shop", "stopped").await;
    assert_eq!(
        (&stopped["node"], &stopped["session_count"]),
        (&json!(null), &json!(0))
    );
    assert_eq!(count_items(&cluster.connect(&database).await).await, 1);
}

#[tokio::test]
async fn connections_that_race_the_stop_all_succeed() {
    let (cluster, database) = start_shop(&[], json!({ "idle_timeout_ms": 1 })).await;
    for attempt in 0..200 {
        insert_item(&cluster.connect(&database).await, "raced")
            .await
            .unwrap();
        tokio::time::sleep(Duration::from_millis(attempt % 20)).await;
    }
    assert_eq!(count_items(&cluster.connect(&database).await).await, 200);
    assert!(
        cluster.get_database("shop").await["term"].as_u64().unwrap() > 1,
        "the database never stopped"
    );
}

#[tokio::test]
async fn sequences_do_not_move_back_in_a_handoff_or_a_stop() {
    let (cluster, database) = start_shop(&["--no-restart"], json!({})).await;
    let client = cluster.connect(&database).await;
    let insert = |table| format!("INSERT INTO {table} DEFAULT VALUES RETURNING id");
    for sql in [
        "CREATE TABLE a (id bigserial PRIMARY KEY); CREATE TABLE b (id bigserial PRIMARY KEY)",
        "BEGIN; SELECT setval('a_id_seq', 100); ROLLBACK; BEGIN",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    assert_eq!(query_integer(&client, &insert("b")).await.unwrap(), 1);
    cluster.move_writer("shop").await;
    drop(client);
    wait_until("the database stops", async || {
        let response = cluster.post("/v1/databases/shop/stop", json!({})).await;
        response.status == 200
    })
    .await;
    let client = cluster.connect(&database).await;
    for (table, expected) in [("a", 101), ("b", 2)] {
        assert_eq!(
            query_integer(&client, &insert(table)).await.unwrap(),
            expected
        );
    }
}

#[tokio::test]
async fn stop_after_many_inserts_leaves_no_gap() {
    let (cluster, database) = start_shop(&["--no-restart"], json!({})).await;
    let client = cluster.connect(&database).await;
    let sql = "CREATE TABLE a (id bigserial PRIMARY KEY, n int); INSERT INTO a (n) SELECT * FROM generate_series(1, 200); \
        COMMIT; INSERT INTO a (n) SELECT n FROM a";
    client.batch_execute(sql).await.unwrap();
    drop(client);
    cluster.stop_writer("shop").await;
    let client = cluster.connect(&database).await;
    assert_eq!(
        query_integer(&client, "SELECT nextval('a_id_seq')")
            .await
            .unwrap(),
        401
    );
}

#[tokio::test]
async fn no_value_of_a_sequence_is_repeated_through_handoffs_and_kills() {
    const STATEMENTS: [&str; 4] = [
        "SELECT nextval('a_id_seq')",
        "INSERT INTO a DEFAULT VALUES RETURNING id",
        "BEGIN; INSERT INTO a DEFAULT VALUES RETURNING id; ROLLBACK",
        "BEGIN; CREATE TABLE b (n int); INSERT INTO a DEFAULT VALUES RETURNING id; ROLLBACK",
    ];
    let (cluster, database) = start_shop(&["--no-restart"], json!({})).await;
    let sql = "CREATE TABLE a (id bigserial PRIMARY KEY)";
    cluster
        .connect(&database)
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    let (values, is_done) = (RefCell::new(HashSet::new()), Cell::new(false));
    let take_values = async |sql| {
        let client = cluster.connect(&database).await;
        while !is_done.get() {
            let Ok(messages) = client.simple_query(sql).await else {
                client.batch_execute("ROLLBACK").await.unwrap();
                continue;
            };
            for message in messages {
                if let SimpleQueryMessage::Row(row) = message {
                    let value = row.get(0).unwrap();
                    assert!(
                        values.borrow_mut().insert(value.to_owned()),
                        "{sql} repeated {value}"
                    );
                }
            }
        }
    };
    let wait_for_values = async || {
        let count = values.borrow().len();
        wait_until("the sessions get more values", async || {
            values.borrow().len() > count + 200
        })
        .await;
    };
    let replace_writers = async {
        for _ in 0..3 {
            wait_for_values().await;
            cluster.move_writer("shop").await;
            wait_for_values().await;
            let node = cluster.get_writer_node("shop").await;
            cluster.kill_node(&node).await;
            cluster.wait_for_node_state(&node, "down").await;
            wait_for_values().await;
            cluster.start_node(&node);
            cluster.wait_for_node_state(&node, "up").await;
        }
        is_done.set(true);
    };
    tokio::join!(join_all(STATEMENTS.map(take_values)), replace_writers);
}
