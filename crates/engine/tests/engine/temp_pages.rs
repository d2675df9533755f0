//! SQLite keeps some committed pages of a temp table only in its cache. A failed write must not lose them.

use tenure_engine::{DatabaseConfig, Limits, NodeMemory};
use tenure_protocol::SqlState;

use crate::support::*;

const CHECK: &str = "SELECT count(*) FROM notes;; PRAGMA temp.integrity_check";

fn format_insert(row_count: u64) -> String {
    let rows = format_series(row_count);
    format!("INSERT INTO notes SELECT zeroblob(3000) FROM {rows}")
}

/// Returns a client whose temp table has 300 rows, which fit in SQLite's cache.
async fn create_notes(config: DatabaseConfig, is_moved: bool) -> Client {
    let fixture = Fixture::create_with_config(config, "CREATE TABLE t (x int)").await;
    let [mut client] = fixture.connect();
    client.query("CREATE TEMP TABLE notes (body bytea)").await;
    client.query(&format_insert(200)).await;
    if is_moved {
        let successor = Fixture::open(fixture.storage.clone(), config).database;
        let sessions = [(client.id, client.state.temp_objects.unwrap())];
        copy_temp_objects(&fixture.database, &successor, &sessions);
        client.database = successor;
    }
    client.query(&format_insert(100)).await;
    client
}

/// The limits fail the first write of a page to the file, a later one, and one after all committed pages.
#[tokio::test]
async fn write_beyond_the_temp_space_keeps_the_committed_rows() {
    for is_moved in [false, true] {
        for max_temp_size_bytes in [32 << 10, 600 << 10, 2 << 20] {
            let limits = Limits {
                max_temp_size_bytes,
                ..Limits::default()
            };
            let config = DatabaseConfig {
                limits,
                ..DatabaseConfig::default()
            };
            let mut client = create_notes(config, is_moved).await;
            for _ in 0..2 {
                (client.expect_error(&format_insert(2000), SqlState::DISK_FULL)).await;
                let rows = client.try_query(CHECK).await.map_err(|it| it.to_string());
                let expected = Ok(vec!["300".to_owned(), "ok".to_owned()]);
                assert_eq!(rows, expected, "{is_moved}, {max_temp_size_bytes}");
            }
        }
    }
}

/// The insert writes some of the committed pages to the file, and the rollback makes room for all.
#[tokio::test]
async fn rollback_needs_no_temp_space() {
    let limits = Limits {
        max_temp_size_bytes: 600 << 10,
        ..Limits::default()
    };
    let config = DatabaseConfig {
        limits,
        ..DatabaseConfig::default()
    };
    for is_moved in [false, true] {
        for (begin, rollback) in [
            ("BEGIN", "ROLLBACK"),
            (
                "BEGIN;; UPDATE notes SET body = NULL WHERE rowid = 1;; SAVEPOINT s",
                "ROLLBACK TO s",
            ),
        ] {
            let mut client = create_notes(config, is_moved).await;
            client
                .query(&format!("{begin};; {}", format_insert(250)))
                .await;
            assert!(client.database.get_statistics().temp_size_bytes > 100_000);
            client.query(rollback).await;
            assert_eq!(client.query(CHECK).await, ["300", "ok"]);
        }
        let mut client = create_notes(config, is_moved).await;
        let block = format!(
            "DO $$ BEGIN {}; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END $$",
            format_insert(250)
        );
        client.query(&format!("BEGIN;; {block}")).await;
        assert_eq!(client.query(CHECK).await, ["300", "ok"]);
    }
}

#[tokio::test]
async fn table_that_has_filled_the_temp_space_can_be_read_and_dropped() {
    let limits = Limits {
        max_temp_size_bytes: 4 << 20,
        ..Limits::default()
    };
    for (begin, end) in [("SELECT 1", "SELECT 1"), ("BEGIN", "COMMIT")] {
        let fixture = Fixture::create_with_limits(limits, "CREATE TABLE t (x int)").await;
        let ([mut client], mut row_count) = (fixture.connect(), 0);
        client.query("CREATE TEMP TABLE notes (body bytea)").await;
        let sql = format!("{begin};; {};; {end}", format_insert(7));
        while client.try_query(&sql).await.is_ok() {
            row_count += 7;
        }
        client.query("ROLLBACK").await;
        (client.expect_error(&format_insert(2000), SqlState::DISK_FULL)).await;
        assert_eq!(client.query(CHECK).await, [&row_count.to_string(), "ok"]);
        client.query("DISCARD TEMP").await;
    }
}

/// Each round leaves the write more memory. The remainder has room for a row, but not for a page.
#[tokio::test]
async fn write_beyond_the_nodes_memory_keeps_the_committed_rows() {
    const LIMIT_BYTES: usize = 64 << 20;
    static MEMORY: NodeMemory = NodeMemory::new(LIMIT_BYTES, usize::MAX);
    let config = DatabaseConfig {
        node_memory: &MEMORY,
        ..DatabaseConfig::default()
    };
    for is_moved in [false, true] {
        for free_bytes in (4000..2 << 20).step_by(128 << 10) {
            let mut client = create_notes(config, is_moved).await;
            let other_bytes = (LIMIT_BYTES - MEMORY.get_working_bytes() - free_bytes).cast_signed();
            MEMORY.add_working_bytes(other_bytes);
            (client.expect_error(&format_insert(2000), SqlState::OUT_OF_MEMORY)).await;
            MEMORY.add_working_bytes(-other_bytes);
            let rows = client.try_query(CHECK).await.map_err(|it| it.to_string());
            let expected = Ok(vec!["300".to_owned(), "ok".to_owned()]);
            assert_eq!(rows, expected, "{is_moved}, {free_bytes}");
        }
    }
}
