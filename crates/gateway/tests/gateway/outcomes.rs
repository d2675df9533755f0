//! No message that a driver takes for a commit's outcome contradicts that outcome.

use tenure_protocol::messages::gateway_control::{GatewayRequest, GatewayResponse};
use tenure_protocol::messages::session::Notice;

use crate::cluster::{Cluster, DATABASE, wait_until};

async fn terminate_sessions(cluster: &Cluster) {
    let listing = cluster.call_gateway_control(GatewayRequest::ListSessions(DATABASE));
    let GatewayResponse::Sessions(sessions) = listing.await else {
        panic!("the response is not a list");
    };
    for session in sessions {
        let request = GatewayRequest::TerminateSession(DATABASE, session.id);
        cluster.call_gateway_control(request).await;
    }
}

#[tokio::test]
async fn lost_transaction_accepts_cleanup_and_refuses_statements_and_commit() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .run_query("BEGIN; SAVEPOINT a; DECLARE c CURSOR FOR SELECT 9; FETCH c")
        .await;
    cluster.writer.lock_state().has_dropped_state = true;
    cluster.writer.take_steps();
    for (sql, transcript) in [
        ("CLOSE c", "N(40001) C(CLOSE CURSOR) Z(T)"),
        ("SAVEPOINT b; UPDATE a", "C(SAVEPOINT) E(40001) Z(E)"),
        ("ROLLBACK TO b; RELEASE b", "C(ROLLBACK) C(RELEASE) Z(T)"),
        ("ROLLBACK TO b", "E(3B001) Z(E)"),
        ("ROLLBACK TO a", "C(ROLLBACK) Z(T)"),
        ("COMMIT; UPDATE b", "E(40001) Z(I)"),
        ("UPDATE c", "C(UPDATE 1) Z(I)"),
    ] {
        assert_eq!(client.run_query(sql).await, transcript, "{sql}");
    }
    assert_eq!(cluster.writer.take_steps(), "CloseCursor | Execute");
}

#[tokio::test]
async fn no_script_commits_a_part_of_a_lost_transaction() {
    const STATEMENTS: [&str; 5] = [
        "COMMIT",
        "COMMIT AND CHAIN",
        "BEGIN",
        "UPDATE b",
        "SAVEPOINT b",
    ];
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    for case_index in 0..STATEMENTS.len().pow(3) {
        let get_statement =
            |it| STATEMENTS[case_index / STATEMENTS.len().pow(it) % STATEMENTS.len()];
        let script = [0, 1, 2].map(get_statement).join("; ") + "; COMMIT";
        client.run_query("ROLLBACK").await;
        client.run_query("BEGIN; UPDATE a; SAVEPOINT a").await;
        cluster.writer.lock_state().has_dropped_state = true;
        assert_eq!(
            client.run_query("RELEASE a").await,
            "N(40001) C(RELEASE) Z(T)"
        );
        cluster.writer.take_steps();
        let (transcript, steps) = (client.run_query(&script).await, cluster.writer.take_steps());
        assert!(
            transcript.contains("E(40001)")
                && !transcript.contains("C(COMMIT)")
                && steps.is_empty(),
            "{script}: {transcript}, after {steps}"
        );
    }
}

#[tokio::test]
async fn failed_rollback_to_a_savepoint_fails_the_commit() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .run_query("BEGIN; UPDATE a; SAVEPOINT fail; ROLLBACK TO fail")
        .await;
    cluster.writer.take_steps();
    assert_eq!(client.run_query("COMMIT").await, "E(40001) Z(I)");
    assert_eq!(cluster.writer.take_steps(), "Rollback");
}

#[tokio::test]
async fn copy_gets_no_tag_if_the_commit_at_its_sync_fails() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    cluster.writer.lock_state().do_commits_fail = true;
    client
        .push_statement("COPY t FROM STDIN")
        .read_until('G')
        .await;
    client.push_message(b'd', &[b"a\n"]).push_message(b'c', &[]);
    assert_eq!(client.run_sync().await, "E(23503) Z(I)");
}

#[tokio::test]
async fn copy_gets_no_tag_if_its_session_ends_before_the_commit() {
    for has_sync in [false, true] {
        let cluster = Cluster::start().await;
        let (mut client, mut other) = (cluster.connect_raw().await, cluster.connect_raw().await);
        client
            .push_statement("COPY t FROM STDIN")
            .read_until('G')
            .await;
        cluster.writer.take_steps();
        client
            .push_message(b'd', &[b"a\n"])
            .push_message(b'c', &[])
            .send_messages()
            .await;
        wait_until(|| !cluster.writer.lock_state().requests.is_empty()).await;
        other.run_query("SELECT 1").await;
        cluster.writer.announce_notice(Notice::Frozen);
        if has_sync {
            client.push_message(b'S', &[]).send_messages().await;
        }
        terminate_sessions(&cluster).await;
        let transcript = client.read_until('!').await;
        assert!(transcript.starts_with("E("), "{transcript}");
    }
}

#[tokio::test]
async fn session_that_ends_during_the_result_of_a_commit_gets_08007() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    // The result of 100 MB exceeds the sockets' buffers.
    client.push_parse("", "INSERT INTO t SELECT 100000");
    client
        .push_bind("", "", &[&"x".repeat(1000)])
        .push_execute("", 0);
    client.push_message(b'S', &[]).read_until('D').await;
    tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    terminate_sessions(&cluster).await;
    let transcript = client.read_until('!').await;
    let (_, ending) = transcript.rsplit_once("x) ").unwrap();
    assert_eq!(ending, "E(08007) Z(I) E(FATAL 57P01) EOF");
}

#[tokio::test]
async fn session_that_ends_during_a_commit_waits_for_the_writer() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    crate::faults::start_hanging(&cluster, &mut client, "UPDATE hang").await;
    terminate_sessions(&cluster).await;
    assert_eq!(client.read_until('Z').await, "E(08007) Z(I)");
    assert!(cluster.writer.lock_state().hanging.is_empty());
    assert_eq!(client.read_until('Z').await, "E(FATAL 57P01) EOF");
}

#[tokio::test]
async fn large_statement_commits_by_itself() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.push_parse("", "UPDATE a SET b = $1");
    client
        .push_bind("", "", &[&"x".repeat(300_000)])
        .push_execute("", 0);
    assert_eq!(client.run_sync().await, "1 2 C(UPDATE 1) Z(I)");
    assert_eq!(cluster.writer.take_steps(), "Execute");
}

#[tokio::test]
async fn full_output_buffer_sends_no_tag_before_its_commit() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    cluster.writer.lock_state().do_commits_fail = true;
    client.push_parse("", "INSERT INTO t SELECT $1");
    client
        .push_bind("", "", &[&"x".repeat(300_000)])
        .push_execute("", 0);
    let transcript = client.push_message(b'H', &[]).run_sync().await;
    assert_eq!(transcript.rsplit_once("x) ").unwrap().1, "E(23503) Z(I)");
}

/// asyncpg's pool reports an error of this query as the outcome of the statement before it.
#[tokio::test]
async fn pool_reset_without_advisory_locks_needs_no_writer() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    cluster.writer.crash();
    assert_eq!(
        client
            .run_query("SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;")
            .await,
        "T D() C(SELECT 1) C(CLOSE CURSOR ALL) C(UNLISTEN) C(RESET) Z(I)"
    );
}

/// After an error of this `Sync`, postgres.js gives each query the previous one's rows, and pg-cursor hangs.
#[tokio::test]
async fn sync_after_a_lost_cursor_succeeds_or_closes_the_session() {
    for (sql, row_count, is_closed, expected) in [
        ("SELECT 9", 2, true, "N(40001) 3 Z(I)"),
        ("SELECT 1", 2, true, "3 N(40001) Z(I)"),
        ("SELECT 9", 2, false, "N(40001) Z(I)"),
        ("SELECT 9, 'FOR UPDATE'", 2, false, "N(40001) Z(I)"),
        ("SELECT 9 FOR UPDATE", 2, true, "E(FATAL 57P02) EOF"),
        ("SELECT 1 for key share", 2, false, "E(FATAL 57P02) EOF"),
        (
            "SELECT pg_advisory_xact_lock(1)",
            2,
            false,
            "E(FATAL 57P02) EOF",
        ),
        ("INSERT INTO t SELECT 9", 2, true, "E(FATAL 57P02) EOF"),
        ("INSERT INTO t SELECT 1", 2, false, "E(FATAL 57P02) EOF"),
        ("INSERT INTO t SELECT 1", 0, false, "E(40001) Z(I)"),
    ] {
        let cluster = Cluster::start().await;
        let mut client = cluster.connect_raw().await;
        client.push_parse("", sql);
        client.push_bind("", "", &[]).push_execute("", row_count);
        let last_tag = if sql.contains('9') { 's' } else { 'C' };
        client.push_message(b'H', &[]).read_until(last_tag).await;
        cluster.writer.lock_state().has_dropped_state = true;
        if is_closed {
            client.push_message(b'C', &[b"P\0"]);
        }
        assert_eq!(client.run_sync().await, expected, "{sql}");
        if expected.ends_with("Z(I)") {
            assert_eq!(client.run_query("UPDATE a").await, "C(UPDATE 1) Z(I)");
        }
    }
}

#[tokio::test]
async fn sync_after_a_cursor_reports_no_error_in_an_open_session() {
    for (sql, expected) in [
        ("SELECT 9", "3 N(23503) Z(I)"),
        ("INSERT INTO t SELECT 9", "3 E(FATAL 57P02) EOF"),
    ] {
        let cluster = Cluster::start().await;
        let mut client = cluster.connect_raw().await;
        cluster.writer.lock_state().do_commits_fail = true;
        client.push_parse("", sql);
        client.push_bind("", "", &[]).push_execute("", 2);
        client.push_message(b'H', &[]).read_until('s').await;
        assert_eq!(client.push_close("P").run_sync().await, expected, "{sql}");
    }
}

#[tokio::test]
async fn revoke_warns_that_it_restricts_no_login() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    let transcript = client.run_query("REVOKE ALL ON t FROM PUBLIC").await;
    assert_eq!(transcript, "N(01006) C(REVOKE) Z(I)");
}

/// Changed settings add a step for the deferred triggers to the commit.
#[tokio::test]
async fn commit_of_a_cursor_fails_alike_after_a_change_of_settings() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    cluster.commit_newest_version().await;
    cluster.writer.lock_state().do_commits_fail = true;
    client.push_parse("", "INSERT INTO t SELECT 9");
    client.push_bind("rows", "", &[]).push_execute("rows", 2);
    client.push_statement("SET app.id = 1");
    client.push_message(b'H', &[]).read_until('C').await;
    cluster.writer.take_steps();
    let transcript = client.push_close("Prows").run_sync().await;
    assert_eq!(cluster.writer.take_steps(), "CloseCursor Execute Commit");
    assert_eq!(transcript, "3 E(FATAL 57P02) EOF");
}
