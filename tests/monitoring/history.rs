//! Why a database was slow: its load and its events.

use serde_json::{Value, json};

use crate::support::{TestCluster, wait_for_value, wait_until};

async fn fetch_list(cluster: &TestCluster, resource: &str, field: &str) -> Vec<Value> {
    let response = cluster.get(&format!("/v1/databases/shop/{resource}")).await;
    response.expect_status(200)[field]
        .as_array()
        .unwrap()
        .clone()
}

async fn wait_for_event(cluster: &TestCluster, kind: &str, text: &str) -> Value {
    wait_for_value(&format!("a {kind} event has {text:?}"), async || {
        let mut events = fetch_list(cluster, "events", "events").await.into_iter();
        events.find(|it| it["kind"] == kind && it.to_string().contains(text))
    })
    .await
}

#[tokio::test]
async fn stalls_and_samples_name_the_cause_of_a_wait() {
    let cluster = TestCluster::start(&["--controllers", "1", "--compute", "small=1"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let (holder, waiter) = tokio::join!(cluster.connect(&database), cluster.connect(&database));
    let script = "CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item VALUES (1, 0)";
    holder.batch_execute(script).await.unwrap();
    let update = "UPDATE item SET n = n + 1 WHERE id = 1";
    holder
        .batch_execute(&format!("BEGIN; {update}"))
        .await
        .unwrap();
    let release_lock = async {
        wait_for_event(&cluster, "stall", "locks").await;
        holder.batch_execute("COMMIT").await.unwrap();
    };
    tokio::join!(waiter.batch_execute(update), release_lock)
        .0
        .unwrap();

    let acceptors = ["acceptor-1", "acceptor-2"];
    acceptors.iter().for_each(|id| cluster.pause_node(id));
    let resume_acceptors = async {
        wait_for_event(&cluster, "stall", "acceptors").await;
        acceptors.iter().for_each(|id| cluster.resume_node(id));
    };
    tokio::join!(waiter.batch_execute(update), resume_acceptors)
        .0
        .unwrap();

    let samples = fetch_list(&cluster, "load", "samples").await;
    for cause in ["cpu", "locks", "log"] {
        let has_time = |it: &Value| it["latency_ms_by_cause"][cause].as_f64() > Some(0.0);
        assert!(samples.iter().any(has_time), "{cause}: {samples:?}");
    }
    assert!(samples.iter().all(|it| it["size"] == "small"));
}

#[tokio::test]
async fn events_handoffs_and_statements_outlast_a_restore() {
    let cluster = TestCluster::start(&["--no-restart", "--compute", "small=3"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("CREATE TABLE item (id int); PREPARE pin AS SELECT 1")
        .await
        .unwrap();
    wait_for_event(&cluster, "wake", "compute-small-1").await;
    let handoff = cluster.request_handoff("shop", json!({})).await;
    wait_for_event(&cluster, "handoff", "prepared_statement").await;
    client.batch_execute("DEALLOCATE pin").await.unwrap();
    cluster.wait_for_handoff_state(&handoff, "completed").await;
    let node = cluster.get_writer_node("shop").await;
    client
        .batch_execute("INSERT INTO item VALUES (1)")
        .await
        .unwrap();
    wait_until("the new writer has been sampled", async || {
        client.batch_execute("SELECT * FROM item").await.unwrap();
        cluster.get_database("shop").await["requests_per_second"].as_f64() > Some(0.0)
    })
    .await;
    cluster.kill_node(&node).await;
    wait_for_event(&cluster, "failover", "down").await;
    let lsn = cluster.wait_for_database_state("shop", "running").await["commit_lsn"].clone();
    let restore = cluster.post("/v1/databases/shop/restore", json!({"lsn": lsn}));
    restore.await.expect_status(200);

    wait_for_event(&cluster, "restore", "").await;
    let event = wait_for_event(&cluster, "handoff", "operator").await;
    assert_eq!(event["blockers"], json!(["prepared_statement"]));
    let statements = fetch_list(&cluster, "statements", "statements").await;
    assert!(
        statements
            .iter()
            .any(|it| it["query"] == "INSERT INTO item VALUES (?)")
    );
    assert!(!fetch_list(&cluster, "load", "samples").await.is_empty());
    let table = String::from_utf8(cluster.run_cli(&["db", "events", "shop"]).await.stdout).unwrap();
    let positions =
        ["restore", "failover", "handoff", "wake"].map(|it| table.find(&format!("  {it}")));
    assert!(positions[0].is_some() && positions.is_sorted(), "{table}");
}
