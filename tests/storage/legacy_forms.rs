//! The scan of a legacy column must cover the rows of every transaction that shares its result.

use super::exported_schemas::import_copy;
use super::formats::read_credentials;
use super::imported_values::create_foreign_file;
use super::round_trips::{check_round_trips, query_rows};
use super::*;

const SEARCH: &str = "SELECT count(*) FROM t WHERE at = '2024-05-06'";

/// Returns two sessions of a database in which only the row with `id` 1 has a value in another form.
async fn create_database(cluster: &TestCluster) -> [Client; 2] {
    let sql = "CREATE TABLE t (id integer PRIMARY KEY, at timestamp UNIQUE, note text);
        CREATE TRIGGER g AFTER INSERT ON t BEGIN UPDATE t SET at = date(at); END";
    let path = create_foreign_file(cluster, "foreign.db", sql);
    let client = import_copy(cluster, "shop", Path::new(&path)).await;
    query_rows(
        &client,
        "INSERT INTO t VALUES (1, '2024-05-06'); DROP TRIGGER g",
    )
    .await;
    [
        client,
        cluster.connect(&read_credentials(cluster, "shop")).await,
    ]
}

#[tokio::test]
async fn a_row_is_found_after_its_deletion_is_rolled_back() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let [writer, reader] = create_database(&cluster).await;
    let sql = format!("BEGIN; DELETE FROM t WHERE id = 1; {SEARCH}");
    assert_eq!(query_rows(&writer, &sql).await, "0");
    assert_eq!(query_rows(&reader, SEARCH).await, "1");
    assert_eq!(
        query_rows(&writer, &format!("ROLLBACK; {SEARCH}")).await,
        "1"
    );
    assert_eq!(
        query_rows(&writer, &format!("CREATE VIEW v AS {SEARCH}; TABLE v")).await,
        "1"
    );
    check_round_trips(&cluster, "shop", &writer, "TABLE v").await;
}

#[tokio::test]
async fn an_older_snapshot_finds_a_deleted_row() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let [writer, reader] = create_database(&cluster).await;
    assert_eq!(
        query_rows(&reader, "BEGIN; SELECT id, note FROM t").await,
        "1|NULL"
    );
    query_rows(&writer, "DELETE FROM t WHERE id = 1").await;
    query_rows(
        &writer,
        "INSERT INTO t (note) VALUES (hex(zeroblob(50000)))",
    )
    .await;
    assert_eq!(query_rows(&writer, SEARCH).await, "0");
    assert_eq!(query_rows(&reader, SEARCH).await, "1");
}
