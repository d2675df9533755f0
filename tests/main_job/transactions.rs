//! Interactive transactions under each kind of concurrency control.

use std::num::{NonZeroU32, NonZeroUsize};
use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tenure_bench::interactive::{InteractiveOptions, Script, measure_interactive};
use tenure_bench::{Load, LoadOptions, Rate, Statements, Target, Workload};
use tenure_protocol::Size;
use tokio::time::timeout;

use crate::support::{
    TestCluster, assert_only_conflicts, get_sqlstate, read_peak_memory_mib, wait_until,
};
use crate::{count_items, insert_item, start_shop};

#[tokio::test]
async fn histories_stay_serializable_while_the_mode_and_the_writer_change() {
    let cluster = TestCluster::start(&["--gateways", "2"]).await;
    let options = LoadOptions {
        workload: Workload::ListAppend,
        rate: Rate::Peak,
        session_count: 20,
        key_count: Some(50),
        thread_count: NonZeroUsize::MIN,
        ..LoadOptions::default()
    };
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    let load = Load::start(&target, options).await.unwrap();
    let name = load.get_databases().remove(0).name;
    for mode in ["optimistic", "lock", "hybrid"] {
        let settings = json!({ "concurrency_control": mode });
        let response = cluster
            .patch(&format!("/v1/databases/{name}"), settings)
            .await;
        assert_eq!(response.expect_status(200)["concurrency_control"], mode);
        load.wait_for_commits(300).await.unwrap();
        let path = cluster.request_handoff(&name, json!({})).await;
        cluster.wait_for_handoff_state(&path, "completed").await;
        load.wait_for_commits(300).await.unwrap();
    }
    let result = load.stop().await.unwrap();
    assert!(result.verdict.is_valid(), "{}", result.verdict);
    assert_only_conflicts(&result);
}

#[tokio::test]
async fn transactions_that_start_with_a_write_do_not_abort() {
    let cluster = TestCluster::start(&[]).await;
    let target = Target::from_data_dir(cluster.get_data_path()).unwrap();
    for (script, mode) in [
        (Script::Insert, None),
        (Script::Order, None),
        (Script::Tpcb, None),
        (Script::Orm, None),
        (Script::Order, Some("optimistic")),
    ] {
        let options = InteractiveOptions {
            script,
            round_trip_us: 500,
            rate: Rate::Peak,
            session_count: NonZeroUsize::new(20).unwrap(),
            scale: NonZeroU32::MIN,
            zipf_exponent: 1.0,
            statements: Statements::Named,
            size: Size::Small,
            concurrency_control: mode.map(String::from),
            isolation: None,
            serializable: false,
        };
        let times = (Duration::ZERO, Duration::from_secs(1));
        let report = measure_interactive(&target, options, &[], times)
            .await
            .unwrap();
        assert!(
            report.violations.is_empty()
                && report.commits_per_second > 0.0
                && (report.abort_fraction == 0.0 || script == Script::Orm),
            "{report:?}"
        );
    }
}

#[tokio::test]
async fn idle_optimistic_transactions_block_neither_a_writer_nor_a_handoff() {
    let (cluster, database) = start_shop(&[], json!({})).await;
    let (idle, other) = (
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    );
    idle.batch_execute("BEGIN").await.unwrap();
    insert_item(&idle, "idle").await.unwrap();
    cluster.move_writer(&database.name).await;
    insert_item(&other, "other").await.unwrap();
    idle.batch_execute("COMMIT").await.unwrap();
    assert_eq!(count_items(&other).await, 2);
}

#[tokio::test]
async fn every_idle_transaction_that_has_written_times_out() {
    let (cluster, database) = start_shop(&[], json!({})).await;
    let mut clients = Vec::new();
    for _ in 0..3 {
        let client = cluster.connect(&database).await;
        let sql = "SET idle_in_transaction_session_timeout = 500; BEGIN";
        client.batch_execute(sql).await.unwrap();
        insert_item(&client, "idle").await.unwrap();
        clients.push(client);
    }
    let are_closed = async || clients.iter().all(|client| client.is_closed());
    wait_until("the idle sessions to be closed", are_closed).await;
    assert_eq!(count_items(&cluster.connect(&database).await).await, 0);
}

#[tokio::test]
async fn for_update_does_not_block_the_applications_second_connection() {
    let (cluster, database) = start_shop(&[], json!({})).await;
    let (holder, other) = (
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    );
    let sql = "CREATE TABLE jobs (id INTEGER PRIMARY KEY, state TEXT); INSERT INTO jobs (id) VALUES (1), (2)";
    holder.batch_execute(sql).await.unwrap();
    let sql = "BEGIN; SELECT * FROM jobs WHERE id = 1 FOR UPDATE";
    holder.batch_execute(sql).await.unwrap();
    // Any wait for a lock fails, however slow the host is.
    other.batch_execute("SET lock_timeout = 1").await.unwrap();
    for _ in 0..2 {
        insert_item(&other, "autocommit").await.unwrap();
        let sql = "BEGIN; INSERT INTO items (tag) VALUES ('transaction'); \
                   UPDATE jobs SET state = 'done' WHERE id = 2; COMMIT";
        other.batch_execute(sql).await.unwrap();
        let result = other.batch_execute("DELETE FROM jobs WHERE id = 1").await;
        assert_eq!(get_sqlstate(&result), Some("55P03"));
        cluster.move_writer(&database.name).await;
    }
    let sql = "DELETE FROM jobs WHERE id = 1; COMMIT";
    holder.batch_execute(sql).await.unwrap();
    assert_eq!(count_items(&holder).await, 4);
}

/// A connection for each transaction would parse the schema 400 times.
#[tokio::test]
async fn burst_after_a_stall_needs_no_memory_for_each_transactions_schema() {
    const SESSION_COUNT: usize = 400;
    const MAX_GROWTH_MIB: usize = 80;
    let arguments = ["--controllers", "1", "--compute", "small=2"];
    let (cluster, database) = start_shop(&arguments, json!({ "autoscale": false })).await;
    let client = cluster.connect(&database).await;
    let create_table =
        |index| format!("CREATE TABLE t{index} (id INTEGER PRIMARY KEY, name TEXT UNIQUE);");
    client
        .batch_execute(&String::from_iter((0..500).map(create_table)))
        .await
        .unwrap();
    let mut sessions = Vec::new();
    for _ in 0..SESSION_COUNT {
        sessions.push(cluster.connect(&database).await);
    }
    let (nodes, gateway) = (
        cluster.list_node_ids("compute"),
        &cluster.list_node_ids("gateway")[0],
    );
    let initial_sizes = Vec::from_iter(
        nodes
            .iter()
            .map(|id| read_peak_memory_mib(cluster.get_node(id).pid)),
    );
    let run_burst = async |sql: &str| {
        cluster.pause_node(gateway);
        let mut requests = pin!(join_all(sessions.iter().map(|it| it.batch_execute(sql))));
        assert!(
            timeout(Duration::from_millis(100), &mut requests)
                .await
                .is_err()
        );
        cluster.resume_node(gateway);
        requests.await.into_iter().for_each(Result::unwrap);
    };
    // All stay open, which they could not if one had taken the write lock.
    run_burst("BEGIN; INSERT INTO items (tag) VALUES ('first')").await;
    cluster.move_writer(&database.name).await;
    run_burst("INSERT INTO items (tag) VALUES ('second')").await;
    run_burst("COMMIT").await;
    assert_eq!(count_items(&client).await, 2 * SESSION_COUNT as i64);
    for (id, initial_size) in nodes.iter().zip(initial_sizes) {
        let growth_mib =
            read_peak_memory_mib(cluster.get_node(id).pid).saturating_sub(initial_size);
        assert!(growth_mib < MAX_GROWTH_MIB, "{id} grew by {growth_mib} MiB");
    }
}

#[tokio::test]
async fn lock_prediction_survives_a_wake() {
    const READ: &str = "BEGIN; SELECT tag FROM items WHERE id = 1";
    let (cluster, database) = start_shop(&[], json!({})).await;
    insert_item(&cluster.connect(&database).await, "first")
        .await
        .unwrap();
    // Only a read that predicts a write waits for the locked row.
    let is_write_predicted = async || {
        let (holder, reader) = (
            cluster.connect(&database).await,
            cluster.connect(&database).await,
        );
        holder
            .batch_execute(&format!("{READ} FOR UPDATE"))
            .await
            .unwrap();
        timeout(Duration::from_millis(200), reader.batch_execute(READ))
            .await
            .is_err()
    };
    wait_until("an unknown read to wait", is_write_predicted).await;
    // The writer sends what it has learned periodically, so a stop can come too early.
    let learn_and_wake = async || {
        let client = cluster.connect(&database).await;
        for _ in 0..50 {
            client
                .batch_execute(&format!("{READ}; COMMIT"))
                .await
                .unwrap();
            insert_item(&client, "later").await.unwrap();
        }
        drop(client);
        cluster.stop_writer(&database.name).await;
        cluster
            .wait_for_database_state(&database.name, "stopped")
            .await;
        !is_write_predicted().await
    };
    wait_until("a woken writer to know the read", learn_and_wake).await;
}

#[tokio::test]
async fn transaction_time_is_that_of_its_begin() {
    const QUERY: &str = "SELECT (statement_timestamp() - now() >= '100 ms')::int::int8";
    let (cluster, database) = crate::start_default_shop().await;
    let client = cluster.connect(&database).await;
    let prepared = client.prepare(QUERY).await.unwrap();
    for is_prepared in [true, false] {
        client.batch_execute("BEGIN").await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        client
            .batch_execute("SET TRANSACTION READ ONLY")
            .await
            .unwrap();
        let row = match is_prepared {
            true => client.query_one(&prepared, &[]).await,
            false => client.query_one(&format!("{QUERY} + 0"), &[]).await,
        };
        assert_eq!(row.unwrap().get::<_, i64>(0), 1);
        client.batch_execute("COMMIT").await.unwrap();
    }
}
