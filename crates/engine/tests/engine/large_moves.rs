//! A large transaction goes ahead of the freeze, or else the handoff is postponed or refused.

use std::pin::pin;
use std::time::Duration;

use futures::future::maybe_done;
use tenure_engine::{BlockReason, DatabaseConfig, EngineError, NodeMemory};
use tenure_protocol::{ConcurrencyControl, SqlState};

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
async fn commit_after_a_handoff_repeats_no_statement() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    client.query(&format_filled_table("item", 2000)).await;
    let (report, insert) = (
        "SELECT sum(value) FROM item",
        "INSERT INTO file DEFAULT VALUES",
    );
    let copy = "INSERT INTO file(data) SELECT zeroblob(max(value)) FROM item";
    client
        .query(&format!("BEGIN;; {report};; {copy};; {report}"))
        .await;
    let successor = hand_off(&fixture, [&mut client, &mut other]);
    other.query(insert).await;
    assert_eq!(
        client.query("COMMIT;; SELECT count(*) FROM file").await,
        ["2"]
    );
    // Each statement would read the 500 pages of `item`.
    assert!(successor.get_statistics().cached_page_count < 50);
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
async fn slow_exclusive_transaction_does_not_postpone_the_handoff() {
    for begin in ["BEGIN IMMEDIATE", "BEGIN;; CREATE TABLE other(x)"] {
        let fixture = create_slow_fixture(10_000).await;
        let [mut client] = fixture.connect();
        client.query(&format!("{begin};; {INCREMENT}")).await;
        hand_off(&fixture, [&mut client]);
        assert_eq!(
            client.query(&format!("COMMIT;; {SELECT_FIRST}")).await,
            ["11"]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn reopened_cursors_have_a_total_time_limit() {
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
async fn every_large_part_goes_ahead_of_the_freeze() {
    let point_reads =
        Vec::from_iter((1..3000).map(|id| format!("SELECT value FROM item WHERE id = {id}")));
    for (sql, other_sql, expected) in [
        ("UPDATE item SET value = 1", "", "3000"),
        ("SELECT 1 FROM item FOR UPDATE", "", "0"),
        (&point_reads.join(";;"), "", "0"),
        (
            "CREATE INDEX padded ON item(padding);; UPDATE item SET value = 2",
            "",
            "6000",
        ),
        (SELECT_FIRST, "UPDATE item SET value = 3", "9000"),
    ] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut client, mut other] = fixture.connect();
        client.query(&format_filled_table("item", 3000)).await;
        client.query(&format!("BEGIN;; {INCREMENT};; {sql}")).await;
        let insert = "INSERT INTO file(id) VALUES (1), (2), (3) RETURNING id, hex(zeroblob(id / 3 * 500000))";
        assert_eq!(open_cursor(&mut client, insert).await, ["1|"]);
        other.query(other_sql).await;
        let (successor, mut exporter) =
            (open_candidate(&fixture), fixture.database.create_exporter());
        send_ahead(&mut exporter, &successor, usize::MAX);
        assert_eq!(fetch_row(&mut client).await, ["2|"]);
        fixture.database.try_freeze().unwrap();
        let final_part = exporter.export_final();
        assert!(final_part.len() < 30_000, "{sql:.50}: {}", final_part.len());
        successor.install_transactions(&final_part).unwrap();
        let [lock_count, expected_count] =
            [&successor, &fixture.database].map(|it| it.get_statistics().lock_count);
        assert_eq!(lock_count, expected_count);
        client.database = successor;
        assert_eq!(fetch_row(&mut client).await[0].len(), 1_000_002);
        let check = "COMMIT;; SELECT sum(value) FROM item;; PRAGMA integrity_check";
        assert_eq!(client.query(check).await, [expected, "ok"]);
    }
}

#[tokio::test]
async fn damaged_part_does_not_end_the_candidate() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut reader, mut client] = fixture.connect();
    reader.query("BEGIN;; SELECT * FROM event").await;
    client
        .query(&format!("{INCREMENT};; BEGIN;; {INCREMENT};; SAVEPOINT s"))
        .await;
    open_cursor(&mut client, "SELECT value FROM account").await;
    fixture.database.try_freeze().unwrap();
    let part = fixture.database.create_exporter().export_final();
    for index in 0..part.len() {
        assert!(
            open_candidate(&fixture)
                .install_transactions(&part[..index])
                .is_err()
        );
        for mask in [0x01, 0x7f, 0x80] {
            let mut damaged = part.to_vec();
            damaged[index] ^= mask;
            let candidate = open_candidate(&fixture);
            if candidate.install_transactions(&damaged).is_ok() {
                candidate.close_session(client.id);
            }
        }
    }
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
async fn buffer_of_a_lock_waiter_goes_ahead_of_the_freeze() {
    let (fixture, [mut holder, mut waiter, mut later_waiter]) = create_large_waiter().await;
    let (successor, mut exporter) = (open_candidate(&fixture), fixture.database.create_exporter());
    {
        let (id, mut request) = (waiter.id, pin!(waiter.send_sql(INCREMENT)));
        let mut later_request = pin!(later_waiter.send_sql(INCREMENT));
        assert_blocked(request.as_mut()).await;
        assert_blocked(later_request.as_mut()).await;
        for _ in 0..2 {
            assert_eq!(exporter.list_blockers(), [id]);
            send_ahead(&mut exporter, &successor, usize::MAX);
            assert_blocked(request.as_mut()).await;
        }
        assert_eq!(exporter.list_blockers(), []);
        fixture.database.try_freeze().unwrap();
        futures::join!(request, later_request);
    }
    let final_part = exporter.export_final();
    assert!(final_part.len() < 30_000);
    successor.install_transactions(&final_part).unwrap();
    for client in [&mut holder, &mut waiter, &mut later_waiter] {
        client.database = successor.clone();
    }
    holder.query("COMMIT").await;
    let mut later_request = pin!(later_waiter.send_sql(INCREMENT));
    assert_blocked(later_request.as_mut()).await;
    let sql = format!("{INCREMENT};; {SELECT_FIRST};; COMMIT;; SELECT id FROM file");
    assert_eq!(waiter.query(&sql).await, ["12", "1"]);
}

/// The first client has locked the row of `INCREMENT`, and the second has a buffer of 5 MB.
async fn create_large_waiter() -> (Fixture, [Client; 3]) {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let mut clients = fixture.connect();
    clients[0].query(&format!("BEGIN;; {INCREMENT}")).await;
    let insert = "BEGIN;; INSERT INTO file VALUES (1, zeroblob(5000000));; SAVEPOINT s";
    clients[1].query(insert).await;
    (fixture, clients)
}

#[tokio::test]
async fn stalled_candidate_does_not_prolong_the_wait_of_a_paused_request() {
    for (event, expected_state) in [
        ("grant", None),
        ("cancel", Some(SqlState::QUERY_CANCELED)),
        ("statement timeout", Some(SqlState::QUERY_CANCELED)),
        ("lock timeout", Some(SqlState::LOCK_NOT_AVAILABLE)),
    ] {
        let (fixture, [mut holder, mut waiter, _]) = create_large_waiter().await;
        let (id, mut exporter) = (waiter.id, fixture.database.create_exporter());
        match event {
            "statement timeout" => waiter.timeouts.statement_ms = 3000,
            "lock timeout" => waiter.timeouts.lock_ms = 3000,
            _ => {}
        }
        {
            let mut request = pin!(waiter.send_sql(INCREMENT));
            assert_blocked(request.as_mut()).await;
            exporter.export_ahead(1);
            assert_blocked(request.as_mut()).await;
            match event {
                "grant" => drop(holder.query("COMMIT").await),
                "cancel" => fixture.database.cancel(id),
                _ => {}
            }
            let completion = request.await;
            assert_eq!(completion.resume_step, None, "{event}");
            let state = completion.reply.error.map(|error| error.state);
            assert_eq!(state, expected_state, "{event}");
        }
        waiter.timeouts = Default::default();
        let sql = "ROLLBACK TO s;; COMMIT;; SELECT id FROM file";
        assert_eq!(waiter.query(sql).await, ["1"], "{event}");
    }
}

#[tokio::test]
async fn long_history_of_commits_moves_wherever_the_freeze_interrupts_it() {
    for (part_count, awaits_index) in [(0, false), (3, false), (3, true), (usize::MAX, true)] {
        let fixture = create_fixture(ConcurrencyControl::Optimistic).await;
        let [mut writer, mut readers @ ..] = fixture.connect::<12>();
        writer.query(&format_filled_table("item", 5100)).await;
        for (index, reader) in readers.iter_mut().enumerate() {
            let sql = format!("BEGIN;; SELECT value FROM item WHERE id = {index} * 500 + 1");
            reader.query(&sql).await;
        }
        for index in 0..100 {
            let sql = format!("UPDATE item SET value = 1 WHERE id / 50 = {index}");
            writer.query(&sql).await;
        }
        let (successor, mut exporter) =
            (open_candidate(&fixture), fixture.database.create_exporter());
        send_ahead(&mut exporter, &successor, part_count);
        if awaits_index {
            successor.wait_for_staged_commits().await;
        }
        fixture.database.try_freeze().unwrap();
        let final_part = exporter.export_final();
        assert_eq!(final_part.len() < 30_000, part_count == usize::MAX);
        successor.install_transactions(&final_part).unwrap();
        for (index, reader) in readers.iter_mut().enumerate() {
            reader.database = successor.clone();
            let reply = reader
                .send_sql(&format!("{INCREMENT};; COMMIT"))
                .await
                .reply;
            let expected = (index < 10).then_some(SqlState::SERIALIZATION_FAILURE);
            assert_eq!(reply.error.map(|error| error.state), expected, "{index}");
        }
    }
}

#[tokio::test]
async fn notifications_of_many_transactions_postpone_a_handoff() {
    let fixture = Fixture::create("SELECT 1").await;
    let mut clients: [Client; 6] = fixture.connect();
    let sql = "BEGIN;; SELECT count(pg_notify('jobs', i || repeat('x', 7000))) FROM generate_series(1, 500) AS i";
    for (index, client) in clients.iter_mut().enumerate() {
        client.query(sql).await;
        assert_eq!(
            fixture.database.list_blockers().len(),
            index.saturating_sub(3)
        );
    }
}
