//! Functions, triggers and writes in `WITH` through a handoff, a wake, a branch and a failover.

use std::pin::pin;

use bytes::Bytes;
use futures::SinkExt;
use serde_json::json;

use crate::support::{get_sqlstate, query_integer, wait_until};
use crate::{count_items, start_default_shop};

const SETUP: &str = "
    CREATE FUNCTION mark_tag() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.tag := NEW.tag || '!'; RETURN NEW; END $$;
    CREATE TRIGGER mark BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION mark_tag();
    CREATE FUNCTION add_item(number int) RETURNS bigint LANGUAGE sql AS $$
        WITH added AS (INSERT INTO items (tag) VALUES (number) RETURNING tag) SELECT length(tag) FROM added $$";

#[tokio::test]
async fn routines_survive_a_handoff_a_wake_and_a_branch() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    client.batch_execute(SETUP).await.unwrap();
    client
        .batch_execute(
            "CREATE FUNCTION pg_temp.add_one() RETURNS bigint LANGUAGE sql AS 'SELECT add_item(1)'",
        )
        .await
        .unwrap();
    let path = cluster
        .request_handoff("shop", json!({ "session_state": "migrate" }))
        .await;
    cluster.wait_for_handoff_state(&path, "completed").await;
    assert_eq!(
        query_integer(&client, "SELECT pg_temp.add_one()")
            .await
            .unwrap(),
        2
    );
    client.batch_execute("DISCARD ALL").await.unwrap();
    query_integer(&client, "SELECT pg_temp.add_one()")
        .await
        .unwrap_err();

    drop(client);
    cluster.stop_writer("shop").await;
    let branch = cluster
        .create_database("copy", json!({ "ancestor": { "name": "shop" } }))
        .await;
    for database in [database, branch] {
        let client = cluster.connect(&database).await;
        assert_eq!(
            query_integer(&client, "SELECT add_item(10)").await.unwrap(),
            3
        );
        assert_eq!(count_items(&client).await, 2);
    }
}

/// A gateway repeats other queries on the next writer.
#[tokio::test]
async fn failover_repeats_no_query_that_calls_a_function() {
    const CLIENT_COUNT: i64 = 16;
    let (cluster, database) = start_default_shop().await;
    let observer = cluster.connect(&database).await;
    observer.batch_execute(SETUP).await.unwrap();
    let is_stopped = std::cell::Cell::new(false);
    let add_items = async |first_number| {
        let (client, mut confirmed_numbers) = (cluster.connect(&database).await, Vec::new());
        for number in (first_number..)
            .step_by(CLIENT_COUNT as usize)
            .take_while(|_| !is_stopped.get())
        {
            let result = client
                .batch_execute(&format!("SELECT add_item({number})"))
                .await;
            assert!(!client.is_closed(), "{result:?}");
            confirmed_numbers.extend(result.map(|()| number));
        }
        confirmed_numbers
    };
    let wait_for_items = async |count| {
        wait_until("the clients add items", async || {
            count_items(&observer).await > count
        })
        .await
    };
    let kill_writer = async {
        wait_for_items(100).await;
        cluster
            .kill_node(&cluster.get_writer_node("shop").await)
            .await;
        wait_for_items(count_items(&observer).await + 100).await;
        is_stopped.set(true);
    };
    let (confirmed_numbers, ()) = tokio::join!(
        futures::future::join_all((0..CLIENT_COUNT).map(&add_items)),
        kill_writer
    );
    let rows = observer.query("SELECT tag FROM items", &[]).await.unwrap();
    let tags = std::collections::HashSet::<String>::from_iter(rows.iter().map(|row| row.get(0)));
    assert_eq!(tags.len(), rows.len());
    assert!(
        confirmed_numbers
            .concat()
            .iter()
            .all(|number| tags.contains(&format!("{number}!")))
    );
}

#[tokio::test]
async fn copy_checks_keys_and_fires_triggers_after_its_last_row() {
    const ROW_COUNT: i64 = 40_000;
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, last_id int REFERENCES t);
        CREATE TABLE calls (level text, max_id int);
        CREATE FUNCTION log_max_id() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO calls SELECT TG_LEVEL, max(id) FROM t; RETURN NULL; END';
        CREATE TRIGGER each_row AFTER INSERT ON t FOR EACH ROW WHEN (NEW.id % 1000 = 1) EXECUTE FUNCTION log_max_id();
        CREATE TRIGGER each_statement AFTER INSERT ON t EXECUTE FUNCTION log_max_id()";
    client.batch_execute(schema).await.unwrap();
    let mut sink = pin!(client.copy_in("COPY t FROM STDIN").await.unwrap());
    for id in 1..=ROW_COUNT {
        let row = Bytes::from(format!("{id}\t{ROW_COUNT}\n"));
        sink.feed(row).await.unwrap();
        if id == ROW_COUNT / 2 {
            sink.flush().await.unwrap();
            let path = cluster
                .request_handoff("shop", json!({ "session_state": "migrate" }))
                .await;
            cluster.wait_for_handoff_state(&path, "completed").await;
        }
    }
    assert_eq!(sink.finish().await.unwrap(), ROW_COUNT as u64);
    for (condition, expected_count) in [
        ("level = 'ROW'", ROW_COUNT / 1000),
        ("level = 'STATEMENT'", 1),
        (&format!("max_id < {ROW_COUNT}"), 0),
    ] {
        let sql = format!("SELECT count(*) FROM calls WHERE {condition}");
        assert_eq!(
            query_integer(&client, &sql).await.unwrap(),
            expected_count,
            "{condition}"
        );
    }
}

#[tokio::test]
async fn routine_statement_sees_a_concurrent_commit() {
    let script = "
        CREATE TABLE calls (id serial PRIMARY KEY, argument int);
        CREATE FUNCTION wait_for_insert() RETURNS boolean LANGUAGE plpgsql AS $$
        DECLARE initial_count bigint := (SELECT count(*) FROM calls);
        BEGIN
            WHILE (SELECT count(*) FROM calls) = initial_count LOOP NULL; END LOOP;
            RETURN true;
        END $$;
        SET default_transaction_isolation = 'read committed'; SET statement_timeout = '5s'";
    let (cluster, database) = start_default_shop().await;
    let reader = cluster.connect(&database).await;
    reader.batch_execute(script).await.unwrap();
    let writer = cluster.connect(&database).await;
    let insert_rows = async {
        loop {
            let sql = "INSERT INTO calls (argument) VALUES (0)";
            writer.batch_execute(sql).await.unwrap();
        }
    };
    tokio::select! {
        result = query_integer(&reader, "SELECT wait_for_insert()::int::bigint") => assert_eq!(result.unwrap(), 1),
        () = insert_rows => {}
    }
}

#[tokio::test]
async fn an_interrupt_reveals_no_error_that_a_handler_catches() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("INSERT INTO items VALUES (1); SET statement_timeout = 20")
        .await
        .unwrap();
    let sql = "DO $$ BEGIN LOOP
        BEGIN INSERT INTO items VALUES (1); EXCEPTION WHEN unique_violation THEN NULL; END;
        END LOOP; END $$";
    for _ in 0..30 {
        assert_eq!(
            get_sqlstate(&client.batch_execute(sql).await),
            Some("57014")
        );
    }
}
