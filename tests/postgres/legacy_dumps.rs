//! The dump of an imported database has the results of the original in PostgreSQL and in Tenure, or fails its restore.

use tokio::process::Command;

use crate::generated_dumps::{connect, query_column};
use crate::support::{PostgresServer, TestCluster, run_client};

const TABLES: &str = r#"
    CREATE TABLE t (id integer PRIMARY KEY, name text, price numeric, ratio double, flag boolean, doc json, day date,
        ts timestamp, at timestamptz);
    INSERT INTO t VALUES
        (1, 'Änn', 5, 2.5, 1, '{"a":"x","b":{"c":"y"}}', '2020-01-31', '2020-01-31 00:00:00', '2020-01-01 00:00:00'),
        (2, NULL, 1.7, 2.0, 0, NULL, NULL, NULL, NULL),
        (4, 'Bo\b', 3, 1.5, 0, '{}', '2020-01-01', '2020-01-30 10:00:00', '2020-01-02 00:00:00');
    CREATE TABLE Task (Id integer, UserId integer CHECK (userid > 0)); INSERT INTO Task VALUES (1, 2), (2, 4);
    CREATE TABLE Note (ID integer, "Body Text" text); INSERT INTO Note VALUES (1, 'a');
    CREATE TABLE änderung (day date, n integer, id integer); INSERT INTO änderung VALUES ('2020-01-31', 7, 1), (NULL, 8, 2);
    CREATE TABLE login (name text CHECK (name NOT LIKE 'admin%'), doc json, since date DEFAULT (date('now')));
    CREATE UNIQUE INDEX by_key ON login (doc ->> '$.a'); CREATE UNIQUE INDEX by_name ON login (lower(name));"#;

/// The first column of each has the same text in both dialects.
const RESTORABLE_QUERIES: &[&str] = &[
    "SELECT id FROM t WHERE name LIKE 'b%'",
    "SELECT id FROM t WHERE name NOT LIKE 'ä' || '%' AND id > 0",
    r"SELECT id FROM t WHERE name LIKE '%\%' OR name LIKE 'x!%' ESCAPE '!'",
    "SELECT lower(name || 'X') || upper(substr(name, 1, 2)) AS a FROM t",
    "SELECT doc ->> '$.a' AS a FROM t",
    "SELECT id FROM t ORDER BY name LIMIT 1",
    "SELECT id FROM t ORDER BY flag IS NULL, day DESC NULLS FIRST, name DESC LIMIT 2",
    "SELECT id * row_number() OVER (ORDER BY name DESC ROWS 1 PRECEDING) AS a FROM t",
    "SELECT id FROM t WHERE CAST(id * 16777217 AS real) = 16777217",
    "SELECT id FROM t WHERE price * 1.0 / 2 > 2 OR ratio / 2 = 1 OR id / 3 = 1 OR id % 2 = 5",
    "SELECT CAST(id AS text) || '-' || day || name AS a FROM t",
    "SELECT id FROM t WHERE ts >= '2020-01-31' AND '2020-02-01 10:00' > ts AND ts >= day AND flag = true",
    "SELECT id FROM t WHERE day BETWEEN '2020-01-01' AND '2020-01-31' AND at <= '2020-01-01 00:00:00'",
    "SELECT id FROM t INTERSECT SELECT 1 UNION SELECT 7",
    "SELECT UserId FROM Task WHERE task.ID = 1 ORDER BY userid",
    "SELECT s.userid + n.id AS Total FROM (SELECT userId, iD FROM task) s JOIN NOTE n ON n.Id = s.id",
    r#"SELECT note."body text" FROM note JOIN note n USING (id)"#,
    r#"SELECT count(*) AS a, id > 1 AS "Id" FROM t GROUP BY id"#,
    r#"SELECT -id AS "Id" FROM t ORDER BY id + 1 LIMIT 1"#,
    r#"SELECT -id AS "Id" FROM t ORDER BY id LIMIT 1"#,
    r#"SELECT rank() OVER (PARTITION BY id ORDER BY id) AS a, id AS "Id" FROM (SELECT id FROM t ORDER BY id LIMIT 2) s"#,
    r#"SELECT * FROM (SELECT -id AS "Id" FROM t ORDER BY id LIMIT 1) s"#,
    r#"SELECT -id AS "Id" FROM t ORDER BY (id) LIMIT 1"#,
    r#"SELECT id FROM (SELECT id + 1 AS "ID" FROM t) s"#,
    r#"SELECT id FROM t WHERE id IN (SELECT id FROM (SELECT id + 1 AS "ID" FROM t) s)"#,
    r#"SELECT (SELECT count(*) FROM login AS "T" WHERE t.name IS NULL) + id AS a FROM t"#,
    r#"WITH "T" AS (SELECT 9 AS id) SELECT id FROM t"#,
    r#"SELECT count(*) AS "Total", id % 2 AS "Bucket" FROM t GROUP BY bucket ORDER BY total LIMIT 1"#,
    r#"SELECT -userid AS "UserId" FROM Task ORDER BY userid LIMIT 1"#,
    r#"SELECT count(*) AS a FROM t NATURAL JOIN (SELECT 2 AS "ID") s"#,
    "SELECT * FROM (SELECT n, id FROM änderung) s JOIN (SELECT id, name FROM t) o USING (id)",
    "SELECT n FROM (SELECT * FROM änderung NATURAL JOIN (SELECT id, day FROM t) o) s",
    "SELECT * FROM (SELECT n, id FROM änderung) s LEFT JOIN (SELECT id FROM t) o USING (id) UNION SELECT 5, 6",
    "SELECT id & (1 << 2) AS a FROM t WHERE coalesce(ratio, 0) / 2 < 1",
];
const OTHER_QUERIES: &[&str] = &[
    r#"SELECT "body text" FROM note JOIN (SELECT id AS "ID" FROM t) s USING (id)"#,
    "SELECT count(*) AS a FROM t NATURAL JOIN Task",
    "SELECT count(*) AS a FROM t, (SELECT 1 AS one) s NATURAL JOIN änderung",
    "SELECT count(*) AS a FROM t, (SELECT 7 AS one) s RIGHT JOIN änderung ON n = one",
    "SELECT id & (1 << 32) AS a FROM t",
    "SELECT ~id + 1 AS a FROM t",
    "SELECT x'41' AS a",
    "SELECT id FROM t WHERE coalesce(id, ratio) / 2 = 0",
    "SELECT id FROM t WHERE CASE WHEN id = 1 THEN id ELSE ratio END / 2 = 0",
    "SELECT userid FROM Task WHERE EXISTS (SELECT 1 FROM note AS task WHERE task.id = 2)",
    "SELECT doc ->> '$.b.c' AS a FROM t",
    "SELECT CAST(price AS integer) AS a FROM t",
    "SELECT CAST(name AS varchar(2)) AS a FROM t",
    "SELECT id FROM t WHERE CAST(ts AS date) = day",
    "SELECT substr(name, -1) AS a FROM t",
    "SELECT id FROM t WHERE price / 2 = 2",
    "SELECT sum(id) / count(*) AS a FROM t",
    "SELECT id FROM t WHERE price % 2 = 1",
    "SELECT id FROM t WHERE round(ratio) = 3",
    "SELECT name || flag AS a FROM t",
    "SELECT name || ratio AS a FROM t",
    "SELECT '1' || id + 1 AS a FROM t",
    "SELECT day - day + id AS a FROM t",
    "SELECT id FROM t WHERE flag = 't'",
    "SELECT id FROM t WHERE ts = day",
    "SELECT id FROM t WHERE ts BETWEEN '2020-01-01' AND '2020-01-31'",
    "SELECT id FROM t WHERE ts IN ('2020-01-31')",
    "SELECT id FROM t WHERE at >= '2020-01-01 00:00:00.000'",
    "SELECT id FROM t WHERE at >= '2020-01-01T00:00:00Z'",
    "SELECT id FROM t UNION SELECT 7 INTERSECT SELECT 1",
];
const STATEMENTS: [&str; 6] = [
    r#"SELECT "Total" FROM v15"#,
    "INSERT INTO login (name) VALUES ('Admin')",
    "INSERT INTO login (name) VALUES ('ä'), ('Ä')",
    "INSERT INTO login (name) VALUES ('b'), ('B')",
    r#"INSERT INTO login (doc) VALUES ('{"a":1}'), ('{"a":1}')"#,
    r#"INSERT INTO "Task" VALUES (1, 0)"#,
];

#[tokio::test]
async fn restored_dump_of_an_import_has_the_same_results_or_lacks_the_view() {
    let (cluster, server) = tokio::join!(TestCluster::start(&[]), PostgresServer::start());
    let get_path = |name| cluster.get_data_path().join(name).display().to_string();
    let (file_path, dump_path) = (get_path("source.db"), get_path("dump"));
    tenure_engine::initialize_sqlite().unwrap();
    let queries = [RESTORABLE_QUERIES, OTHER_QUERIES].concat();
    let views =
        (queries.iter().enumerate()).map(|(index, it)| format!("CREATE VIEW v{index} AS {it};"));
    let script = TABLES.to_owned() + &String::from_iter(views);
    (rusqlite::Connection::open(&file_path)
        .unwrap()
        .execute_batch(&script))
    .unwrap();
    let output = cluster
        .run_cli(&["db", "--json", "import", "source", &file_path])
        .await;
    let database: serde_json::Value =
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    let source = database["uri"].as_str().unwrap();
    let mut command = Command::new(PostgresServer::find_program("pg_dump"));
    run_client(command.args(["-O", "-f", &dump_path, source])).await;
    let (original, mut copies) = (connect(source).await, Vec::new());
    let reference = server.create_database("copy").await.1.uri;
    let copy = cluster.create_database("copy", serde_json::json!({})).await;
    for (name, uri) in [("PostgreSQL", reference), ("Tenure", copy.uri)] {
        let mut command = Command::new(PostgresServer::find_program("psql"));
        run_client(command.args(["-Xq", "-f", &dump_path, &uri])).await;
        copies.push((name, connect(&uri).await));
    }
    let probes = queries.iter().enumerate().flat_map(|(index, query)| {
        let names = format!(
            "SELECT attname FROM pg_attribute WHERE attrelid = 'v{index}'::regclass AND attnum > 0"
        );
        [
            (Some(query), format!("TABLE v{index}")),
            (Some(query), names),
        ]
    });
    let mut mismatches = Vec::new();
    for (query, sql) in probes.chain(STATEMENTS.map(|it| (None, it.to_owned()))) {
        let expected = query_column(&original, &sql).await;
        assert!(
            query.is_none() || expected.is_ok(),
            "{query:?}: {expected:?}"
        );
        for (name, copy) in &copies {
            let actual = query_column(copy, &sql).await;
            let is_rejected = actual == Err("42P01".to_owned())
                && query.is_some_and(|it| OTHER_QUERIES.contains(it));
            if actual != expected && !is_rejected {
                mismatches.push(format!(
                    "{name}: {}: {actual:?}, not {expected:?}",
                    query.unwrap_or(&&*sql)
                ));
            }
        }
    }
    assert!(mismatches.is_empty(), "{}", mismatches.join("\n"));
}

/// Returns the errors of psql for the dump of `schema`, in PostgreSQL and in Tenure.
async fn list_restore_errors(schema: &str) -> [String; 2] {
    let (cluster, server) = tokio::join!(TestCluster::start(&[]), PostgresServer::start());
    let create_database = async |name| {
        cluster
            .create_database(name, serde_json::json!({}))
            .await
            .uri
    };
    let (source, path) = (
        create_database("source").await,
        cluster.get_data_path().join("dump"),
    );
    connect(&source).await.batch_execute(schema).await.unwrap();
    run_client(
        Command::new(PostgresServer::find_program("pg_dump"))
            .args(["-O", "-f"])
            .arg(&path)
            .arg(source),
    )
    .await;
    let restore_dump = async |uri: String| {
        let mut command = Command::new(PostgresServer::find_program("psql"));
        let output = command
            .args(["-Xq", "-f"])
            .arg(&path)
            .arg(uri)
            .output()
            .await
            .unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    [
        restore_dump(server.create_database("copy").await.1.uri).await,
        restore_dump(create_database("copy").await).await,
    ]
}

#[tokio::test]
async fn key_with_its_own_collation_fails_its_restore() {
    let schema = "CREATE TABLE t (a text, b text, c text UNIQUE, PRIMARY KEY (a COLLATE NOCASE), UNIQUE (c, b COLLATE NOCASE))";
    for errors in list_restore_errors(schema).await {
        assert_eq!(errors.matches("ERROR").count(), 2, "{errors}");
    }
}

#[tokio::test]
async fn only_a_tables_column_without_a_type_fails_its_restore() {
    let schema =
        "CREATE TABLE t (a, b text, c integer); INSERT INTO t VALUES (10, 'x', 1), (9, 'y', 2);
        CREATE TABLE u AS SELECT NULL AS a, 'x' AS b; CREATE VIEW v AS SELECT a FROM t";
    for errors in list_restore_errors(schema).await {
        assert_eq!(errors.matches("ERROR").count(), 1, "{errors}");
        assert!(errors.contains("type"), "{errors}");
    }
}
