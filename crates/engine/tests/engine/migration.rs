//! The migration of what earlier releases stored.

use tenure_engine::{DatabaseConfig, Limits};
use tenure_protocol::{ClusterVersion, SqlState};
use tenure_sql::CONVERTING_MIGRATION;

use crate::legacy_scans::{edit_file, open_file};
use crate::support::{Fixture, format_series};

const SEARCH: &str = "SELECT count(*) FROM t WHERE at = '2024-05-06'";
const STORED_VALUES: &str = "SELECT quote(at) FROM t ORDER BY 1";
const DATE_TABLE: &str =
    "CREATE TABLE t (at timestamp UNIQUE, n int); INSERT INTO t VALUES ('2024-05-06', 1)";

fn open_legacy_database(sql: &str) -> Fixture {
    open_file(&edit_file(&[], sql))
}

/// Returns a table in which every value needs conversion, and one row matches [`SEARCH`].
fn format_large_table(row_count: u64) -> String {
    format!(
        "{DATE_TABLE}; INSERT INTO t SELECT strftime('%FT%T', i, 'unixepoch'), i FROM {}",
        format_series(row_count - 1)
    )
}

async fn query(fixture: &Fixture, sql: &str) -> String {
    let [mut client] = fixture.connect();
    client.query(sql).await.join("; ")
}

/// Runs the migration that `sql` requests. The result of `sql` must stay, and no later writer may migrate again.
async fn check_migration(fixture: &Fixture, sql: &str) -> Result<(), SqlState> {
    let expected = query(fixture, sql).await;
    assert!(fixture.database.take_migration_request(), "{sql}");
    let lsn = fixture.storage.get_head_lsn();
    let result = fixture.database.migrate().await;
    assert_eq!(fixture.storage.get_head_lsn().0, lsn.0 + 1, "{result:?}");
    for fixture in [fixture, &fixture.reopen(1000)] {
        assert_eq!(query(fixture, sql).await, expected);
        assert_eq!(
            query(fixture, "PRAGMA integrity_check;; PRAGMA foreign_key_check").await,
            "ok"
        );
        assert!(!fixture.database.take_migration_request());
    }
    result.map_err(|error| error.state)
}

#[tokio::test]
async fn values_and_defaults_get_their_stored_form() {
    const UUID: &str = "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'";
    for (type_name, value, expected) in [
        ("timestamp", "'2024-05-06'", "'2024-05-06 00:00:00'"),
        (
            "datetime",
            "strftime('%FT%H:%M:%fZ', 1.5, 'unixepoch')",
            "'1970-01-01 00:00:01.5'",
        ),
        (
            "timestamptz",
            "'2024-05-06T07:08:09+02:00'",
            "'2024-05-06 05:08:09'",
        ),
        ("date", "'2024-05-06 00:00:00'", "'2024-05-06'"),
        ("time", "'07:08'", "'07:08:00'"),
        ("uuid", &UUID.to_uppercase(), UUID),
        ("uuid", "x'a0eebc999c0b4ef8bb6d6bb9bd380a11'", UUID),
        ("boolean", "'t'", "1"),
        ("blob", r"'\x41'", "X'5C783431'"),
        // These would lose information.
        ("date", "'2024-05-06 07:08:09'", "'2024-05-06 07:08:09'"),
        (
            "timestamp",
            "'2024-05-06 07:08:09.123456789'",
            "'2024-05-06 07:08:09.123456789'",
        ),
    ] {
        let fixture = open_legacy_database(&format!(
            "CREATE TABLE t (at {type_name} DEFAULT ({value}), n int, PRIMARY KEY (at, n)) WITHOUT ROWID; INSERT INTO t (n) VALUES (1)"
        ));
        check_migration(&fixture, "SELECT at, at::text FROM t ORDER BY t.at")
            .await
            .unwrap();
        let sql = format!("INSERT INTO t (n) VALUES (2);; {STORED_VALUES}");
        assert_eq!(
            query(&fixture, &sql).await,
            format!("{expected}; {expected}")
        );
    }
}

#[tokio::test]
async fn keys_are_converted_together_without_triggers_or_actions() {
    let fixture = open_legacy_database(&format!(
        "{DATE_TABLE}; INSERT INTO t VALUES ('never', 2), (NULL, 3); CREATE TABLE log (n int);
        CREATE TABLE c (at timestamp REFERENCES t (at) ON UPDATE SET NULL); INSERT INTO c VALUES ('2024-05-06');
        CREATE TRIGGER g AFTER UPDATE ON t BEGIN INSERT INTO log VALUES (new.n); END"
    ));
    let sql = "CREATE TABLE e (at timestamp);; CREATE TRIGGER h AFTER INSERT ON e BEGIN INSERT INTO c VALUES (new.at); END";
    query(&fixture, sql).await;
    let join = "SELECT count(*) FROM t JOIN c USING (at);; TABLE log";
    check_migration(&fixture, join).await.unwrap();
    assert_eq!(
        query(&fixture, STORED_VALUES).await,
        "'2024-05-06 00:00:00'; 'never'; NULL"
    );
    let sql = format!(
        "INSERT INTO e VALUES ('2024-05-06');; {join};; UPDATE t SET at = '2025-01-01' WHERE n = 1;; TABLE log;; SELECT count(at) FROM c"
    );
    assert_eq!(query(&fixture, &sql).await, "2; 1; 0");
}

#[tokio::test]
async fn index_follows_a_row_that_predates_its_column() {
    let fixture = open_legacy_database(
        "CREATE TABLE t (n int); INSERT INTO t VALUES (1);
        ALTER TABLE t ADD at timestamp DEFAULT '2024-05-06'; CREATE INDEX i ON t (at)",
    );
    check_migration(&fixture, SEARCH).await.unwrap();
    assert_eq!(
        query(&fixture, STORED_VALUES).await,
        "'2024-05-06 00:00:00'"
    );
}

#[tokio::test]
async fn legacy_partial_index_serves_a_converted_column() {
    let fixture = open_legacy_database(&format!(
        "{DATE_TABLE}; CREATE INDEX i ON t (n) WHERE at = '2024-05-06 00:00:00'"
    ));
    check_migration(&fixture, SEARCH).await.unwrap();
    let sql = "SELECT n FROM t INDEXED BY i WHERE n = 1 AND at = '2024-05-06'";
    assert_eq!(query(&fixture, sql).await, "1");
}

#[tokio::test]
async fn column_keeps_its_values_if_conversion_could_change_a_result() {
    for sql in [
        "INSERT INTO t VALUES ('2024-05-06T00:00:00', 2)",
        "CREATE VIEW v AS SELECT n FROM t WHERE length(at) = 10",
        "CREATE VIEW v AS SELECT * FROM t EXCEPT SELECT '2024-05-06', 1",
        "CREATE TRIGGER g AFTER INSERT ON t BEGIN UPDATE t SET at = date(at); END",
        "CREATE TABLE e (n int); CREATE TRIGGER g AFTER INSERT ON e BEGIN INSERT INTO t VALUES (date(), 1); END",
        "CREATE UNIQUE INDEX i ON t (n) WHERE at = '2024-05-06'",
        "CREATE TABLE c (day text REFERENCES t (at)); INSERT INTO c VALUES ('2024-05-06')",
        "ALTER TABLE t ADD size int AS (length(at))",
        "CREATE VIRTUAL TABLE f USING fts5 (at, content = 't'); INSERT INTO f (f) VALUES ('rebuild')",
    ] {
        let fixture = open_legacy_database(&format!(
            "{DATE_TABLE}; {sql}; CREATE TABLE u (b boolean); INSERT INTO u VALUES ('t')"
        ));
        check_migration(&fixture, &format!("{SEARCH};; {STORED_VALUES}"))
            .await
            .expect(sql);
        assert_eq!(
            query(&fixture, "SELECT typeof(b) FROM u").await,
            "integer",
            "{sql}"
        );
    }
}

#[tokio::test]
async fn violation_leaves_every_row() {
    for (constraint, expected) in [
        ("CHECK (length(at) < 19)", SqlState::CHECK_VIOLATION),
        (
            "UNIQUE (at, tag COLLATE NOCASE) ON CONFLICT REPLACE",
            SqlState::UNIQUE_VIOLATION,
        ),
    ] {
        let fixture = open_legacy_database(&format!(
            "CREATE TABLE t (at timestamp, tag text, {constraint}); CREATE INDEX i ON t (at);
            INSERT INTO t VALUES ('2024-05-06', 'a'), ('2024-05-06 00:00', 'A')"
        ));
        assert_eq!(
            check_migration(&fixture, &format!("{SEARCH};; {STORED_VALUES}")).await,
            Err(expected)
        );
    }
}

#[tokio::test]
async fn statement_converts_a_column_whose_blocker_was_dropped() {
    let fixture = open_legacy_database(&format!("{DATE_TABLE}; CREATE VIEW v AS SELECT at FROM t"));
    check_migration(&fixture, &format!("{SEARCH};; {STORED_VALUES}"))
        .await
        .unwrap();
    query(
        &fixture,
        &format!("DROP VIEW v;; {SEARCH};; {CONVERTING_MIGRATION}"),
    )
    .await;
    let plan = query(&fixture, "EXPLAIN QUERY PLAN SELECT n FROM t ORDER BY at").await;
    assert!(!plan.contains("TEMP B-TREE"), "{plan}");
    let sql = format!("ALTER TABLE t ADD m int;; ALTER TABLE t DROP n;; VACUUM;; {STORED_VALUES}");
    assert_eq!(query(&fixture, &sql).await, "'2024-05-06 00:00:00'");
}

#[tokio::test]
async fn large_database_keeps_its_values() {
    let sql = format!("{SEARCH};; SELECT min(length(quote(at))) FROM t");
    check_migration(&open_legacy_database(&format_large_table(250_001)), &sql)
        .await
        .unwrap();
    let config = DatabaseConfig {
        limits: Limits {
            max_transaction_size_bytes: 256 << 10,
            ..Limits::default()
        },
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::open(
        open_legacy_database(&format_large_table(20_000)).storage,
        config,
    );
    assert_eq!(
        check_migration(&fixture, &sql).await,
        Err(SqlState::PROGRAM_LIMIT_EXCEEDED)
    );
}

#[tokio::test]
async fn database_without_other_forms_requests_no_migration() {
    let fixture = open_legacy_database(&DATE_TABLE.replace("05-06", "05-06 00:00:00"));
    let sql = format!("{SEARCH};; {ZONE_TABLE};; TABLE z");
    assert_eq!(query(&fixture, &sql).await, "1");
    assert!(!fixture.database.take_migration_request());
}

#[tokio::test]
async fn migration_waits_for_cluster_version_5_and_for_open_transactions() {
    let fixture = open_legacy_database(DATE_TABLE);
    fixture.storage.cluster_version.set(Some(ClusterVersion(4)));
    let [mut client] = fixture.connect();
    assert_eq!(client.query(SEARCH).await, ["1"]);
    client
        .expect_error(CONVERTING_MIGRATION, SqlState::FEATURE_NOT_SUPPORTED)
        .await;
    assert!(!fixture.database.take_migration_request());
    client.query(&format!("BEGIN;; {SEARCH}")).await;
    fixture.storage.cluster_version.set(None);
    assert!(!fixture.database.take_migration_request());
    client.query("COMMIT").await;
    assert!(fixture.database.take_migration_request());
    // A transaction that has started since makes it time out.
    client.query("BEGIN;; UPDATE t SET n = 2").await;
    let error = fixture.database.migrate().await.unwrap_err();
    assert_eq!(error.state, SqlState::LOCK_NOT_AVAILABLE);
    client.query("COMMIT").await;
    check_migration(&fixture.reopen(100), SEARCH).await.unwrap();
}

#[tokio::test]
async fn snapshot_from_before_the_migration_finds_its_rows_after_a_handoff() {
    let fixture = open_legacy_database(&format_large_table(60_000));
    let [mut reader, mut client] = fixture.connect();
    reader.query("BEGIN;; SELECT max(n) FROM t").await;
    fixture.database.migrate().await.unwrap();
    let sql = "SELECT quote(at) FROM t WHERE at = '2024-05-06'";
    for _ in 0..2 {
        assert_eq!(client.query(sql).await, ["'2024-05-06 00:00:00'"]);
        assert_eq!(reader.query(sql).await, ["'2024-05-06'"]);
        crate::moves::hand_off(&fixture, [&mut reader, &mut client]);
    }
}

/// Each round stops the migration after one more wait, until it completes.
#[tokio::test]
async fn migration_can_be_dropped_or_overlapped_at_each_wait() {
    const COUNT_UNCONVERTED: &str = "SELECT count(*) FROM t WHERE quote(at) NOT LIKE '% %'";
    let file = edit_file(&[], &format_large_table(1500));
    for poll_count in 1.. {
        for action in ["drop", "overlap"] {
            let fixture = open_file(&file).reopen(16);
            let mut migration = Box::pin(fixture.database.migrate());
            for _ in 0..poll_count {
                if futures::poll!(&mut migration).is_ready() {
                    assert_eq!(query(&fixture.reopen(100), COUNT_UNCONVERTED).await, "0");
                    assert!(poll_count > 10, "{poll_count}");
                    return;
                }
                tokio::task::yield_now().await;
            }
            let is_committed = fixture.storage.get_head_lsn().0 > 1;
            if action == "overlap" {
                let [mut client] = fixture.connect();
                let sql = format!(
                    "{SEARCH};; UPDATE t SET n = 7 WHERE at = '2024-05-06';; SELECT n FROM t WHERE at = '2024-05-06'"
                );
                let (rows, result) = futures::join!(client.query(&sql), migration);
                assert_eq!((rows.join("; "), result), ("1; 7".into(), Ok(())));
            } else {
                assert!(fixture.database.try_freeze().is_err());
                drop(migration);
                assert!(
                    is_committed || fixture.storage.build_file() == file,
                    "{action} after {poll_count} polls"
                );
                assert_eq!(query(&fixture, SEARCH).await, "1");
                assert_eq!(fixture.database.take_migration_request(), !is_committed);
                fixture.database.migrate().await.unwrap();
            }
            let sql = format!(
                "{COUNT_UNCONVERTED};; {SEARCH};; SELECT count(*) FROM t;; PRAGMA integrity_check"
            );
            assert_eq!(query(&fixture.reopen(100), &sql).await, "0; 1; 1500; ok");
        }
    }
}

const ZONE_TABLE: &str =
    "CREATE TABLE z (at timestamptz CHECK ((at AT TIME ZONE 'Europe/Oslo')::time = '00:00'))";

#[tokio::test]
async fn zone_check_keeps_the_offsets_under_which_it_accepted_its_rows() {
    // deaca46 computed Berlin's time for Oslo. Neither it nor 48f26e56 marked a check's call.
    for (zone, time, rejected_time) in
        [("Berlin", "23:00Z", "22:00Z"), ("Oslo", "22:00Z", "23:00Z")]
    {
        let sql = format!(
            "{};; INSERT INTO z VALUES ('1962-06-30 {time}')",
            ZONE_TABLE.replace("Oslo", zone)
        );
        let fixture = open_file(&edit_file(
            &Fixture::create(&sql).await.storage.build_file(),
            "PRAGMA writable_schema = ON;
            UPDATE sqlite_schema SET sql = replace(replace(sql, 'Berlin', 'Oslo'), 'PG_AT_TIME_ZONE', 'pg_at_time_zone')",
        ));
        check_migration(&fixture, "TABLE z").await.unwrap();
        let [mut client] = fixture.connect();
        client.query("UPDATE z SET at = at;; ALTER TABLE z ADD created timestamptz DEFAULT now();; ALTER TABLE z RENAME at TO day").await;
        let sql = format!("UPDATE z SET day = '1962-06-30 {rejected_time}'");
        client.expect_error(&sql, SqlState::CHECK_VIOLATION).await;
    }
}
