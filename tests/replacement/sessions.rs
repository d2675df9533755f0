//! Each kind of session state, and each point of the protocol, across replacements.

use std::pin::pin;

use bytes::{Bytes, BytesMut};
use futures::{SinkExt, StreamExt, TryStreamExt};
use postgres_protocol::message::frontend;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::NoTls;

use crate::support::{
    TestCertificate, TestCluster, get_sqlstate, is_process_alive, query_integer, wait_until,
};
use crate::{
    CLUSTER_ARGUMENTS, ENDLESS_QUERY, create_shop, list_sessions, replace_gateway, restart_gateway,
    start_shop, wait_for_exit, wait_for_session_count,
};

#[tokio::test]
async fn session_state_survives_replacements_and_a_handoff() {
    let (cluster, database) = start_shop().await;
    let (mut client, other) = (
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    );
    let temp_owner = cluster.connect(&database).await;
    temp_owner
        .batch_execute("CREATE TEMP TABLE notes AS SELECT 7 AS n")
        .await
        .unwrap();
    let script = "DECLARE held CURSOR WITH HOLD FOR SELECT 6";
    client.batch_execute(script).await.unwrap();
    let script = "SET application_name = 'till'; SELECT pg_advisory_lock(1);
        SET lock_timeout = '9s'; PREPARE double AS SELECT $1::int * 2; PRAGMA recursive_triggers = ON";
    client.batch_execute(script).await.unwrap();
    let statement = client
        .prepare("SELECT id FROM items WHERE id >= $1 ORDER BY id")
        .await
        .unwrap();
    let transaction = client.transaction().await.unwrap();
    let script = "SELECT * FROM items WHERE id = 1 FOR UPDATE; UPDATE items SET n = 5 WHERE id = 1;
        SELECT pg_advisory_xact_lock(2);
        DECLARE ids CURSOR FOR SELECT id FROM items ORDER BY id;
        SET LOCAL lock_timeout = '8s'; SAVEPOINT inner_work; SET LOCAL lock_timeout = '7s'";
    transaction.batch_execute(script).await.unwrap();
    query_integer(transaction.client(), "FETCH ids")
        .await
        .unwrap();
    let started_portal = transaction.bind(&statement, &[&1_i64]).await.unwrap();
    transaction.query_portal(&started_portal, 1).await.unwrap();
    let bound_portal = transaction.bind(&statement, &[&3_i64]).await.unwrap();
    let failure = other
        .batch_execute("BEGIN; SAVEPOINT start; SELECT missing")
        .await;
    assert_eq!(get_sqlstate(&failure), Some("42703"));
    wait_for_session_count(&cluster, 3).await;
    let expected_sessions = list_sessions(&cluster).await;

    let first = replace_gateway(&cluster).await;
    cluster.move_writer("shop").await;
    replace_gateway(&cluster).await;
    wait_for_exit(first.pid).await;

    assert_eq!(list_sessions(&cluster).await, expected_sessions);
    assert_eq!(
        get_sqlstate(&other.batch_execute("SELECT 1").await),
        Some("25P02")
    );
    other.batch_execute("ROLLBACK TO start").await.unwrap();
    let lock = other
        .batch_execute("SELECT * FROM items WHERE id = 1 FOR UPDATE NOWAIT")
        .await;
    assert_eq!(get_sqlstate(&lock), Some("55P03"));
    other.batch_execute("ROLLBACK").await.unwrap();
    for (key, is_free) in [(1_i64, false), (2, false), (3, true)] {
        let row = temp_owner
            .query_one("SELECT pg_try_advisory_lock($1)", &[&key])
            .await;
        assert_eq!(row.unwrap().get::<_, bool>(0), is_free);
    }
    for (portal, expected) in [(&started_portal, 2), (&bound_portal, 3)] {
        let rows = transaction.query_portal(portal, 1).await.unwrap();
        assert_eq!(rows[0].get::<_, i64>(0), expected);
    }
    let messages = transaction.simple_query("FETCH held").await.unwrap();
    assert!(
        matches!(&messages[1], tokio_postgres::SimpleQueryMessage::Row(row) if row.get(0) == Some("6"))
    );
    for (sql, expected) in [
        ("FETCH ids", 2),
        ("EXECUTE double(4)", 8),
        ("PRAGMA recursive_triggers", 1),
    ] {
        let value = query_integer(transaction.client(), sql).await.unwrap();
        assert_eq!(value, expected, "{sql}");
    }
    for (sql, expected) in [
        ("", "7s"),
        ("ROLLBACK TO inner_work", "8s"),
        ("COMMIT", "9s"),
    ] {
        transaction.batch_execute(sql).await.unwrap();
        let row = transaction
            .query_one("SHOW lock_timeout", &[])
            .await
            .unwrap();
        assert_eq!(row.get::<_, &str>(0), expected);
    }
    let note = query_integer(&temp_owner, "SELECT n FROM notes").await;
    assert_eq!(note.unwrap(), 7);
    assert_eq!(
        query_integer(&other, "SELECT n FROM items WHERE id = 1")
            .await
            .unwrap(),
        5
    );
}

#[tokio::test]
async fn idle_session_keeps_its_lease_and_its_pin() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("PREPARE one AS SELECT 1")
        .await
        .unwrap();
    let first = replace_gateway(&cluster).await;
    replace_gateway(&cluster).await;
    wait_for_exit(first.pid).await;

    cluster
        .post("/v1/databases/shop/stop", json!({}))
        .await
        .expect_status(409);
    let handoff = cluster
        .request_handoff("shop", json!({"session_state": "pin"}))
        .await;
    cluster.wait_for_handoff_state(&handoff, "postponed").await;
    drop(client);
    cluster.wait_for_handoff_state(&handoff, "completed").await;
    cluster.stop_writer("shop").await;
}

#[tokio::test]
async fn statements_in_progress_end_on_the_old_process_and_then_follow() {
    const ROW_COUNT: usize = 2000;
    let (cluster, database) = start_shop().await;
    let old = replace_gateway(&cluster).await;
    let connect = || cluster.connect(&database);
    let (copier, reader, runner) = tokio::join!(connect(), connect(), connect());
    copier.batch_execute("BEGIN").await.unwrap();
    let mut sink = pin!(copier.copy_in("COPY items (id) FROM STDIN").await.unwrap());
    sink.send(Bytes::from_static(b"10\n1")).await.unwrap();
    let sql = format!("SELECT zeroblob(20000) FROM generate_series(1, {ROW_COUNT})");
    let mut rows = pin!(reader.query_raw(&sql, [0; 0]).await.unwrap());
    rows.next().await.unwrap().unwrap();
    let mut endless = pin!(runner.batch_execute(ENDLESS_QUERY));
    assert!(futures::poll!(&mut endless).is_pending());

    let middle = replace_gateway(&cluster).await;
    assert_eq!(replace_gateway(&cluster).await.remaining_session_count, 3);
    let _newest_client = connect().await;
    assert_eq!(list_sessions(&cluster).await.len(), 4);

    runner.cancel_token().cancel_query(NoTls).await.unwrap();
    assert_eq!(get_sqlstate(&endless.await), Some("57014"));
    assert_eq!(
        rows.try_collect::<Vec<_>>().await.unwrap().len(),
        ROW_COUNT - 1
    );
    sink.send(Bytes::from_static(b"1\n")).await.unwrap();
    assert_eq!(sink.finish().await.unwrap(), 2);
    wait_for_exit(old.pid).await;
    wait_for_exit(middle.pid).await;
    copier.batch_execute("COMMIT").await.unwrap();
    assert_eq!(
        query_integer(&reader, "SELECT max(id) FROM items")
            .await
            .unwrap(),
        11
    );

    let send_cancel_requests = wait_until("the query is cancelled", async || {
        runner.cancel_token().cancel_query(NoTls).await.unwrap();
        false
    });
    tokio::select! {
        result = runner.batch_execute(ENDLESS_QUERY) => assert_eq!(get_sqlstate(&result), Some("57014")),
        () = send_cancel_requests => {}
    }
}

#[tokio::test]
async fn login_and_message_that_are_partly_sent_are_completed() {
    let (cluster, database) = start_shop().await;
    let mut socket = TcpStream::connect(&cluster.manifest.gateways[0])
        .await
        .unwrap();
    let (driver_end, test_end) = tokio::io::duplex(1 << 16);
    let (mut from_driver, mut to_driver) = tokio::io::split(test_end);
    let (mut from_gateway, mut to_gateway) = socket.split();
    let forward_with_replacements = async {
        // The first part ends within the startup packet, and the second within the query.
        for size in [10, 5000] {
            let mut part = (&mut from_driver).take(size);
            tokio::io::copy(&mut part, &mut to_gateway).await.unwrap();
            replace_gateway(&cluster).await;
        }
        let old = replace_gateway(&cluster).await;
        replace_gateway(&cluster).await;
        wait_for_exit(old.pid).await;
        tokio::io::copy(&mut from_driver, &mut to_gateway).await
    };
    let run_query = async {
        let config = cluster.get_connection_config(&database, 0);
        let (client, connection) = config.connect_raw(driver_end, NoTls).await.unwrap();
        tokio::spawn(connection);
        query_integer(&client, &format!("SELECT length('{}')", "x".repeat(10_000))).await
    };
    tokio::select! {
        length = run_query => assert_eq!(length.unwrap(), 10_000),
        result = forward_with_replacements => panic!("the driver closed: {result:?}"),
        result = tokio::io::copy(&mut from_gateway, &mut to_driver) => panic!("the gateway closed: {result:?}"),
    }
}

#[tokio::test]
async fn tls_session_is_relayed_by_its_first_process_until_it_closes() {
    let cluster = TestCluster::start(CLUSTER_ARGUMENTS).await;
    let certificate = TestCertificate::create(&cluster, "gateway");
    let flags = certificate
        .get_flags()
        .map(|(name, value)| format!("{name}={value}"));
    restart_gateway(&cluster, |argv| argv.extend(flags)).await;
    let database = create_shop(&cluster).await;
    let relay = replace_gateway(&cluster).await;
    let client = cluster.connect_over_tls(&database, &certificate).await;
    client
        .batch_execute("BEGIN; INSERT INTO items (id) VALUES (4)")
        .await
        .unwrap();

    let renewed_certificate = TestCertificate::create(&cluster, "gateway");
    let middle = replace_gateway(&cluster).await;
    replace_gateway(&cluster).await;
    wait_for_exit(middle.pid).await;
    let value = "x".repeat(3_000_000);
    let row = client.query_one("SELECT $1::text", &[&value]).await;
    assert!(row.unwrap().get::<_, &str>(0) == value);
    client.batch_execute("COMMIT").await.unwrap();
    let new_client = cluster
        .connect_over_tls(&database, &renewed_certificate)
        .await;
    assert_eq!(
        query_integer(&new_client, "SELECT count(*) FROM items")
            .await
            .unwrap(),
        4
    );

    assert!(is_process_alive(relay.pid));
    drop(client);
    wait_for_exit(relay.pid).await;
    wait_for_session_count(&cluster, 1).await;
}

/// An error at this `Sync` would make postgres.js give each later query the previous one's rows.
#[tokio::test]
async fn cursor_outside_a_block_is_remembered() {
    let (cluster, database) = start_shop().await;
    let mut socket = TcpStream::connect(&cluster.manifest.gateways[0])
        .await
        .unwrap();
    let config = cluster.get_connection_config(&database, 0);
    drop(config.connect_raw(&mut socket, NoTls).await.unwrap());
    let mut exchange_messages = async |messages: BytesMut, last_tag: char| {
        socket.write_all(&messages).await.unwrap();
        let mut tags = String::new();
        while !tags.ends_with(last_tag) {
            tags.push(socket.read_u8().await.unwrap().into());
            let mut body = vec![0; socket.read_u32().await.unwrap() as usize - 4];
            socket.read_exact(&mut body).await.unwrap();
        }
        tags
    };
    let mut messages = BytesMut::new();
    frontend::parse("", "SELECT id FROM items", [], &mut messages).unwrap();
    // Binds the unnamed portal, without parameters.
    messages.extend_from_slice(b"B\0\0\0\x0c\0\0\0\0\0\0\0\0");
    frontend::execute("", 1, &mut messages).unwrap();
    frontend::flush(&mut messages);
    assert_eq!(exchange_messages(messages.split(), 's').await, "12Ds");

    let first = replace_gateway(&cluster).await;
    replace_gateway(&cluster).await;
    wait_for_exit(first.pid).await;
    cluster
        .kill_node(&cluster.get_writer_node("shop").await)
        .await;
    frontend::sync(&mut messages);
    assert_eq!(exchange_messages(messages, 'Z').await, "NZ");
}

#[tokio::test]
async fn listener_receives_each_notification_once() {
    let (cluster, database) = start_shop().await;
    let (mut listener, sender) = tokio::join!(
        cluster.connect_listener(&database),
        cluster.connect(&database)
    );
    for payload in ["a", "b"] {
        listener.client.batch_execute("BEGIN").await.unwrap();
        sender
            .batch_execute(&format!("NOTIFY events, '{payload}'; NOTIFY events, 'end'"))
            .await
            .unwrap();
        replace_gateway(&cluster).await;
        listener.client.batch_execute("COMMIT").await.unwrap();
        assert_eq!(listener.receive_until_end().await.unwrap(), [payload]);
    }
}
