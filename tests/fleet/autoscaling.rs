use futures::FutureExt;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio_postgres::Client;

use crate::support::{TestCluster, TestDatabase, query_integer, wait_for_value, wait_until};
use crate::{fetch_counter, get_node_status, restart_with_flags, wait_for_node_count};

const CPU_BOUND_QUERY: &str = "WITH RECURSIVE numbers(n) AS \
    (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 300000) SELECT count(*) FROM numbers";

async fn get_handoff(cluster: &TestCluster) -> Value {
    cluster.get_database("shop").await["handoff"].clone()
}

async fn wait_for_size(cluster: &TestCluster, size: &str) {
    let has_size = async || cluster.get_database("shop").await["size"] == size;
    wait_until(&format!("the size is {size}"), has_size).await;
}

/// Repeats `sql`, and checks each answer, until `condition` completes.
async fn query_until<T>(
    client: &Client,
    sql: &str,
    expected: i64,
    condition: impl Future<Output = T>,
) -> T {
    let mut condition = std::pin::pin!(futures::future::maybe_done(condition));
    loop {
        let mut query = std::pin::pin!(query_integer(client, sql));
        tokio::select! {
            answer = &mut query => assert_eq!(answer.unwrap(), expected),
            () = &mut condition => {
                assert_eq!(query.await.unwrap(), expected);
                return condition.take_output().unwrap();
            }
        }
    }
}

/// Returns the path of a new autoscaler's handoff, which `client` postpones.
async fn trigger_postponed_handoff(cluster: &TestCluster, client: &Client) -> String {
    let postponed = wait_for_value("a handoff is postponed", async || {
        Some(get_handoff(cluster).await).filter(|handoff| handoff["state"] == "postponed")
    });
    let handoff = query_until(client, CPU_BOUND_QUERY, 300_000, postponed).await;
    format!(
        "/v1/databases/shop/handoffs/{}",
        handoff["id"].to_string().trim_matches('"')
    )
}

#[tokio::test]
async fn cpu_pressure_moves_up_and_quiet_moves_down() {
    let arguments = [
        "--no-restart",
        "--controllers",
        "1",
        "--compute",
        "small=1,medium=1",
    ];
    let cluster = TestCluster::start(&arguments).await;
    restart_with_flags(
        &cluster,
        "controller-1",
        &["--scale-down-after-seconds", "2"],
    )
    .await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;

    query_until(
        &client,
        CPU_BOUND_QUERY,
        300_000,
        wait_for_size(&cluster, "medium"),
    )
    .await;
    assert_eq!(cluster.get_writer_node("shop").await, "compute-medium-1");
    wait_for_size(&cluster, "small").await;
    assert_eq!(cluster.get_writer_node("shop").await, "compute-small-1");
    assert_eq!(query_integer(&client, "SELECT 1").await.unwrap(), 1);
}

#[tokio::test]
async fn cache_pressure_moves_up() {
    let cluster = TestCluster::start(&["--compute", "small=1,medium=1"]).await;
    let database = cluster
        .create_database("shop", json!({"autoscale": false}))
        .await;
    let client = cluster.connect(&database).await;
    let script = "CREATE TABLE files (id INTEGER PRIMARY KEY, body BLOB); \
        WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 12000) \
        INSERT INTO files SELECT n, zeroblob(3500) FROM numbers";
    client.batch_execute(script).await.unwrap();
    cluster
        .patch("/v1/databases/shop", json!({"autoscale": true}))
        .await
        .expect_status(200);

    let scan = "SELECT sum(length(body)) FROM files";
    query_until(
        &client,
        scan,
        12_000 * 3500,
        wait_for_size(&cluster, "medium"),
    )
    .await;
}

#[tokio::test]
async fn postponed_handoff_is_withdrawn_or_replaced() {
    let cluster = TestCluster::start(&["--compute", "small=3,medium=1"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("CREATE TEMP TABLE notes (body TEXT)")
        .await
        .unwrap();

    let withdrawn = trigger_postponed_handoff(&cluster, &client).await;
    cluster
        .wait_for_handoff_state(&withdrawn, "cancelled")
        .await;

    let replaced_by_drain = trigger_postponed_handoff(&cluster, &client).await;
    let drain = format!("/v1/nodes/{}/drain", cluster.get_writer_node("shop").await);
    cluster.post(&drain, json!({})).await.expect_status(202);
    let replaced = cluster.wait_for_handoff_state(&replaced_by_drain, "cancelled");
    query_until(&client, CPU_BOUND_QUERY, 300_000, replaced).await;
    cluster.delete(&drain).await.expect_status(200);
    wait_until("the autoscaler asks again", async || {
        query_integer(&client, CPU_BOUND_QUERY).await.unwrap();
        let handoff = get_handoff(&cluster).await;
        handoff["to_node"] == "compute-medium-1" && handoff["state"] == "postponed"
    })
    .await;

    let replaced_by_operator = trigger_postponed_handoff(&cluster, &client).await;
    let operators = cluster.request_handoff("shop", json!({})).await;
    cluster
        .wait_for_handoff_state(&replaced_by_operator, "cancelled")
        .await;
    cluster
        .post("/v1/databases/shop/handoffs", json!({}))
        .await
        .expect_status(409);
    client.batch_execute("DROP TABLE notes").await.unwrap();
    cluster
        .wait_for_handoff_state(&operators, "completed")
        .await;
    assert_eq!(cluster.get_database("shop").await["size"], "small");
}

#[tokio::test]
async fn added_node_takes_the_excess_of_an_overcommitted_one() {
    let cluster = TestCluster::start(&["--no-restart", "--compute", "small=2"]).await;
    cluster.kill_node("compute-small-2").await;
    cluster.wait_for_node_state("compute-small-2", "down").await;
    restart_with_flags(&cluster, "compute-small-1", &["--max-writers", "2"]).await;
    let mut clients = Vec::new();
    for index in 0..5 {
        let name = format!("shop_{index}");
        let database = cluster.create_database(&name, json!({})).await;
        let client = cluster.connect(&database).await;
        let script = format!("CREATE TABLE owner (id INTEGER); INSERT INTO owner VALUES ({index})");
        client.batch_execute(&script).await.unwrap();
        clients.push(client);
    }

    cluster.start_node_with("compute-small-2", |argv| {
        let index = argv.iter().position(|it| it == "compute-small-2").unwrap();
        argv[index] = "added".to_owned();
    });
    wait_for_node_count(&cluster, "compute-small-1", "database_count", 2).await;
    wait_for_node_count(&cluster, "added", "database_count", 3).await;
    for (index, client) in (0..).zip(&clients) {
        let owner = query_integer(client, "SELECT id FROM owner").await;
        assert_eq!(owner.unwrap(), index);
    }
}

/// Two databases that share one of the two threads of a cluster's only compute node, which has no workers.
struct SharedThread {
    cluster: TestCluster,
    databases: [TestDatabase; 2],
    clients: [Client; 2],
    thread: Value,
}

impl SharedThread {
    async fn start(settings: [Value; 2]) -> Self {
        let environment = [("TENURE_COMPUTE_THREADS", "2"), ("TENURE_WORKERS", "0")];
        let arguments = ["--no-restart", "--compute", "small=1"];
        let cluster = TestCluster::start_with_environment(&arguments, &environment).await;
        let mut tenants = Vec::new();
        for name in ["shop", "blog", "wiki"] {
            let database = cluster.create_database(name, json!({})).await;
            let client = cluster.connect(&database).await;
            tenants.push((
                cluster.get_database(name).await["thread"].clone(),
                database,
                client,
            ));
        }
        // Of three, the median is on a shared thread.
        tenants.sort_by_key(|(thread, ..)| thread.as_u64());
        let thread = tenants[1].0.clone();
        tenants.retain(|tenant| tenant.0 == thread);
        let [first, second] = [(); 2].map(|()| tenants.remove(0));
        for (database, settings) in [&first.1, &second.1].into_iter().zip(settings) {
            let path = format!("/v1/databases/{}", database.name);
            cluster.patch(&path, settings).await.expect_status(200);
        }
        Self {
            cluster,
            databases: [first.1, second.1],
            clients: [first.2, second.2],
            thread,
        }
    }

    async fn get_database(&self, index: usize) -> Value {
        self.cluster.get_database(&self.databases[index].name).await
    }

    async fn has_only_second_moved(&self) -> bool {
        self.get_database(0).await["thread"] == self.thread
            && self.get_database(1).await["thread"] != self.thread
    }
}

async fn query_all_until(clients: &[Client], condition: impl Future<Output = ()>) {
    let condition = condition.shared();
    let loads =
        (clients.iter()).map(|it| query_until(it, CPU_BOUND_QUERY, 300_000, condition.clone()));
    join_all(loads).await;
}

fn list_rebalancing_settings() -> [Value; 2] {
    [
        json!({"autoscale": false}),
        json!({"autoscale": false, "rebalance": true}),
    ]
}

#[tokio::test]
async fn rebalanced_writer_leaves_an_overloaded_thread_for_another_of_its_node() {
    let fixture = SharedThread::start(list_rebalancing_settings()).await;
    let spread = wait_until("the second has moved", async || {
        fixture.has_only_second_moved().await
    });
    query_all_until(&fixture.clients, spread).await;
    let database = fixture.get_database(1).await;
    assert_eq!(database["rebalance"], true);
    assert_eq!(database["handoff"]["reason"], "overloaded_thread");
    assert_eq!(fixture.get_database(0).await["handoff"], Value::Null);
}

#[tokio::test]
async fn restart_during_a_move_between_one_nodes_threads_loses_no_commit() {
    for step in [
        "before-warm-up",
        "after-handoff-term",
        "after-final-lsn",
        "before-serving-report",
    ] {
        let fixture = SharedThread::start(list_rebalancing_settings()).await;
        let (cluster, database) = (&fixture.cluster, &fixture.databases[1]);
        let writer = cluster.connect(database).await;
        writer
            .batch_execute("CREATE TABLE item (n int)")
            .await
            .unwrap();
        let (failpoint, mut commit_count) = (cluster.arm_failpoint(step), 0);
        let insert_rows = async {
            loop {
                writer
                    .batch_execute("INSERT INTO item VALUES (1)")
                    .await
                    .unwrap();
                commit_count += 1;
            }
        };
        tokio::select! {
            () = failpoint.wait_until_reached() => {}
            () = query_all_until(&fixture.clients, std::future::pending()) => {}
            _ = insert_rows => {}
        }
        cluster.kill_node("compute-small-1").await;
        drop(failpoint);
        cluster.start_node("compute-small-1");
        let row_count = wait_for_value("the database answers", async || {
            let client = cluster.try_connect(database, 0).await.ok()?;
            query_integer(&client, "SELECT count(*) FROM item")
                .await
                .ok()
        });
        // One insert was in flight.
        assert!(
            (commit_count..=commit_count + 1).contains(&row_count.await),
            "{step}"
        );
        wait_until("the handoff has ended", async || {
            !fixture.get_database(1).await["handoff"]["ended_at_us"].is_null()
        })
        .await;
    }
}

#[tokio::test]
async fn pinned_writer_gets_its_neighbours_thread_time_and_a_notice() {
    let fixture = SharedThread::start([json!({}), json!({})]).await;
    let _statement = fixture.clients[0].prepare("SELECT 1").await.unwrap();
    let names_remedy = |view: Value| view["notices"].to_string().contains("migrate");
    let is_relieved = async || {
        fixture.has_only_second_moved().await
            && names_remedy(fixture.get_database(0).await)
            && names_remedy(get_node_status(&fixture.cluster, "compute-small-1").await)
    };
    let relief = wait_until(
        "the second has left, and the first has a notice",
        is_relieved,
    );
    query_all_until(&fixture.clients, relief).await;
    assert_eq!(fixture.get_database(1).await["notices"], json!([]));
}

#[tokio::test]
async fn burst_of_queries_goes_straight_to_the_largest_size() {
    let cluster = TestCluster::start(&["--compute", "small=1,medium=1,large=1"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let clients = join_all((0..8).map(|_| cluster.connect(&database))).await;
    query_all_until(&clients, wait_for_size(&cluster, "large")).await;
    let handoffs = cluster
        .get("/v1/databases/shop/handoffs")
        .await
        .expect_status(200);
    let first_handoff = handoffs["handoffs"].as_array().unwrap().last().unwrap();
    assert_eq!(
        (&first_handoff["size"], &first_handoff["reason"]),
        (&json!("large"), &json!("burst"))
    );
}

#[tokio::test]
async fn pinned_writer_borrows_memory_until_autoscaling_is_turned_off() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let client = cluster
        .connect(&cluster.create_database("shop", json!({})).await)
        .await;
    let script = "CREATE TABLE files (id INTEGER PRIMARY KEY, body BLOB); \
        INSERT INTO files SELECT n, zeroblob(3500) FROM generate_series(1, 12000) n";
    client.batch_execute(script).await.unwrap();
    let _statement = client.prepare("SELECT 1").await.unwrap();
    let count_fetches = || {
        fetch_counter(
            &cluster,
            "compute-small-1",
            "tenure_compute_page_fetch_seconds_count",
        )
    };
    let scan_misses_cache = async || {
        let initial_count = count_fetches().await;
        let sum = query_integer(&client, "SELECT sum(length(body)) FROM files").await;
        assert_eq!(sum.unwrap(), 12_000 * 3500);
        count_fetches().await > initial_count
    };
    wait_until("a scan fits the cache", async || !scan_misses_cache().await).await;
    let response = cluster.patch("/v1/databases/shop", json!({"autoscale": false}));
    response.await.expect_status(200);
    wait_until("the cache has shrunk", scan_misses_cache).await;
}
