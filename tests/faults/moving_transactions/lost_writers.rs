//! A writer dies while another has a copy of its transactions.

use super::{Bank, NAME, format_deposit, format_open_deposit, run_script};
use crate::support::{get_sqlstate, wait_until};

#[tokio::test]
async fn old_writer_resumes_only_the_transactions_that_did_not_run_on_the_candidate() {
    let bank = Bank::start().await;
    let (old_node, controllers) = (
        bank.get_writer_node(NAME).await,
        bank.list_node_ids("controller"),
    );
    let updated = bank.open_session(&format_open_deposit(1, 1)).await;
    let locking_deposit = format_open_deposit(2, 1) + " RETURNING balance";
    let rolled_back = bank.open_session(&locking_deposit).await;
    let idle = bank.open_session(&format_open_deposit(3, 1)).await;

    // Only the gateways learn that the candidate serves.
    let retirement = bank.arm_failpoint("before-retirement");
    let report = bank.arm_failpoint("before-serving-report");
    let (path, candidate_node, final_lsn) = bank.hold_handoff("after-final-lsn").await;
    controllers.iter().for_each(|id| bank.pause_node(id));
    drop(final_lsn);
    retirement.wait_until_reached().await;
    report.wait_until_reached().await;
    run_script(&updated, &format_deposit(1, 10)).await;
    run_script(&rolled_back, "ROLLBACK").await;
    bank.kill_node(&candidate_node).await;
    controllers.iter().for_each(|id| bank.resume_node(id));

    let handoff = bank.wait_for_handoff_state(&path, "failed").await;
    let script = format!("SET lock_timeout = 3000; {locking_deposit}; COMMIT");
    bank.open_session(&script).await;
    assert_eq!(
        get_sqlstate(&updated.batch_execute("COMMIT").await),
        Some("40001")
    );
    run_script(&idle, "COMMIT").await;
    assert_eq!(run_script(&rolled_back, "SELECT 1").await, ["1"]);
    assert_eq!(bank.read_balances().await, ["0", "1", "1"]);
    assert_eq!(bank.get_writer_node(NAME).await, old_node, "{handoff}");
    wait_until("the undone freeze is reported", async || {
        let handoff = bank.get(&path).await.expect_status(200);
        handoff["thaw_count"] == 1 && handoff["freeze_ms"].as_f64() >= Some(1000.0)
    })
    .await;
}

#[tokio::test]
async fn transaction_that_was_sent_ahead_and_then_committed_is_not_applied_again() {
    let bank = Bank::start().await;
    let insert = format!(
        "INSERT INTO entries (note) VALUES ('{}');",
        "x".repeat(2000)
    );
    let client = bank
        .open_session(&format!("BEGIN; {}", insert.repeat(50)))
        .await;
    let (observer, old_node) = (
        bank.open_session("").await,
        bank.get_writer_node(NAME).await,
    );
    let _held_handoff = bank.hold_handoff("after-handoff-term").await;

    let reply = bank.arm_failpoint("before-reply");
    let count = "SELECT count(*) FROM entries";
    let kill_writer = async {
        reply.wait_until_reached().await;
        assert_eq!(run_script(&observer, count).await, ["50"]);
        bank.kill_node(&old_node).await;
    };
    let (result, ()) = tokio::join!(client.batch_execute("COMMIT"), kill_writer);
    assert!(tenure_bench::is_commit_confirmed(&result.unwrap_err()));
    run_script(&client, "COMMIT").await;
    assert_eq!(run_script(&observer, count).await, ["50"]);
}
