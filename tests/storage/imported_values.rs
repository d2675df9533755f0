//! An import converts a foreign file's values to the stored forms, or refuses the file.

use rusqlite::Connection;

use super::*;

pub fn create_foreign_file(cluster: &TestCluster, name: &str, sql: &str) -> String {
    let path = cluster.get_data_path().join(name);
    Connection::open(&path).unwrap().execute_batch(sql).unwrap();
    path.to_str().unwrap().to_owned()
}

#[tokio::test]
async fn imported_rows_are_found_by_their_values() {
    const FOREIGN_SCHEMA: &str = r#"
        CREATE TABLE Events (
            Id INTEGER PRIMARY KEY, At datetime DEFAULT (strftime('%Y-%m-%dT%H:%M:%fZ', '2025-01-02')),
            Tag uuid UNIQUE, Note BLOB SUB_TYPE TEXT, Data blob, Day date CHECK (Day <> "never"));
        CREATE INDEX ByTime ON Events (At);
        CREATE TABLE Links (Tag uuid PRIMARY KEY REFERENCES Events (Tag)) WITHOUT ROWID;
        CREATE VIEW Labels AS SELECT "Id", "event" AS Kind, json_set('{}', '$.a', 1, '$.b', 2, '$.c', 3, '$.d', 4, '$.a', 5) AS Body FROM Events;
        CREATE VIEW Slow AS SELECT json_extract(json_array(hex(zeroblob(15000000))), '$[1]', '$[2]', '$[3]', '$[4]', '$[5]');
        CREATE VIRTUAL TABLE Search USING fts5(Body);
        INSERT INTO Events VALUES
            (1, '2024-05-06T07:08:09.000Z', 'A0EEBC999C0B4EF8BB6D6BB9BD380A11', 'text', 'abc', '2024-05-06 00:00:00'),
            (2, '2024-07-04', NULL, NULL, NULL, NULL),
            (3, '2024-05-06T10:00:00+02:00', NULL, NULL, NULL, NULL);
        INSERT INTO Links VALUES ('A0EEBC999C0B4EF8BB6D6BB9BD380A11');
        ALTER TABLE Events ADD Active boolean DEFAULT 't';
        CREATE TRIGGER Frozen BEFORE UPDATE ON Events BEGIN SELECT RAISE(ABORT, 'frozen'); END"#;
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let path = create_foreign_file(&cluster, "foreign.db", FOREIGN_SCHEMA);
    let contents = std::fs::read(&path).unwrap();
    let database = create_with_cli(&cluster, &["import", "foreign", &path]).await;
    assert!(std::fs::read(&path).unwrap() == contents);
    let client = cluster.connect(&database).await;
    client
        .batch_execute("INSERT INTO events DEFAULT VALUES")
        .await
        .unwrap();
    for (condition, expected_ids) in [
        ("at = '2024-05-06 07:08:09'", "1"),
        ("at = '2024-05-06 08:00'", "3"),
        ("at = '2025-01-02'", "4"),
        ("at >= '2024-05-06 09:00' AND at <= '2024-07-04'", "2"),
        (
            "tag = 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11' AND tag IN (SELECT tag FROM links)",
            "1",
        ),
        ("active", "1,2,3,4"),
        ("data = 'abc' AND day = '2024-05-06'", "1"),
    ] {
        let sql = format!("SELECT group_concat(id ORDER BY id) FROM events WHERE {condition}");
        assert_eq!(query_text(&client, &sql).await, expected_ids, "{condition}");
    }
    for (sql, expected) in [
        ("SELECT note FROM events", "text"),
        (
            "SELECT kind || body FROM labels",
            r#"event{"a":5,"b":2,"c":3,"d":4}"#,
        ),
        ("PRAGMA integrity_check", "ok"),
    ] {
        assert_eq!(query_text(&client, sql).await, expected);
    }
    client.batch_execute("VACUUM").await.unwrap();
    assert_eq!(
        support::get_sqlstate(&client.batch_execute("TABLE slow").await),
        Some("54000")
    );
}

#[tokio::test]
async fn a_file_is_refused_with_the_location_of_its_error() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let values = [
        ("datetime", "1714979289000"),
        ("datetime", "'now'"),
        ("date", "'2024-05-06 07:08:09'"),
        ("datetime", "'2024-12-31 23:59:59.9999999'"),
        ("integer", "1.5"),
        ("integer", "''"),
        ("numeric", "'abc'"),
        ("boolean", "2"),
        ("uuid", "'x'"),
        ("json", "'{'"),
        ("text", "CAST(x'ff' AS TEXT)"),
    ];
    let values = values.map(|(type_name, value)| {
        format!("CREATE TABLE t (c {type_name}); INSERT INTO t VALUES (NULL), ({value})")
    });
    let cases = [
        (
            "CREATE TABLE t (k PRIMARY KEY, c int) WITHOUT ROWID; INSERT INTO t VALUES ('a', 'b')",
            "column \"c\", primary key 'a'",
        ),
        (
            "CREATE TABLE t (c boolean UNIQUE ON CONFLICT REPLACE); INSERT INTO t VALUES (1), ('t')",
            "column \"c\", rowid 2: after conversion",
        ),
        (
            "CREATE TABLE t (c datetime DEFAULT (unixepoch()))",
            "column \"c\", default",
        ),
        (
            "CREATE TABLE t (c boolean); INSERT INTO t VALUES ('t'); CREATE VIEW v AS SELECT 1 FROM t WHERE c = 't'",
            "'t' in view \"v\"",
        ),
        (
            "CREATE TABLE p (c boolean UNIQUE); CREATE TABLE t (c REFERENCES p (c)); INSERT INTO p VALUES ('t'); INSERT INTO t VALUES ('t')",
            "breaks a foreign key",
        ),
        (
            "CREATE TABLE t (c boolean); CREATE UNIQUE INDEX i ON t (c) WHERE c = 't'",
            "'t' in index \"i\"",
        ),
        (
            "CREATE TABLE flags (c boolean); INSERT INTO flags VALUES ('t'); CREATE VIEW v AS SELECT c FROM flags; CREATE VIEW w AS SELECT 1 FROM v WHERE c = 't'",
            "'t' in view \"w\"",
        ),
        (
            "PRAGMA foreign_keys = OFF; CREATE TABLE p (c boolean UNIQUE, d); CREATE TABLE t (c REFERENCES p (c), d REFERENCES p (d)); INSERT INTO p VALUES ('t', 1); INSERT INTO t VALUES ('t', 1)",
            "breaks a foreign key",
        ),
        (
            "CREATE TABLE t (c); INSERT INTO t VALUES (zeroblob(34000000))",
            "rowid 1: the row exceeds the limit",
        ),
        (
            "CREATE TABLE t (a, b); CREATE INDEX i ON t (a); INSERT INTO t VALUES (1, 2); PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '(a)', '(b)')",
            "is corrupt",
        ),
        (
            "CREATE VIRTUAL TABLE t USING fts4(c)",
            "table \"t\": virtual table module fts4 is not allowed",
        ),
        (
            "CREATE TABLE t (c DEFAULT (\"sqlite_log\"(1, 'x')))",
            "function sqlite_log is not allowed",
        ),
    ];
    let value_cases = values
        .iter()
        .map(|sql| (&**sql, "table \"t\", column \"c\", rowid 2"));
    for (index, (sql, expected)) in value_cases.chain(cases).enumerate() {
        let path = create_foreign_file(&cluster, &format!("{index}.db"), sql);
        assert_refusal(
            &cluster.run_cli(&["db", "import", "new", &path]).await,
            expected,
        );
    }
    cluster.get("/v1/databases/new").await.expect_status(404);
}

#[tokio::test]
async fn constraints_hold_after_plain_sqlite_has_written_to_an_export() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let database = create_with_cli(&cluster, &["create", "source"]).await;
    let schema =
        "CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t, s text CHECK (s = lower(s)))";
    cluster
        .connect(&database)
        .await
        .batch_execute(schema)
        .await
        .unwrap();
    let path = cluster.get_data_path().join("export.db");
    assert!(
        cluster
            .run_cli(&["db", "export", "source", path.to_str().unwrap()])
            .await
            .status
            .success()
    );
    for (table, definition) in [
        ("t", ""),
        (
            "legacy",
            "CREATE TABLE Legacy (Id INTEGER PRIMARY KEY, Parent REFERENCES legacy, s)",
        ),
    ] {
        let sql = format!(
            "PRAGMA foreign_keys = OFF; {definition}; INSERT INTO {table} (id, parent) VALUES (1, NULL), (2, 1), (3, 90)"
        );
        let path = create_foreign_file(&cluster, "export.db", &sql);
        let client = cluster
            .connect(&create_with_cli(&cluster, &["import", table, &path]).await)
            .await;
        let result = client
            .batch_execute(&format!("DELETE FROM {table} WHERE id <> 2"))
            .await;
        assert_eq!(support::get_sqlstate(&result), Some("23503"), "{table}");
    }
    let path = create_foreign_file(&cluster, "export.db", "UPDATE t SET s = 'É' WHERE id = 2");
    assert_refusal(
        &cluster.run_cli(&["db", "import", "refused", &path]).await,
        "rowid 2: the row violates the check \"t_s_check\"",
    );
}
