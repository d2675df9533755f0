//! `POST /sql` through handoffs, replacements and faults, and over TLS.

use std::cell::{Cell, RefCell};

use futures::future::join_all;
use reqwest::Client;
use serde_json::{Value, json};

use crate::support::{TestCertificate, TestCluster, TestDatabase, query_integer, wait_until};
use crate::{start_cluster, start_shop};

async fn post_sql(client: &Client, url: &str, database: &TestDatabase, body: Value) -> Value {
    let request = client.post(format!("{url}/sql")).json(&body);
    let response = request
        .header("Neon-Connection-String", &database.uri)
        .send();
    response.await.unwrap().json().await.unwrap()
}

#[tokio::test]
async fn serverless_driver_passes_its_suite() {
    let cluster = start_cluster().await;
    cluster
        .run_node_suite("tests/drivers/node/serverless.test.js")
        .await;
}

#[tokio::test]
async fn batches_commit_once_through_handoffs_replacements_and_lost_nodes() {
    let cluster = TestCluster::start(&["--no-restart"]).await;
    let database = cluster
        .create_database("shop", json!({"autoscale": false}))
        .await;
    let (client, url) = (
        Client::builder().no_proxy().build().unwrap(),
        &cluster.manifest.http_urls[0],
    );
    post_sql(
        &client,
        url,
        &database,
        json!({"query": "CREATE TABLE items (n bigint)"}),
    )
    .await;
    let (is_finished, has_fault, next_number) = (Cell::new(false), Cell::new(false), Cell::new(0));
    let (committed, failed) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
    let run_client = async |_| {
        while !is_finished.get() {
            let number: i64 = next_number.replace(next_number.get() + 1);
            let insert = json!({"query": "INSERT INTO items VALUES ($1)", "params": [number]});
            let response = post_sql(
                &client,
                url,
                &database,
                json!({"queries": [insert, insert]}),
            )
            .await;
            match response["code"].as_str() {
                None => committed.borrow_mut().push(number),
                Some("08007") if has_fault.get() => {
                    let detail = response["detail"].as_str().unwrap_or_default();
                    assert!(detail.starts_with("Committed at LSN "), "{response}");
                    committed.borrow_mut().push(number);
                }
                Some("57P03" | "40001") if has_fault.get() => failed.borrow_mut().push(number),
                Some(_) => panic!("{response}"),
            }
        }
    };
    let wait_for_commits = async || {
        let expected_count = committed.borrow().len() + 20;
        wait_until("batches commit", async || {
            committed.borrow().len() >= expected_count
        })
        .await;
    };
    let operate_cluster = async {
        for _ in 0..3 {
            wait_for_commits().await;
            cluster.move_writer("shop").await;
            let output = cluster.run_cli(&["node", "replace", "gateway-1"]).await;
            assert!(output.status.success(), "{output:?}");
        }
        has_fault.set(true);
        for id in cluster.list_node_ids("controller") {
            cluster.restart_node(&id).await;
            wait_for_commits().await;
            cluster.wait_for_node_state(&id, "up").await;
        }
        cluster
            .kill_node(&cluster.get_writer_node("shop").await)
            .await;
        wait_for_commits().await;
        is_finished.set(true);
    };
    tokio::join!(join_all((0..4).map(&run_client)), operate_cluster);

    let session = cluster.connect(&database).await;
    let partial_batches =
        "SELECT count(*) FROM (SELECT n FROM items GROUP BY n HAVING count(*) <> 2) t";
    assert_eq!(query_integer(&session, partial_batches).await.unwrap(), 0);
    for (numbers, rows_per_batch) in [(committed.take(), 2), (failed.take(), 0)] {
        let rows = session
            .query("SELECT n FROM items WHERE n = ANY($1)", &[&numbers])
            .await;
        assert_eq!(rows.unwrap().len(), rows_per_batch * numbers.len());
    }
}

#[tokio::test]
async fn failed_statement_keeps_no_row_in_spite_of_or_fail() {
    let (cluster, database) = start_shop().await;
    let client = Client::builder().no_proxy().build().unwrap();
    let session = cluster.connect(&database).await;
    let trigger = "CREATE TRIGGER refuse BEFORE INSERT ON items WHEN new.n = 0 BEGIN SELECT raise(FAIL, 'zero'); END";
    session.batch_execute(trigger).await.unwrap();
    for (sql, expected_code) in [
        ("INSERT OR FAIL INTO items (n) VALUES (1), (1)", "23505"),
        ("INSERT INTO items (n) VALUES (2), (0)", "P0001"),
    ] {
        let (url, body) = (&cluster.manifest.http_urls[0], json!({"query": sql}));
        let response = post_sql(&client, url, &database, body).await;
        assert_eq!(response["code"], expected_code);
        let row_count = query_integer(&session, "SELECT count(*) FROM items").await;
        assert_eq!(row_count.unwrap(), 0, "{sql}");
    }
}

#[tokio::test]
async fn write_whose_writer_is_lost_gets_40001_and_is_not_replayed() {
    let (cluster, database) = start_shop().await;
    let (client, url) = (
        Client::builder().no_proxy().build().unwrap(),
        &cluster.manifest.http_urls[0],
    );
    let lock_holder = cluster.connect(&database).await;
    lock_holder
        .batch_execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
        .await
        .unwrap();
    let queries = [
        "SELECT pg_advisory_xact_lock(1)",
        "INSERT INTO items (n) VALUES (1)",
    ];
    let body = json!({"queries": queries.map(|query| json!({"query": query}))});
    let kill_writer = async {
        let is_running = async || cluster.get_database("shop").await["running_request_count"] == 1;
        wait_until("the batch waits for the lock", is_running).await;
        cluster
            .kill_node(&cluster.get_writer_node("shop").await)
            .await;
    };
    let (response, ()) = tokio::join!(post_sql(&client, url, &database, body), kill_writer);
    assert_eq!(response["code"], "40001", "{response}");
    let response = post_sql(
        &client,
        url,
        &database,
        json!({"query": "SELECT n FROM items"}),
    )
    .await;
    assert_eq!(response["rows"], json!([]), "{response}");
}

#[tokio::test]
async fn listener_beyond_loopback_serves_only_https() {
    let cluster = TestCluster::start(&["--controllers", "1", "--no-restart"]).await;
    let database = cluster.create_database("shop", json!({})).await;
    let certificate = TestCertificate::create(&cluster, "gateway");
    let url = &cluster.manifest.http_urls[0];
    let address = url.trim_start_matches("http://");
    let mut argv = cluster.get_node("gateway-1").argv;
    *argv.iter_mut().find(|it| *it == address).unwrap() = address.replace("127.0.0.1", "0.0.0.0");
    cluster.kill_node("gateway-1").await;
    let output = cluster
        .run_cli(&Vec::from_iter(argv[1..].iter().map(String::as_str)))
        .await;
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("--http-listen 0.0.0.0"),
        "{output:?}"
    );
    argv.extend(
        certificate
            .get_flags()
            .map(|(flag, value)| format!("{flag}={value}")),
    );
    cluster.start_node_with("gateway-1", |edited| *edited = argv);
    wait_until("the gateway serves", async || {
        cluster.try_connect(&database, 0).await.is_ok()
    })
    .await;

    let pem = std::fs::read_to_string(&certificate.path).unwrap();
    let root = reqwest::Certificate::from_pem(pem.trim_start_matches('\u{feff}').as_bytes());
    let client = Client::builder()
        .no_proxy()
        .tls_certs_only([root.unwrap()])
        .build()
        .unwrap();
    let (https_url, body) = (
        url.replace("http:", "https:"),
        json!({"query": "SELECT 6 * 7"}),
    );
    assert_eq!(
        post_sql(&client, url, &database, body.clone()).await["code"],
        "28000"
    );
    assert_eq!(
        post_sql(&client, &https_url, &database, body.clone()).await["rows"],
        json!([["42"]])
    );
}

#[tokio::test]
async fn failed_logins_are_throttled() {
    let (cluster, database) = start_shop().await;
    let (client, url) = (
        Client::builder().no_proxy().build().unwrap(),
        &cluster.manifest.http_urls[0],
    );
    let invalid_login = TestDatabase {
        uri: database.uri.replace('@', "x@"),
        ..database.clone()
    };
    let find_code =
        async |login| post_sql(&client, url, login, json!({"query": ""})).await["code"].clone();
    wait_until("a login is refused for its rate", async || {
        let codes = join_all((0..500).map(|_| find_code(&invalid_login))).await;
        codes.contains(&json!("53300"))
    })
    .await;
    wait_until("the valid password is accepted", async || {
        find_code(&database).await.is_null()
    })
    .await;
}
