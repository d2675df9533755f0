//! P5: after a writer's loss, each client learns whether its commit is in the log.

use std::cell::Cell;

use futures::future::join_all;
use serde_json::json;
use tenure_bench::is_commit_confirmed;
use tokio_postgres::{Client, Error};

use crate::cluster::{Fault, FaultCluster};
use crate::support::{TestDatabase, get_sqlstate, query_integer, wait_until};

const NAME: &str = "shop";
const COUNT_ITEMS: &str = "SELECT count(*) FROM items";

async fn start_shop() -> (FaultCluster, TestDatabase, Client) {
    let cluster = FaultCluster::start(&[]).await;
    let database = cluster.create_database(NAME, json!({})).await;
    let client = cluster.connect(&database).await;
    let schema = "CREATE TABLE items (id bigint, data bytea)";
    client.batch_execute(schema).await.unwrap();
    (cluster, database, client)
}

/// Returns whether `error` says that its transaction committed. It must say one or the other.
pub fn has_committed(error: &Error) -> bool {
    let is_rolled_back = error.code().is_some_and(|code| code.code() == "40001");
    assert!(is_rolled_back || is_commit_confirmed(error), "{error:?}");
    !is_rolled_back
}

/// Runs `sql` until `failpoint`, and injects `fault` once the log has all of the writer's records.
async fn lose_writer_at(
    cluster: &FaultCluster,
    client: &Client,
    sql: &str,
    failpoint: &str,
    fault: Fault,
) -> Error {
    let (node, failpoint) = (
        cluster.get_writer_node(NAME).await,
        cluster.arm_failpoint(failpoint),
    );
    let get_commit_lsn = async || cluster.get_database(NAME).await["commit_lsn"].as_u64();
    let initial_lsn = get_commit_lsn().await;
    let inject_fault = async {
        failpoint.wait_until_reached().await;
        wait_until("a record is committed", async || {
            get_commit_lsn().await > initial_lsn
        })
        .await;
        cluster.inject_fault(fault, &node).await;
        drop(failpoint);
    };
    let (result, ()) = tokio::join!(client.batch_execute(sql), inject_fault);
    cluster.heal_fault(fault, &node).await;
    result.unwrap_err()
}

#[tokio::test]
async fn logged_commit_is_confirmed_after_a_kill_and_a_pause() {
    let (cluster, _, client) = start_shop().await;
    let mut row_count = 0;
    for fault in [Fault::Kill, Fault::Pause] {
        for (sql, added_count) in [
            ("INSERT INTO items VALUES (1)", 1),
            ("BEGIN; INSERT INTO items VALUES (2); COMMIT", 1),
            ("NOTIFY jobs", 0),
        ] {
            let error = lose_writer_at(&cluster, &client, sql, "before-reply", fault).await;
            assert!(has_committed(&error), "{sql}");
            row_count += added_count;
            assert_eq!(
                query_integer(&client, COUNT_ITEMS).await.unwrap(),
                row_count
            );
        }
    }
}

#[tokio::test]
async fn request_in_the_socket_of_a_paused_writer_never_commits_after_its_40001() {
    let (cluster, _, client) = start_shop().await;
    let node = cluster.get_writer_node(NAME).await;
    cluster.inject_fault(Fault::Pause, &node).await;
    let result = client.batch_execute("INSERT INTO items VALUES (1)").await;
    assert_eq!(get_sqlstate(&result), Some("40001"));
    let series = "tenure_gateway_lost_requests_total{outcome=\"rolled_back\"}";
    assert_eq!(cluster.fetch_metric("gateway-1", series).await, 1.0);

    cluster.heal_fault(Fault::Pause, &node).await;
    (cluster.kill_node(&cluster.get_writer_node(NAME).await)).await;
    let count_items = async || query_integer(&client, COUNT_ITEMS).await.ok();
    wait_until("a writer serves", async || count_items().await.is_some()).await;
    assert_eq!(count_items().await, Some(0));
}

#[tokio::test]
async fn staged_records_without_their_commit_record_are_a_rollback() {
    let (cluster, _, client) = start_shop().await;
    let sql = "INSERT INTO items SELECT i, randomblob(1 << 20) FROM generate_series(1, 20) AS i";
    let error = lose_writer_at(&cluster, &client, sql, "before-commit-record", Fault::Kill).await;
    assert!(!has_committed(&error));
    assert_eq!(query_integer(&client, COUNT_ITEMS).await.unwrap(), 0);
}

#[tokio::test]
async fn pipeline_whose_second_commit_is_not_logged_reports_one_of_two() {
    let (cluster, database, client) = start_shop().await;
    let lock_holder = cluster.connect(&database).await;
    let lock = "SELECT pg_advisory_xact_lock(1)";
    lock_holder
        .batch_execute(&format!("BEGIN; {lock}"))
        .await
        .unwrap();
    let sql = format!(
        "BEGIN; INSERT INTO items VALUES (1); COMMIT; BEGIN; {lock}; INSERT INTO items VALUES (2); COMMIT"
    );
    let observer = cluster.connect(&database).await;
    let kill_writer = async {
        let is_first_visible = async || query_integer(&observer, COUNT_ITEMS).await.unwrap() == 1;
        wait_until("the first transaction has committed", is_first_visible).await;
        (cluster.kill_node(&cluster.get_writer_node(NAME).await)).await;
    };
    let (result, ()) = tokio::join!(client.batch_execute(&sql), kill_writer);
    let error = result.unwrap_err();
    let detail = error.as_db_error().and_then(|it| it.detail());
    assert!(
        detail.is_some_and(|it| it.starts_with("Only 1 of 2 ")),
        "{error:?}"
    );
    assert_eq!(query_integer(&client, COUNT_ITEMS).await.unwrap(), 1);
}

/// Page servers upload all the time, so only the acceptors' delay keeps the records from being trimmed.
#[tokio::test]
async fn clients_that_retry_only_40001_write_each_row_exactly_once() {
    let (cluster, database, client) = start_shop().await;
    let page_servers = cluster.list_node_ids("page-server");
    cluster.kill_nodes(&page_servers).await;
    let flags = ["--upload-interval-ms", "20"].map(String::from);
    (cluster.start_nodes_with(&page_servers, |_, argv| argv.extend(flags.clone()))).await;
    let (row_count, error_count, is_finished) = (Cell::new(0), Cell::new(0), Cell::new(false));
    let run_client = async |index: usize| {
        let client = cluster.try_connect(&database, index % 2).await.unwrap();
        while !is_finished.get() {
            let id = row_count.replace(row_count.get() + 1);
            let mut sql = format!("INSERT INTO items VALUES ({id})");
            if index % 4 < 2 {
                sql = format!("BEGIN; {sql}; COMMIT");
            }
            while let Err(error) = client.batch_execute(&sql).await {
                error_count.update(|count| count + 1);
                client.batch_execute("ROLLBACK").await.unwrap();
                if has_committed(&error) {
                    break;
                }
            }
        }
    };
    let inject_faults = async {
        for fault in [Fault::Kill, Fault::Pause].repeat(3) {
            let expected_count = row_count.get() + 500;
            wait_until("clients commit", async || row_count.get() > expected_count).await;
            let (node, previous_count) = (cluster.get_writer_node(NAME).await, error_count.get());
            cluster.inject_fault(fault, &node).await;
            wait_until("a client has an error", async || {
                error_count.get() > previous_count
            })
            .await;
            cluster.heal_fault(fault, &node).await;
        }
        is_finished.set(true);
    };
    tokio::join!(join_all((0..16).map(run_client)), inject_faults);
    for sql in [COUNT_ITEMS, "SELECT count(DISTINCT id) FROM items"] {
        assert_eq!(query_integer(&client, sql).await.unwrap(), row_count.get());
    }
}

#[tokio::test]
async fn confirmed_commit_keeps_its_settings_and_shows_no_earlier_rowid() {
    let (cluster, _, client) = start_shop().await;
    let start = "INSERT INTO items VALUES (1); COMMIT; BEGIN; SET application_name = 'import'; \
                 SET LOCAL lock_timeout = 5000; INSERT INTO items VALUES (2)";
    client.batch_execute(start).await.unwrap();
    let error = lose_writer_at(&cluster, &client, "COMMIT", "before-reply", Fault::Kill).await;
    assert!(has_committed(&error));
    let sql = "SELECT current_setting('application_name') || current_setting('lock_timeout')";
    let row = client.query_one(sql, &[]).await.unwrap();
    assert_eq!(row.get::<_, &str>(0), "import0");
    let rowid = query_integer(&client, "SELECT last_insert_rowid()").await;
    assert_eq!(rowid.unwrap(), 0);
}

#[tokio::test]
async fn confirmed_call_ends_its_session_only_if_it_has_created_a_temp_table() {
    let (cluster, database, client) = start_shop().await;
    let routine = "CREATE FUNCTION add_item(is_staged bool) RETURNS void LANGUAGE plpgsql AS $$ BEGIN \
        IF is_staged THEN CREATE TEMP TABLE staging (id int); END IF; INSERT INTO items VALUES (1); END $$";
    client.batch_execute(routine).await.unwrap();
    for (sql, is_session_kept) in [
        ("SELECT add_item(true)", false),
        ("BEGIN; SELECT add_item(false); COMMIT", true),
    ] {
        let client = cluster.connect(&database).await;
        let error = lose_writer_at(&cluster, &client, sql, "before-reply", Fault::Kill).await;
        assert!(has_committed(&error), "{sql}");
        let result = query_integer(&client, COUNT_ITEMS).await;
        assert_eq!(result.is_ok(), is_session_kept, "{sql}: {result:?}");
    }
}
