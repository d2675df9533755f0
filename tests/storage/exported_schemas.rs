//! An export is an ordinary SQLite file, even if its schema calls Tenure's functions.

use rusqlite::Connection;
use rusqlite::types::Value as SqliteValue;

use super::transfer::export_database;
use super::*;

const SCHEMA: &str = "
    CREATE TABLE events (
        id uuid DEFAULT gen_random_uuid(),
        created timestamptz DEFAULT now() CHECK (created::date > date '2000-01-01'),
        code text CHECK (code::integer > 0 AND CAST(code AS INTEGER) < 100),
        amount real, flag text, data bytea DEFAULT '\\x00ff'::bytea,
        rounded integer GENERATED ALWAYS AS (amount::integer) VIRTUAL);
    CREATE UNIQUE INDEX events_by_code ON events ((code::integer));
    CREATE INDEX events_by_time ON events ((created::timestamp)) WHERE flag::boolean;
    CREATE INDEX events_by_rounded ON events (rounded);
    CREATE TRIGGER copy_event AFTER INSERT ON events BEGIN
        INSERT INTO items (payload) VALUES (new.code::bytea);
    END;
    CREATE VIEW casts AS SELECT code::bigint a, amount::integer b, code::float8 c, code::numeric d,
        amount::numeric(5, 1) e, amount::text f, flag::boolean g, created::date h, upper(id)::uuid i,
        substr(created, 1, 23)::timestamp j, substr(created, 1, 23)::time k, data l, '{}'::jsonb m,
        EXTRACT(year FROM created) n, EXTRACT(quarter FROM created) o, EXTRACT(week FROM created) p,
        EXTRACT(dow FROM created) q, EXTRACT(doy FROM created) r, EXTRACT(month FROM created) s,
        EXTRACT(day FROM created) t, EXTRACT(hour FROM created) u, EXTRACT(minute FROM created) v,
        EXTRACT(second FROM created::timestamp(0)::date) w, date_part('epoch', substr(created, 1, 21)) x
        FROM events;
    INSERT INTO events (created, code, amount, flag) VALUES
        ('2021-01-03 23:59:10.500001', '7', 2.5, 'yes'), ('2024-12-30 00:00:00', '8', -1.75, 'F'),
        (NULL, NULL, NULL, NULL)";

fn read_rows(connection: &Connection, sql: &str) -> Vec<Vec<SqliteValue>> {
    let mut statement = connection.prepare(sql).unwrap();
    let indexes = 0..statement.column_count();
    let read_row = |row: &rusqlite::Row<'_>| indexes.clone().map(|index| row.get(index)).collect();
    let rows = statement.query_map([], read_row).unwrap();
    rows.collect::<Result<_, _>>().unwrap()
}

#[tokio::test]
async fn plain_sqlite_checks_reads_and_writes_an_export() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    client.batch_execute(SCHEMA).await.unwrap();
    let get_path = |name| cluster.get_data_path().join(name);
    let stderr = export_database(&cluster, "shop", &get_path("plain.db"), &[]).await;
    assert!(stderr.contains("Rewrote view \"casts\""), "{stderr}");
    assert!(!stderr.contains("warning"), "{stderr}");
    export_database(&cluster, "shop", &get_path("exact.db"), &["--exact-schema"]).await;

    let [plain, exact] = ["plain.db", "exact.db"].map(|name| Connection::open(get_path(name)));
    let (plain, exact) = (plain.unwrap(), exact.unwrap());
    assert!(exact.execute_batch("SELECT * FROM casts").is_err());
    tenure_engine::register_dialect_functions(&exact).unwrap();
    let sql = "SELECT * FROM casts";
    assert_eq!(read_rows(&plain, sql), read_rows(&exact, sql));
    let insert_code = |code| plain.execute("INSERT INTO events (code) VALUES (?1)", [code]);
    assert!(insert_code("0").is_err() && insert_code("07").is_err());
    insert_code("9").unwrap();
    let result = read_rows(&plain, "PRAGMA integrity_check");
    assert_eq!(result, [[SqliteValue::Text("ok".into())]]);

    let path = get_path("plain.db");
    let copy = create_with_cli(&cluster, &["import", "copy", path.to_str().unwrap()]).await;
    let client = cluster.connect(&copy).await;
    assert_eq!(count_items(&client).await, 4);
    let sql = "SELECT id FROM events WHERE code = '9' AND created <= now()";
    let rows = client.query_typed(sql, &[]).await.unwrap();
    assert_eq!(rows[0].get::<_, uuid::Uuid>(0).get_version_num(), 4);
}

#[tokio::test]
async fn a_schema_that_plain_sqlite_cannot_keep_is_reported_and_exported_exactly() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    let sql = "CREATE TABLE codes (code TEXT CHECK (code ~ '^[0-9]+$')); \
               CREATE INDEX codes_by_number ON codes ((code::integer))";
    client.batch_execute(sql).await.unwrap();
    let path = cluster.get_data_path().join("first.db");
    let stderr = export_database(&cluster, "shop", &path, &[]).await;
    assert!(
        stderr.contains("table \"codes\" calls regexp()"),
        "{stderr}"
    );

    // SQLite's times have only milliseconds.
    let sql = "CREATE TABLE times (time TEXT CHECK (time::timestamp::text = time)); \
               INSERT INTO times VALUES ('2024-05-06 07:08:09.000001')";
    client.batch_execute(sql).await.unwrap();
    let path = cluster.get_data_path().join("second.db");
    let arguments = ["db", "export", "shop", path.to_str().unwrap()];
    assert_refusal(&cluster.run_cli(&arguments).await, "--exact-schema");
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
