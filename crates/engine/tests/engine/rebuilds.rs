//! A handoff leaves its successor little to run again, or else it is postponed or refused.

use std::pin::pin;
use std::time::Duration;

use futures::future::maybe_done;
use tenure_engine::{BlockReason, DatabaseConfig, EngineError, NodeMemory};
use tenure_protocol::{ClusterVersion, ConcurrencyControl};

use crate::moves::{hand_off, open_candidate};
use crate::optimistic::{INCREMENT, SELECT_FIRST, create_fixture};
use crate::private_pages::{fetch_row, open_cursor};
use crate::support::*;

/// Its cache is empty, and each fetch takes `fetch_delay_ms`.
async fn create_slow_fixture(fetch_delay_ms: u64) -> Fixture {
    let fixture = create_fixture(ConcurrencyControl::Hybrid)
        .await
        .reopen(5000);
    (fixture.storage.fetch_delay).set(Some(Duration::from_millis(fetch_delay_ms)));
    fixture
}

fn list_block_reasons(fixture: &Fixture) -> Vec<BlockReason> {
    let blockers = fixture.database.list_blockers().into_iter();
    blockers.map(|blocker| blocker.reason).collect()
}

#[tokio::test]
async fn commit_after_a_handoff_repeats_no_expensive_query() {
    let report = "SELECT count(*) FROM account, generate_series(1, 100000) i WHERE i > value";
    for min_copied_rebuild_time in [Duration::ZERO, Duration::MAX] {
        let config = DatabaseConfig {
            min_copied_rebuild_time,
            ..DatabaseConfig::default()
        };
        let fixture = Fixture::open(
            create_fixture(ConcurrencyControl::Hybrid).await.storage,
            config,
        );
        let [mut client, mut other] = fixture.connect();
        let insert = "INSERT INTO file DEFAULT VALUES";
        client
            .query(&format!("BEGIN;; {report};; {insert};; {report}"))
            .await;
        let successor = hand_off(&fixture, [&mut client, &mut other]);
        other.query(insert).await;
        assert_eq!(
            client.query("COMMIT;; SELECT count(*) FROM file").await,
            ["2"]
        );
        // The validation repeats the insert, and so does a rebuild.
        let expected = 1 + u64::from(min_copied_rebuild_time == Duration::MAX);
        assert!(successor.get_statistics().restart_count <= expected);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_transaction_moves_with_its_pages_savepoints_and_cursors() {
    let fixture = create_slow_fixture(10_000).await;
    let [mut client] = fixture.connect();
    client.query(&format!("BEGIN;; {INCREMENT}")).await;
    open_cursor(&mut client, "SELECT value FROM account").await;
    let insert = "INSERT INTO file(data) VALUES (zeroblob(5000000))";
    client.query(&format!("{insert};; SAVEPOINT s")).await;
    let (successor, mut exporter) = (open_candidate(&fixture), fixture.database.create_exporter());
    assert_eq!(exporter.list_blockers(), [client.id]);
    send_ahead(&mut exporter, &successor, usize::MAX);
    client.query(INCREMENT).await;
    assert_eq!(exporter.list_blockers(), []);
    fixture.database.try_freeze().unwrap();
    let final_part = exporter.export_final();
    assert!(final_part.len() < 30_000);
    successor.install_transactions(&final_part).unwrap();
    client.database = successor.clone();
    assert_eq!(fetch_row(&mut client).await, ["20"]);
    let sql = format!(
        "{SELECT_FIRST};; ROLLBACK TO s;; COMMIT;; {SELECT_FIRST};; PRAGMA integrity_check"
    );
    assert_eq!(client.query(&sql).await, ["12", "11", "ok"]);
    assert_eq!(successor.get_statistics().restart_count, 0);
}

#[tokio::test(start_paused = true)]
async fn page_waits_postpone_a_transaction_that_cannot_be_copied() {
    for (begin, version) in [
        ("BEGIN IMMEDIATE", None),
        ("BEGIN", Some(ClusterVersion(3))),
    ] {
        let fixture = create_slow_fixture(10_000).await;
        fixture.storage.cluster_version.set(version);
        let [mut client] = fixture.connect();
        client.query(&format!("{begin};; {INCREMENT}")).await;
        assert_eq!(
            list_block_reasons(&fixture),
            [BlockReason::LargeTransaction]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn rebuilds_have_a_total_time_limit() {
    let fixture = create_slow_fixture(700).await;
    let mut clients: [_; 30] = fixture.connect();
    futures::future::join_all(clients.iter_mut().map(async |client| {
        client.query("BEGIN READ ONLY").await;
        open_cursor(client, "SELECT value FROM account").await;
        fetch_row(client).await;
    }))
    .await;
    assert!(list_block_reasons(&fixture).contains(&BlockReason::LargeTransaction));
    for client in &mut clients[1..] {
        client.query("COMMIT").await;
    }
    assert_eq!(list_block_reasons(&fixture), []);
}

#[tokio::test]
async fn rebuild_that_would_miss_a_smaller_cache_postpones_the_handoff() {
    let fixture = Fixture::create(&format_filled_table("item", 12_000)).await;
    let [mut client] = fixture.connect();
    client
        .query("BEGIN IMMEDIATE;; SELECT sum(value) FROM item")
        .await;
    let exporter = fixture.database.create_exporter();
    exporter.set_cache_capacity(5000);
    assert_eq!(list_block_reasons(&fixture), []);
    exporter.set_cache_capacity(100);
    assert_eq!(
        list_block_reasons(&fixture),
        [BlockReason::LargeTransaction]
    );
}

#[tokio::test]
async fn candidate_refuses_transactions_that_exceed_its_memory() {
    static NODE_MEMORY: NodeMemory = NodeMemory::new(4 << 20, usize::MAX);
    for begin in ["BEGIN", "BEGIN IMMEDIATE"] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut client] = fixture.connect();
        client
            .query(&format!(
                "{begin};; INSERT INTO file VALUES (1, zeroblob(5000000))"
            ))
            .await;
        let config = DatabaseConfig {
            node_memory: &NODE_MEMORY,
            ..DatabaseConfig::default()
        };
        let candidate = Fixture::open(fixture.storage.clone(), config).database;
        fixture.database.try_freeze().unwrap();
        let result =
            candidate.install_transactions(&fixture.database.create_exporter().export_final());
        assert!(matches!(result, Err(EngineError::TransferMemory(_))));
        fixture.database.thaw();
        assert_eq!(client.query("COMMIT;; SELECT id FROM file").await, ["1"]);
    }
}

#[tokio::test]
async fn schema_change_that_a_freeze_suspends_at_any_point_runs_again_after_a_thaw() {
    let config = DatabaseConfig {
        time_slice: Duration::from_nanos(1),
        max_repeated_cpu_time: Duration::MAX,
        ..DatabaseConfig::default()
    };
    let schema = "CREATE TABLE item(id INTEGER PRIMARY KEY, value INTEGER CHECK (value < 10))";
    let fixture = Fixture::create_with_config(config, schema).await;
    let [mut client] = fixture.connect();
    let alter = "ALTER TABLE item ADD COLUMN extra INTEGER DEFAULT 1";
    for poll_count in 1..300 {
        client.query("BEGIN IMMEDIATE").await;
        let completion = {
            let mut request = pin!(maybe_done(client.send_sql(alter)));
            for _ in 0..poll_count {
                let _ = futures::poll!(&mut request);
                tokio::task::yield_now().await;
            }
            let _ = fixture.database.try_freeze();
            request.as_mut().await;
            request.take_output().unwrap()
        };
        fixture.database.thaw();
        if completion.resume_step.is_some() {
            client.query(alter).await;
        }
        client.query("SELECT extra FROM item;; ROLLBACK").await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a slow cursor postpones the handoff until its transaction ends")]
async fn known_issue_transaction_with_a_slow_cursor_can_move() {
    let fixture = create_slow_fixture(10_000).await;
    let [mut client] = fixture.connect();
    client.query("BEGIN READ ONLY").await;
    open_cursor(&mut client, "SELECT value FROM account").await;
    fetch_row(&mut client).await;
    assert_eq!(
        list_block_reasons(&fixture),
        [],
        "a slow cursor postpones the handoff until its transaction ends"
    );
}

#[tokio::test]
async fn lock_waiter_whose_workspace_cannot_be_sent_ahead_is_rebuilt() {
    let config = DatabaseConfig {
        min_copied_rebuild_time: Duration::ZERO,
        ..DatabaseConfig::default()
    };
    let fixture = Fixture::open(
        create_fixture(ConcurrencyControl::Hybrid).await.storage,
        config,
    );
    let [mut holder, mut waiter] = fixture.connect();
    let (lock, mut exporter) = (
        format!("{SELECT_FIRST} FOR UPDATE"),
        fixture.database.create_exporter(),
    );
    holder.query(&format!("BEGIN;; {lock}")).await;
    waiter
        .query("BEGIN;; INSERT INTO file VALUES (1, zeroblob(5000000))")
        .await;
    {
        let mut request = pin!(waiter.send_sql(&lock));
        assert_blocked(request.as_mut()).await;
        assert_eq!(exporter.list_blockers(), []);
        fixture.database.try_freeze().unwrap();
        request.await;
    }
    let final_part = exporter.export_final();
    assert!(final_part.len() < 30_000);
    waiter.database = open_candidate(&fixture);
    waiter.database.install_transactions(&final_part).unwrap();
    assert_eq!(waiter.query("COMMIT;; SELECT id FROM file").await, ["1"]);
}
