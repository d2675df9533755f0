//! Portals and other session state when a message between their creation and their use fails or writes.

use tenure_protocol::statement::{Step, TransactionMode};

use crate::cluster::Cluster;

#[tokio::test]
async fn portal_whose_execution_was_skipped_keeps_its_rows() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.run_query("BEGIN").await;
    client
        .push_parse("s", "SELECT $1")
        .push_bind("p", "s", &["x"])
        .run_sync()
        .await;
    client.run_query("SAVEPOINT a").await;
    client
        .push_statement("SELECT fail")
        .push_execute("p", 0)
        .run_sync()
        .await;
    assert_eq!(
        client.push_execute("p", 0).run_sync().await,
        "E(25P02) Z(E)"
    );
    // The write would have opened the portal.
    client
        .run_query("ROLLBACK TO a; SELECT fail; UPDATE a")
        .await;
    client.run_query("ROLLBACK TO a").await;
    assert_eq!(
        client.push_execute("p", 0).run_sync().await,
        "D(x) C(SELECT 1) Z(T)"
    );
}

#[tokio::test]
async fn unnamed_portal_runs_before_a_later_write() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .push_parse("read", "SELECT 1")
        .push_parse("write", "UPDATE a")
        .run_sync()
        .await;
    cluster.writer.take_steps();
    client
        .push_bind("", "read", &[])
        .push_bind("p", "write", &[]);
    client
        .push_execute("p", 0)
        .push_execute("", 0)
        .run_sync()
        .await;
    let step = cluster.writer.lock_state().requests[0].steps[1].clone();
    assert!(
        matches!(&step, Step::Execute(it) if it.sql == "SELECT 1"),
        "{step:?}"
    );
}

#[tokio::test]
async fn invalid_value_of_an_unexecuted_portal_fails_its_pipeline() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .push_statement("UPDATE a")
        .push_parse("", "UPDATE a SET b = $1");
    let transcript = client.push_bind("", "", &["invalid"]).run_sync().await;
    assert_eq!(transcript, "1 2 C(UPDATE 1) 1 E(22P02) Z(I)");
}

#[tokio::test]
async fn error_before_the_sync_drops_a_held_cursor() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .run_query("DECLARE committed CURSOR WITH HOLD FOR SELECT 1")
        .await;
    client.push_statement("DECLARE c CURSOR WITH HOLD FOR SELECT 1");
    client.push_statement("SELECT fail").run_sync().await;
    assert_eq!(client.run_query("FETCH c").await, "E(34000) Z(I)");
    assert_eq!(
        client.run_query("FETCH committed").await,
        "T D(value) C(FETCH 1) Z(I)"
    );
}

#[tokio::test]
async fn cursor_is_refused_after_a_write_in_another_time_zone() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .run_query("BEGIN; DECLARE c CURSOR FOR SELECT 3; FETCH c")
        .await;
    client
        .run_query("SET TimeZone = 'Asia/Tokyo'; UPDATE a; RESET TimeZone")
        .await;
    assert_eq!(client.run_query("FETCH c").await, "T E(0A000) Z(E)");
}

#[tokio::test]
async fn discard_all_is_refused_in_a_script() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    assert_eq!(
        client.run_query("DISCARD ALL; SELECT fail").await,
        "E(25001) Z(I)"
    );
}

#[tokio::test]
async fn default_read_only_mode_changes_with_the_next_transaction() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .run_query("SET default_transaction_read_only = on; UPDATE a")
        .await;
    assert_eq!(cluster.writer.take_steps(), "Execute");
    client
        .run_query("SET default_transaction_read_only = off; UPDATE a")
        .await;
    let step = cluster
        .writer
        .lock_state()
        .requests
        .remove(0)
        .steps
        .remove(0);
    assert_eq!(step, Step::Begin(TransactionMode::ReadOnly));
    client.run_query("UPDATE a").await;
    assert_eq!(cluster.writer.take_steps(), "Execute");
}

#[tokio::test]
async fn resumed_portal_ends_with_the_tag_of_its_statement() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .run_query("BEGIN; PREPARE numbers AS SELECT 6; DECLARE c CURSOR FOR SELECT 2")
        .await;
    for (sql, expected_end) in [
        ("EXECUTE numbers", "C(SELECT 2) Z(T)"),
        ("FETCH 1 FROM c", "C(FETCH 0) Z(T)"),
        ("SHOW TimeZone", "C(SHOW) Z(T)"),
    ] {
        client
            .push_parse("", sql)
            .push_bind("", "", &[])
            .push_describe("P");
        let transcript = client
            .push_execute("", 4)
            .push_execute("", 4)
            .run_sync()
            .await;
        assert!(transcript.ends_with(expected_end), "{sql}: {transcript}");
    }
}
