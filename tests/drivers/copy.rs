//! What happens to a `COPY FROM` while it waits for its rows.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt;
use serde_json::{Value, json};
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::Type;

use crate::cancels::send_cancel;
use crate::support::{get_sqlstate, query_integer};
use crate::{start_cluster, start_shop};

/// Returns names and options of databases.
fn list_modes() -> impl Iterator<Item = (&'static str, Value)> {
    let modes =
        ["hybrid", "optimistic", "lock"].map(|mode| (mode, json!({ "concurrency_control": mode })));
    modes.into_iter().chain([(
        "read-committed",
        json!({ "default_isolation": "read_committed" }),
    )])
}

#[tokio::test]
async fn copy_fails_only_if_a_migration_changes_its_columns() {
    let cluster = start_cluster().await;
    for (mode, options) in list_modes() {
        let database = cluster.create_database(mode, options).await;
        let (loader, migrator) = (
            cluster.connect(&database).await,
            cluster.connect(&database).await,
        );
        (migrator
            .batch_execute("CREATE TABLE users (email text, name text)")
            .await)
            .unwrap();
        for (migration, expected_state) in [
            (
                "CREATE TABLE other (n int); INSERT INTO users VALUES ('email', 'name')",
                None,
            ),
            (
                "ALTER TABLE users DROP email; ALTER TABLE users ADD email text",
                Some("40001"),
            ),
        ] {
            let mut sink = pin!(loader.copy_in("COPY users FROM STDIN").await.unwrap());
            migrator.batch_execute(migration).await.unwrap();
            sink.send(Bytes::from("email\tname\n")).await.unwrap();
            assert_eq!(get_sqlstate(&sink.finish().await), expected_state, "{mode}");
        }
        let count = query_integer(&loader, "SELECT count(*) FROM users").await;
        assert_eq!(count.unwrap(), 2);
    }
}

#[tokio::test]
async fn cancel_and_statement_timeout_end_a_copy() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let copy = client.prepare("COPY items (n) FROM STDIN").await.unwrap();
    let run_copy = async |is_canceled: bool| {
        let mut sink = pin!(client.copy_in(&copy).await?);
        sink.send(Bytes::from("1\n")).await?;
        match is_canceled {
            true => send_cancel(&client, &cluster.manifest.gateways[0]).await,
            false => tokio::time::sleep(Duration::from_millis(600)).await,
        }
        sink.finish().await
    };
    assert_eq!(get_sqlstate(&run_copy(true).await), Some("57014"));
    client
        .batch_execute("SET statement_timeout = 500")
        .await
        .unwrap();
    assert_eq!(get_sqlstate(&run_copy(false).await), Some("57014"));
    client
        .batch_execute("RESET statement_timeout")
        .await
        .unwrap();
    send_cancel(&client, &cluster.manifest.gateways[0]).await;
    assert_eq!(run_copy(false).await.unwrap(), 1);
}

#[tokio::test]
async fn binary_copy_fails_only_if_a_migration_changes_a_listed_type() {
    let cluster = start_cluster().await;
    for (mode, options) in list_modes() {
        let database = cluster.create_database(mode, options).await;
        let loader = cluster.connect(&database).await;
        let migrator = cluster.connect(&database).await;
        let schema = "CREATE TABLE reading (\"Amount\" bigint, other int)";
        migrator.batch_execute(schema).await.unwrap();
        for (column, expected_state) in [("other", None), ("\"Amount\"", Some("40001"))] {
            let copy = "COPY reading (\"Amount\") FROM STDIN (FORMAT binary)";
            let sink = loader.copy_in(copy).await.unwrap();
            let mut writer = pin!(BinaryCopyInWriter::new(sink, &[Type::INT8]));
            let migration = format!("ALTER TABLE reading ALTER {column} TYPE double precision");
            migrator.batch_execute(&migration).await.unwrap();
            writer.as_mut().write(&[&1500_i64]).await.unwrap();
            assert_eq!(
                get_sqlstate(&writer.finish().await),
                expected_state,
                "{mode}"
            );
        }
        let count = query_integer(&loader, "SELECT count(*) FROM reading").await;
        assert_eq!(count.unwrap(), 1);
    }
}

#[tokio::test]
async fn copy_counts_no_row_that_a_trigger_skips() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let schema = "CREATE TABLE t (n int); CREATE TABLE log (n int);
        CREATE TRIGGER skip BEFORE INSERT ON t BEGIN
            INSERT INTO log VALUES (new.n); SELECT RAISE(IGNORE) WHERE new.n % 4 = 0;
        END;
        CREATE VIEW v AS SELECT n FROM log;
        CREATE TRIGGER redirect INSTEAD OF INSERT ON v BEGIN INSERT INTO log VALUES (new.n); END;
        CREATE VIRTUAL TABLE document USING fts5(body)";
    client.batch_execute(schema).await.unwrap();
    // The last one takes several requests.
    for (table, row_count, expected) in [
        ("v", 2, 2),
        ("document", 2, 2),
        ("t", 1, 0),
        ("t", 2, 1),
        ("t", 40_000, 30_000),
    ] {
        let sql = format!("COPY {table} FROM STDIN");
        let mut sink = pin!(client.copy_in(&sql).await.unwrap());
        let rows: String = (0..row_count).map(|n| format!("{n}\n")).collect();
        sink.send(Bytes::from(rows)).await.unwrap();
        assert_eq!(sink.finish().await.unwrap(), expected);
    }
}
