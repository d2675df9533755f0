//! A request or its gateway ends while its transaction is between two writers.

use std::time::Duration;

use futures::TryStreamExt;
use tokio_postgres::{Client, NoTls};

use super::{
    Bank, NAME, STREAMED_ROW_COUNT, STREAMING_QUERY, format_deposit, format_lock, run_script,
};
use crate::support::{get_sqlstate, wait_until};

/// Lets a cancel reach the gateway.
const DELIVERY_DELAY: Duration = Duration::from_millis(200);

/// Starts a handoff once `script` has locked `account`, and cancels `script` in the freeze.
async fn cancel_in_transit(bank: &Bank, client: &Client, script: &str, account: u32) {
    let cancel = async {
        bank.wait_until_locked(account).await;
        let (path, _, failpoint) = bank.hold_handoff("after-final-lsn").await;
        client.cancel_token().cancel_query(NoTls).await.unwrap();
        tokio::time::sleep(DELIVERY_DELAY).await;
        drop(failpoint);
        bank.wait_for_handoff_state(&path, "completed").await;
    };
    let (result, ()) = tokio::join!(client.batch_execute(script), cancel);
    assert_eq!(get_sqlstate(&result), Some("57014"));
}

#[tokio::test]
async fn implicit_transaction_that_is_cancelled_in_transit_is_rolled_back() {
    let bank = Bank::start().await;
    let holder = bank.open_session(&format_lock(2, "")).await;
    let client = bank.open_session("").await;
    let script = [1, 2].map(|account| format_deposit(account, 1) + " RETURNING balance;");
    let script = script.concat();
    cancel_in_transit(&bank, &client, &script, 1).await;
    let deposit = format!("SET lock_timeout = 5000; {}", format_deposit(1, 10));
    bank.open_session(&deposit).await;
    run_script(&holder, "COMMIT").await;
    run_script(&client, &format_deposit(3, 1)).await;
    assert_eq!(bank.read_balances().await, ["10", "0", "1"]);
}

#[tokio::test]
async fn statement_that_is_cancelled_in_transit_keeps_earlier_savepoints_and_locks() {
    let bank = Bank::start().await;
    let holder = bank.open_session(&format_lock(2, "")).await;
    let client = bank.open_session("BEGIN").await;
    let [first, second, third] = [1, 2, 3].map(|it| format_deposit(it, 1) + " RETURNING balance");
    let script = format!("{first}; SAVEPOINT s; {third}; {second}; COMMIT");
    cancel_in_transit(&bank, &client, &script, 3).await;
    bank.move_writer(NAME).await;
    assert!(bank.is_locked(1).await);
    run_script(&client, "ROLLBACK TO s; COMMIT").await;
    run_script(&holder, "COMMIT").await;
    assert_eq!(bank.read_balances().await, ["1", "0", "0"]);
}

#[tokio::test]
async fn statement_that_is_cancelled_in_transit_keeps_no_lock() {
    let bank = Bank::start().await;
    let _holder = bank.open_session(&format_lock(2, "")).await;
    for next_script in ["", &format_lock(3, "")] {
        let client = bank.open_session("").await;
        cancel_in_transit(&bank, &client, "UPDATE accounts SET balance = 1", 1).await;
        run_script(&client, next_script).await;
        assert!(!bank.is_locked(1).await, "{next_script}");
    }
}

#[tokio::test]
async fn locks_of_a_gateway_that_dies_in_the_freeze_are_released() {
    let bank = Bank::start().await;
    let timeout = "SET idle_in_transaction_session_timeout = 0";
    let _holder = bank
        .open_session(&format!("{timeout}; {}", format_lock(1, "")))
        .await;
    let other = bank.try_connect(&bank.database, 1).await.unwrap();
    let (path, _, failpoint) = bank.hold_handoff("after-final-lsn").await;
    bank.kill_node("gateway-1").await;
    drop(failpoint);
    bank.wait_for_handoff_state(&path, "completed").await;
    // Each new writer would otherwise start to wait for the gateway again.
    wait_until("the lock is released", async || {
        bank.move_writer(NAME).await;
        let result = other.batch_execute(&format_lock(1, "NOWAIT")).await;
        run_script(&other, "ROLLBACK").await;
        result.is_ok()
    })
    .await;
}

#[tokio::test]
async fn transaction_of_a_late_read_is_validated_by_the_writer_of_a_failover() {
    let bank = Bank::start().await;
    let client = bank
        .open_session("BEGIN; SELECT sum(balance) FROM accounts")
        .await;
    let rows = client.query_typed_raw::<i64, _>(STREAMING_QUERY, []).await;
    bank.move_writer(NAME).await;
    bank.open_session(&format_deposit(1, 1)).await;
    let successor = bank.get_writer_node(NAME).await;
    bank.kill_node(&successor).await;
    let has_failed_over = async || bank.get_writer_node(NAME).await != successor;
    wait_until("the writer has failed over", has_failed_over).await;

    let rows: Vec<_> = rows.unwrap().try_collect().await.unwrap();
    assert_eq!(rows.len(), STREAMED_ROW_COUNT);
    assert_eq!(
        run_script(&client, "SELECT max(balance) FROM accounts").await,
        ["0"]
    );
    let result = client
        .batch_execute(&(format_deposit(2, 1) + "; COMMIT"))
        .await;
    assert_eq!(get_sqlstate(&result), Some("40001"));
    assert_eq!(bank.read_balances().await, ["1", "0", "0"]);
}
