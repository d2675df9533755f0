//! No node fails, so no transaction may.

use std::time::Duration;

use tokio_postgres::NoTls;

use super::{Bank, NAME, format_deposit, format_open_deposit, run_script};
use crate::support::{get_sqlstate, wait_until};

#[tokio::test]
async fn transactions_keep_their_snapshots_values_and_ids_through_two_moves() {
    let bank = Bank::start().await;
    let read = "SELECT balance FROM accounts WHERE id = 1";
    let reader = bank.open_session(&format!("BEGIN; {read}")).await;
    let writer = bank
        .open_session("BEGIN; SELECT balance FROM accounts WHERE id = 2")
        .await;
    let insert = "INSERT INTO entries (note) VALUES (random()::text || now()::text) RETURNING id::text || note";
    let mut expected = run_script(&writer, insert).await;
    run_script(&writer, &format!("SAVEPOINT s; {}", format_deposit(3, 1))).await;
    let other = bank.open_session(&format_deposit(1, 1)).await;
    for _ in 0..2 {
        bank.move_writer(NAME).await;
        run_script(&other, &format_deposit(1, 1)).await;
        expected.extend(run_script(&other, insert).await);
        assert_eq!(run_script(&reader, read).await, ["0"]);
    }
    run_script(
        &writer,
        &format!("ROLLBACK TO s; {}; COMMIT", format_deposit(2, 5)),
    )
    .await;
    run_script(&reader, "COMMIT").await;
    assert_eq!(
        run_script(&other, "SELECT id::text || note FROM entries ORDER BY id").await,
        expected
    );
    assert_eq!(bank.read_balances().await, ["3", "5", "0"]);
}

#[tokio::test]
async fn locks_move_with_their_transaction() {
    let bank = Bank::start().await;
    let other = bank.open_session("SET lock_timeout = 100").await;
    for begin in [
        "BEGIN IMMEDIATE",
        "BEGIN; SELECT 1 FROM accounts WHERE id = 1 FOR UPDATE",
    ] {
        let holder = bank.open_session(begin).await;
        bank.move_writer(NAME).await;
        let result = other.batch_execute(&format_deposit(1, 100)).await;
        assert_eq!(get_sqlstate(&result), Some("55P03"), "{begin}");
        run_script(&holder, &format!("{}; COMMIT", format_deposit(1, 1))).await;
    }
    assert_eq!(bank.read_balances().await, ["2", "0", "0"]);
}

#[tokio::test]
async fn statement_sent_after_the_export_takes_effect_once() {
    let bank = Bank::start().await;
    let client = bank.open_session(&format_open_deposit(1, 1)).await;
    let (.., failpoint) = bank.hold_handoff("after-final-lsn").await;
    let release = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        drop(failpoint);
    };
    let deposit = format_deposit(2, 1);
    tokio::join!(run_script(&client, &deposit), release);
    run_script(&client, "COMMIT").await;
    assert_eq!(bank.read_balances().await, ["1", "1", "0"]);
}

#[tokio::test]
async fn half_run_request_resumes_after_its_commit() {
    let bank = Bank::start().await;
    let holder = bank
        .open_session("BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1 RETURNING balance")
        .await;
    let (client, observer) = (bank.open_session("").await, bank.open_session("").await);
    let script = "BEGIN; INSERT INTO entries (note) VALUES ('once'); COMMIT;
        BEGIN; UPDATE accounts SET balance = balance + 10 WHERE id = 1 RETURNING balance; COMMIT;
        SELECT note FROM entries ORDER BY id";
    let operate = async {
        let is_committed =
            async || run_script(&observer, "SELECT note FROM entries").await == ["once"];
        wait_until("the first transaction has committed", is_committed).await;
        bank.move_writer(NAME).await;
        run_script(&observer, "INSERT INTO entries (note) VALUES ('later')").await;
        run_script(&holder, "COMMIT").await;
    };
    let (values, ()) = tokio::join!(run_script(&client, script), operate);
    assert_eq!(values, ["11", "once", "later"]);
}

#[tokio::test]
async fn cancel_timeout_and_disconnect_in_transit_release_every_lock() {
    let bank = Bank::start().await;
    let other = bank.open_session("SET lock_timeout = 20000").await;

    let holder = bank
        .open_session("SET idle_in_transaction_session_timeout = 0; BEGIN IMMEDIATE")
        .await;
    let (cancelled, timed_out) = (
        bank.open_session("").await,
        bank.open_session("SET statement_timeout = 300").await,
    );
    let deposit = format_deposit(1, 100);
    let cancel = async {
        let (path, _, failpoint) = bank.hold_handoff("after-final-lsn").await;
        cancelled.cancel_token().cancel_query(NoTls).await.unwrap();
        drop(failpoint);
        bank.wait_for_handoff_state(&path, "completed").await;
    };
    let results = tokio::join!(
        cancelled.batch_execute(&deposit),
        timed_out.batch_execute(&deposit),
        cancel
    );
    assert_eq!(
        [&results.0, &results.1].map(get_sqlstate),
        [Some("57014"); 2]
    );

    let (path, _, failpoint) = bank.hold_handoff("after-final-lsn").await;
    drop(holder);
    tokio::time::sleep(Duration::from_millis(20)).await;
    drop(failpoint);
    bank.wait_for_handoff_state(&path, "completed").await;
    run_script(&other, &format_deposit(1, 1)).await;

    let idle = bank
        .open_session("SET idle_in_transaction_session_timeout = 1000; BEGIN IMMEDIATE")
        .await;
    bank.move_writer(NAME).await;
    run_script(&other, &format_deposit(1, 1)).await;
    wait_until("the idle session is closed", async || idle.is_closed()).await;
    assert_eq!(bank.read_balances().await, ["2", "0", "0"]);
}
