//! What `tenure db import` reports and verifies, and how it connects.

use serde_json::json;
use tokio::process::Command;

use crate::command::{Fixture, NAME};
use crate::following::SCHEMA;
use crate::support::{PostgresServer, PostgresVersion, run_client};
use crate::{connect_to, query_lines};

async fn dump_schema(uri: &str) -> Vec<String> {
    let mut command = Command::new(PostgresServer::find_program("pg_dump"));
    let dump = run_client(command.args(["--schema-only", "--no-owner", uri])).await;
    let is_compared = |line: &&str| {
        !["--", "\\"].iter().any(|it| line.starts_with(it)) && !line.trim().is_empty()
    };
    dump.lines().filter(is_compared).map(String::from).collect()
}

#[tokio::test]
async fn an_import_has_the_schema_and_the_rows_of_its_source() {
    let fixture = Fixture::start(PostgresVersion::V15, SCHEMA).await;
    fixture.start_import(&[]).expect_success().await;
    let (expected, actual) = (
        dump_schema(&fixture.source_uri).await,
        dump_schema(&fixture.get_target_uri().await).await,
    );
    let is_ignored = |line: &str| {
        ["REPLICA IDENTITY", "SET STORAGE", "COMMENT ON EXTENSION"]
            .iter()
            .any(|it| line.contains(it))
    };
    let missing = Vec::from_iter(
        expected
            .iter()
            .filter(|it| !actual.contains(it) && !is_ignored(it)),
    );
    assert!(missing.is_empty(), "{missing:#?} is not in {actual:#?}");
    fixture.assert_equal().await;
    fixture
        .start_import(&[])
        .expect_error(&["already exists"])
        .await;
    fixture
        .start_import(&["--abort"])
        .expect_error(&["no unfinished import"])
        .await;
    fixture.assert_equal().await;
}

#[tokio::test]
async fn an_existing_empty_database_is_not_replaced() {
    let fixture = Fixture::start(PostgresVersion::V15, "CREATE TABLE t (n int)").await;
    fixture.cluster.create_database(NAME, json!({})).await;
    fixture
        .start_import(&[])
        .expect_error(&["already exists"])
        .await;
}

#[tokio::test]
async fn all_refusals_are_reported_and_nothing_changes() {
    let schema = r#"
        CREATE TABLE bookings (id int PRIMARY KEY, during tstzrange, area box);
        CREATE INDEX ON bookings (id, during);
        CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE secrets (id int PRIMARY KEY);
        ALTER TABLE secrets ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own_rows ON secrets USING (true);
        CREATE TABLE no_key (n int);
        CREATE UNLOGGED TABLE cache (id int PRIMARY KEY);
        CREATE TABLE virtual_key (n int, m int GENERATED ALWAYS AS (n + 1) VIRTUAL);
        ALTER TABLE virtual_key REPLICA IDENTITY FULL;
        CREATE AGGREGATE total (int) (SFUNC = int4pl, STYPE = int);
        SELECT lo_create(0)"#;
    let fixture = Fixture::start(PostgresVersion::V18, schema).await;
    let labels = [
        "column public.bookings.during",
        "column public.bookings.area",
        "table public.events",
        "table public.secrets",
        "policy own_rows",
        "table public.no_key",
        "table public.cache",
        "table public.virtual_key",
        "routine public.total",
        "large objects",
    ];
    let expected = labels.map(|label| format!("refused: {label}"));
    fixture
        .start_import(&["--follow"])
        .expect_error(&expected.each_ref().map(String::as_str))
        .await;
    fixture.assert_nothing_remains().await;
}

#[tokio::test]
async fn differences_are_reported_and_imported() {
    let schema = r#"
        CREATE UNLOGGED TABLE cache (word text COLLATE "en-x-icu");
        INSERT INTO cache VALUES ('a');
        CREATE FUNCTION count_words() RETURNS int8 LANGUAGE sql AS 'SELECT 1 FROM cache WHERE box(point(0, 0)) IS NULL';
        ALTER DATABASE source SET search_path = app, public;
        GRANT SELECT ON cache TO pg_monitor"#;
    let fixture = Fixture::start(PostgresVersion::V18, schema).await;
    let output = fixture.start_import(&[]).expect_success().await;
    for label in [
        "table public.cache",
        "column public.cache.word",
        "routine public.count_words",
        "the setting search_path",
        "the role pg_monitor",
    ] {
        assert!(
            output.contains(&format!("differs: {label}")),
            "{label}: {output}"
        );
    }
    fixture.assert_equal().await;
}

#[tokio::test]
async fn a_refused_or_changed_value_leaves_nothing() {
    let fixture = Fixture::start(
        PostgresVersion::V18,
        "CREATE TABLE t (id int PRIMARY KEY, n numeric); INSERT INTO t VALUES (1, 'NaN')",
    )
    .await;
    fixture
        .start_import(&["--follow"])
        .expect_error(&["cannot copy public.t"])
        .await;
    fixture.assert_nothing_remains().await;
    // The source keeps the value that the earlier function has computed.
    let schema = "DROP TABLE t; CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
        CREATE TABLE t (id int PRIMARY KEY, n int GENERATED ALWAYS AS (f(id)) STORED); INSERT INTO t VALUES (1);
        CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2'";
    fixture.source.batch_execute(schema).await.unwrap();
    fixture
        .start_import(&[])
        .expect_error(&["public.t", "the verification has failed"])
        .await;
    fixture.assert_nothing_remains().await;
}

#[tokio::test]
async fn an_owner_follows_over_tls_with_a_password() {
    let [certified, other] =
        [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    let files = [
        ("server.crt", &*certified.cert.pem()),
        ("server.key", &certified.signing_key.serialize_pem()),
        (
            "pg_hba.conf",
            "host all postgres 127.0.0.1/32 scram-sha-256\nhostssl all app 127.0.0.1/32 scram-sha-256\n",
        ),
    ];
    let server = PostgresServer::start_with(
        PostgresVersion::V18,
        &["--wal_level=logical", "--ssl=on"],
        &files,
    )
    .await;
    let schema = "CREATE ROLE app LOGIN REPLICATION PASSWORD 'p@ss/wörd?'; ALTER DATABASE source OWNER TO app;
        CREATE TABLE t (id int PRIMARY KEY, at timestamptz, span interval); ALTER TABLE t OWNER TO app;
        ALTER ROLE app SET DateStyle = 'SQL, DMY'; ALTER ROLE app SET IntervalStyle = sql_standard";
    let fixture = Fixture::start_with(server, schema).await;
    let [trusted_path, other_path] =
        [("trusted", &certified), ("other", &other)].map(|(name, certified)| {
            let path = fixture.cluster.get_data_path().join(name);
            std::fs::write(&path, certified.cert.pem()).unwrap();
            path.display().to_string()
        });
    let address = fixture.source_uri.split_once('@').unwrap().1;
    let format_uri = |user: &str, path: &str| {
        format!(
            "postgresql://{user}@{address}?sslmode=verify-full&sslrootcert={path}&channel_binding=require"
        )
    };
    let password = [("PGPASSWORD", "p@ss/wörd?")];
    fixture
        .start_import_of(&format_uri("app", &other_path), &[], &password)
        .expect_error(&["certificate"])
        .await;
    let import = fixture.start_import_of(&format_uri("app:secret", &trusted_path), &[], &[]);
    assert!(
        !import
            .expect_error(&["password authentication failed"])
            .await
            .contains("secret")
    );
    let mut import = fixture.start_import_of(
        &format!("postgres://app@{address}?sslmode=require"),
        &["--follow"],
        &password,
    );
    import.wait_for_text("following").await;
    let other_user = connect_to(&fixture.source_uri).await;
    other_user
        .batch_execute(
            "BEGIN; INSERT INTO t VALUES (1, '2030-02-01 03:04:05+02', '-1 day 2 hours')",
        )
        .await
        .unwrap();
    import.interrupt().expect_error(&["not quiet"]).await;
    other_user.batch_execute("COMMIT").await.unwrap();
    import = fixture.start_import_of(
        &format_uri("app:p%40ss%2Fw%C3%B6rd%3F", &trusted_path),
        &["--follow"],
        &[],
    );
    import.wait_for_text("following").await;
    import.interrupt().expect_success().await;
    assert_eq!(
        query_lines(&fixture.connect_to_target().await, "SELECT id FROM t").await,
        ["1"]
    );
    fixture.assert_equal().await;
}
