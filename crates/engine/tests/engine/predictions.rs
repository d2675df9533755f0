//! Locks on reads that a write will probably follow. Time is paused, so it passes only in a wait.

use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use tenure_protocol::{ConcurrencyControl, SqlState};
use tokio::time::Instant;

use crate::moves::hand_off;
use crate::optimistic::{INCREMENT, SELECT_FIRST, create_fixture};
use crate::support::*;

const BEGIN_READING: &str = "BEGIN;; SELECT value FROM account WHERE id = 1";

pub async fn measure_wait(client: &mut Client, sql: &str) -> Duration {
    let start = Instant::now();
    client.query(sql).await;
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn hot_row_that_is_read_and_then_updated_causes_no_abort() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let mut clients: [_; 20] = fixture.connect();
    let sessions = clients.iter_mut().map(async |client| {
        for _ in 0..10 {
            let value: u32 = client.query(BEGIN_READING).await[0].parse().unwrap();
            let update = format!("UPDATE account SET value = {} WHERE id = 1", value + 1);
            for sql in [&update, "COMMIT"] {
                tokio::time::sleep(Duration::from_millis(10)).await;
                client.query(sql).await;
            }
        }
    });
    join_all(sessions).await;
    assert_eq!(clients[0].query(SELECT_FIRST).await, ["210"]);
}

#[tokio::test(start_paused = true)]
async fn reads_of_own_rows_do_not_make_lookups_exclusive() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut first, mut second] = fixture.connect();
    let format_update = |id| format!("UPDATE account SET value = value + 1 WHERE id = {id}");
    let format_lookup = |id| format!("BEGIN;; {};; {SELECT_FIRST}", format_update(id));
    first
        .query("REPLACE INTO account(id, value) VALUES (3, 0)")
        .await;
    for _ in 0..10 {
        first.query(&format!("{};; COMMIT", format_lookup(2))).await;
    }
    first
        .query(&format!("{};; {INCREMENT};; COMMIT", format_lookup(1)))
        .await;
    first.query(&format_lookup(2)).await;
    second.timeouts.lock_ms = 1000;
    assert!(measure_wait(&mut second, &format_lookup(3)).await.is_zero());
}

#[tokio::test(start_paused = true)]
async fn predicted_lock_expires_and_its_reader_goes_on() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut reader, mut other] = fixture.connect();
    reader.query(BEGIN_READING).await;
    assert!(!fixture.database.is_writing(reader.id));
    assert_eq!(measure_wait(&mut other, INCREMENT).await.as_millis(), 50);
    assert_eq!(
        reader.query(&format!("{SELECT_FIRST};; COMMIT")).await,
        ["10"]
    );
    // This session has shown that it only reads.
    reader.query(BEGIN_READING).await;
    assert!(measure_wait(&mut other, INCREMENT).await.is_zero());
    reader
        .expect_error(INCREMENT, SqlState::SERIALIZATION_FAILURE)
        .await;
    reader.query(BEGIN_READING).await;
    assert_blocked(pin!(other.query(INCREMENT))).await;
}

#[tokio::test(start_paused = true)]
async fn lock_on_a_written_row_does_not_expire_and_delays_a_reader_only_briefly() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut holder, mut other] = fixture.connect();
    holder
        .query(&format!("{BEGIN_READING};; {INCREMENT}"))
        .await;
    assert!(measure_wait(&mut other, BEGIN_READING).await < Duration::from_millis(550));
    other.timeouts.lock_ms = 10_000;
    let write = format!("COMMIT;; {INCREMENT}");
    other
        .expect_error(&write, SqlState::LOCK_NOT_AVAILABLE)
        .await;
    other.timeouts.lock_ms = 1;
    assert_eq!(other.query(BEGIN_READING).await, ["10"]);
    holder.query("COMMIT").await;
}

#[tokio::test(start_paused = true)]
async fn reader_whose_earlier_result_has_changed_keeps_its_snapshot() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut reader, mut other] = fixture.connect();
    reader.query("BEGIN;; SELECT sum(value) FROM account").await;
    other.query(INCREMENT).await;
    assert_eq!(reader.query(SELECT_FIRST).await, ["10"]);
    assert!(measure_wait(&mut other, INCREMENT).await.is_zero());
    reader.query("COMMIT").await;
}

#[tokio::test(start_paused = true)]
async fn read_that_no_write_follows_takes_no_lock() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut reader, mut other] = fixture.connect();
    reader
        .query(&format!("BEGIN READ ONLY;; {SELECT_FIRST}"))
        .await;
    assert!(measure_wait(&mut other, INCREMENT).await.is_zero());
    for _ in 0..10 {
        reader.query(&format!("COMMIT;; {BEGIN_READING}")).await;
    }
    assert!(measure_wait(&mut other, INCREMENT).await.is_zero());
    // One conflict is enough to learn otherwise.
    reader
        .expect_error(INCREMENT, SqlState::SERIALIZATION_FAILURE)
        .await;
    reader.query(BEGIN_READING).await;
    assert_blocked(pin!(other.query(INCREMENT))).await;
}

#[tokio::test(start_paused = true)]
async fn timeout_of_a_predicted_lock_follows_the_delay_of_recent_writes() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    for (delay_ms, write_count, expected_timeout_ms) in
        [(900, 1, 50), (80, 1, 160), (200, 1, 250), (1, 200, 50)]
    {
        for _ in 0..write_count {
            client.query(BEGIN_READING).await;
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            client.query(&format!("{INCREMENT};; COMMIT")).await;
        }
        client.query(BEGIN_READING).await;
        let wait = measure_wait(&mut other, INCREMENT).await;
        assert_eq!(wait.as_millis(), expected_timeout_ms);
        client.query("COMMIT").await;
    }
}

#[tokio::test(start_paused = true)]
async fn timeout_of_a_predicted_lock_excludes_the_wait_of_its_reply() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut holder, mut other] = fixture.connect();
    holder.query(BEGIN_READING).await;
    fixture.database.record_held_reply(holder.id);
    let send_reply = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        fixture.database.record_sent_reply(holder.id);
    };
    let (wait, ()) = tokio::join!(measure_wait(&mut other, INCREMENT), send_reply);
    assert_eq!(wait.as_millis(), 350);
}

#[tokio::test(start_paused = true)]
async fn stall_of_the_writer_neither_expires_nor_abandons_a_predicted_lock() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut holder, mut waiter] = fixture.connect();
    holder.query(BEGIN_READING).await;
    let mut read = pin!(waiter.query(BEGIN_READING));
    assert_blocked(read.as_mut()).await;
    tokio::time::advance(Duration::from_secs(1)).await;
    assert_blocked(read.as_mut()).await;
    holder.query(&format!("{INCREMENT};; COMMIT")).await;
    assert_eq!(read.await, ["11"]);
}

#[tokio::test(start_paused = true)]
async fn wait_for_a_predicted_lock_does_not_make_a_shared_row_unavailable() {
    for policy in ["NOWAIT", "SKIP LOCKED"] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut holder, mut reader, mut other] = fixture.connect();
        holder.query(&format!("{BEGIN_READING} FOR SHARE")).await;
        let mut read = pin!(reader.query(BEGIN_READING));
        assert_blocked(read.as_mut()).await;
        let sql = format!("{BEGIN_READING} FOR SHARE {policy}");
        assert_eq!(other.query(&sql).await, ["10"]);
    }
}

#[tokio::test(start_paused = true)]
async fn read_after_an_update_is_predicted_apart_from_the_same_read_after_an_insert() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    let [after_insert, after_update] = [
        "INSERT INTO account(id, value) VALUES (9, 0)",
        "UPDATE account SET value = 0 WHERE id = 2",
    ]
    .map(|write| format!("BEGIN;; {write};; {SELECT_FIRST}"));
    for _ in 0..5 {
        for sql in [
            &after_insert,
            INCREMENT,
            "ROLLBACK",
            &after_update,
            "ROLLBACK",
        ] {
            client.query(sql).await;
        }
    }
    for (sql, is_exclusive) in [(&after_insert, true), (&after_update, false)] {
        client.query(sql).await;
        other.timeouts.lock_ms = 1000;
        let result = other.try_query(&format!("{SELECT_FIRST} FOR SHARE")).await;
        assert_eq!(result.is_err(), is_exclusive, "{sql}");
        other
            .query(&format!("{SELECT_FIRST} FOR UPDATE NOWAIT"))
            .await;
        client.query("ROLLBACK").await;
    }
}

#[tokio::test(start_paused = true)]
async fn read_keeps_waiting_while_the_holder_advances_in_another_queue() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let sql = format!(
        "REPLACE INTO account(id, value) SELECT i, 0 FROM {}",
        format_series(10)
    );
    Client::new(&fixture.database, 0).query(&sql).await;
    let run_session = async |sequence: u64| {
        let (mut client, id) = (Client::new(&fixture.database, sequence), sequence / 2);
        let update = format!("UPDATE account SET value = value + 1 WHERE id = {id} RETURNING id");
        let sql = match sequence % 2 {
            0 => format!("BEGIN;; {update};; {SELECT_FIRST} FOR UPDATE"),
            _ => format!("BEGIN;; SELECT value FROM account WHERE id = {id};; {update}"),
        };
        tokio::time::sleep(Duration::from_millis(sequence)).await;
        client.query(&sql).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        client.query("COMMIT").await;
    };
    join_all((4..20).map(run_session)).await;
}

#[tokio::test(start_paused = true)]
async fn predicted_lock_causes_no_error() {
    let read_after_write = format!("BEGIN;; INSERT INTO file DEFAULT VALUES;; {SELECT_FIRST}");
    for sql in [BEGIN_READING, &read_after_write, INCREMENT] {
        for is_moved in [false, true] {
            let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
            let [mut holder, mut other] = fixture.connect();
            holder.query(BEGIN_READING).await;
            if is_moved {
                hand_off(&fixture, [&mut holder, &mut other]);
            }
            other.timeouts.lock_ms = 20;
            assert_eq!(measure_wait(&mut other, sql).await.as_millis(), 20, "{sql}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn range_that_is_read_and_then_inserted_into_queues_once_that_is_learned() {
    for index in ["SELECT 1", "CREATE INDEX ON comment(post, number)"] {
        for aggregate in ["count(*)", "coalesce(max(number), 0)"] {
            let schema = format!("CREATE TABLE comment(post int, number int);; {index}");
            let mut clients: [_; 8] = Fixture::create(&schema).await.connect();
            let add_comments = async |client: &mut Client| {
                for _ in 0..10 {
                    let sql = format!("BEGIN;; SELECT {aggregate} + 1 FROM comment WHERE post = 1");
                    let insert = format!(
                        "INSERT INTO comment VALUES (1, {})",
                        client.query(&sql).await[0]
                    );
                    for sql in [&insert, "COMMIT"] {
                        tokio::time::sleep(Duration::from_millis(10)).await;
                        client.query(sql).await;
                    }
                }
            };
            add_comments(&mut clients[0]).await;
            join_all(clients.iter_mut().map(add_comments)).await;
            assert_eq!(
                clients[0]
                    .query("SELECT count(DISTINCT number) FROM comment")
                    .await,
                ["90"]
            );
        }
    }
}
