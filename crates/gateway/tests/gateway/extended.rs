//! The extended query protocol, in the message sequences that stock drivers send.

use tenure_protocol::statement::Step;
use tenure_sql_core::oid;

use crate::cluster::{Cluster, wait_until};

#[tokio::test]
async fn unnamed_query_is_one_autocommit_step() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .push_parse("", "SELECT $1")
        .push_bind("", "", &["x"])
        .push_describe("P")
        .push_execute("", 0);
    assert_eq!(client.run_sync().await, "1 2 T D(x) C(SELECT 1) Z(I)");
    client
        .push_parse("", "UPDATE a")
        .push_bind("", "", &[])
        .push_describe("P")
        .push_execute("", 0);
    assert_eq!(
        client.push_message(b'H', &[]).run_sync().await,
        "1 2 n C(UPDATE 1) Z(I)"
    );
    assert_eq!(cluster.writer.take_steps(), "Execute | Execute");
    assert!(
        cluster
            .writer
            .lock_state()
            .leases
            .values()
            .all(|is_pinned| !is_pinned)
    );
}

#[tokio::test]
async fn statement_description_comes_from_the_execution_that_follows() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.push_parse("", "SELECT $1").push_bind("", "", &["x"]);
    client.push_describe("S").push_execute("", 0);
    assert_eq!(client.run_sync().await, "1 2 t T D(x) C(SELECT 1) Z(I)");
    assert_eq!(client.push_describe("S").run_sync().await, "t T Z(I)");
    assert_eq!(cluster.writer.take_steps(), "Execute");
}

#[tokio::test]
async fn binary_results_have_the_types_of_an_earlier_description() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    let bind_with_binary_results = b"\0\0\0\0\0\0\0\x01\0\x01";
    client.push_parse("", "SELECT 1").push_describe("S");
    client
        .push_message(b'B', &[bind_with_binary_results])
        .push_execute("", 0);
    assert!(client.run_sync().await.ends_with("C(SELECT 1) Z(I)"));
    let Step::Execute(execution) = cluster.writer.lock_state().requests[1].steps[0].clone() else {
        panic!("the second request is not an execution");
    };
    assert_eq!(execution.result_types, Some(vec![oid::TEXT]));
}

#[tokio::test]
async fn named_statement_is_described_once_and_pins() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .push_parse("s", "SELECT $1")
        .push_describe("Ss")
        .push_message(b'H', &[]);
    assert_eq!(client.read_until('T').await, "1 t T");
    client
        .push_bind("", "s", &["x"])
        .push_describe("P")
        .push_execute("", 0);
    assert_eq!(client.run_sync().await, "2 T D(x) C(SELECT 1) Z(I)");
    let Step::Execute(execution) = cluster.writer.lock_state().requests[1].steps[0].clone() else {
        panic!("the second request is not an execution");
    };
    assert_eq!(execution.parameter_types, [oid::TEXT]);
    assert_eq!(execution.result_types, Some(vec![oid::TEXT]));
    assert_eq!(cluster.writer.take_steps(), "Describe | Execute");

    let is_pinned = || {
        cluster
            .writer
            .lock_state()
            .leases
            .values()
            .any(|is_pinned| *is_pinned)
    };
    assert!(is_pinned());
    assert_eq!(
        client.push_bind("", "s", &[]).run_sync().await,
        "E(08P01) Z(I)"
    );
    assert_eq!(client.push_close("Ss").run_sync().await, "3 Z(I)");
    wait_until(|| !is_pinned()).await;
}

#[tokio::test]
async fn changed_result_type_is_an_error_of_the_bind() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.push_parse("s", "SELECT stale").run_sync().await;
    client
        .push_parse("", "UPDATE t")
        .push_bind("", "", &[])
        .push_execute("", 0);
    client
        .push_bind("", "s", &[])
        .push_describe("P")
        .push_execute("", 0);
    assert_eq!(client.run_sync().await, "1 2 C(UPDATE 1) E(0A000) Z(I)");
}

#[tokio::test]
async fn parse_alone_reports_errors() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    assert_eq!(
        client.push_parse("s", "SELECT missing").run_sync().await,
        "E(42P01) Z(I)"
    );
    assert_eq!(
        client.push_parse("s", "SELECT 1").run_sync().await,
        "1 Z(I)"
    );
    assert_eq!(
        client.push_parse("s", "SELECT 1").run_sync().await,
        "E(42P05) Z(I)"
    );
    assert_eq!(
        client.push_parse("", "SELECT missing").run_sync().await,
        "1 E(42P01) Z(I)"
    );
    assert_eq!(
        client.push_parse("", "SELECT 1; SELECT 2").run_sync().await,
        "E(42601) Z(I)"
    );
    assert_eq!(client.push_statement("").run_sync().await, "1 2 I Z(I)");
}

#[tokio::test]
async fn pipeline_up_to_sync_is_one_transaction_in_one_request() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .push_statement("UPDATE a")
        .push_statement("UPDATE b")
        .push_message(b'S', &[])
        .push_statement("UPDATE c");
    assert_eq!(
        client.run_sync().await,
        "1 2 C(UPDATE 1) 1 2 C(UPDATE 1) Z(I)"
    );
    assert_eq!(client.read_until('Z').await, "1 2 C(UPDATE 1) Z(I)");
    assert_eq!(
        cluster.writer.take_steps(),
        "Begin Execute Execute Commit | Execute"
    );
}

#[tokio::test]
async fn flush_answers_without_committing() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.push_statement("UPDATE a").push_message(b'H', &[]);
    assert_eq!(client.read_until('C').await, "1 2 C(UPDATE 1)");
    assert_eq!(cluster.writer.take_steps(), "Begin Execute");
    assert_eq!(client.run_sync().await, "Z(I)");
    assert_eq!(cluster.writer.take_steps(), "Commit");
}

#[tokio::test]
async fn flush_before_a_buffered_execute_starts_no_transaction() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.push_parse("", "SELECT 1");
    for (tag, size) in [(b'B', 8), (b'H', 0), (b'E', 5), (b'H', 0)] {
        client.push_message(tag, &[&vec![0; size]]);
    }
    client.run_sync().await;
    assert_eq!(cluster.writer.take_steps(), "Describe | Execute");
}

#[tokio::test]
async fn error_skips_and_undoes_the_messages_up_to_sync() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .push_parse("kept", "SELECT 1")
        .push_statement("UPDATE fail");
    client
        .push_close("Skept")
        .push_parse("skipped", "SELECT 1")
        .push_statement("BEGIN")
        .push_statement("SET app.x = 1");
    assert_eq!(
        client.push_query("UPDATE a").run_sync().await,
        "1 1 2 E(23505) Z(I)"
    );
    assert_eq!(client.push_describe("Skept").run_sync().await, "t T Z(I)");
    assert_eq!(
        client.push_describe("Sskipped").run_sync().await,
        "E(26000) Z(I)"
    );
    assert_eq!(client.run_query("SHOW app.x").await, "E(42704) Z(I)");
}

#[tokio::test]
async fn failed_block_takes_only_the_statements_that_end_it() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .push_parse("s", "SELECT 1")
        .push_statement("BEGIN")
        .push_statement("UPDATE fail");
    assert!(client.run_sync().await.ends_with("E(23505) Z(E)"));
    assert_eq!(
        client.push_parse("", "BEGIN").run_sync().await,
        "E(25P02) Z(E)"
    );
    assert_eq!(
        client.push_bind("", "s", &[]).run_sync().await,
        "E(25P02) Z(E)"
    );
    assert_eq!(
        client.push_statement("COMMIT").run_sync().await,
        "1 2 C(ROLLBACK) Z(I)"
    );
}

#[tokio::test]
async fn portal_is_fetched_in_parts() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .push_statement("BEGIN")
        .push_parse("", "SELECT 3")
        .push_bind("p", "", &[])
        .push_execute("p", 2);
    assert_eq!(
        client.run_sync().await,
        "1 2 C(BEGIN) 1 2 D(value) D(value) s Z(T)"
    );
    assert_eq!(
        client.push_execute("p", 2).run_sync().await,
        "D(value) C(SELECT 1) Z(T)"
    );
    assert_eq!(
        client
            .push_execute("p", 2)
            .push_close("Pp")
            .run_sync()
            .await,
        "C(SELECT 0) 3 Z(T)"
    );
    assert_eq!(cluster.writer.take_steps(), "Begin Execute | Fetch");

    client
        .push_bind("p", "", &[])
        .push_execute("p", 1)
        .push_close("Pp")
        .push_statement("COMMIT");
    assert_eq!(client.run_sync().await, "2 D(value) s 3 1 2 C(COMMIT) Z(I)");
    assert_eq!(cluster.writer.take_steps(), "Execute CloseCursor Commit");
    assert_eq!(
        client.push_execute("p", 1).run_sync().await,
        "E(34000) Z(I)"
    );
    client.push_statement("UPDATE a").push_execute("", 0);
    assert_eq!(client.run_sync().await, "1 2 C(UPDATE 1) E(55000) Z(I)");
}

#[tokio::test]
async fn row_limit_outside_a_block_still_autocommits() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .push_parse("", "SELECT 3")
        .push_bind("", "", &[])
        .push_execute("", 1);
    assert_eq!(client.run_sync().await, "1 2 D(value) s Z(I)");
    assert_eq!(cluster.writer.take_steps(), "Execute");
}

#[tokio::test]
async fn session_statements_have_descriptions() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .push_parse("", "SHOW timezone")
        .push_bind("", "", &[])
        .push_describe("P")
        .push_execute("", 0);
    assert_eq!(client.run_sync().await, "1 2 T D(UTC) C(SHOW) Z(I)");
    client
        .push_parse("p", "SELECT $1")
        .push_parse("", "EXECUTE p('x')")
        .push_describe("S");
    client.push_bind("", "", &[]).push_execute("", 0);
    assert_eq!(client.run_sync().await, "1 1 t T 2 D(x) C(SELECT 1) Z(I)");
}

#[tokio::test]
async fn long_pipeline_is_split_within_one_transaction() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    for _ in 0..1000 {
        client.push_statement("UPDATE a");
    }
    assert_eq!(client.run_sync().await.matches("C(UPDATE 1)").count(), 1000);
    let steps = cluster.writer.take_steps();
    assert!(steps.starts_with("Begin") && steps.ends_with("Commit") && steps.contains('|'));
    assert_eq!(
        (
            steps.matches("Begin").count(),
            steps.matches("Commit").count()
        ),
        (1, 1)
    );
}

#[tokio::test]
async fn limits_give_a_clear_refusal() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    for index in 0..=10_000 {
        client.push_parse(&format!("s{index}"), "COMMIT");
    }
    assert!(client.run_sync().await.ends_with("1 E(54000) Z(I)"));
    for index in 0..=256 {
        client.push_bind(&format!("p{index}"), "s0", &[]);
    }
    assert!(client.run_sync().await.ends_with("2 E(54000) Z(I)"));
    client.output.extend_from_slice(b"Q\x7f\0\0\0");
    assert_eq!(client.read_until('Z').await, "E(FATAL 54000) EOF");
}

#[tokio::test]
async fn malformed_message_closes_only_its_connection() {
    let cluster = Cluster::start().await;
    let mut neighbour = cluster.connect_raw().await;
    let messages: [&[u8]; 5] = [
        b"Q\0\0\0\x03",
        b"Q\0\0\0\x05x",
        b"?\0\0\0\x04",
        b"S\0\0\0\x05x",
        b"B\0\0\0\x0e\0\0\0\0\0\x01\x7f\0\0\0",
    ];
    for message in messages {
        let mut client = cluster.connect_raw().await;
        client.output.extend_from_slice(message);
        assert_eq!(client.read_until('Z').await, "E(FATAL 08P01) EOF");
    }
    assert_eq!(neighbour.run_query("UPDATE a").await, "C(UPDATE 1) Z(I)");
}

#[tokio::test]
async fn tokio_postgres_runs_queries_transactions_and_portals() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_driver().await;
    let large_value = "x".repeat(1 << 20);
    for value in ["x", &large_value] {
        let row = client.query_one("SELECT $1", &[&value]).await.unwrap();
        assert_eq!(row.get::<_, &str>("value"), value);
    }
    let mut transaction = client.transaction().await.unwrap();
    let savepoint = transaction.savepoint("s").await.unwrap();
    let error = savepoint.execute("UPDATE fail", &[]).await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "23505");
    savepoint.rollback().await.unwrap();
    let portal = transaction.bind("SELECT 5", &[]).await.unwrap();
    assert_eq!(transaction.query_portal(&portal, 3).await.unwrap().len(), 3);
    assert_eq!(transaction.query_portal(&portal, 3).await.unwrap().len(), 2);
    transaction.commit().await.unwrap();
}

#[tokio::test]
async fn write_is_rolled_back_by_a_parse_error_before_its_sync() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    for name in ["", "s"] {
        client
            .push_statement("UPDATE a")
            .push_parse(name, "SELECT missing");
        assert!(client.run_sync().await.ends_with("E(42P01) Z(I)"));
        assert_eq!(cluster.writer.take_steps(), "Begin Execute Describe Commit");
    }
}

#[tokio::test]
async fn unnamed_statement_is_checked_even_if_it_is_never_executed() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client
        .push_parse("", "SELECT missing")
        .push_bind("", "", &[]);
    assert_eq!(client.run_sync().await, "1 2 E(42P01) Z(I)");
    client
        .push_parse("", "SELECT missing")
        .push_statement("UPDATE a");
    assert_eq!(client.run_sync().await, "1 E(42P01) Z(I)");
    client.push_parse("s", "UPDATE a").push_bind("p", "s", &[]);
    client.push_parse("", "SELECT missing").push_execute("p", 0);
    assert_eq!(client.run_sync().await, "1 2 1 E(42P01) Z(I)");
}

#[tokio::test]
async fn refused_parse_drops_the_previous_unnamed_statement() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.push_statement("UPDATE a").run_sync().await;
    client.push_parse("", "UPDATE b; UPDATE c");
    assert_eq!(client.run_sync().await, "E(42601) Z(I)");
    client.push_bind("", "", &[]).push_execute("", 0);
    assert_eq!(client.run_sync().await, "E(26000) Z(I)");
}

/// libpq reads while it sends, and ignores an error that the end of the connection follows.
#[tokio::test]
async fn output_ends_only_after_a_slow_client_has_sent_its_oversized_messages() {
    use tokio::io::AsyncReadExt;

    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    let body = vec![b' '; 33 << 20];
    let pipeline = client
        .push_message(b'Q', &[&body])
        .push_message(b'Q', &[&body])
        .output
        .split();
    for (index, part) in pipeline.chunks(pipeline.len() / 3 + 1).enumerate() {
        if index > 0 {
            // The pause exceeds the time for which any other closing connection is read.
            let read =
                tokio::time::timeout(std::time::Duration::from_secs(3), client.socket.read_u8());
            assert!(
                read.await.is_err(),
                "the output has ended before part {index}"
            );
        }
        client.output.extend_from_slice(part);
        client.send_messages().await;
        if index == 0 {
            assert_eq!(client.read_until('E').await, "E(FATAL 54000)");
        }
    }
    assert_eq!(client.read_until('Z').await, "EOF");
}

#[tokio::test]
async fn simple_query_closes_a_declared_unnamed_portal() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.run_query("BEGIN").await;
    client.push_parse("", "SELECT 1").push_bind("", "", &[]);
    client.run_sync().await;
    cluster.writer.take_steps();
    client.run_query("TRUNCATE a").await;
    assert_eq!(cluster.writer.take_steps(), "CloseCursor Execute");
}
