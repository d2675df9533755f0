//! How a transaction, its session, its database and the cluster choose an isolation level.

use serde_json::json;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::start_default_shop;
use crate::support::get_sqlstate;

/// The gateway answers the first statement, and the engine the second.
const LEVEL_QUERY: &str =
    "SHOW transaction_isolation; SELECT current_setting('transaction_isolation')";

/// Returns the values of `script`, in which each `?` stands for [`LEVEL_QUERY`].
async fn query_levels(client: &Client, script: &str) -> Vec<String> {
    let messages = client.simple_query(&script.replace('?', LEVEL_QUERY)).await;
    let values =
        Vec::from_iter(
            messages
                .expect(script)
                .into_iter()
                .filter_map(|message| match message {
                    SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
                    _ => None,
                }),
        );
    let check_pair = |pair: &[String]| {
        assert_eq!(pair[0], pair[1], "{script}");
        pair[0].clone()
    };
    values.chunks(2).map(check_pair).collect()
}

#[tokio::test]
async fn transaction_gets_the_level_that_it_or_its_session_names() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    let engine_query = "SELECT current_setting('transaction_isolation') FROM (VALUES (1), (2)) t";
    let pipeline = format!(
        "BEGIN; {engine_query}; COMMIT; BEGIN ISOLATION LEVEL READ COMMITTED; {engine_query}; COMMIT; {engine_query}"
    );
    #[rustfmt::skip]
    let cases = [
        ("?", "serializable"),
        ("BEGIN ISOLATION LEVEL READ COMMITTED; ?; ?", "read committed, read committed"),
        ("SET TRANSACTION ISOLATION LEVEL READ COMMITTED; COMMIT AND CHAIN; ?", "read committed"),
        ("ROLLBACK AND CHAIN; ?; ROLLBACK; ?", "read committed, serializable"),
        (&pipeline, "serializable, read committed, serializable"),
        ("BEGIN; SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED; ?; END", "read uncommitted"),
        ("BEGIN; SET transaction_isolation = 'Repeatable Read'; ?; END", "repeatable read"),
        ("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; ?", "repeatable read"),
        ("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", ""),
        ("BEGIN; SET default_transaction_isolation = 'read committed'; ?; ROLLBACK", "serializable"),
        ("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ; ?", "serializable"),
        ("?", "repeatable read"),
        ("BEGIN ISOLATION LEVEL SERIALIZABLE; ?", "serializable"),
        ("SHOW default_transaction_isolation; SELECT current_setting('default_transaction_isolation', true)", "repeatable read"),
        ("COMMIT; RESET default_transaction_isolation", ""),
        ("?", "serializable"),
    ];
    for (script, expected) in cases {
        assert_eq!(
            query_levels(&client, script).await.join(", "),
            expected,
            "{script}"
        );
    }
    for (script, state) in [
        (
            "BEGIN; SELECT 1; SET TRANSACTION ISOLATION LEVEL READ COMMITTED",
            "25001",
        ),
        ("SELECT 1; BEGIN ISOLATION LEVEL READ COMMITTED", "25001"),
        (
            "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1 / 0; COMMIT",
            "22012",
        ),
        ("SET default_transaction_isolation = snapshot", "22023"),
        ("BEGIN ISOLATION LEVEL SNAPSHOT", "42601"),
    ] {
        assert_eq!(
            get_sqlstate(&client.batch_execute(script).await),
            Some(state),
            "{script}"
        );
        assert_eq!(query_levels(&client, "ROLLBACK; ?").await, ["serializable"]);
    }

    let mut config = cluster.get_connection_config(&database, 0);
    config.options(r"-c default_transaction_isolation=read\ committed");
    let (client, connection) = config.connect(NoTls).await.unwrap();
    tokio::spawn(connection);
    client
        .batch_execute("SET default_transaction_isolation = serializable")
        .await
        .unwrap();
    client.batch_execute("DISCARD ALL").await.unwrap();
    assert_eq!(query_levels(&client, "?").await, ["read committed"]);
}

#[tokio::test]
async fn default_isolation_applies_to_the_next_transaction_of_an_open_session() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    let run_cli = async |line: &str| {
        let output = cluster.run_cli(&Vec::from_iter(line.split(' '))).await;
        assert!(output.status.success(), "{output:?}");
        cluster.get_database("shop").await["default_isolation"].clone()
    };
    assert_eq!(query_levels(&client, "BEGIN; ?").await, ["serializable"]);
    let level = run_cli("db update shop --default-isolation read-committed").await;
    assert_eq!(level, "read_committed");
    assert_eq!(query_levels(&client, "?; COMMIT").await, ["serializable"]);
    assert_eq!(query_levels(&client, "?").await, ["read committed"]);

    let level = run_cli("cluster update --default-isolation repeatable-read").await;
    assert_eq!(level, "read_committed");
    let status = cluster.get("/v1/cluster").await.expect_status(200);
    assert_eq!(status["default_isolation"], "repeatable_read");
    assert_eq!(status["default_session_state"], "pin");
    for (name, options, expected) in [
        ("plain", json!({}), "repeatable read"),
        (
            "own",
            json!({"default_isolation": "serializable"}),
            "serializable",
        ),
        (
            "branch",
            json!({"ancestor": {"name": "shop"}}),
            "read committed",
        ),
    ] {
        let client = cluster
            .connect(&cluster.create_database(name, options).await)
            .await;
        assert_eq!(query_levels(&client, "?").await, [expected]);
    }

    let level = run_cli("db update shop --default-isolation default").await;
    assert_eq!(level, "repeatable_read");
    cluster.move_writer("shop").await;
    assert_eq!(query_levels(&client, "?").await, ["repeatable read"]);
    for (path, body) in [
        (
            "/v1/databases/shop",
            json!({"default_isolation": "snapshot"}),
        ),
        ("/v1/cluster", json!({"default_isolation": "default"})),
        ("/v1/cluster", json!({})),
    ] {
        cluster.patch(path, body).await.expect_status(400);
    }
}
