//! The migration of what earlier releases stored.

use std::pin::{Pin, pin};
use std::rc::Rc;
use std::time::Duration;

use tenure_engine::{DatabaseConfig, Limits, Storage};
use tenure_protocol::{ClusterVersion, SqlState};
use tenure_sql::MIGRATION_STATEMENT;

use crate::legacy_scans::{edit_file, open_file};
use crate::support::{Fixture, MemoryStorage, format_series};

const SEARCH: &str = "SELECT count(*) FROM t WHERE at = '2024-05-06'";
const STORED_VALUES: &str = "SELECT quote(at) FROM t ORDER BY 1";
const COUNT_UNCONVERTED: &str = "SELECT count(*) FROM t WHERE quote(at) NOT LIKE '% %'";
const CHECKS: &str = "PRAGMA integrity_check;; PRAGMA foreign_key_check";
const DATE_TABLE: &str =
    "CREATE TABLE t (at timestamp UNIQUE, n int); INSERT INTO t VALUES ('2024-05-06', 1)";
const CHILD_TABLE: &str =
    "CREATE TABLE c (at timestamp REFERENCES t (at) ON UPDATE SET NULL); CREATE INDEX i ON c (at);
    INSERT INTO c SELECT at FROM t UNION ALL SELECT at FROM t WHERE n % 3 = 0";
const BLOCKED: Result<(), SqlState> = Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE);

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

/// Runs the requested migrations, and returns the first error.
async fn run_migrations(fixture: &Fixture) -> Result<(), SqlState> {
    let (migrations, mut result) = (fixture.storage.migrations.take(), Ok(()));
    assert!(!migrations.is_empty(), "no migration is requested");
    for migration in migrations {
        result = result.and(fixture.database.migrate(migration, || true).await);
    }
    result.map_err(|error| error.state)
}

/// Runs the migrations that `sql` requests. Its result must stay, and a success must end the requests.
async fn check_migration(fixture: &Fixture, sql: &str) -> Result<(), SqlState> {
    let sql = format!("{sql};; {CHECKS}");
    let expected = query(fixture, &sql).await;
    let result = run_migrations(fixture).await;
    let successor = fixture.reopen(1000);
    for fixture in [fixture, &successor] {
        assert_eq!(query(fixture, &sql).await, expected);
    }
    assert_eq!(fixture.storage.migrations.take(), []);
    let requests = successor.storage.migrations.take();
    assert_eq!(requests.is_empty(), result.is_ok(), "{result:?}");
    result
}

#[tokio::test(start_paused = true)]
async fn values_get_their_stored_form() {
    const UUID: &str = "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'";
    for (type_name, value, expected) in [
        ("timestamp", "'2024-05-06'", Some("'2024-05-06 00:00:00'")),
        (
            "datetime",
            "strftime('%FT%H:%M:%fZ', 1.5, 'unixepoch')",
            Some("'1970-01-01 00:00:01.5'"),
        ),
        (
            "timestamptz",
            "'2024-05-06T07:08:09+02:00'",
            Some("'2024-05-06 05:08:09'"),
        ),
        ("date", "'2024-05-06 00:00:00'", Some("'2024-05-06'")),
        ("time", "'07:08'", Some("'07:08:00'")),
        ("uuid", &UUID.to_uppercase(), Some(UUID)),
        ("boolean", "'t'", Some("1")),
        ("uuid", "X'A0EEBC999C0B4EF8BB6D6BB9BD380A11'", None),
        ("blob", "'[1]'", None),
        ("date", "'2024-05-06 07:08:09'", None),
        ("timestamp", "'2024-05-06 07:08:09.123456789'", None),
    ] {
        let fixture = open_legacy_database(&format!(
            "CREATE TABLE t (at {type_name}); CREATE INDEX i ON t (at); INSERT INTO t VALUES ({value})"
        ));
        let result = check_migration(&fixture, "SELECT at, at::text FROM t ORDER BY t.at").await;
        assert_eq!(result, expected.map_or(BLOCKED, |_| Ok(())), "{value}");
        assert_eq!(
            query(&fixture, STORED_VALUES).await,
            expected.unwrap_or(value)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_key_is_converted_in_steps() {
    for definition in [
        "(at timestamp PRIMARY KEY, n int, other) WITHOUT ROWID",
        "(at timestamp, n text COLLATE NOCASE, other, PRIMARY KEY (n DESC, at)) WITHOUT ROWID",
        "(at timestamp UNIQUE, n int, _rowid_)",
        "(at timestamp PRIMARY KEY, n int, other timestamp REFERENCES t ON UPDATE CASCADE)",
    ] {
        let fixture = open_legacy_database(&format!(
            "CREATE TABLE t {definition}; INSERT INTO t SELECT date(2460400 + i), i % 3, date(2460401 + i / 2) FROM {}",
            format_series(500)
        ));
        let sql = format!("{SEARCH};; SELECT * FROM t ORDER BY at");
        check_migration(&fixture, &sql).await.expect(definition);
        assert_eq!(query(&fixture, COUNT_UNCONVERTED).await, "0");
        assert!(fixture.storage.get_head_lsn().0 > 3, "{definition}");
    }
}

#[tokio::test(start_paused = true)]
async fn keys_are_converted_together_without_triggers_or_actions() {
    let fixture = open_legacy_database(&format!(
        "{DATE_TABLE}; {CHILD_TABLE}; INSERT INTO t VALUES ('never', 2), (NULL, 3); CREATE TABLE log (n int);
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

#[tokio::test(start_paused = true)]
async fn row_that_predates_its_column_keeps_its_value_and_index_entry() {
    for (default, expected) in [
        ("'2024-05-06'", BLOCKED),
        ("(('2024-05-06 00:00:00'))", Ok(())),
        ("'2024-05-06 00:00:00'", Ok(())),
        ("(CAST('2024-05-06 00:00:00' AS text))", BLOCKED),
        ("(CAST('2024-05-06' AS text))", BLOCKED),
    ] {
        let fixture = open_legacy_database(&format!(
            "CREATE TABLE t (n int); INSERT INTO t SELECT i FROM {}; ALTER TABLE t ADD at timestamp DEFAULT {default};
            INSERT INTO t VALUES (0, '2024-05-06'); ALTER TABLE t ADD note text DEFAULT 'x'; CREATE INDEX i ON t (at)",
            format_series(200)
        ));
        let sql = format!("{SEARCH};; TABLE t");
        assert_eq!(check_migration(&fixture, &sql).await, expected, "{default}");
        assert_eq!(query(&fixture, SEARCH).await, "201");
    }
}

#[tokio::test(start_paused = true)]
async fn legacy_partial_index_serves_a_converted_column() {
    let fixture = open_legacy_database(&format!(
        "{DATE_TABLE}; CREATE INDEX i ON t (n) WHERE at = '2024-05-06 00:00:00'"
    ));
    check_migration(&fixture, SEARCH).await.unwrap();
    let sql = "SELECT n FROM t INDEXED BY i WHERE n = 1 AND at = '2024-05-06'";
    assert_eq!(query(&fixture, sql).await, "1");
}

#[tokio::test(start_paused = true)]
async fn database_is_unchanged_if_a_definition_may_depend_on_the_forms() {
    for sql in [
        "CREATE VIEW v AS SELECT n FROM t WHERE length(at) = 10",
        "CREATE VIEW v AS SELECT * FROM t EXCEPT SELECT '2024-05-06', 1",
        "CREATE VIEW v AS SELECT ('2024-05-06', 1) IN t",
        "CREATE TRIGGER g AFTER INSERT ON t BEGIN UPDATE t SET at = date(at); END",
        "CREATE TABLE e (n int); CREATE TRIGGER g AFTER INSERT ON e BEGIN INSERT INTO t VALUES (date(), 1); END",
        "CREATE UNIQUE INDEX i ON t (n) WHERE at = '2024-05-06'",
        "CREATE UNIQUE INDEX i ON t (length(at))",
        "CREATE TABLE c (day text REFERENCES t (at)); INSERT INTO c VALUES ('2024-05-06')",
        "CREATE TABLE c (day timestamp DEFAULT '2024-05-06' REFERENCES t (at))",
        "CREATE TABLE c (day timestamp CHECK (length(day) = 10) REFERENCES t (at))",
        &format!(
            "CREATE TABLE c (day timestamp REFERENCES t (at)); INSERT INTO c SELECT NULL FROM {}",
            format_series(10_001)
        ),
        "ALTER TABLE t ADD m int CHECK (m < length(at))",
        "ALTER TABLE t ADD size int AS (length(at))",
        "CREATE VIRTUAL TABLE f USING fts5 (at, content = 't'); INSERT INTO f (f) VALUES ('rebuild')",
    ] {
        let fixture = open_legacy_database(&format!("{DATE_TABLE}; {sql}"));
        assert_eq!(check_migration(&fixture, SEARCH).await, BLOCKED, "{sql}");
        assert_eq!(fixture.storage.get_head_lsn().0, 1, "{sql}");
    }
}

#[tokio::test(start_paused = true)]
async fn next_writer_converts_a_column_whose_blocker_was_dropped() {
    let fixture = open_legacy_database(&format!("{DATE_TABLE}; CREATE VIEW v AS SELECT at FROM t"));
    assert_eq!(check_migration(&fixture, SEARCH).await, BLOCKED);
    query(&fixture, "DROP VIEW v").await;
    let fixture = fixture.reopen(1000);
    check_migration(&fixture, &format!("{SEARCH};; SELECT 't'::regclass::oid"))
        .await
        .unwrap();
    let plan = query(&fixture, "EXPLAIN QUERY PLAN SELECT n FROM t ORDER BY at").await;
    assert!(!plan.contains("TEMP B-TREE"), "{plan}");
    let sql = format!("ALTER TABLE t ADD m int;; ALTER TABLE t DROP n;; VACUUM;; {STORED_VALUES}");
    assert_eq!(query(&fixture, &sql).await, "'2024-05-06 00:00:00'");
}

#[tokio::test(start_paused = true)]
async fn step_is_rolled_back_if_it_would_merge_rows_or_an_index_lacks_one() {
    for (sql, expected) in [
        (
            "CREATE TABLE t (at timestamp, tag text, UNIQUE (at, tag COLLATE NOCASE) ON CONFLICT REPLACE);
            INSERT INTO t VALUES ('2024-05-06', 'a'), ('2024-05-06 00:00', 'A')",
            SqlState::UNIQUE_VIOLATION,
        ),
        (
            &format!(
                "{DATE_TABLE}; CREATE INDEX i ON t (at) WHERE n = 2; PRAGMA writable_schema = ON;
                UPDATE sqlite_schema SET sql = replace(sql, 'n = 2', 'n = 1')"
            ),
            SqlState::DATA_CORRUPTED,
        ),
    ] {
        let fixture = open_legacy_database(sql);
        assert_eq!(check_migration(&fixture, SEARCH).await, Err(expected));
        assert_eq!(fixture.storage.get_head_lsn().0, 1, "{sql}");
    }
}

/// A query ignores the offset in a `timestamp`, and the lossless conversion does not.
#[tokio::test(start_paused = true)]
async fn step_is_rolled_back_if_a_row_differs_from_the_expected_one() {
    let fixture = open_legacy_database(&format!(
        "{DATE_TABLE}; INSERT INTO t VALUES ('2024-05-07 01:00+02:00', 2)"
    ));
    let result = check_migration(&fixture, &format!("{SEARCH};; {STORED_VALUES}")).await;
    assert_eq!(result, Err(SqlState::INTERNAL_ERROR));
}

#[tokio::test(start_paused = true)]
async fn steps_fit_the_limit_on_a_transaction() {
    let config = DatabaseConfig {
        limits: Limits {
            max_transaction_size_bytes: 128 << 10,
            ..Limits::default()
        },
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::open(
        open_legacy_database(&format_large_table(20_000)).storage,
        config,
    );
    check_migration(&fixture, SEARCH).await.unwrap();
    assert_eq!(query(&fixture, COUNT_UNCONVERTED).await, "0");
}

#[tokio::test(start_paused = true)]
async fn database_without_other_forms_requests_no_migration() {
    let fixture = open_legacy_database(&DATE_TABLE.replace("05-06", "05-06 00:00:00"));
    let [mut client] = fixture.connect();
    assert_eq!(
        client
            .query(&format!("{SEARCH};; {ZONE_TABLE};; TABLE z"))
            .await,
        ["1"]
    );
    assert_eq!(fixture.storage.migrations.take(), []);
    client
        .expect_error(MIGRATION_STATEMENT, SqlState::FEATURE_NOT_SUPPORTED)
        .await;
}

/// Returns whether `migration` has ended within `poll_count` polls.
async fn poll_migration(
    mut migration: Pin<&mut impl Future<Output = Result<(), SqlState>>>,
    poll_count: usize,
) -> bool {
    for _ in 0..poll_count {
        tokio::time::advance(Duration::from_millis(5)).await;
        if let std::task::Poll::Ready(result) = futures::poll!(&mut migration) {
            result.unwrap();
            return true;
        }
    }
    false
}

#[tokio::test(start_paused = true)]
async fn migration_waits_for_cluster_version_5_open_transactions_and_a_thaw() {
    let fixture = open_legacy_database(DATE_TABLE);
    fixture.storage.cluster_version.set(Some(ClusterVersion(4)));
    let [mut client] = fixture.connect();
    client.query(SEARCH).await;
    let mut migration = pin!(run_migrations(&fixture));
    assert!(!poll_migration(migration.as_mut(), 500).await);
    client.query(&format!("BEGIN;; {SEARCH}")).await;
    fixture.storage.cluster_version.set(None);
    assert!(!poll_migration(migration.as_mut(), 500).await);
    client.query("COMMIT").await;
    fixture.database.try_freeze().unwrap();
    assert!(!poll_migration(migration.as_mut(), 500).await);
    assert_eq!(fixture.storage.get_head_lsn().0, 1);
    fixture.database.thaw();
    migration.await.unwrap();
    assert_eq!(client.query(COUNT_UNCONVERTED).await, ["0"]);
}

#[tokio::test(start_paused = true)]
async fn migration_waits_for_a_temp_trigger() {
    let fixture = open_legacy_database(DATE_TABLE);
    let [mut client] = fixture.connect();
    let sql = format!(
        "CREATE TEMP TABLE e (n int);; {SEARCH};;
        CREATE TEMP TRIGGER g AFTER INSERT ON e BEGIN UPDATE t SET n = 2; END"
    );
    client.query(&sql).await;
    let mut migration = pin!(run_migrations(&fixture));
    assert!(!poll_migration(migration.as_mut(), 500).await);
    client
        .query("INSERT INTO e VALUES (1);; DROP TABLE e")
        .await;
    migration.await.unwrap();
    assert_eq!(client.query(STORED_VALUES).await, ["'2024-05-06 00:00:00'"]);
}

/// The scans of this many rows are recorded in the header.
#[tokio::test(start_paused = true)]
async fn new_writer_completes_the_migration_from_any_of_its_commits() {
    let sql = format!(
        "{SEARCH};; SELECT count(*), md5(string_agg(at::text || n, '' ORDER BY at)) FROM t JOIN c USING (at);; {CHECKS}"
    );
    for (row_count, stride) in [(1000, 1), (51_000, 100)] {
        let fixture =
            open_legacy_database(&format!("{}; {CHILD_TABLE}", format_large_table(row_count)));
        let expected = query(&fixture, &sql).await;
        run_migrations(&fixture).await.unwrap();
        let records = fixture.storage.records.borrow().clone();
        assert!(records.len() > 5, "{}", records.len());
        for record_count in (2..records.len()).rev().step_by(stride) {
            let storage = Rc::<MemoryStorage>::default();
            (records[..record_count].iter()).for_each(|it| storage.append_record(it.clone()));
            let fixture = Fixture::open(storage, DatabaseConfig::default());
            assert_eq!(query(&fixture, &sql).await, expected);
            check_migration(&fixture, &sql).await.unwrap();
            assert_eq!(query(&fixture, COUNT_UNCONVERTED).await, "0");
        }
    }
}

/// Each round interrupts the migration after one more wait, until it completes.
#[tokio::test(start_paused = true)]
async fn request_or_freeze_at_any_wait_meets_no_lock_and_no_conflict() {
    let file = edit_file(&[], &format!("{}; {CHILD_TABLE}", format_large_table(100)));
    let mut preemption_count = 0;
    for poll_count in 1.. {
        for is_freeze in [false, true] {
            let fixture = open_file(&file).reopen(4);
            query(&fixture, SEARCH).await;
            fixture
                .storage
                .fetch_delay
                .set(Some(Duration::from_millis(1)));
            let mut migration = pin!(run_migrations(&fixture));
            if poll_migration(migration.as_mut(), poll_count).await {
                assert!(preemption_count > 10, "{preemption_count}");
                return;
            }
            preemption_count += fixture.database.count_running_requests();
            if is_freeze {
                assert_eq!(fixture.database.try_freeze(), Ok(Vec::new()));
                assert_eq!(fixture.database.get_statistics().lock_count, 0);
                assert_eq!(fixture.database.count_running_requests(), 0);
                fixture.database.thaw();
            }
            // The migration is not polled during these requests, so a wait for it would not end.
            let [mut client] = fixture.connect();
            let sql = "BEGIN;; SELECT n FROM t WHERE at = '2024-05-06' FOR UPDATE NOWAIT";
            assert_eq!(client.query(sql).await, ["1"]);
            assert!(!poll_migration(migration.as_mut(), 20).await);
            client
                .query("INSERT INTO c SELECT at FROM t;; COMMIT")
                .await;
            client
                .expect_error("DELETE FROM t", SqlState::FOREIGN_KEY_VIOLATION)
                .await;
            migration.await.unwrap();
            let sql = format!(
                "{COUNT_UNCONVERTED};; SELECT count(*) FROM t JOIN c USING (at);; {CHECKS}"
            );
            assert_eq!(query(&fixture, &sql).await, "0; 233; ok");
        }
    }
}

const ZONE_TABLE: &str =
    "CREATE TABLE z (at timestamptz CHECK ((at AT TIME ZONE 'Europe/Oslo')::time = '00:00'))";

#[tokio::test(start_paused = true)]
async fn zone_check_accepts_the_earlier_offsets_only_if_a_row_has_them() {
    // deaca46 computed Berlin's time for Oslo. Neither it nor 48f26e56 marked a check's call.
    for (zone, time) in [("Berlin", "23:00Z"), ("Oslo", "22:00Z")] {
        let sql = format!(
            "{};; INSERT INTO z SELECT NULL FROM {};; INSERT INTO z VALUES ('1962-06-30 {time}')",
            ZONE_TABLE.replace("Oslo", zone),
            format_series(100)
        );
        let fixture = open_file(&edit_file(
            &Fixture::create(&sql).await.storage.build_file(),
            "PRAGMA writable_schema = ON;
            UPDATE sqlite_schema SET sql = replace(replace(sql, 'Berlin', 'Oslo'), 'PG_AT_TIME_ZONE', 'pg_at_time_zone')",
        ));
        let [mut client] = fixture.connect();
        client.query("TABLE z").await;
        run_migrations(&fixture).await.unwrap();
        let sql = "UPDATE z SET at = at;; INSERT INTO z VALUES ('1962-06-30 22:00Z');; ALTER TABLE z ADD created timestamptz DEFAULT now();;
            ALTER TABLE z RENAME at TO day;; PRAGMA integrity_check";
        assert_eq!(client.query(sql).await, ["ok"]);
        let result = client
            .try_query("UPDATE z SET day = '1962-06-30 23:00Z'")
            .await;
        assert_eq!(result.is_ok(), zone == "Berlin");
        client
            .expect_error(
                "UPDATE z SET day = '1962-06-30 21:00Z'",
                SqlState::CHECK_VIOLATION,
            )
            .await;
        let fixture = fixture.reopen(100);
        query(&fixture, "TABLE z").await;
        assert_eq!(fixture.storage.migrations.take(), []);
    }
}
