//! Ordinary SQLite files go in and come out.

use std::fs;

use bytes::Bytes;
use rusqlite::Connection;
use serde_json::json;

use super::*;

const ROW_COUNT: i64 = 6000;

/// Writes about 6 MB, which takes two requests.
fn create_file(path: &Path, pragmas: &str) -> Connection {
    let connection = Connection::open(path).unwrap();
    let sql = format!(
        "{pragmas}; CREATE TABLE items (id INTEGER PRIMARY KEY, payload BLOB); \
         CREATE INDEX items_by_prefix ON items (substr(payload, 1, 4)); \
         WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < {ROW_COUNT}) \
         INSERT INTO items (payload) SELECT randomblob(1000) FROM numbers"
    );
    connection.execute_batch(&sql).unwrap();
    connection
}

/// Asserts that plain SQLite finds the file intact, and returns its rows.
fn read_items(path: &Path) -> Vec<(i64, Vec<u8>)> {
    let connection = Connection::open(path).unwrap();
    let result = connection.query_row("PRAGMA integrity_check", [], |row| row.get::<_, String>(0));
    assert_eq!(result.unwrap(), "ok");
    let mut statement = connection
        .prepare("SELECT * FROM items ORDER BY id")
        .unwrap();
    let rows = statement.query_map([], |row| Ok((row.get(0)?, row.get(1)?)));
    rows.unwrap().collect::<Result<_, _>>().unwrap()
}

pub async fn export_database(
    cluster: &TestCluster,
    name: &str,
    path: &Path,
    flags: &[&str],
) -> String {
    let arguments = [&["db", "export", name, path.to_str().unwrap()], flags].concat();
    let output = cluster.run_cli(&arguments).await;
    assert!(output.status.success(), "{}", get_stderr(&output));
    get_stderr(&output)
}

#[tokio::test]
async fn every_kind_of_file_is_imported_unchanged_and_exported_whole() {
    let cluster = TestCluster::start(&["--compute", "small=1", NO_GRACE_PERIOD]).await;
    for (name, pragmas, is_left_open) in [
        ("plain", "", false),
        ("small-pages", "PRAGMA page_size = 512", false),
        (
            "large-pages",
            "PRAGMA page_size = 65536; PRAGMA journal_mode = WAL",
            false,
        ),
        ("auto-vacuum", "PRAGMA auto_vacuum = FULL", false),
        ("closed-wal", "PRAGMA journal_mode = WAL", false),
        (
            "open-wal",
            "PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0",
            true,
        ),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a file?#%.db");
        let connection = is_left_open.then_some(create_file(&path, pragmas));
        let (contents, entry_count) = (fs::read(&path).unwrap(), count_entries(directory.path()));
        let database = create_with_cli(&cluster, &["import", name, path.to_str().unwrap()]).await;
        assert!(fs::read(&path).unwrap() == contents, "{name} was modified");
        assert_eq!(count_entries(directory.path()), entry_count, "{name}");
        drop(connection);

        let client = cluster.connect(&database).await;
        insert_items(&client, 10).await;
        assert_eq!(count_items(&client).await, ROW_COUNT + 10, "{name}");
        let export_path = directory.path().join("export.db");
        export_database(&cluster, name, &export_path, &[]).await;
        let items = read_items(&export_path);
        assert_eq!(items.len() as i64, ROW_COUNT + 10, "{name}");
        assert!(items.starts_with(&read_items(&path)), "{name}");
    }
}

#[tokio::test]
async fn a_bad_file_is_refused_and_leaves_nothing() {
    let cluster = TestCluster::start(&["--compute", "small=1", NO_GRACE_PERIOD]).await;
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name);
    create_file(&get_path("utf-16"), "PRAGMA encoding = 'UTF-16le'");
    create_file(&get_path("valid"), "");
    let mut contents = fs::read(get_path("valid")).unwrap();
    fs::write(get_path("truncated"), &contents[..contents.len() / 2]).unwrap();
    contents[4096 * 1200..][..4096].fill(0xff);
    fs::write(get_path("damaged"), contents).unwrap();
    fs::write(get_path("text"), "id,name\n".repeat(100)).unwrap();
    fs::write(get_path("empty"), "").unwrap();
    for (name, file, expected) in [
        ("new", "utf-16", "needs UTF-8"),
        ("new", "truncated", "is corrupt"),
        ("new", "damaged", "is corrupt"),
        ("new", "text", "not a SQLite database"),
        ("new", "empty", "not a SQLite database"),
        ("new", "missing", "No such file"),
        ("new", ".", "not a regular file"),
        ("demo", "valid", "already exists"),
    ] {
        let output = cluster
            .run_cli(&["db", "import", name, get_path(file).to_str().unwrap()])
            .await;
        assert_refusal(&output, expected);
    }
    cluster.get("/v1/databases/new").await.expect_status(404);
    wait_for_empty_store(&cluster).await;
}

/// Begins an import through the API, and returns its path.
async fn begin_import(cluster: &TestCluster) -> String {
    let import = cluster.post("/v1/imports", json!({"name": "new"})).await;
    format!("/v1/imports/{}", import.expect_status(201)["id"])
}

async fn put_pages(cluster: &TestCluster, import: &str, first: usize, pages: &[u8]) -> u16 {
    let url = format!(
        "{}{import}/pages?first={first}",
        cluster.manifest.admin_urls[0]
    );
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = http.put(url).bearer_auth(&cluster.manifest.admin_token);
    let response = request.body(Bytes::copy_from_slice(pages)).send().await;
    response.unwrap().status().as_u16()
}

#[tokio::test]
async fn pages_at_a_future_lsn_are_an_invalid_request() {
    let cluster = TestCluster::start(&["--compute", "small=1", "--no-restart"]).await;
    cluster.create_database("shop", json!({})).await;
    let id = &cluster.get_database("shop").await["id"];
    let path = format!("/v1/databases/shop/pages?database_id={id}&lsn=1000&first=1&count=1");
    cluster.get(&path).await.expect_status(400);
}

#[tokio::test]
async fn an_incomplete_import_never_becomes_a_database() {
    let cluster =
        TestCluster::start(&["--compute", "small=1", NO_GRACE_PERIOD, "--no-restart"]).await;
    let path = cluster.get_data_path().join("source.db");
    let connection = create_file(&path, "");
    for _ in 0..3 {
        connection
            .execute("INSERT INTO items (payload) SELECT payload FROM items", [])
            .unwrap();
    }
    let contents = fs::read(&path).unwrap();
    let commit = async |import: &str| {
        cluster
            .post(&format!("{import}/commit"), json!({}))
            .await
            .status
    };
    // These 36 MiB fill two parts, which are written after the request is acknowledged.
    let send_prefix = async || {
        let import = begin_import(&cluster).await;
        for (index, pages) in contents.chunks(4096 * 1024).take(9).enumerate() {
            assert_eq!(
                put_pages(&cluster, &import, index * 1024 + 1, pages).await,
                204
            );
        }
        import
    };

    for (first, pages, expected) in [
        (1, &[0; 4096][..], 400),
        (1, &contents[..100], 400),
        (2, &contents[..4096], 503),
    ] {
        let import = begin_import(&cluster).await;
        assert_eq!(put_pages(&cluster, &import, first, pages).await, expected);
        assert_eq!(commit(&import).await, 404);
    }
    // These two fail while their last part is being written.
    assert_eq!(commit(&send_prefix().await).await, 400);
    let import = send_prefix().await;
    assert_eq!(
        put_pages(&cluster, &import, 2, &contents[..4096]).await,
        400
    );
    wait_for_empty_store(&cluster).await;

    let wait_for_parts = async || {
        let has_two_parts = async || measure_directory(&get_store_path(&cluster)) > 30 << 20;
        wait_until("two parts are written", has_two_parts).await;
    };
    for are_parts_written in [false, true] {
        let import = send_prefix().await;
        if are_parts_written {
            wait_for_parts().await;
        }
        for id in cluster.list_node_ids("page-server") {
            cluster.restart_node(&id).await;
        }
        assert_eq!(commit(&import).await, 503);
        wait_for_empty_store(&cluster).await;
    }

    // The client disappears.
    send_prefix().await;
    wait_for_parts().await;
    wait_for_empty_store(&cluster).await;
    cluster.get("/v1/databases/new").await.expect_status(404);
}

#[tokio::test]
async fn an_export_is_consistent_while_writes_go_on() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    insert_items(&client, 5000).await;
    let first_lsn = get_commit_lsn(&cluster, "shop").await.to_string();
    let directory = tempfile::tempdir().unwrap();
    // Each transaction keeps the row count, and changes pages all over the file.
    let write_items = async {
        loop {
            let sql = "DELETE FROM items WHERE id = (SELECT min(id) FROM items); \
                       INSERT INTO items (payload) VALUES (randomblob(1000)); \
                       UPDATE items SET payload = randomblob(500 + (random() * 2000)::int) WHERE id % 499 = 0";
            client.batch_execute(sql).await.unwrap();
        }
    };
    let export_repeatedly = async {
        for index in 0..4 {
            let path = directory.path().join(format!("{index}.db"));
            export_database(&cluster, "shop", &path, &[]).await;
            assert_eq!(read_items(&path).len(), 5000);
        }
    };
    tokio::select! {
        () = write_items => {}
        () = export_repeatedly => {}
    }
    let path = directory.path().join("first.db");
    export_database(&cluster, "shop", &path, &["--lsn", &first_lsn]).await;
    assert_eq!(read_items(&path)[0].0, 1);
    assert!(read_items(&directory.path().join("3.db"))[0].0 > 1);

    for (name, file, expected) in [
        ("shop", "first.db", "exists"),
        ("missing", "new.db", "does not exist"),
    ] {
        let path = directory.path().join(file);
        assert_refusal(
            &cluster
                .run_cli(&["db", "export", name, path.to_str().unwrap()])
                .await,
            expected,
        );
    }
    assert_eq!(count_entries(directory.path()), 5);
}

#[tokio::test]
async fn an_export_has_no_deleted_content() {
    const SECRET: &[u8] = b"zqsecret";
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    let secret_id = i64::from_be_bytes(SECRET.try_into().unwrap());
    let sql = format!(
        "CREATE TABLE notes (n int, body text, dropped text); CREATE INDEX ON notes (body); \
         INSERT INTO notes SELECT n, replace(hex(zeroblob(n)), '00', 'zqsecret'), 'zqsecret' FROM generate_series(1, 600) n; \
         CREATE TABLE zqsecret AS SELECT * FROM notes; ANALYZE; DROP TABLE zqsecret; \
         CREATE VIRTUAL TABLE words USING fts5(body); CREATE VIRTUAL TABLE boxes USING rtree(id, low, high); \
         INSERT INTO words VALUES ('kept'), ('zqsecret'); DELETE FROM words WHERE rowid = 2; \
         INSERT INTO boxes VALUES (1, 2, 3), ({secret_id}, 4, 5); DELETE FROM boxes WHERE id > 1; \
         ALTER TABLE notes DROP dropped; DELETE FROM notes WHERE n % 300 > 0; UPDATE notes SET body = 'kept'; \
         CREATE TABLE sampled (body text UNIQUE); INSERT INTO sampled VALUES ('zqsecret'); \
         ANALYZE sampled; DELETE FROM sampled; \
         CREATE TABLE unindexed AS SELECT n FROM generate_series(1, 2) n; DELETE FROM unindexed WHERE n = 1"
    );
    client.batch_execute(&sql).await.unwrap();
    create_with_cli(&cluster, &["branch", "shop", "copy"]).await;
    let directory = tempfile::tempdir().unwrap();
    for (name, flags) in [("shop", &[][..]), ("copy", &["--exact-schema"])] {
        let path = directory.path().join(name);
        export_database(&cluster, name, &path, flags).await;
        let contents = fs::read(&path).unwrap();
        let secret_count = contents
            .windows(SECRET.len())
            .filter(|it| *it == SECRET)
            .count();
        assert_eq!(secret_count, 0, "{name}");
        let sql = "SELECT concat_ws(' ', (SELECT group_concat(rowid || body) FROM notes), (SELECT rowid FROM unindexed), \
            (SELECT rowid FROM words('kept')), (SELECT high FROM boxes), (SELECT * FROM pragma_integrity_check))";
        let connection = Connection::open(&path).unwrap();
        tenure_engine::register_dialect_functions(&connection).unwrap();
        let text: String = connection.query_row(sql, [], |row| row.get(0)).unwrap();
        assert_eq!(text, "300kept,600kept 2 1 3.0 ok");
    }
}
