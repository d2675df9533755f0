//! The migration of what earlier releases stored.

use std::pin::{Pin, pin};
use std::time::Duration;

use tenure_protocol::{ClusterVersion, SqlState};

use crate::legacy_scans::{edit_file, open_file};
use crate::support::{Fixture, format_series};

const ZONE_TABLE: &str = "CREATE TABLE z (at timestamptz CHECK ((at AT TIME ZONE 'Europe/Oslo')::time = '00:00'), padding text)";
const REWRITE_ROWS: &str = "UPDATE z SET at = at";

/// Returns [`ZONE_TABLE`] with an unmarked check, and a last row that satisfies it with the offsets of `zone`.
/// deaca46 computed Berlin's time for Oslo. Neither it nor 48f26e56 marked a check's call.
async fn create_padded_file(zone: &str, row_count: u64, padding_size: usize) -> Vec<u8> {
    let sql = format!(
        "{};; INSERT INTO z SELECT NULL, repeat('x', {padding_size}) FROM {};; INSERT INTO z VALUES (timestamp '1962-07-01' AT TIME ZONE 'Europe/{zone}')",
        ZONE_TABLE.replace("Oslo", zone),
        format_series(row_count)
    );
    edit_file(
        &Fixture::create(&sql).await.storage.build_file(),
        "PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(replace(sql, 'Berlin', 'Oslo'), 'PG_AT_TIME_ZONE', 'pg_at_time_zone')",
    )
}

/// The migration needs several steps for this many rows.
async fn create_zone_file(zone: &str) -> Vec<u8> {
    create_padded_file(zone, 5000, 0).await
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

#[tokio::test(start_paused = true)]
async fn legacy_values_keep_the_form_of_their_untyped_copies() {
    for definition in [
        "TABLE c (copy)",
        "TABLE c (copy GUID)",
        "VIRTUAL TABLE c USING fts5 (copy UNINDEXED)",
    ] {
        let sql = format!(
            "CREATE TABLE t (id uuid PRIMARY KEY); INSERT INTO t VALUES (hex(zeroblob(16)));
            CREATE {definition}; INSERT INTO c SELECT id FROM t"
        );
        let fixture = open_file(&edit_file(&[], &sql));
        let sql = "SELECT count(*) FROM t JOIN t u USING (id);; SELECT count(*) FROM t JOIN c ON t.id = c.copy";
        assert_eq!(query(&fixture, sql).await, "1; 1", "{definition}");
        assert_eq!(fixture.storage.migrations.take(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn new_check_requests_no_migration() {
    let fixture = Fixture::create(ZONE_TABLE).await;
    let [mut client] = fixture.connect();
    client.query("TABLE z").await;
    assert_eq!(fixture.storage.migrations.take(), []);
    client
        .expect_error(
            "ALTER DATABASE TENURE_MIGRATE",
            SqlState::FEATURE_NOT_SUPPORTED,
        )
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
    let fixture = open_file(&create_zone_file("Berlin").await);
    fixture.storage.cluster_version.set(Some(ClusterVersion(4)));
    let [mut client] = fixture.connect();
    client.query("TABLE z").await;
    let mut migration = pin!(run_migrations(&fixture));
    assert!(!poll_migration(migration.as_mut(), 500).await);
    client.query("BEGIN;; TABLE z").await;
    fixture.storage.cluster_version.set(None);
    assert!(!poll_migration(migration.as_mut(), 500).await);
    client.query("COMMIT").await;
    fixture.database.try_freeze().unwrap();
    assert!(!poll_migration(migration.as_mut(), 500).await);
    assert_eq!(fixture.storage.get_head_lsn().0, 1);
    fixture.database.thaw();
    migration.await.unwrap();
    client.query(REWRITE_ROWS).await;
}

#[tokio::test(start_paused = true)]
async fn migration_waits_for_a_temp_trigger() {
    let fixture = open_file(&create_zone_file("Berlin").await);
    let [mut client] = fixture.connect();
    let sql = "CREATE TEMP TABLE e (n int);; TABLE z;;
        CREATE TEMP TRIGGER g AFTER INSERT ON e BEGIN INSERT INTO z VALUES (NULL); END";
    client.query(sql).await;
    let mut migration = pin!(run_migrations(&fixture));
    assert!(!poll_migration(migration.as_mut(), 500).await);
    client
        .query("INSERT INTO e VALUES (1);; DROP TABLE e")
        .await;
    migration.await.unwrap();
    client.query(REWRITE_ROWS).await;
}

/// Each round interrupts the migration after one more wait, until it completes.
#[tokio::test(start_paused = true)]
async fn request_or_freeze_at_any_wait_meets_no_lock_and_no_conflict() {
    // Each row fills a page, so that a scan waits for many fetches.
    let file = create_padded_file("Berlin", 80, 3000).await;
    let mut preemption_count = 0;
    for poll_count in 1.. {
        for is_freeze in [false, true] {
            let fixture = open_file(&file).reopen(4);
            query(&fixture, "SELECT count(*) FROM z").await;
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
            let sql = "BEGIN;; SELECT 1 FROM z WHERE at IS NOT NULL FOR UPDATE NOWAIT";
            assert_eq!(client.query(sql).await, ["1"]);
            assert!(!poll_migration(migration.as_mut(), 20).await);
            client.query("INSERT INTO z VALUES (NULL);; COMMIT").await;
            migration.await.unwrap();
            let sql = format!("{REWRITE_ROWS};; SELECT count(*) FROM z;; PRAGMA integrity_check");
            assert_eq!(query(&fixture, &sql).await, "82; ok");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn zone_check_accepts_the_earlier_offsets_only_if_a_row_has_them() {
    for zone in ["Berlin", "Oslo"] {
        let fixture = open_file(&create_zone_file(zone).await);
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
