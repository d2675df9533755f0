//! Parallel `pg_dump` and `pg_restore`, from Tenure under load into PostgreSQL, and back.

use std::cell::Cell;

use serde_json::json;
use tokio::process::Command;

use crate::support::{PostgresServer, PostgresVersion, TestCluster, run_client};
use crate::{connect_to, query_lines};

const TABLE_COUNT: usize = 8;

/// `statement` has `{}` for a table's name.
fn repeat_for_tables(statement: &str) -> String {
    (0..TABLE_COUNT)
        .map(|index| statement.replace("{}", &format!("t{index}")) + ";")
        .collect()
}

async fn check_round_trip(version: PostgresVersion) {
    let (cluster, server) = tokio::join!(
        TestCluster::start(&[]),
        PostgresServer::start_with(version, &[], &[])
    );
    let source = cluster.create_database("source", json!({})).await;
    let returned = cluster.create_database("returned", json!({})).await;
    let restored = server.create_database("restored").await.1;
    let writer = cluster.connect(&source).await;
    let schema = repeat_for_tables(
        "CREATE TABLE {} (id serial PRIMARY KEY, parent int REFERENCES t0, n int NOT NULL CHECK (n >= 0));
        CREATE INDEX ON {} (parent); INSERT INTO {} (parent, n) SELECT 1, 0 FROM generate_series(1, 5000)",
    );
    writer.batch_execute(&schema).await.unwrap();
    let copy_database = async |from: &str, to: &str, name: &str| {
        let path = cluster.get_data_path().join(name);
        let mut dump = Command::new(version.find_program("pg_dump"));
        run_client(
            dump.args(["--format=directory", "--jobs=4", from, "--file"])
                .arg(&path),
        )
        .await;
        let mut restore = Command::new(version.find_program("pg_restore"));
        run_client(
            restore
                .args(["--exit-on-error", "--no-owner", "--jobs=4", "--dbname", to])
                .arg(&path),
        )
        .await;
    };
    let (increment, is_done) = (
        repeat_for_tables("UPDATE {} SET n = n + 1 WHERE id = 1"),
        Cell::new(false),
    );
    let write_rows = async {
        while !is_done.get() {
            writer.batch_execute(&increment).await.unwrap();
        }
    };
    let dump_source = async {
        copy_database(&source.uri, &restored.uri, "first").await;
        is_done.set(true);
    };
    tokio::join!(write_rows, dump_source);
    copy_database(&restored.uri, &returned.uri, "second").await;

    let query = repeat_for_tables("SELECT count(*), sum(n) FROM {}");
    let totals = query_lines(&connect_to(&restored.uri).await, &query).await;
    assert!(totals[0].starts_with("5000|"), "{totals:?}");
    assert_eq!(totals, vec![totals[0].clone(); TABLE_COUNT]);
    assert_eq!(
        query_lines(&cluster.connect(&returned).await, &query).await,
        totals
    );
}

#[tokio::test]
async fn a_parallel_dump_of_version_15_has_one_snapshot() {
    check_round_trip(PostgresVersion::V15).await;
}

#[tokio::test]
async fn a_parallel_dump_of_version_18_has_one_snapshot() {
    check_round_trip(PostgresVersion::V18).await;
}
