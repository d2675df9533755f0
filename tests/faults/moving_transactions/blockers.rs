//! What cannot move postpones the handoff, and freezes nobody.

use std::pin::pin;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::maybe_done;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::{Bank, NAME, STREAMED_ROW_COUNT, STREAMING_QUERY, format_open_deposit, run_script};
use crate::support::wait_until;

async fn wait_for_blocker(bank: &Bank, path: &str, reason: &str) {
    wait_until(&format!("{reason} postpones the handoff"), async || {
        let handoff = bank.wait_for_handoff_state(path, "postponed").await;
        assert_eq!(handoff["freeze_ms"], Value::Null);
        handoff["blocked_by"][0]["reason"] == reason
    })
    .await;
}

#[tokio::test]
async fn streaming_read_after_a_write_postpones() {
    let bank = Bank::start().await;
    let client = bank.open_session(&format_open_deposit(1, 1)).await;
    let rows = client
        .query_typed_raw::<i64, _>(STREAMING_QUERY, [])
        .await
        .unwrap();
    let path = bank.request_handoff(NAME, json!({})).await;
    wait_for_blocker(&bank, &path, "open_transaction").await;
    assert_eq!(bank.read_balances().await, ["0", "0", "0"]);
    assert_eq!(
        rows.try_collect::<Vec<_>>().await.unwrap().len(),
        STREAMED_ROW_COUNT
    );
    run_script(&client, "COMMIT").await;
    bank.wait_for_handoff_state(&path, "completed").await;
    assert_eq!(bank.read_balances().await, ["1", "0", "0"]);
}

#[tokio::test]
async fn overlapping_jobs_that_each_reconnect_do_not_postpone_for_ever() {
    let bank = Bank::start().await;
    let script = "BEGIN; CREATE TEMP TABLE staging (n bigint)";
    let mut job = bank.open_session(script).await;
    let body = json!({ "session_state": "migrate" });
    let path = bank.request_handoff(NAME, body).await;
    // A job ends once the next has started, or after a second.
    let run_jobs = async {
        loop {
            let mut next_job = pin!(maybe_done(bank.open_session(script)));
            let _ = timeout(Duration::from_secs(1), &mut next_job).await;
            run_script(&job, "ROLLBACK").await;
            next_job.as_mut().await;
            job = next_job.take_output().unwrap();
            sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        () = run_jobs => {}
        _ = bank.wait_for_handoff_state(&path, "completed") => {}
    }
}

#[tokio::test]
async fn uncommitted_temp_table_postpones_under_either_policy() {
    let bank = Bank::start().await;
    let client = bank
        .open_session("BEGIN; CREATE TEMP TABLE t (n bigint); INSERT INTO t VALUES (7)")
        .await;
    let path = bank.request_handoff(NAME, json!({})).await;
    wait_for_blocker(&bank, &path, "temp_object").await;
    bank.patch("/v1/cluster", json!({ "default_session_state": "migrate" }))
        .await
        .expect_status(200);
    wait_for_blocker(&bank, &path, "open_transaction").await;
    run_script(&client, "COMMIT; BEGIN; SELECT n FROM t").await;
    bank.wait_for_handoff_state(&path, "completed").await;
    bank.move_writer(NAME).await;
    assert_eq!(run_script(&client, "SELECT n FROM t; COMMIT").await, ["7"]);
}

#[tokio::test]
async fn session_of_a_paused_gateway_pins_the_writer_of_a_failover() {
    let bank = Bank::start().await;
    let pinning = bank.open_session("PREPARE seven AS SELECT 7").await;
    let other = bank.try_connect(&bank.database, 1).await.unwrap();
    let old_node = bank.get_writer_node(NAME).await;
    bank.pause_node("gateway-1");
    bank.kill_node(&old_node).await;
    wait_until("the writer has failed over", async || {
        bank.get_writer_node(NAME).await != old_node
    })
    .await;
    run_script(&other, "SELECT 1 FROM accounts").await;

    let path = bank.request_handoff(NAME, json!({})).await;
    let handoff = bank.wait_for_handoff_state(&path, "postponed").await;
    assert!(handoff["hint"].as_str().unwrap().contains("gateway"));
    bank.resume_node("gateway-1");
    wait_for_blocker(&bank, &path, "prepared_statement").await;
    drop(pinning);
    bank.wait_for_handoff_state(&path, "completed").await;
}

#[tokio::test]
async fn one_command_moves_pinned_sessions() {
    let bank = Bank::start().await;
    let pinning = bank.open_session("PREPARE seven AS SELECT 7").await;
    let run_cli = async |command: &str| {
        let output = bank.run_cli(&Vec::from_iter(command.split(' '))).await;
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    run_cli(&format!("db move {NAME} --migrate-sessions")).await;

    let drain = format!("node drain {}", bank.get_writer_node(NAME).await);
    run_cli(&drain).await;
    let remedy = format!("{drain} --migrate-sessions");
    wait_until("the remedy is named", async || {
        run_cli(&format!("db show {NAME}")).await.contains(&remedy)
    })
    .await;
    run_cli(&format!("{remedy} --wait")).await;

    run_cli("db create strict --session-state pin").await;
    run_cli("cluster update --default-session-state migrate").await;
    run_cli("db create later").await;
    bank.move_writer(NAME).await;
    assert_eq!(run_script(&pinning, "EXECUTE seven").await, ["7"]);
    assert_eq!(bank.get_database("later").await["session_state"], "migrate");
    assert_eq!(bank.get_database("strict").await["session_state"], "pin");
    run_cli("db update strict --session-state default").await;
    assert_eq!(
        bank.get_database("strict").await["session_state"],
        "migrate"
    );
}
