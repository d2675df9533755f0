//! Each database's current load and cumulative usage.

use std::time::Instant;

use rustix::process::Signal;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::support::{TestCluster, wait_for_value, wait_until};

const ENDLESS_QUERY: &str =
    "WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x FROM c) SELECT count(*) FROM c";

/// Adds about 1 kB for each row.
fn build_insert(row_count: usize) -> String {
    format!(
        "CREATE TABLE IF NOT EXISTS t (v TEXT);
         WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < {row_count})
         INSERT INTO t SELECT '{}' FROM c",
        "v".repeat(1000)
    )
}

async fn wait_for_field(
    cluster: &TestCluster,
    name: &str,
    field: &str,
    is_expected: impl Fn(f64) -> bool,
) -> Value {
    wait_for_value(&format!("{name} has the expected {field}"), async || {
        let database = cluster.get_database(name).await;
        is_expected(database[field].as_f64()?).then_some(database)
    })
    .await
}

/// Follows `next_cursor` through pages of two.
async fn list_names(cluster: &TestCluster, query: &str) -> Vec<Value> {
    let (mut names, mut cursor) = (Vec::new(), String::new());
    loop {
        let path = format!("/v1/databases?limit=2&{query}{cursor}");
        let page = cluster.get(&path).await.expect_status(200);
        let databases = page["databases"].as_array().unwrap();
        names.extend(databases.iter().map(|database| database["name"].clone()));
        match page["next_cursor"].as_str() {
            Some(next_cursor) => cursor = format!("&cursor={next_cursor}"),
            None => return names,
        }
    }
}

#[tokio::test]
async fn unfinished_requests_count_and_sort_first_also_after_a_handoff() {
    let cluster = TestCluster::start(&["--controllers", "1"]).await;
    let settings = json!({"autoscale": false, "concurrency_control": "lock"});
    let locked = cluster.create_database("locked", settings.clone()).await;
    let holder = cluster.connect(&locked).await;
    holder.batch_execute(&build_insert(1)).await.unwrap();
    holder
        .batch_execute("SET idle_in_transaction_session_timeout = 0; BEGIN; DELETE FROM t")
        .await
        .unwrap();
    for _ in 0..2 {
        let client = cluster.connect(&locked).await;
        tokio::spawn(async move { client.batch_execute("DELETE FROM t").await });
    }
    wait_for_field(&cluster, "locked", "running_request_count", |count| {
        count == 2.0
    })
    .await;
    holder.batch_execute("ROLLBACK").await.unwrap();
    wait_for_field(&cluster, "locked", "running_request_count", |count| {
        count == 0.0
    })
    .await;
    wait_until("short requests show as a rate", async || {
        holder.batch_execute("SELECT * FROM t").await.unwrap();
        list_names(&cluster, "sort=requests_per_second").await[0] == "locked"
    })
    .await;

    let runaway = cluster.create_database("runaway", settings).await;
    let client = cluster.connect(&runaway).await;
    tokio::spawn(async move { client.batch_execute(ENDLESS_QUERY).await });
    wait_for_field(&cluster, "runaway", "cpu_time_us", |time| time > 100_000.0).await;
    for has_moved in [false, true] {
        if has_moved {
            cluster.move_writer("runaway").await;
            // The second report covers only time after the handoff.
            for _ in 0..2 {
                let previous = cluster.get_database("runaway").await["cpu_time_us"].as_f64();
                wait_for_field(&cluster, "runaway", "cpu_time_us", |time| {
                    Some(time) > previous
                })
                .await;
            }
        }
        wait_for_field(&cluster, "runaway", "running_request_count", |count| {
            count == 1.0
        })
        .await;
        for column in ["cpu", "running", "cpu-time"] {
            wait_until(&format!("runaway is first by {column}"), async || {
                let output = cluster
                    .run_cli(&["db", "list", "--sort", column, "--limit", "1"])
                    .await;
                let table = String::from_utf8(output.stdout).unwrap();
                let names = table.lines().filter_map(|line| line.split(' ').next());
                names.eq(["NAME", "runaway"])
            })
            .await;
        }
    }
}

#[tokio::test]
async fn stopped_databases_and_branches_are_sorted_by_size_and_paged() {
    let cluster = TestCluster::start(&["--controllers", "1"]).await;
    for name in ["db-empty-2", "db-empty-1", "db-deleted"] {
        cluster.create_database(name, json!({})).await;
    }
    cluster
        .delete("/v1/databases/db-deleted")
        .await
        .expect_status(204);
    // These make the scan take more than one batch.
    for index in 0..520 {
        cluster
            .create_database(&format!("filler-{index}"), json!({}))
            .await;
    }
    for (name, row_count) in [("db-100", 100), ("db-900", 900)] {
        let database = cluster.create_database(name, json!({})).await;
        let client = cluster.connect(&database).await;
        client
            .batch_execute(&build_insert(row_count))
            .await
            .unwrap();
        drop(client);
        cluster.stop_writer(name).await;
    }
    cluster
        .create_database("db-branch", json!({"ancestor": {"name": "db-900"}}))
        .await;
    for name in ["db-100", "db-900", "db-branch"] {
        let snapshot = cluster.get(&format!("/v1/databases/{name}/snapshot")).await;
        let expected = snapshot.expect_status(200)["page_count"].as_f64().unwrap() * 4096.0;
        wait_for_field(&cluster, name, "data_size_bytes", |size| size == expected).await;
    }

    let names = list_names(&cluster, "sort=data_size_bytes&search=DB-").await;
    assert_eq!(
        names,
        ["db-900", "db-branch", "db-100", "db-empty-1", "db-empty-2"]
    );
    let names = list_names(&cluster, "sort=data_size_bytes&search=db-&state=running").await;
    assert!(names.is_empty(), "{names:?}");
    for query in ["sort=size", "sort=cpu_percent&cursor=db-100"] {
        cluster
            .get(&format!("/v1/databases?{query}"))
            .await
            .expect_status(400);
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
struct Counters {
    awake_time_ms: u64,
    cpu_time_us: u64,
    storage_byte_hours: u64,
}

impl Counters {
    /// Polls the counters of `shop` until the one that `get_counter` returns has grown. None may decrease.
    async fn wait_for_increase(&mut self, cluster: &TestCluster, get_counter: fn(&Self) -> u64) {
        let initial = get_counter(self);
        wait_until("the counter increases", async move || {
            let current: Self = serde_json::from_value(cluster.get_database("shop").await).unwrap();
            assert!(
                current.awake_time_ms >= self.awake_time_ms
                    && current.cpu_time_us >= self.cpu_time_us
                    && current.storage_byte_hours >= self.storage_byte_hours,
                "{self:?} became {current:?}"
            );
            *self = current;
            get_counter(self) > initial
        })
        .await;
    }
}

#[tokio::test]
async fn counters_survive_a_handoff_a_failover_a_stop_a_leader_change_and_a_restart() {
    let mut cluster = TestCluster::start(&["--no-restart"]).await;
    let started_at = Instant::now();
    let database = cluster
        .create_database("shop", json!({"autoscale": false}))
        .await;
    let insert_rows = async |cluster: &TestCluster| {
        let client = cluster.connect(&database).await;
        client.batch_execute(&build_insert(1000)).await.unwrap();
    };
    let mut counters = Counters::default();
    insert_rows(&cluster).await;
    cluster.move_writer("shop").await;
    counters
        .wait_for_increase(&cluster, |it| it.cpu_time_us)
        .await;

    let node = cluster.get_writer_node("shop").await;
    cluster.kill_node(&node).await;
    cluster.wait_for_node_state(&node, "down").await;
    counters
        .wait_for_increase(&cluster, |it| it.awake_time_ms)
        .await;

    // The last report outlives both its writer and the leader.
    insert_rows(&cluster).await;
    cluster.stop_writer("shop").await;
    let max_time = started_at.elapsed();
    let nodes = cluster.get("/v1/nodes").await.expect_status(200);
    let mut nodes = nodes["nodes"].as_array().unwrap().iter();
    let leader = nodes.find(|node| node["is_leader"] == true).unwrap();
    cluster.kill_node(leader["id"].as_str().unwrap()).await;
    wait_for_field(&cluster, "shop", "data_size_bytes", |size| size > 2e6).await;
    counters
        .wait_for_increase(&cluster, |it| it.cpu_time_us)
        .await;
    let stopped = counters;
    assert!(u128::from(stopped.awake_time_ms) <= max_time.as_millis());

    cluster.stop(Signal::TERM).await;
    cluster.start_again().await;
    for _ in 0..2 {
        counters
            .wait_for_increase(&cluster, |it| it.storage_byte_hours)
            .await;
    }
    assert_eq!(counters.awake_time_ms, stopped.awake_time_ms);
    assert_eq!(counters.cpu_time_us, stopped.cpu_time_us);
    insert_rows(&cluster).await;
    counters
        .wait_for_increase(&cluster, |it| it.cpu_time_us)
        .await;
}
