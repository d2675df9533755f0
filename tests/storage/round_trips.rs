//! Every database is exported, and every export is imported.

use tokio_postgres::SimpleQueryMessage;

use super::exported_schemas::import_copy;
use super::imported_values::create_foreign_file;
use super::transfer::export_database;
use super::*;

/// Returns the result as text, with `|` between values and `; ` between rows.
pub async fn query_rows(client: &Client, sql: &str) -> String {
    let messages = client
        .simple_query(sql)
        .await
        .unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    let rows = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => {
            Some(Vec::from_iter((0..row.len()).map(|it| row.get(it).unwrap_or("NULL"))).join("|"))
        }
        _ => None,
    });
    Vec::from_iter(rows).join("; ")
}

/// Asserts that both kinds of export come back with the same definitions and the same result of `query`.
pub async fn check_round_trips(cluster: &TestCluster, name: &str, client: &Client, query: &str) {
    let query = format!("{query}; SELECT name, sql FROM sqlite_schema ORDER BY name");
    for (kind, flags) in [("portable", &[][..]), ("exact", &["--exact-schema"])] {
        let copy_name = format!("{name}-{kind}");
        let path = cluster.get_data_path().join(&copy_name);
        export_database(cluster, name, &path, flags).await;
        let copy = import_copy(cluster, &copy_name, &path).await;
        assert_eq!(
            query_rows(&copy, &query).await,
            query_rows(client, &query).await,
            "{copy_name}"
        );
    }
}

#[tokio::test]
async fn export_stores_the_values_of_added_columns() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    insert_items(&client, 3).await;
    let sql = "ALTER TABLE items ADD at timestamptz DEFAULT now(), ADD n int DEFAULT 5;
        ALTER TABLE items ALTER n SET DEFAULT 6; CREATE INDEX ON items (at)";
    client.batch_execute(sql).await.unwrap();
    let path = cluster.get_data_path().join("export.db");
    export_database(&cluster, "shop", &path, &[]).await;
    let copy = import_copy(&cluster, "copy", &path).await;
    let sql = "INSERT INTO items (id) VALUES (9); SELECT at, n FROM items WHERE at < now(); SELECT sum(n) FROM items";
    assert_eq!(query_rows(&copy, sql).await, query_rows(&client, sql).await);
    let file = rusqlite::Connection::open(path).unwrap();
    let sql = "SELECT count(at), sum(n), (SELECT instr(sql, 'tenure_missing') > instr(sql, 'tenure:exported') \
               FROM sqlite_schema WHERE name = 'items') FROM items";
    assert_eq!(
        file.query_row(sql, [], |row| row.try_into()),
        Ok((3, 15, true))
    );
}

#[tokio::test]
async fn rows_that_no_longer_satisfy_a_check_or_a_substitute_come_back() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    let sql = "CREATE TABLE past (at timestamptz CHECK (at <= now())); INSERT INTO past VALUES ('1990-05-06');
        CREATE TABLE future (at timestamptz CHECK (at >= now())); INSERT INTO future VALUES (now());
        CREATE TABLE days (at timestamptz CHECK (at::date = '2024-01-01')); SET TIME ZONE 'Asia/Tokyo';
        INSERT INTO days VALUES ('2024-01-01'); RESET TimeZone;
        CREATE TABLE amounts (n numeric); CREATE UNIQUE INDEX ON amounts ((n + 1));
        INSERT INTO amounts VALUES (100000000000000000001), (100000000000000000002)";
    client.batch_execute(sql).await.unwrap();
    check_round_trips(
        &cluster,
        "shop",
        &client,
        "TABLE past; TABLE future; TABLE days; TABLE amounts",
    )
    .await;
}

#[tokio::test]
async fn values_that_contradict_a_legacy_column_come_back_until_sqlite_writes_the_file() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    let sql = "CREATE TABLE t (n integer, at time);
        CREATE TRIGGER g AFTER INSERT ON t BEGIN UPDATE t SET n = 1.5, at = '2024-05-06 07:08:09'; END";
    let path = create_foreign_file(&cluster, "foreign.db", sql);
    let client = import_copy(&cluster, "shop", Path::new(&path)).await;
    client
        .batch_execute("INSERT INTO t DEFAULT VALUES")
        .await
        .unwrap();
    check_round_trips(
        &cluster,
        "shop",
        &client,
        "SELECT quote(n), quote(at) FROM t",
    )
    .await;
    let path = create_foreign_file(&cluster, "shop-exact", "CREATE TABLE other (a)");
    assert_refusal(
        &cluster.run_cli(&["db", "import", "new", &path]).await,
        "column \"n\", rowid 1",
    );
}

#[tokio::test]
async fn an_export_fits_the_parser_of_older_versions_of_sqlite() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    let [short_sum, long_sum] = [7, 14].map(|count| vec!["n"; count].join(" + "));
    let sql = format!("CREATE TABLE t (n numeric); INSERT INTO t VALUES (1.5); CREATE VIEW short AS SELECT {short_sum} FROM t;
        CREATE VIEW long AS SELECT {long_sum} FROM t; CREATE TRIGGER deep AFTER DELETE ON t BEGIN SELECT {long_sum} FROM t; END;
        CREATE TRIGGER g BEFORE UPDATE ON t BEGIN SELECT RAISE(ABORT, 'frozen at ' || old.n); END");
    client.batch_execute(&sql).await.unwrap();
    check_round_trips(&cluster, "shop", &client, "TABLE long").await;
    let plain = rusqlite::Connection::open(cluster.get_data_path().join("shop-portable")).unwrap();
    plain
        .set_limit(rusqlite::limits::Limit::SQLITE_LIMIT_PARSER_DEPTH, 100)
        .unwrap();
    assert_eq!(
        plain.query_row("SELECT * FROM short", [], |row| row.get(0)),
        Ok(10.5)
    );
    assert_eq!(
        plain
            .execute("UPDATE t SET n = n", [])
            .unwrap_err()
            .to_string(),
        "frozen at "
    );
}

#[tokio::test]
async fn a_check_stays_on_a_column_that_sqlite_has_renamed() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    query_rows(&client, "CREATE TABLE t (a int CHECK (a > 0), b int)").await;
    export_database(
        &cluster,
        "shop",
        &cluster.get_data_path().join("export"),
        &[],
    )
    .await;
    let path = create_foreign_file(
        &cluster,
        "export",
        "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a",
    );
    let copy = import_copy(&cluster, "copy", Path::new(&path)).await;
    for (sql, expected) in [
        ("ALTER TABLE t ALTER c TYPE numeric", Some("0A000")),
        (
            "ALTER TABLE t ALTER a TYPE numeric; INSERT INTO t VALUES (1, -1)",
            None,
        ),
        ("INSERT INTO t VALUES (-1, 1)", Some("23514")),
    ] {
        assert_eq!(
            support::get_sqlstate(&copy.batch_execute(sql).await),
            expected,
            "{sql}"
        );
    }
}

#[tokio::test]
async fn a_very_deep_definition_fits_the_parser_of_older_versions() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    let [floats, sum, texts] = [
        ("id::float8", 95, " + "),
        ("n", 40, " + "),
        ("s", 150, " || "),
    ]
    .map(|(term, count, operator)| vec![term; count].join(operator));
    let [queries, conditions] =
        ["(SELECT ", "(n > 1 OR "].map(|it| format!("{}true{}", it.repeat(40), ")".repeat(40)));
    let sql = format!("CREATE VIEW v AS SELECT {floats} FROM items;
        CREATE TABLE t (n numeric CHECK ({sum} > 0), s text, total numeric GENERATED ALWAYS AS ({sum}) STORED);
        CREATE VIEW w AS SELECT {texts} FROM t; CREATE TRIGGER g AFTER DELETE ON t BEGIN SELECT {sum} FROM t; END;
        CREATE VIEW nested AS SELECT {queries} AS a, {conditions} AS b FROM t;
        CREATE INDEX ON t (({sum})) WHERE {sum} > 1; INSERT INTO t VALUES (1.5, 'a')");
    query_rows(&client, &sql).await;
    check_round_trips(
        &cluster,
        "shop",
        &client,
        "TABLE v; TABLE w; TABLE t; PRAGMA integrity_check",
    )
    .await;
    let plain = rusqlite::Connection::open(cluster.get_data_path().join("shop-portable")).unwrap();
    plain
        .set_limit(rusqlite::limits::Limit::SQLITE_LIMIT_PARSER_DEPTH, 100)
        .unwrap();
    plain
        .execute_batch("SELECT * FROM items")
        .expect("SQLite 3.44 cannot parse the schema");
}

#[tokio::test]
async fn keys_and_views_keep_their_meaning() {
    let (cluster, _, client) = start_shop(&[], json!({})).await;
    let sql = "CREATE TABLE p (n numeric PRIMARY KEY); CREATE TABLE c (n numeric REFERENCES p);
        INSERT INTO p VALUES (1.50); INSERT INTO c VALUES (1.5); CREATE VIEW v AS SELECT n + 1 FROM p;
        CREATE VIRTUAL TABLE snippet USING fts5(body); CREATE VIEW hits AS SELECT body FROM snippet('a')";
    query_rows(&client, sql).await;
    check_round_trips(&cluster, "shop", &client, "TABLE v; TABLE hits").await;
    let sql = "DROP VIEW hits; ALTER TABLE p RENAME TO q; ALTER TABLE q RENAME n TO m";
    let path = create_foreign_file(&cluster, "shop-portable", sql);
    let copy = import_copy(&cluster, "renamed", Path::new(&path)).await;
    assert_eq!(query_rows(&copy, "TABLE v").await, "2.50");
}

#[tokio::test]
async fn an_earlier_releases_export_keeps_a_value_without_a_stored_form() {
    let cluster = TestCluster::start(&["--compute", "small=1"]).await;
    // The first two files have the header and the schema of an exact and a portable export of 0.1.0.
    for (name, default, change_counter) in [
        ("exact", "(now())", 1),
        ("portable", "((CURRENT_TIMESTAMP))", 2),
        ("imported", "NULL", 9),
    ] {
        let sql = format!(
            "CREATE TABLE t (at time DEFAULT {default}, n integer); INSERT INTO t VALUES ('2024-05-06 07:08:09', 1.5)"
        );
        let path = create_foreign_file(&cluster, name, &sql);
        let mut bytes = std::fs::read(&path).unwrap();
        (bytes[27], bytes[95]) = (change_counter, change_counter);
        std::fs::write(&path, bytes).unwrap();
        let mut arguments = vec!["db", "import", name, &path];
        if name == "imported" {
            assert_refusal(&cluster.run_cli(&arguments).await, "--keep-values");
            arguments.push("--keep-values");
        }
        let output = cluster.run_cli(&arguments).await;
        assert!(output.status.success(), "{name}: {output:?}");
        let client = cluster
            .connect(&super::formats::read_credentials(&cluster, name))
            .await;
        assert_eq!(
            query_rows(&client, "SELECT quote(at), quote(n) FROM t").await,
            "'2024-05-06 07:08:09'|1.5"
        );
    }
}
