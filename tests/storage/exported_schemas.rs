//! An export is an ordinary SQLite file, even if its schema calls Tenure's functions.

use rusqlite::Connection;
use rusqlite::types::Value as SqliteValue;

use super::transfer::export_database;
use super::*;

const SCHEMA: &str = "
    CREATE TABLE events (
        id uuid DEFAULT gen_random_uuid(),
        created timestamptz DEFAULT now() CHECK (created::date > date '2000-01-01'),
        code varchar(3) CHECK (code::integer > 0 AND left(code, 1) <> '5'),
        price numeric(20, 2) UNIQUE CHECK (price > 2), body jsonb UNIQUE, note text,
        day date GENERATED ALWAYS AS (json_extract(body, '$.at')::date) VIRTUAL);
    CREATE UNIQUE INDEX events_by_code ON events ((code::integer));
    CREATE INDEX events_by_note ON events (lower(note)) WHERE price > 9.5;
    CREATE INDEX events_by_day ON events (day);
    CREATE TRIGGER copy_event AFTER INSERT ON events BEGIN
        INSERT INTO items (payload) VALUES (new.code::bytea);
    END;
    CREATE VIEW summary AS SELECT code::int + 1 AS next_code, day, created::date FROM events ORDER BY price;
    INSERT INTO events (code, price, body, note) VALUES
        ('7', 123456789012345678.91, '{\"at\": \"2024-05-06T23:00:00-05:00\"}', 'ÉMILE'),
        ('8', 9, '10', NULL), (NULL, NULL, '9', NULL)";

fn read_rows(connection: &Connection, sql: &str) -> Vec<Vec<SqliteValue>> {
    let mut statement = connection.prepare(sql).unwrap();
    let indexes = 0..statement.column_count();
    let read_row = |row: &rusqlite::Row<'_>| indexes.clone().map(|index| row.get(index)).collect();
    let rows = statement.query_map([], read_row).unwrap();
    rows.collect::<Result<_, _>>().unwrap()
}

pub async fn import_copy(cluster: &TestCluster, name: &str, path: &Path) -> Client {
    let copy = create_with_cli(cluster, &["import", name, path.to_str().unwrap()]).await;
    cluster.connect(&copy).await
}

/// Returns `None` if the import is refused.
pub async fn try_import_copy(cluster: &TestCluster, name: &str, path: &Path) -> Option<Client> {
    let arguments = ["db", "--json", "import", name, path.to_str().unwrap()];
    let output = cluster.run_cli(&arguments).await;
    if !output.status.success() {
        eprintln!("{}", get_stderr(&output));
        return None;
    }
    let copy = serde_json::from_slice(&output.stdout).unwrap();
    Some(cluster.connect(&copy).await)
}

#[tokio::test]
async fn plain_sqlite_checks_reads_and_writes_an_export_that_imports_as_the_same_schema() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    client.batch_execute(SCHEMA).await.unwrap();
    let get_path = |name| cluster.get_data_path().join(name);
    let stderr = export_database(&cluster, "shop", &get_path("plain.db"), &[]).await;
    assert!(stderr.contains("Rewrote view \"summary\""), "{stderr}");
    assert!(
        !stderr.contains("warning") && !stderr.contains("\"items\""),
        "{stderr}"
    );
    export_database(&cluster, "shop", &get_path("exact.db"), &["--exact-schema"]).await;

    let [plain, exact] =
        ["plain.db", "exact.db"].map(|name| Connection::open(get_path(name)).unwrap());
    assert!(exact.execute_batch("SELECT * FROM summary").is_err());
    tenure_engine::register_dialect_functions(&exact).unwrap();
    for sql in ["SELECT * FROM summary", "SELECT * FROM events"] {
        assert_eq!(read_rows(&plain, sql), read_rows(&exact, sql));
    }
    let attached = Connection::open_in_memory().unwrap();
    attached
        .execute("ATTACH ?1 AS other", [get_path("plain.db").to_str()])
        .unwrap();
    assert_eq!(read_rows(&attached, "SELECT * FROM other.summary").len(), 3);
    let insert_event = |values| {
        plain.execute(
            &format!("INSERT INTO events (code, price) VALUES ({values})"),
            [],
        )
    };
    for values in ["0, 3", "'07', 3", "55, 3", "1234, 3", "9, 1.5"] {
        assert!(insert_event(values).is_err(), "{values}");
    }
    insert_event("9, 10.5").unwrap();
    let result = read_rows(&plain, "PRAGMA integrity_check");
    assert_eq!(result, [[SqliteValue::Text("ok".into())]]);

    let copy = import_copy(&cluster, "copy", &get_path("plain.db")).await;
    assert_eq!(count_items(&copy).await, 4);
    let sql = "SELECT string_agg(sql, '; ' ORDER BY name) FROM sqlite_schema";
    assert_eq!(query_text(&copy, sql).await, query_text(&client, sql).await);
    let sql = "SELECT price || ' ' || substr(id::text, 15, 1) FROM events WHERE price = 10.500 AND created <= now()";
    assert_eq!(query_text(&copy, sql).await, "10.50 4");

    // A table that was changed in SQLite keeps the types of its columns.
    let sql = "ALTER TABLE events ADD extra; ALTER TABLE events RENAME price TO cost";
    plain.execute_batch(sql).unwrap();
    let copy = import_copy(&cluster, "altered", &get_path("plain.db")).await;
    assert_eq!(count_items(&copy).await, 4);
    let sql = "SELECT min(cost) || ' ' || max(cost) FROM events WHERE extra IS NULL";
    assert_eq!(query_text(&copy, sql).await, "9.00 123456789012345678.91");
}

#[tokio::test]
async fn a_released_schema_is_exported_and_imported_unchanged() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let [source_path, export_path] =
        ["source.db", "export.db"].map(|name| cluster.get_data_path().join(name));
    let source = Connection::open(&source_path).unwrap();
    tenure_engine::register_dialect_functions(&source).unwrap();
    let sql = "CREATE TABLE t (s text CHECK (left(s, 1) = '2'), day date AS (tenure_cast(s, 'date'))); \
               INSERT INTO t VALUES ('2024-05-06T23:00:00-05:00')";
    source.execute_batch(sql).unwrap();
    let client = import_copy(&cluster, "first", &source_path).await;
    export_database(&cluster, "first", &export_path, &[]).await;
    let plain = Connection::open(&export_path).unwrap();
    for sql in ["SELECT * FROM t", "PRAGMA integrity_check"] {
        assert_eq!(read_rows(&plain, sql), read_rows(&source, sql));
    }
    let copy = import_copy(&cluster, "second", &export_path).await;
    assert!(sql.starts_with(&query_text(&copy, "SELECT sql FROM sqlite_schema").await));

    client
        .batch_execute("INSERT INTO t VALUES ('2024-5-6')")
        .await
        .unwrap();
    let path = cluster.get_data_path().join("kept.db");
    let stderr = export_database(&cluster, "first", &path, &[]).await;
    assert!(
        stderr.contains("a generated column of table \"t\" would have other values"),
        "{stderr}"
    );
    let sql = "SELECT group_concat(day) FROM t";
    let copy = import_copy(&cluster, "third", &path).await;
    assert_eq!(query_text(&copy, sql).await, query_text(&client, sql).await);
}

#[tokio::test]
async fn a_schema_that_plain_sqlite_cannot_keep_is_reported_and_exported_exactly() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    let sql = "CREATE TABLE codes (code TEXT CHECK (code ~ '^[0-9]+$')); \
               CREATE INDEX codes_by_number ON codes ((code::integer))";
    client.batch_execute(sql).await.unwrap();
    let path = cluster.get_data_path().join("first.db");
    let stderr = export_database(&cluster, "shop", &path, &[]).await;
    assert!(stderr.contains("table \"codes\" uses regexp,"), "{stderr}");

    // SQLite's times have only milliseconds.
    let sql = "CREATE TABLE times (time TEXT CHECK (time::timestamp::text = time)); \
               INSERT INTO times VALUES ('2024-05-06 07:08:09.000001')";
    client.batch_execute(sql).await.unwrap();
    let path = cluster.get_data_path().join("second.db");
    let stderr = export_database(&cluster, "shop", &path, &[]).await;
    assert!(
        stderr.contains("warning: table \"times\" keeps Tenure's functions"),
        "{stderr}"
    );
    let copy = import_copy(&cluster, "second", &path).await;
    assert_eq!(
        query_text(&copy, "SELECT time FROM times").await,
        "2024-05-06 07:08:09.000001"
    );
    let insertion = copy
        .batch_execute("INSERT INTO times VALUES ('2024-05-06')")
        .await;
    assert_eq!(support::get_sqlstate(&insertion), Some("23514"));
    let path = cluster.get_data_path().join("exact.db");
    export_database(&cluster, "shop", &path, &["--exact-schema"]).await;
    // An open WAL makes the import rebuild the schema in a copy.
    let connection = Connection::open(&path).unwrap();
    let sql = "PRAGMA journal_mode = WAL; DELETE FROM items";
    connection.execute_batch(sql).unwrap();
    let copy = create_with_cli(&cluster, &["import", "copy", path.to_str().unwrap()]).await;
    let client = cluster.connect(&copy).await;
    assert_eq!(count_items(&client).await, 0);
    let insertion = client.batch_execute("INSERT INTO codes VALUES ('x')");
    assert!(insertion.await.is_err());

    let path = cluster.get_data_path().join("demo.db");
    assert_eq!(export_database(&cluster, "demo", &path, &[]).await, "");
    create_with_cli(&cluster, &["import", "demo-copy", path.to_str().unwrap()]).await;
}

#[tokio::test]
async fn a_table_without_rowid_is_sorted_for_the_collation_of_its_key() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    let sql = "CREATE TABLE rates (amount numeric PRIMARY KEY, label text UNIQUE, extra, \
               size int GENERATED ALWAYS AS (length(label)) STORED) WITHOUT ROWID; \
               CREATE TRIGGER keep_rates BEFORE DELETE ON rates BEGIN SELECT raise(IGNORE); END; \
               INSERT INTO rates SELECT n, 'n' || n, '07' FROM generate_series(1, 1000) n";
    client.batch_execute(sql).await.unwrap();
    let path = cluster.get_data_path().join("plain.db");
    export_database(&cluster, "shop", &path, &[]).await;
    let plain = Connection::open(&path).unwrap();
    let copy = import_copy(&cluster, "copy", &path).await;
    for (sql, expected) in [
        ("PRAGMA integrity_check", "ok"),
        (
            "SELECT label || extra || size FROM rates WHERE amount = 10",
            "n10073",
        ),
        ("SELECT count(*) || '' FROM rates", "1000"),
    ] {
        assert_eq!(
            read_rows(&plain, sql),
            [[SqliteValue::Text(expected.into())]]
        );
        assert_eq!(query_text(&copy, sql).await, expected);
    }
}
