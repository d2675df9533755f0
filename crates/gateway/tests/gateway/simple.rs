//! The simple query protocol, transactions and session statements.

use tenure_protocol::statement::{Step, Timeouts, TransactionMode};

use crate::cluster::{Cluster, wait_until};

/// Runs each query on one session, and compares its transcript and the writer's requests.
async fn check_script(script: &[(&str, &str, &str)]) {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    for (sql, transcript, steps) in script {
        assert_eq!(
            client.run_query(sql).await,
            *transcript,
            "transcript of {sql}"
        );
        assert_eq!(cluster.writer.take_steps(), *steps, "steps of {sql}");
    }
}

#[tokio::test]
async fn lone_statement_is_one_autocommit_step() {
    check_script(&[
        (
            "SELECT 2",
            "T D(value) D(value) C(SELECT 2) Z(I)",
            "Execute",
        ),
        ("INSERT INTO t VALUES (1);", "C(INSERT 0 1) Z(I)", "Execute"),
        ("INSERT fail", "E(23505) Z(I)", "Execute"),
        (" -- ping", "I Z(I)", ""),
        ("SELEKT", "E(42601) Z(I)", ""),
    ])
    .await;
}

#[tokio::test]
async fn multi_statement_query_is_atomic() {
    #[rustfmt::skip]
    check_script(&[
        ("UPDATE a; DELETE b", "C(UPDATE 1) C(DELETE 1) Z(I)", "Begin Execute Execute Commit"),
        ("UPDATE a; UPDATE fail; UPDATE b", "C(UPDATE 1) E(23505) Z(I)", "Begin Execute Execute Execute Commit"),
        ("UPDATE a; SELEKT", "C(UPDATE 1) E(42601) Z(I)", "Begin Execute | Rollback"),
        ("UPDATE fail; SELEKT", "E(23505) Z(I)", "Begin Execute"),
        ("UPDATE a; BEGIN; UPDATE b", "C(UPDATE 1) C(BEGIN) C(UPDATE 1) Z(T)", "Begin Execute Execute"),
        ("COMMIT; UPDATE c", "C(COMMIT) C(UPDATE 1) Z(I)", "Describe Commit Execute"),
        ("PRAGMA foreign_keys = off; UPDATE a", "C(PRAGMA) C(UPDATE 1) Z(I)", "Execute Execute"),
        ("PRAGMA user_version = 2; UPDATE a", "C(PRAGMA) C(UPDATE 1) Z(I)", "Begin Execute Execute Commit"),
    ])
    .await;
}

#[tokio::test]
async fn begin_goes_with_the_first_statement() {
    check_script(&[
        ("BEGIN", "C(BEGIN) Z(T)", ""),
        ("BEGIN", "N(25001) C(BEGIN) Z(T)", ""),
        ("UPDATE a", "C(UPDATE 1) Z(T)", "Begin Execute"),
        ("END", "C(COMMIT) Z(I)", "Commit"),
        ("BEGIN; COMMIT", "C(BEGIN) C(COMMIT) Z(I)", ""),
        ("COMMIT", "N(25P01) C(COMMIT) Z(I)", ""),
        ("BEGIN IMMEDIATE", "C(BEGIN) Z(T)", "Begin"),
        ("ROLLBACK AND CHAIN", "C(ROLLBACK) Z(T)", "Rollback"),
    ])
    .await;
}

#[tokio::test]
async fn failed_block_refuses_statements_until_it_ends() {
    #[rustfmt::skip]
    check_script(&[
        ("BEGIN; UPDATE fail; COMMIT", "C(BEGIN) E(23505) Z(E)", "Begin Execute Commit"),
        ("UPDATE a", "E(25P02) Z(E)", ""),
        ("ROLLBACK TO s", "E(3B001) Z(E)", ""),
        ("COMMIT", "C(ROLLBACK) Z(I)", ""),
        // A real writer fails this fetch, and so releases the locks.
        ("BEGIN; UPDATE a; SELEKT", "C(BEGIN) C(UPDATE 1) E(42601) Z(E)", "Begin Execute | Fetch"),
        ("COMMIT", "C(ROLLBACK) Z(I)", "Rollback"),
    ])
    .await;
}

#[tokio::test]
async fn savepoint_recovers_a_failed_block() {
    #[rustfmt::skip]
    check_script(&[
        ("SAVEPOINT s", "E(25P01) Z(I)", ""),
        ("BEGIN; SAVEPOINT s; UPDATE fail", "C(BEGIN) C(SAVEPOINT) E(23505) Z(E)", "Begin Savepoint Execute"),
        ("RELEASE s", "E(25P02) Z(E)", ""),
        ("ROLLBACK TO s; UPDATE a", "C(ROLLBACK) C(UPDATE 1) Z(T)", "RollbackToSavepoint Execute"),
        ("COMMIT", "C(COMMIT) Z(I)", "Commit"),
    ])
    .await;
}

#[tokio::test]
async fn parameters_follow_their_transaction() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    #[rustfmt::skip]
    let script = [
        ("SET application_name = 'a'", "C(SET) S(application_name=a) Z(I)"),
        ("BEGIN; SET application_name = 'b'", "C(BEGIN) C(SET) S(application_name=b) Z(T)"),
        ("SAVEPOINT s; SET application_name = 'c'", "C(SAVEPOINT) C(SET) S(application_name=c) Z(T)"),
        ("ROLLBACK TO s", "C(ROLLBACK) S(application_name=b) Z(T)"),
        ("ROLLBACK", "C(ROLLBACK) S(application_name=a) Z(I)"),
        ("BEGIN; SET LOCAL app.user = 'u'; SHOW app.user", "C(BEGIN) C(SET) T D(u) C(SHOW) Z(T)"),
        ("COMMIT; SHOW app.user", "C(COMMIT) T D() C(SHOW) Z(I)"),
        ("SET application_name = 'd'; UPDATE fail", "C(SET) E(23505) Z(I)"),
        ("SET LOCAL application_name = 'e'", "N(25P01) C(SET) Z(I)"),
        ("BEGIN; SET application_name = 'f'; UPDATE fail", "C(BEGIN) C(SET) E(23505) Z(E)"),
        ("ROLLBACK; SHOW application_name", "C(ROLLBACK) T D(a) C(SHOW) Z(I)"),
        ("RESET ALL", "C(RESET) S(application_name=) Z(I)"),
        ("SET statement_timeout = 120000; SHOW statement_timeout", "C(SET) T D(2min) C(SHOW) Z(I)"),
        ("SHOW TRANSACTION ISOLATION LEVEL", "T D(serializable) C(SHOW) Z(I)"),
        ("SET statement_timeout = 'soon'", "E(22023) Z(I)"),
        ("SET client_encoding = 'LATIN1'", "E(22023) Z(I)"),
        ("SET server_version = '9'", "E(55P02) Z(I)"),
        ("SET no_such_parameter = 1", "E(42704) Z(I)"),
    ];
    for (sql, transcript) in script {
        assert_eq!(client.run_query(sql).await, transcript, "{sql}");
    }
}

#[tokio::test]
async fn requests_carry_timeouts_and_read_only_mode() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .run_query("BEGIN; SET LOCAL statement_timeout = '1.5s'; UPDATE a; COMMIT; UPDATE b")
        .await;
    client
        .run_query("SET default_transaction_read_only = on")
        .await;
    client.run_query("UPDATE c").await;
    let mut requests = cluster.writer.lock_state().requests.clone();
    let syntax_check = requests.remove(0);
    assert!(matches!(syntax_check.steps[..], [Step::Describe { .. }]));
    let create_timeouts = |statement_ms| Timeouts {
        statement_ms,
        lock_ms: 0,
        idle_in_transaction_ms: 30_000,
    };
    assert_eq!(requests[0].timeouts, create_timeouts(1500));
    assert_eq!(requests[1].timeouts, create_timeouts(0));
    assert_eq!(requests[2].steps[0], Step::Begin(TransactionMode::ReadOnly));
}

#[tokio::test]
async fn read_only_mode_is_never_ignored() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    for sql in [
        "SET TRANSACTION READ ONLY; UPDATE a",
        "BEGIN; BEGIN READ ONLY; UPDATE a; COMMIT",
        "BEGIN READ ONLY; COMMIT AND CHAIN; UPDATE a; COMMIT",
    ] {
        cluster.writer.take_steps();
        client.run_query(sql).await;
        let requests = cluster.writer.lock_state().requests.clone();
        let mut steps = requests.into_iter().flat_map(|request| request.steps);
        // A statement after a commit gets a syntax check first.
        let first_step = steps
            .find(|step| !matches!(step, Step::Describe { .. }))
            .unwrap();
        assert_eq!(first_step, Step::Begin(TransactionMode::ReadOnly), "{sql}");
    }
    let transcript = client
        .run_query("BEGIN; UPDATE a; SET TRANSACTION READ ONLY")
        .await;
    assert_eq!(transcript, "C(BEGIN) C(UPDATE 1) E(25001) Z(E)");
}

#[tokio::test]
async fn prepared_statement_pins_until_it_is_dropped() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    let is_pinned = || {
        cluster
            .writer
            .lock_state()
            .leases
            .values()
            .any(|is_pinned| *is_pinned)
    };
    assert_eq!(
        client.run_query("PREPARE p AS SELECT $1").await,
        "C(PREPARE) Z(I)"
    );
    assert!(is_pinned());
    assert_eq!(
        client.run_query("PREPARE p AS SELECT 1").await,
        "E(42P05) Z(I)"
    );
    assert_eq!(
        client.run_query("EXECUTE p('x')").await,
        "T D(x) C(SELECT 1) Z(I)"
    );
    assert_eq!(client.run_query("DEALLOCATE p").await, "C(DEALLOCATE) Z(I)");
    wait_until(|| !is_pinned()).await;
    assert_eq!(
        client.run_query("PREPARE q AS SELECT missing").await,
        "E(42P01) Z(I)"
    );
    assert_eq!(client.run_query("EXECUTE q").await, "E(26000) Z(I)");
    wait_until(|| !is_pinned()).await;
}

#[tokio::test]
async fn pool_reset_needs_the_writer_only_for_temp_objects() {
    #[rustfmt::skip]
    check_script(&[
        ("CLOSE ALL; UNLISTEN *; RESET ALL; DEALLOCATE ALL", "C(CLOSE CURSOR ALL) C(UNLISTEN) C(RESET) C(DEALLOCATE ALL) Z(I)", ""),
        ("DISCARD ALL", "C(DISCARD ALL) Z(I)", ""),
        ("CREATE TEMP TABLE t (a)", "C(CREATE TABLE) Z(I)", "Execute"),
        ("DISCARD ALL", "C(DISCARD ALL) Z(I)", "DiscardTempObjects"),
        ("BEGIN; DISCARD ALL", "C(BEGIN) E(25001) Z(E)", ""),
    ])
    .await;
}

#[tokio::test]
async fn invalid_utf8_is_refused_and_not_replaced() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.push_message(b'Q', &[b"INSERT INTO t VALUES ('\xff')\0"]);
    assert_eq!(client.read_until('Z').await, "E(22021) Z(I)");
    assert_eq!(cluster.writer.take_steps(), "");
}

#[tokio::test]
async fn large_result_waits_for_its_client() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.push_query("SELECT 4000000").send_messages().await;
    wait_until(|| !cluster.writer.lock_state().unsent.is_empty()).await;
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    // Socket buffers hold a few of the 64 MB.
    assert!(cluster.writer.lock_state().unsent.len() > 2000);

    let size = 4_000_000 * 16;
    assert_eq!(client.read_until('T').await, "T");
    let mut rows = tokio::io::AsyncReadExt::take(&mut client.socket, size);
    assert_eq!(
        tokio::io::copy(&mut rows, &mut tokio::io::sink())
            .await
            .unwrap(),
        size
    );
    assert_eq!(client.read_until('Z').await, "C(SELECT 4000000) Z(I)");
}

#[tokio::test]
async fn copy_from_client_is_one_transaction() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    assert_eq!(
        client.push_query("COPY t FROM STDIN").read_until('G').await,
        "G"
    );
    client
        .push_message(b'd', &[b"a\nb"])
        .push_message(b'd', &[b"\nc\n"])
        .push_message(b'c', &[]);
    assert_eq!(client.read_until('Z').await, "C(COPY 3) Z(I)");
    let steps = cluster.writer.take_steps();
    assert_eq!(
        steps,
        "Begin Describe Describe | Execute Execute Execute Describe | Commit"
    );

    client.push_query("COPY t FROM STDIN").read_until('G').await;
    client
        .push_message(b'd', &[b"a\n"])
        .push_message(b'f', &[b"cancelled\0"]);
    assert_eq!(client.read_until('Z').await, "E(57014) Z(I)");
    assert_eq!(
        cluster.writer.take_steps(),
        "Begin Describe Describe | Execute Execute | Rollback"
    );

    client.push_query("COPY t FROM STDIN").read_until('G').await;
    client
        .push_message(b'd', &[b"a\tb\n"])
        .push_message(b'd', &[b"c\n"])
        .push_message(b'c', &[]);
    assert_eq!(client.read_until('Z').await, "E(22P04) Z(I)");
    assert_eq!(client.run_query("UPDATE a").await, "C(UPDATE 1) Z(I)");
}

#[tokio::test]
async fn copy_to_client_encodes_rows() {
    let transcript = "H d(value\n) d(value\n) c C(COPY 2) Z(I)";
    check_script(&[("COPY (SELECT 2) TO STDOUT", transcript, "Execute")]).await;
}

#[tokio::test]
async fn failed_commit_replaces_the_last_command_tag_of_a_query() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    cluster.writer.lock_state().do_commits_fail = true;
    let transcript = client.run_query("UPDATE a; DELETE FROM b").await;
    assert_eq!(transcript, "C(UPDATE 1) E(23503) Z(I)");
    client.push_query("COPY t FROM STDIN").read_until('G').await;
    client.push_message(b'd', &[b"a\n"]).push_message(b'c', &[]);
    assert_eq!(client.read_until('Z').await, "E(23503) Z(I)");
    let transcript = client
        .push_statement("UPDATE a")
        .push_statement("UPDATE b")
        .run_sync()
        .await;
    assert_eq!(transcript, "1 2 C(UPDATE 1) 1 2 E(23503) Z(I)");
}

#[tokio::test]
async fn copy_that_fills_no_batch_keeps_its_transaction_from_being_idle() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .run_query("SET idle_in_transaction_session_timeout = 160")
        .await;
    client.push_query("COPY t FROM STDIN").read_until('G').await;
    cluster.writer.take_steps();
    for _ in 0..1000 {
        client.push_message(b'd', &[b"a\n"]).send_messages().await;
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        if !cluster.writer.take_steps().is_empty() {
            return;
        }
    }
    panic!("the writer got no request while the client was sending rows");
}
