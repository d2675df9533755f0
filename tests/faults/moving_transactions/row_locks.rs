//! Row locks, and the statements that wait for them, during handoffs.

use std::cell::Cell;

use super::{Bank, NAME, format_deposit, format_lock, run_script};
use crate::support::{get_sqlstate, wait_until};

/// Moves the writer again and again until `request` has ended.
async fn move_during<T>(bank: &Bank, request: impl Future<Output = T>) -> T {
    let has_ended = Cell::new(false);
    let run_request = async {
        let result = request.await;
        has_ended.set(true);
        result
    };
    let move_writer = wait_until("the request has ended", async || {
        bank.move_writer(NAME).await;
        has_ended.get()
    });
    tokio::join!(run_request, move_writer).0
}

#[tokio::test]
async fn long_locking_read_keeps_the_row_that_it_finds_last() {
    let bank = Bank::start().await;
    let slow_id = "(SELECT count(*) / 3000000 FROM generate_series(1, 3000000))";
    for clause in ["FOR UPDATE", "FOR UPDATE SKIP LOCKED", "FOR SHARE"] {
        let holder = bank.open_session("BEGIN").await;
        let query = format!("SELECT id FROM accounts WHERE id = {slow_id} {clause}");
        assert_eq!(move_during(&bank, run_script(&holder, &query)).await, ["1"]);
        assert!(bank.is_locked(1).await, "{clause}");
        run_script(&holder, "COMMIT").await;
        assert!(!bank.is_locked(1).await, "{clause}");
    }
}

#[tokio::test]
async fn deadlock_that_spans_a_handoff_has_one_victim() {
    let bank = Bank::start().await;
    let first = bank.open_session(&format_lock(1, "")).await;
    let second = bank.open_session(&format_lock(2, "")).await;
    let lock_account = async |client: &tokio_postgres::Client, account| {
        let query = format!("SELECT 1 FROM accounts WHERE id = {account} FOR UPDATE");
        let result = client.batch_execute(&query).await;
        run_script(client, "ROLLBACK").await;
        result
    };
    let close_cycle = async {
        bank.move_writer(NAME).await;
        lock_account(&second, 1).await
    };
    let results = tokio::join!(lock_account(&first, 2), close_cycle);
    let mut states = [&results.0, &results.1].map(get_sqlstate);
    states.sort_unstable();
    assert_eq!(states, [None, Some("40P01")]);
}

#[tokio::test]
async fn repeated_handoffs_do_not_restart_the_timeouts_of_a_lock_wait() {
    let bank = Bank::start().await;
    let timeout = "SET idle_in_transaction_session_timeout = 0";
    let _holder = bank
        .open_session(&format!("{timeout}; {}", format_lock(1, "")))
        .await;
    let deposit = format_deposit(1, 1);
    for (setting, expected) in [("lock_timeout", "55P03"), ("statement_timeout", "57014")] {
        let client = bank.open_session(&format!("SET {setting} = 2000")).await;
        let result = move_during(&bank, client.batch_execute(&deposit)).await;
        assert_eq!(get_sqlstate(&result), Some(expected));
    }
}

#[tokio::test]
async fn lock_and_its_waiter_outlast_a_thaw() {
    let bank = Bank::start().await;
    let holder = bank.open_session(&format_lock(1, "")).await;
    let waiter = bank.open_session("").await;
    let script = format!(
        "{}; {} RETURNING balance; COMMIT",
        format_lock(2, ""),
        format_deposit(1, 10)
    );
    let operate = async {
        bank.wait_until_locked(2).await;
        let (path, candidate_node, _failpoint) = bank.hold_handoff("after-final-lsn").await;
        bank.kill_node(&candidate_node).await;
        bank.wait_for_handoff_state(&path, "failed").await;
        assert!(bank.is_locked(1).await && bank.is_locked(2).await);
        run_script(&holder, &(format_deposit(1, 1) + "; COMMIT")).await;
    };
    let (values, ()) = tokio::join!(run_script(&waiter, &script), operate);
    assert_eq!(values, ["2", "11"]);
}
