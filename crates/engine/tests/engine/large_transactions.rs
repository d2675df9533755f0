//! Transactions that spill to disk and commit in staged records.

use std::path::Path;
use std::pin::{Pin, pin};

use rand::prelude::*;
use rand::rngs::StdRng;
use tenure_engine::{BlockReason, DatabaseConfig, Limits};
use tenure_protocol::page::PAGE_SIZE;
use tenure_protocol::record::Record;
use tenure_protocol::staging::RecordKind;
use tenure_protocol::{Lsn, SqlState};

use crate::support::*;

const ROW_COUNT: u64 = 2000;
const UPDATE: &str = "UPDATE t SET value = value + 1, padding = randomblob(900)";
const SUM: &str = "SELECT sum(value) FROM t";
/// Makes its transaction write pages.
const SCHEMA_CHANGE: &str = "DROP TABLE IF EXISTS other;; CREATE TABLE other(x INT)";

fn create_limits() -> Limits {
    Limits {
        spill_threshold_bytes: 128 << 10,
        ..Limits::default()
    }
}

async fn create_fixture() -> Fixture {
    Fixture::create_with_limits(create_limits(), &format_filled_table("t", ROW_COUNT)).await
}

fn get_last_kind(fixture: &Fixture) -> RecordKind {
    Record::decode(fixture.storage.records.borrow().last().unwrap())
        .unwrap()
        .kind
}

/// Checks the writer, and a new one on its log.
async fn assert_sum(fixture: &Fixture, expected: u64) {
    assert_eq!(fixture.database.get_statistics().spill_size_bytes, 0);
    for [mut client] in [fixture.connect(), fixture.reopen(100).connect()] {
        let rows = client
            .query(&format!("{SUM};; PRAGMA integrity_check"))
            .await;
        assert_eq!(rows, [&expected.to_string(), "ok"]);
    }
}

/// Polls `request` until it has staged `record_count` records, and keeps it from staging more.
async fn stage_records(fixture: &Fixture, mut request: Pin<&mut impl Future>, record_count: u64) {
    let lsn = Lsn(fixture.storage.get_head_lsn().0 + record_count);
    fixture.storage.max_staging_lsn.set(Some(lsn));
    while fixture.storage.get_head_lsn() < lsn {
        assert_blocked(request.as_mut()).await;
    }
}

#[tokio::test]
async fn every_kind_of_large_statement_commits() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    for sql in [
        UPDATE,
        "BEGIN;; CREATE INDEX t_padding ON t(padding);; COMMIT",
        "ALTER TABLE t ADD COLUMN noise TEXT DEFAULT (hex(randomblob(200)))",
        "ALTER TABLE t ADD UNIQUE (noise, id)",
        "DROP INDEX t_padding;; ALTER TABLE t DROP COLUMN padding",
        "VACUUM",
    ] {
        client.query(sql).await;
        assert!(
            matches!(
                get_last_kind(&fixture),
                RecordKind::Commit {
                    preceding_count: 2..
                }
            ),
            "{sql}"
        );
        assert_sum(&fixture, ROW_COUNT).await;
    }
    assert!(
        fixture
            .storage
            .records
            .borrow()
            .iter()
            .all(|record| record.len() < 32 << 10)
    );
}

#[tokio::test]
async fn rewriting_every_row_needs_less_memory_than_the_table() {
    let limits = Limits {
        max_memory_bytes: 6 << 20,
        max_temp_size_bytes: 1 << 20,
        ..create_limits()
    };
    let setup = "CREATE TABLE t(id INTEGER PRIMARY KEY, value INT, padding TEXT);;\
        CREATE TABLE child(id INT PRIMARY KEY REFERENCES t ON DELETE CASCADE)";
    let fixture = Fixture::create_with_limits(limits, setup).await;
    let [mut client] = fixture.connect();
    let mut failures = Vec::new();
    for sql in [
        "INSERT INTO t SELECT i, 0, md5(i::text) FROM generate_series(1, 300000) s(i)",
        "INSERT INTO child SELECT id FROM t ORDER BY padding",
        "UPDATE t SET value = 7",
        "CREATE INDEX t_value ON t(value, id)",
        "UPDATE t SET value = value + 1 WHERE value > 0",
        "ALTER TABLE t ADD CHECK (value > 0), ADD FOREIGN KEY (value) REFERENCES t",
        "UPDATE t SET value = 1",
        "ALTER TABLE t ALTER padding TYPE varchar(40)",
        "VACUUM",
        "ALTER TABLE t DROP COLUMN padding",
        "DELETE FROM t WHERE id > 1",
    ] {
        failures.extend(
            client
                .try_query(sql)
                .await
                .err()
                .map(|error| format!("{sql}: {error}")),
        );
    }
    assert!(failures.is_empty(), "{failures:#?}");
    assert_sum(&fixture, 1).await;
}

/// Its table has random contents, and five times the size of the cache.
async fn create_uncached_fixture() -> Fixture {
    let config = DatabaseConfig {
        cache_size_bytes: 100 * PAGE_SIZE,
        limits: create_limits(),
        ..DatabaseConfig::default()
    };
    let setup = format_filled_table("t", ROW_COUNT).replace("zeroblob", "randomblob");
    Fixture::create_with_config(config, &setup).await
}

fn get_log_size(fixture: &Fixture) -> usize {
    fixture
        .storage
        .records
        .borrow()
        .iter()
        .map(|it| it.len())
        .sum()
}

#[tokio::test]
async fn small_change_to_every_row_logs_no_copy_of_an_uncached_table() {
    for prefix in ["SELECT 1", SCHEMA_CHANGE] {
        let fixture = create_uncached_fixture().await;
        let ([mut client], table_size) = (fixture.connect(), get_log_size(&fixture));
        client
            .query(&format!(
                "BEGIN;; {prefix};; UPDATE t SET value = 1;; COMMIT"
            ))
            .await;
        let logged_size = get_log_size(&fixture) - table_size;
        assert!(logged_size < table_size / 10, "{logged_size}");
        assert_sum(&fixture, ROW_COUNT).await;
    }
}

#[tokio::test]
async fn commit_logs_whole_pages_if_their_fetch_fails_or_hangs() {
    for does_hang in [false, true] {
        let fixture = create_uncached_fixture().await;
        let [mut client] = fixture.connect();
        let mut request = pin!(client.query("UPDATE t SET value = 1, padding = CASE WHEN id % 8 = 0 THEN randomblob(900) ELSE padding END"));
        stage_records(&fixture, request.as_mut(), 1).await;
        let fetch_count = fixture.storage.fetches.borrow().len();
        fixture.storage.do_fetches_fail.set(!does_hang);
        fixture.storage.are_fetches_paused.send_replace(does_hang);
        fixture.storage.max_staging_lsn.set(None);
        request.await;
        assert!(fixture.storage.fetches.borrow().len() > fetch_count);
        fixture.storage.do_fetches_fail.set(false);
        fixture.storage.are_fetches_paused.send_replace(false);
        assert_sum(&fixture, ROW_COUNT).await;
    }
}

#[tokio::test]
async fn vacuum_spills_two_copies_of_the_database_or_rolls_back() {
    let storage = create_fixture().await.storage;
    for (size_percent, expected_state) in [(160, Some(SqlState::DISK_FULL)), (210, None)] {
        let limits = Limits {
            max_spill_size_bytes: storage.build_file().len() as u64 * size_percent / 100,
            ..create_limits()
        };
        let fixture = Fixture::open(
            storage.replay(),
            DatabaseConfig {
                limits,
                ..DatabaseConfig::default()
            },
        );
        let [mut client] = fixture.connect();
        client
            .query("DELETE FROM t WHERE id < 20;; UPDATE t SET value = 7 WHERE id = 20")
            .await;
        let result = client.try_query("VACUUM").await;
        assert_eq!(result.err().map(|error| error.state), expected_state);
        client
            .query("UPDATE t SET value = value + 1 WHERE id = 20")
            .await;
        assert_sum(&fixture, 8).await;
    }
}

#[tokio::test]
async fn rewritten_pages_take_half_of_the_cache_until_their_transaction_ends() {
    let fixture = create_uncached_fixture().await;
    let [mut writer, mut reader] = fixture.connect();
    writer.query("CREATE INDEX t_padding ON t(padding)").await;
    let mut count_cached_pages = async || {
        reader.query(SUM).await;
        fixture.database.list_hot_pages(usize::MAX).len()
    };
    for (end, expected_sum) in [("ROLLBACK", 0), ("COMMIT", ROW_COUNT)] {
        writer
            .query(&format!("BEGIN;; {SCHEMA_CHANGE};; {UPDATE}"))
            .await;
        assert_eq!(count_cached_pages().await, 50);
        writer.query(end).await;
        assert_eq!(count_cached_pages().await, 100);
        assert_sum(&fixture, expected_sum).await;
    }
}

#[tokio::test]
async fn queries_and_a_candidate_see_staged_pages_only_from_the_commit() {
    for prefix in ["SELECT 1", SCHEMA_CHANGE] {
        let fixture = create_fixture().await;
        let [mut writer, mut early_reader, mut late_reader] = fixture.connect();
        early_reader
            .query("BEGIN READ ONLY;; SELECT value FROM t WHERE id = 1")
            .await;
        let sql = format!("BEGIN;; {prefix};; {UPDATE};; COMMIT");
        let mut request = pin!(writer.query(&sql));
        stage_records(&fixture, request.as_mut(), 20).await;
        assert_eq!(
            late_reader.query(&format!("BEGIN READ ONLY;; {SUM}")).await,
            ["0"]
        );
        assert_eq!(
            fixture.database.try_freeze().unwrap_err()[0].reason,
            BlockReason::LargeTransaction
        );
        assert_sum(&fixture.reopen(100), 0).await;
        let candidate = Fixture::open(fixture.storage.clone(), DatabaseConfig::default());
        let hot_pages = fixture.database.list_hot_pages(usize::MAX);
        assert!(hot_pages.len() > 400);
        candidate
            .database
            .install_pages(fixture.database.copy_cached_pages(&hot_pages))
            .unwrap();

        fixture.storage.max_staging_lsn.set(None);
        request.await;
        for mut reader in [early_reader, late_reader] {
            assert_eq!(reader.query(&format!("{SUM};; COMMIT")).await, ["0"]);
        }
        assert_sum(&fixture, ROW_COUNT).await;
        fixture.storage.apply_new_records(&candidate.database);
        assert_sum(&candidate, ROW_COUNT).await;
    }
}

#[tokio::test]
async fn cancel_discards_the_staged_records() {
    for prefix in ["SELECT 1", SCHEMA_CHANGE] {
        let fixture = create_fixture().await;
        let [mut client] = fixture.connect();
        let (session, sql) = (client.id, format!("BEGIN;; {prefix};; {UPDATE};; COMMIT"));
        {
            let mut request = pin!(client.expect_error(&sql, SqlState::QUERY_CANCELED));
            stage_records(&fixture, request.as_mut(), 20).await;
            fixture.database.cancel(session);
            request.await;
        }
        assert_eq!(get_last_kind(&fixture), RecordKind::Complete);
        assert_sum(&fixture, 0).await;
        fixture.storage.max_staging_lsn.set(None);
        client.query(&sql).await;
        assert_sum(&fixture, ROW_COUNT).await;
    }
}

#[tokio::test]
async fn notification_neither_waits_for_a_staged_commit_nor_discards_it() {
    for record_count in [0, 20] {
        let fixture = create_fixture().await;
        let [mut writer, mut notifier] = fixture.connect();
        let mut request = pin!(writer.query(UPDATE));
        stage_records(&fixture, request.as_mut(), record_count).await;
        while fixture
            .database
            .list_long_statements()
            .iter()
            .all(|it| it.commit.is_none())
        {
            assert_blocked(request.as_mut()).await;
        }
        // `request` may be ahead of the notifier in the queue for a CPU slice, so it must be polled too.
        tokio::select! {
            _ = notifier.query("LISTEN jobs;; NOTIFY jobs") => {}
            _ = request.as_mut() => panic!("the commit has passed max_staging_lsn"),
        }
        let expected_count = if record_count > 0 { 2 } else { 0 };
        assert_eq!(fixture.storage.unlogged_commit_count.get(), expected_count);
        fixture.storage.max_staging_lsn.set(None);
        request.await;
        assert_sum(&fixture, ROW_COUNT).await;
    }
}

#[tokio::test]
async fn closed_database_appends_nothing_after_its_staged_records() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    let mut request = pin!(client.try_query(UPDATE));
    stage_records(&fixture, request.as_mut(), 20).await;
    fixture.database.close();
    request.await.unwrap_err();
    assert_eq!(
        get_last_kind(&fixture),
        RecordKind::Staged {
            preceding_count: 19
        }
    );
}

#[tokio::test]
async fn failed_spill_rolls_back_to_the_savepoint_and_frees_its_space() {
    let storage = create_fixture().await.storage;
    let default_config = DatabaseConfig {
        limits: create_limits(),
        ..DatabaseConfig::default()
    };
    let mut cases = Vec::from_iter([1 << 19, 1 << 20, 1 << 21].map(|max_spill_size_bytes| {
        let limits = Limits {
            max_spill_size_bytes,
            ..create_limits()
        };
        (
            DatabaseConfig {
                limits,
                ..default_config
            },
            SqlState::DISK_FULL,
        )
    }));
    cases.push((
        DatabaseConfig {
            spill_directory: Path::new("/dev/null"),
            ..default_config
        },
        SqlState::IO_ERROR,
    ));
    for (config, expected_state) in cases {
        for kind in ["", "TEMP"] {
            let fixture = Fixture::open(storage.replay(), config);
            let [_, mut client] = fixture.connect();
            let setup = format!(
                "BEGIN;; {SCHEMA_CHANGE};; CREATE {kind} TABLE log(x INT);; INSERT INTO log VALUES (7);; SAVEPOINT s"
            );
            client.query(&setup).await;
            client
                .expect_error(
                    "UPDATE t SET value = 1, padding = randomblob(3000)",
                    expected_state,
                )
                .await;
            let sql =
                "ROLLBACK TO s;; UPDATE t SET value = (SELECT x FROM log) WHERE id = 1;; COMMIT";
            match client.try_query(sql).await {
                Ok(_) => assert_sum(&fixture, 7).await,
                // SQLite may have had to drop the writes to temp objects, which ends the transaction.
                Err(error) => {
                    assert_eq!(
                        (kind, error.state),
                        ("TEMP", SqlState::NO_ACTIVE_SQL_TRANSACTION)
                    );
                    assert_sum(&fixture, 0).await;
                }
            }
        }
    }
}

#[tokio::test]
async fn spilled_transaction_postpones_a_freeze() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    client.query(&format!("BEGIN;; {SCHEMA_CHANGE}")).await;
    for id in (1..=ROW_COUNT).step_by(10) {
        client.query(&format!("{UPDATE} WHERE id = {id}")).await;
    }
    assert!(fixture.database.get_statistics().spill_size_bytes > 0);
    assert_eq!(
        fixture.database.try_freeze().unwrap_err()[0].reason,
        BlockReason::LargeTransaction
    );
    client.query("ROLLBACK").await;
    assert_sum(&fixture, 0).await;
    fixture.database.try_freeze().unwrap();
}

fn generate_statement(rng: &mut StdRng) -> String {
    let first_id = rng.random_range(1..ROW_COUNT);
    let last_id = first_id + [3, 60, 200, 1500].choose(rng).unwrap();
    let (rows, name) = (
        format!("id BETWEEN {first_id} AND {last_id}"),
        rng.random_range(0..3),
    );
    let padding = format!("zeroblob({})", rng.random_range(0..3000));
    match rng.random_range(0..20) {
        0..6 => format!("UPDATE t SET value = value + id, padding = {padding} WHERE {rows}"),
        6 => format!("DELETE FROM t WHERE {rows}"),
        7..9 => format!("INSERT OR IGNORE INTO t SELECT i, 1, {padding} FROM {}", format_series(last_id)),
        9 => format!("SAVEPOINT s{name};; UPDATE t SET value = CASE WHEN id < {last_id} THEN 5 ELSE -1 END, padding = {padding}"),
        10..14 => format!("SAVEPOINT s{name}"),
        14..17 => format!("ROLLBACK TO s{name}"),
        17 => format!("RELEASE s{name};; SAVEPOINT s{name}"),
        18 => "CREATE TEMP TABLE IF NOT EXISTS log(x INT);; INSERT INTO log VALUES (1);; SELECT count(*) FROM log".into(),
        _ => "PRAGMA integrity_check".into(),
    }
}

#[tokio::test]
async fn random_savepoints_and_failures_match_a_transaction_in_memory() {
    const DIGEST: &str = "SELECT count(*), sum(value * id), sum(length(padding) * id) FROM t";
    let setup = format_filled_table("t", ROW_COUNT)
        + ";; CREATE INDEX t_value ON t(value);; ALTER TABLE t ADD CHECK (value >= 0)";
    for seed in 0..6 {
        let mut rng = StdRng::seed_from_u64(seed);
        let spilling = Fixture::create_with_limits(create_limits(), &setup).await;
        let ([mut client], [mut reference]) =
            (spilling.connect(), Fixture::create(&setup).await.connect());
        for end in ["COMMIT", "ROLLBACK", "COMMIT"] {
            let start = format!(
                "BEGIN;; {SCHEMA_CHANGE};; SAVEPOINT base;; SAVEPOINT s0;; SAVEPOINT s1;; SAVEPOINT s2"
            );
            let statements = std::iter::repeat_with(|| generate_statement(&mut rng)).take(60);
            for sql in [start].into_iter().chain(statements).chain([end.into()]) {
                let recoveries =
                    ["s2", "s1", "s0", "base"].map(|name| format!("ROLLBACK TO {name}"));
                for sql in [sql]
                    .into_iter()
                    .chain(recoveries)
                    .map(|sql| format!("{sql};; {DIGEST}"))
                {
                    let expected = reference.try_query(&sql).await;
                    assert_eq!(client.try_query(&sql).await, expected, "seed {seed}: {sql}");
                    if expected.is_ok() {
                        break;
                    }
                }
            }
            let ([mut reader], sql) = (
                spilling.reopen(100).connect(),
                format!("{DIGEST};; PRAGMA integrity_check"),
            );
            assert_eq!(
                reader.query(&sql).await,
                reference.query(&sql).await,
                "seed {seed}"
            );
        }
    }
}
