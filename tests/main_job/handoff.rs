//! P3 and P4: sessions survive a handoff, and session state postpones one.

use std::time::{Duration, Instant};

use futures::future::join_all;
use serde_json::json;
use tenure_bench::{Load, LoadOptions, Rate, Statements, Target, Workload};
use tokio_postgres::Client;

use crate::support::{TestCluster, query_integer};
use crate::{count_items, insert_item, start_default_shop};

async fn run_handoffs_under_load(options: LoadOptions, handoff_count: usize) {
    let cluster = TestCluster::start(&["--gateways", "2"]).await;
    let load = Load::start(
        &Target::from_data_dir(cluster.get_data_path()).unwrap(),
        options,
    )
    .await
    .unwrap();
    let name = load.get_databases().remove(0).name;
    for size in ["large", "small"].into_iter().cycle().take(handoff_count) {
        load.wait_for_commits(20).await.unwrap();
        let path = cluster
            .request_handoff(&name, json!({ "size": size }))
            .await;
        let handoff = cluster.wait_for_handoff_state(&path, "completed").await;
        let database = cluster.get_database(&name).await;
        assert_eq!(
            (&database["size"], &database["node"]),
            (&json!(size), &handoff["to_node"])
        );
        assert_ne!(handoff["from_node"], handoff["to_node"]);
    }
    crate::support::stop_error_free_load(load).await;
}

#[tokio::test]
async fn sessions_see_no_error_through_100_handoffs() {
    let options = LoadOptions {
        rate: Rate::PerSecond(1000),
        key_count: Some(5000),
        ..LoadOptions::default()
    };
    run_handoffs_under_load(options, 100).await;
}

#[tokio::test]
async fn transactions_with_named_statements_migrate() {
    let options = LoadOptions {
        workload: Workload::Transactions,
        statements: Statements::Named,
        rate: Rate::PerSecond(100),
        session_count: 30,
        key_count: Some(1000),
        ..LoadOptions::default()
    };
    run_handoffs_under_load(options, 10).await;
}

#[tokio::test]
async fn literal_writes_to_an_indexed_table_survive_handoffs() {
    let options = LoadOptions {
        statements: Statements::Literal,
        is_indexed: true,
        rate: Rate::PerSecond(500),
        session_count: 30,
        key_count: Some(1000),
        ..LoadOptions::default()
    };
    run_handoffs_under_load(options, 10).await;
}

#[tokio::test]
async fn session_state_postpones_a_handoff_until_its_session_closes() {
    let (cluster, database) = start_default_shop().await;
    let other = cluster.try_connect(&database, 1).await.unwrap();
    let cases = [
        (
            "CREATE TEMP TABLE scratch (n INTEGER); INSERT INTO scratch VALUES (7)",
            "SELECT n FROM scratch",
            "temp_object",
        ),
        (
            "PREPARE seven AS SELECT 7",
            "EXECUTE seven",
            "prepared_statement",
        ),
        ("PRAGMA recursive_triggers = ON", "SELECT 7", "pragma"),
        ("SELECT pg_advisory_lock(1)", "SELECT 7", "advisory_lock"),
        (
            "BEGIN; CREATE TEMP TABLE scratch (n INTEGER); INSERT INTO scratch VALUES (7)",
            "SELECT n FROM scratch",
            "temp_object",
        ),
    ];
    for (setup, query, reason) in cases {
        let pinning = cluster.connect(&database).await;
        pinning
            .batch_execute(&format!("SET application_name = '{reason}'"))
            .await
            .unwrap();
        pinning.batch_execute(setup).await.unwrap();
        let node = cluster.get_writer_node("shop").await;
        let path = cluster.request_handoff("shop", json!({})).await;
        let handoff = cluster.wait_for_handoff_state(&path, "postponed").await;

        let listing = cluster
            .get("/v1/databases/shop/sessions")
            .await
            .expect_status(200);
        let mut sessions = listing["sessions"].as_array().unwrap().iter();
        let blocker = sessions
            .find(|session| session["application_name"] == reason)
            .unwrap();
        assert_eq!(
            handoff["blocked_by"],
            json!([{ "session_id": blocker["id"], "reason": reason }])
        );
        insert_item(&other, reason).await.unwrap();
        insert_item(&cluster.connect(&database).await, reason)
            .await
            .unwrap();
        assert_eq!(query_integer(&pinning, query).await.unwrap(), 7);
        assert_eq!(cluster.get_writer_node("shop").await, node);

        drop(pinning);
        cluster.wait_for_handoff_state(&path, "completed").await;
        assert_ne!(cluster.get_writer_node("shop").await, node);
    }
    assert_eq!(count_items(&other).await, 10);
}

#[tokio::test]
async fn migrate_moves_temp_tables_pragmas_and_the_last_rowid() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("PRAGMA recursive_triggers = ON")
        .await
        .unwrap();
    client
        .batch_execute("CREATE TEMP TABLE scratch (n BIGINT)")
        .await
        .unwrap();
    let insert = client
        .prepare("INSERT INTO scratch VALUES ($1)")
        .await
        .unwrap();
    for row_count in 1..=3i64 {
        client.execute(&insert, &[&10i64]).await.unwrap();
        let path = cluster
            .request_handoff("shop", json!({ "session_state": "migrate" }))
            .await;
        cluster.wait_for_handoff_state(&path, "completed").await;
        assert_eq!(
            query_integer(&client, "SELECT sum(n)::bigint FROM scratch")
                .await
                .unwrap(),
            10 * row_count
        );
        assert_eq!(
            query_integer(&client, "SELECT last_insert_rowid()")
                .await
                .unwrap(),
            row_count
        );
        assert_eq!(
            query_integer(&client, "PRAGMA recursive_triggers")
                .await
                .unwrap(),
            1
        );
    }
}

/// Other sessions' queries stretch the rebuild past the timeout and the gateway's 1 s after it.
#[tokio::test]
async fn slow_reopening_of_a_cursor_causes_no_statement_timeout() {
    const SERIES: &str = "generate_series(1, 9000000000000000000) i";
    let (cluster, database) = start_default_shop().await;
    let neighbors = join_all((0..40).map(|_| cluster.connect(&database))).await;
    let client = cluster.connect(&database).await;
    let script = format!("BEGIN; DECLARE c CURSOR FOR SELECT i FROM {SERIES} WHERE i % 20000 = 0");
    client.batch_execute(&script).await.unwrap();
    let (start, mut last_value) = (Instant::now(), 0);
    while start.elapsed() < Duration::from_millis(300) {
        last_value = query_integer(&client, "FETCH c").await.unwrap();
    }
    let script = "SET statement_timeout = 2000";
    client.batch_execute(script).await.unwrap();
    cluster.move_writer("shop").await;
    let script = format!("SELECT count(*) FROM {SERIES}");
    let run_query = async |neighbor: &Client| {
        neighbor
            .batch_execute("SET statement_timeout = 4500")
            .await?;
        neighbor.batch_execute(&script).await
    };
    let load = join_all(neighbors.iter().map(run_query));
    let (_, value) = tokio::join!(load, query_integer(&client, "FETCH c"));
    assert_eq!(value.unwrap(), last_value + 20_000);
}
