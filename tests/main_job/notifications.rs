//! `LISTEN` and `NOTIFY`.

use std::time::Duration;

use crate::start_default_shop;
use crate::support::{get_sqlstate, query_integer};

const SEND_END: &str = "NOTIFY events, 'end'";

#[tokio::test]
async fn only_committed_notifications_arrive() {
    let (cluster, database) = start_default_shop().await;
    let mut listener = cluster.connect_listener(&database).await;
    for (queries, expected) in [
        (
            "NOTIFY Events|NOTIFY \"Events\", 'a'|NOTIFY events, E'it\\'s'",
            ",it's",
        ),
        (
            "SELECT pg_notify('events', n::text) FROM generate_series(1, 3) n ORDER BY -n LIMIT 2",
            "3,2",
        ),
        ("BEGIN|NOTIFY events, 'a'|ROLLBACK", ""),
        (
            "DO $$ BEGIN NOTIFY events, 'a'; BEGIN PERFORM pg_notify('events', 'b'); RAISE 'undone'; EXCEPTION WHEN OTHERS THEN END; END $$",
            "a",
        ),
        (
            "CREATE TABLE watched (n int)|CREATE FUNCTION send_row() RETURNS trigger LANGUAGE plpgsql \
             AS $$ BEGIN NOTIFY events, 'a'; PERFORM pg_notify('events', NEW.n::text); RETURN NULL; END $$|\
             CREATE TRIGGER a AFTER INSERT ON watched FOR EACH ROW EXECUTE FUNCTION send_row()|INSERT INTO watched VALUES (1), (2)",
            "a,1,2",
        ),
        ("NOTIFY events, 'a'; SELECT 1 / 0", ""),
        (
            "SELECT pg_notify('events', (1 / n)::text) FROM generate_series(1, 0, -1) n",
            "",
        ),
        (
            "BEGIN|NOTIFY events, 'a'|SAVEPOINT s|NOTIFY events, 'b'|ROLLBACK TO s|NOTIFY events, 'c'|COMMIT",
            "a,c",
        ),
        (
            "SELECT pg_notify('events', (n % 2)::text) FROM generate_series(1, 4) n",
            "1,0",
        ),
        (
            "SELECT count(*) FROM (SELECT pg_notify('events', 'a')) x",
            "a",
        ),
        (
            "INSERT INTO items (tag) VALUES ('a'), ('b') RETURNING pg_notify('events', tag)",
            "a,b",
        ),
        (
            "CREATE TABLE more (n int); NOTIFY events, 'a'|BEGIN READ ONLY; NOTIFY events, 'b'; COMMIT",
            "a,b",
        ),
        (
            "BEGIN; UNLISTEN *; LISTEN other; ROLLBACK|NOTIFY other, 'a'|NOTIFY events, 'b'",
            "b",
        ),
        ("NOTIFY other, 'a'|NOTIFY other, 'b'; LISTEN other", "b"),
        ("UNLISTEN other|NOTIFY other, 'a'", ""),
        ("UNLISTEN *|NOTIFY events, 'a'|LISTEN events", ""),
        ("DISCARD ALL|NOTIFY events, 'a'|LISTEN events", ""),
    ] {
        for query in queries.split('|').chain([SEND_END]) {
            let result = listener.client.batch_execute(query).await;
            assert_eq!(
                get_sqlstate(&result),
                query.contains("1 / ").then_some("22012"),
                "{query}: {result:?}"
            );
        }
        assert_eq!(
            listener.receive_until_end().await.unwrap().join(","),
            expected,
            "{queries}"
        );
    }
    let sender = cluster.try_connect(&database, 1).await.unwrap();
    let send = async |channel: &str, payload: &str| {
        sender
            .execute("SELECT pg_notify($1, $2)", &[&channel, &payload])
            .await
    };
    for (channel_length, payload_length) in [(0, 1), (64, 1), (1, 8000)] {
        let result = send(&"c".repeat(channel_length), &"p".repeat(payload_length)).await;
        assert_eq!(get_sqlstate(&result), Some("22023"));
    }
    send("events", "").await.unwrap();
    let process_id = listener
        .notifications
        .recv()
        .await
        .unwrap()
        .unwrap()
        .process_id();
    assert_eq!(
        query_integer(&sender, "SELECT pg_backend_pid()")
            .await
            .unwrap(),
        i64::from(process_id)
    );
}

#[tokio::test]
async fn handoffs_keep_each_notification_once_and_in_commit_order() {
    let (cluster, database) = start_default_shop().await;
    let (listener, blocked_listener) = tokio::join!(
        cluster.connect_listener(&database),
        cluster.connect_listener(&database)
    );
    let schema = "CREATE TABLE counter (n int); INSERT INTO counter VALUES (0)";
    listener.client.batch_execute(schema).await.unwrap();
    blocked_listener
        .client
        .batch_execute("BEGIN")
        .await
        .unwrap();
    cluster.run_during_handoffs("shop", 6, async |is_finished| {
        let send_counts = async |gateway_index| {
            let sender = cluster.try_connect(&database, gateway_index).await.unwrap();
            while !is_finished.get() {
                let query = "BEGIN; UPDATE counter SET n = n + 1 RETURNING pg_notify('events', n::text)";
                sender.batch_execute(query).await.unwrap();
                sender.batch_execute("COMMIT").await.unwrap();
            }
        };
        tokio::join!(send_counts(0), send_counts(1), send_counts(1))
    }).await;
    let count = query_integer(&listener.client, "SELECT n FROM counter")
        .await
        .unwrap();
    assert!(count > 0 && blocked_listener.notifications.is_empty());
    listener.client.batch_execute(SEND_END).await.unwrap();
    blocked_listener
        .client
        .batch_execute("COMMIT")
        .await
        .unwrap();
    let expected = Vec::from_iter((1..=count).map(|n| n.to_string()));
    for mut listener in [listener, blocked_listener] {
        assert_eq!(listener.receive_until_end().await.unwrap(), expected);
    }
}

#[tokio::test]
async fn notification_waits_until_its_commit_is_durable() {
    let (cluster, database) = start_default_shop().await;
    let (mut listener, sender) = tokio::join!(
        cluster.connect_listener(&database),
        cluster.connect(&database)
    );
    let acceptors = cluster.list_node_ids("acceptor");
    acceptors.iter().for_each(|id| cluster.pause_node(id));
    let resume_acceptors = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        assert!(listener.notifications.is_empty());
        acceptors.iter().for_each(|id| cluster.resume_node(id));
    };
    tokio::join!(sender.batch_execute(SEND_END), resume_acceptors)
        .0
        .unwrap();
    listener.receive_until_end().await.unwrap();
}

#[tokio::test]
async fn failover_disconnects_an_idle_listener() {
    let (cluster, database) = start_default_shop().await;
    let mut listener = cluster.connect_listener(&database).await;
    cluster
        .kill_node(&cluster.get_writer_node("shop").await)
        .await;
    assert_eq!(
        get_sqlstate(&listener.receive_until_end().await),
        Some("57P02")
    );
}

#[tokio::test]
async fn full_queue_disconnects_only_the_listener_that_is_behind() {
    let (cluster, database) = start_default_shop().await;
    let (mut listener, mut blocked_listener) = tokio::join!(
        cluster.connect_listener(&database),
        cluster.connect_listener(&database)
    );
    blocked_listener
        .client
        .batch_execute("BEGIN")
        .await
        .unwrap();
    let format_query = |count| {
        format!(
            "SELECT pg_notify('events', lpad(n::text, 7000)) FROM generate_series(1, {count}) n; {SEND_END}"
        )
    };
    assert_eq!(
        get_sqlstate(&listener.client.batch_execute(&format_query(3000)).await),
        Some("54000")
    );
    for _ in 0..6 {
        listener
            .client
            .batch_execute(&format_query(1000))
            .await
            .unwrap();
        assert_eq!(listener.receive_until_end().await.unwrap().len(), 1000);
    }
    blocked_listener
        .client
        .batch_execute("COMMIT")
        .await
        .unwrap();
    assert_eq!(
        get_sqlstate(&blocked_listener.receive_until_end().await),
        Some("57P02")
    );
}

#[tokio::test]
async fn pending_notifications_follow_the_channels_at_the_commit() {
    let (cluster, database) = start_default_shop().await;
    let mut listener = cluster.connect_listener(&database).await;
    let sender = cluster.connect(&database).await;
    for (changes, expected) in [
        ("UNLISTEN *; LISTEN events; LISTEN other", "a,b"),
        ("UNLISTEN other; LISTEN other", "a,b"),
        ("UNLISTEN other", "a"),
    ] {
        listener.client.batch_execute("LISTEN other").await.unwrap();
        listener
            .client
            .batch_execute(&format!("BEGIN; {changes}"))
            .await
            .unwrap();
        sender
            .batch_execute("NOTIFY events, 'a'; NOTIFY other, 'b'")
            .await
            .unwrap();
        listener.client.batch_execute("COMMIT").await.unwrap();
        sender.batch_execute(SEND_END).await.unwrap();
        assert_eq!(
            listener.receive_until_end().await.unwrap().join(","),
            expected,
            "{changes}"
        );
    }
}

#[tokio::test]
async fn busy_listener_gets_notifications_whatever_its_statements_contain() {
    let (cluster, database) = start_default_shop().await;
    let sender = cluster.connect(&database).await;
    for sql in ["SELECT 1 AS is_unlistened", "UNLISTEN other"] {
        let mut listener = cluster.connect_listener(&database).await;
        // The queries are pipelined, so the session is never idle.
        let script = format!("{sql}; SELECT pg_sleep(0.02)");
        let has_notification = {
            let queries = (0..50).map(|_| listener.client.batch_execute(&script));
            let send = sender.batch_execute("NOTIFY events, 'a'");
            let (results, sent) = tokio::join!(futures::future::try_join_all(queries), send);
            results.and(sent).unwrap();
            listener.notifications.try_recv().is_ok()
        };
        assert!(has_notification, "{sql}");
    }
}
