//! Messages that a client sends without waiting for the earlier ones' results.

use crate::cluster::Cluster;

#[tokio::test]
async fn error_skips_a_query_and_all_other_messages_up_to_the_sync() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.push_statement("UPDATE fail").push_query("SELECT 1");
    let transcript = client.push_statement("UPDATE a").run_sync().await;
    assert_eq!(transcript, "1 2 E(23505) Z(I)");
    assert_eq!(client.run_query("").await, "I Z(I)");
    assert_eq!(cluster.writer.take_steps(), "Begin Execute");
}

#[tokio::test]
async fn empty_named_statement_pins_no_writer() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    for (name, sql, is_pinned) in [("ping", "", false), ("query", "SELECT 1", true)] {
        client.push_parse(name, sql).run_sync().await;
        client.run_query("SELECT 1").await;
        let pins = Vec::from_iter(cluster.writer.lock_state().leases.values().copied());
        assert_eq!(pins, [is_pinned], "{name}");
    }
}

#[tokio::test]
async fn set_transaction_applies_up_to_the_sync() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    for (sql, parameter, expected_value) in [
        ("SET TRANSACTION READ ONLY", "transaction_read_only", "on"),
        (
            "SET transaction_read_only = on",
            "transaction_read_only",
            "on",
        ),
        (
            "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
            "transaction_isolation",
            "repeatable read",
        ),
    ] {
        let show = format!("SHOW {parameter}");
        let expected_row = format!("D({expected_value})");
        client.push_statement(sql).push_statement(&show);
        let transcript = client.run_sync().await;
        assert!(transcript.contains(&expected_row), "{sql}: {transcript}");
        let transcript = client.run_query(&show).await;
        assert!(!transcript.contains(&expected_row), "{sql}: {transcript}");
    }
}
