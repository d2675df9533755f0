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

#[tokio::test]
async fn an_import_stamps_only_a_file_that_keeps_stored_forms() {
    use tenure_engine::STORED_FORMS_FIELD;
    use tenure_sql::schema::STORED_FORMS_STAMP;
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    for (name, function, number, is_stamped) in [
        ("stored", "datetime", 1.0, true),
        ("trigger", "date", 1.0, false),
        ("kept", "datetime", 1.5, false),
    ] {
        let sql = format!("CREATE TABLE t (n integer, at timestamp UNIQUE); INSERT INTO t VALUES ({number}, '2024-05-06');
            CREATE TRIGGER g AFTER INSERT ON t BEGIN UPDATE t SET at = {function}(at); END");
        let path = create_foreign_file(&cluster, name, &sql);
        // A stamp in the source must not count.
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[STORED_FORMS_FIELD].copy_from_slice(&if is_stamped {
            [0; 4]
        } else {
            STORED_FORMS_STAMP
        });
        std::fs::write(&path, bytes).unwrap();
        assert!(
            cluster
                .run_cli(&["db", "import", name, &path, "--keep-values"])
                .await
                .status
                .success()
        );
        let snapshot = cluster
            .get(&format!("/v1/databases/{name}/snapshot"))
            .await
            .expect_status(200);
        let url = format!(
            "{}/v1/databases/{name}/pages?database_id={}&lsn={}&first=1&count=1",
            cluster.manifest.admin_urls[0], snapshot["database_id"], snapshot["lsn"]
        );
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let response = http
            .get(url)
            .bearer_auth(&cluster.manifest.admin_token)
            .send()
            .await;
        let page = response.unwrap().bytes().await.unwrap();
        assert_eq!(
            page[STORED_FORMS_FIELD] == STORED_FORMS_STAMP,
            is_stamped,
            "{name}"
        );
        let client = cluster.connect(&read_credentials(&cluster, name)).await;
        assert_eq!(query_rows(&client, SEARCH).await, "1", "{name}");
    }
}

#[tokio::test]
async fn a_moved_snapshot_finds_a_deleted_row() {
    let cluster = TestCluster::start(&["--compute", "small=2"]).await;
    let [writer, reader] = create_database(&cluster).await;
    assert_eq!(query_rows(&reader, &format!("BEGIN; {SEARCH}")).await, "1");
    query_rows(&writer, "DELETE FROM t WHERE id = 1").await;
    assert_eq!(query_rows(&writer, SEARCH).await, "0");
    assert!(
        cluster
            .run_cli(&["db", "move", "shop"])
            .await
            .status
            .success()
    );
    for _ in 0..2 {
        assert_eq!(query_rows(&reader, SEARCH).await, "1");
        assert_eq!(query_rows(&writer, SEARCH).await, "0");
    }
}

#[tokio::test]
async fn a_scan_after_uncommitted_ddl_leaves_no_wrong_result() {
    for ddl in ["CREATE TEMP TABLE x (n int)", "CREATE TABLE x (n int)"] {
        let cluster = TestCluster::start(&["--compute", "small=1"]).await;
        let [writer, reader] = create_database(&cluster).await;
        let sql = format!("BEGIN; {ddl}; DELETE FROM t WHERE id = 1; {SEARCH}; ROLLBACK; {SEARCH}");
        assert_eq!(query_rows(&writer, &sql).await, "0; 1", "{ddl}");
        assert_eq!(query_rows(&reader, SEARCH).await, "1", "{ddl}");
    }
}

#[tokio::test]
async fn an_import_keeps_the_value_of_a_row_that_predates_its_column() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    for (name, default) in [
        ("literal", "'2024-05-06'"),
        ("quoted", r#""2024-05-06 00:00:00""#),
        ("date_cast", "(CAST('2024-05-06' AS text))"),
        ("stored_cast", "(CAST('2024-05-06 00:00:00' AS text))"),
    ] {
        let sql = format!(
            "CREATE TABLE t (n int); INSERT INTO t VALUES (1);
            ALTER TABLE t ADD at timestamp DEFAULT {default}; CREATE INDEX i ON t (at)"
        );
        let path = create_foreign_file(&cluster, name, &sql);
        let client = import_copy(&cluster, name, Path::new(&path)).await;
        let sql =
            format!("TABLE t; INSERT INTO t (n) VALUES (2); {SEARCH}; PRAGMA integrity_check");
        let expected = "1|2024-05-06 00:00:00; 2; ok";
        assert_eq!(query_rows(&client, &sql).await, expected, "{default}");
    }
}
