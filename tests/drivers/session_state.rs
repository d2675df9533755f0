//! The state of a SQLite connection belongs to a session, although sessions share connections.

use serde_json::json;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::start_shop;
use crate::support::{TestCluster, get_sqlstate, query_integer, wait_until};

const SCHEMA: &str = "
    INSERT INTO items VALUES (1, 1), (2, 2);
    CREATE TABLE orders (item_id integer REFERENCES items ON DELETE CASCADE);
    INSERT INTO orders VALUES (1)";

/// A script that sets state; a query; and its answer in that session and in any other.
#[rustfmt::skip]
const STATES: &[(&str, &str, &str, &str)] = &[
    ("INSERT INTO orders (rowid) VALUES (70); DELETE FROM orders WHERE rowid = 70", "SELECT last_insert_rowid()", "70", "0"),
    ("BEGIN; INSERT INTO orders (rowid) VALUES (71); ROLLBACK", "SELECT last_insert_rowid()", "71", "0"),
    ("UPDATE items SET n = n", "SELECT changes()", "2", "0"),
    ("UPDATE items SET n = n; UPDATE items SET n = n", "SELECT total_changes()", "4", "0"),
    ("CREATE TEMP TABLE items AS SELECT 7 AS n", "SELECT sum(n) FROM items", "7", "3"),
    ("CREATE TABLE temp.items AS SELECT 8 AS n", "SELECT sum(n) FROM items", "8", "3"),
    ("CREATE TEMP VIEW items AS SELECT 9 AS n", "SELECT sum(n) FROM items", "9", "3"),
    ("CREATE TEMP TRIGGER refuse BEFORE UPDATE ON main.items BEGIN SELECT RAISE(ABORT, 'no'); END", "UPDATE items SET n = n RETURNING 1", "P0001", "1"),
    ("PRAGMA foreign_keys = OFF", "BEGIN; INSERT INTO orders VALUES (99) RETURNING 1; ROLLBACK", "1", "23503"),
    ("PRAGMA query_only = ON", "UPDATE items SET n = n RETURNING 1", "25006", "1"),
    ("PRAGMA reverse_unordered_selects = ON", "SELECT id FROM items NOT INDEXED", "2", "1"),
    ("PRAGMA recursive_triggers = ON", "PRAGMA recursive_triggers", "1", "0"),
    ("PRAGMA legacy_alter_table = ON", "PRAGMA legacy_alter_table", "1", "0"),
    ("BEGIN; PRAGMA defer_foreign_keys = ON; SELECT * FROM items; COMMIT", "PRAGMA defer_foreign_keys", "0", "0"),
    ("PREPARE seven AS SELECT 7", "EXECUTE seven", "7", "26000"),
    ("SET lock_timeout = '2s'", "SHOW lock_timeout", "2s", "0"),
];

/// Returns a script's first value, or its SQLSTATE.
async fn get_answer(client: &Client, script: &str) -> String {
    let result = client.simple_query(script).await;
    if let Some(state) = get_sqlstate(&result) {
        client.batch_execute("ROLLBACK").await.unwrap();
        return state.to_owned();
    }
    let find_value = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
        _ => None,
    };
    result
        .unwrap()
        .iter()
        .find_map(find_value)
        .unwrap_or_default()
}

async fn move_under_pin(cluster: &TestCluster) -> String {
    cluster
        .request_handoff("shop", json!({ "session_state": "pin" }))
        .await
}

#[tokio::test]
async fn state_moves_with_its_session_reaches_no_other_and_is_discarded() {
    let (cluster, database) = start_shop().await;
    cluster
        .connect(&database)
        .await
        .batch_execute(SCHEMA)
        .await
        .unwrap();
    for (script, query, own_answer, default_answer) in STATES {
        let check_other_session = async || {
            let other = cluster.connect(&database).await;
            assert_eq!(
                get_answer(&other, query).await,
                *default_answer,
                "leaked: {script}"
            );
        };
        let owner = cluster.connect(&database).await;
        owner.batch_execute(script).await.unwrap();
        for _ in 0..2 {
            check_other_session().await;
            assert_eq!(
                get_answer(&owner, query).await,
                *own_answer,
                "lost: {script}"
            );
            check_other_session().await;
            cluster.move_writer("shop").await;
        }
        assert_eq!(
            get_answer(&owner, query).await,
            *own_answer,
            "lost: {script}"
        );

        owner.batch_execute("DISCARD ALL").await.unwrap();
        assert_eq!(
            get_answer(&owner, query).await,
            *default_answer,
            "kept: {script}"
        );
        cluster
            .wait_for_handoff_state(&move_under_pin(&cluster).await, "completed")
            .await;

        // A session that closes with its state leaves none behind.
        owner.batch_execute(script).await.unwrap();
        drop(owner);
        let is_closed = async || cluster.get_database("shop").await["session_count"] == 0;
        wait_until("the session has closed", is_closed).await;
        check_other_session().await;
    }
}

#[tokio::test]
async fn dropping_its_state_ends_a_sessions_pin() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    for (script, undo) in [
        (
            "CREATE TABLE temp.scratch (n integer)",
            "DROP TABLE scratch",
        ),
        (
            "CREATE TEMP TRIGGER noop AFTER DELETE ON items BEGIN SELECT 1; END",
            "DISCARD TEMP",
        ),
        ("PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON"),
        ("PREPARE seven AS SELECT 7", "DEALLOCATE seven"),
        ("BEGIN; CREATE TEMP TABLE scratch (n integer)", "ROLLBACK"),
    ] {
        client.batch_execute(script).await.unwrap();
        let path = move_under_pin(&cluster).await;
        cluster.wait_for_handoff_state(&path, "postponed").await;
        client.batch_execute(undo).await.unwrap();
        cluster.wait_for_handoff_state(&path, "completed").await;
    }
}

#[tokio::test]
async fn operator_ends_the_session_that_blocks_a_handoff() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("BEGIN; INSERT INTO items (n) VALUES (1); CREATE TEMP TABLE pin (n integer)")
        .await
        .unwrap();
    let path = move_under_pin(&cluster).await;
    let handoff = cluster.wait_for_handoff_state(&path, "postponed").await;
    let id = handoff["blocked_by"][0]["session_id"].as_str().unwrap();
    assert!(
        cluster
            .run_cli(&["db", "end-session", "shop", id])
            .await
            .status
            .success()
    );
    cluster.wait_for_handoff_state(&path, "completed").await;
    assert!(client.batch_execute("COMMIT").await.is_err());
    let other = cluster.connect(&database).await;
    assert_eq!(get_answer(&other, "SELECT count(*) FROM items").await, "0");
}

#[tokio::test]
async fn foreign_keys_pragma_applies_when_it_runs_or_fails() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    client.batch_execute(SCHEMA).await.unwrap();
    let _statement = client.prepare("PRAGMA foreign_keys = OFF").await.unwrap();
    assert_eq!(get_answer(&client, "PRAGMA foreign_keys").await, "1");
    let late = "UPDATE items SET n = n; PRAGMA foreign_keys = OFF; DELETE FROM items";
    assert_eq!(get_answer(&client, late).await, "25001");
    let migration = "PRAGMA foreign_keys = OFF; DELETE FROM items; SELECT count(*) FROM orders";
    assert_eq!(get_answer(&client, migration).await, "1");
}

#[tokio::test]
async fn savepoint_recovers_an_optimistic_transaction_from_an_interrupted_write() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let begin =
        "BEGIN; INSERT INTO items (n) VALUES (1); SAVEPOINT s; SET LOCAL statement_timeout = 1000";
    client.batch_execute(begin).await.unwrap();
    let endless_write = format!(
        "INSERT INTO items (n) SELECT n FROM ({}) WHERE n = 2",
        crate::ENDLESS_QUERY
    );
    assert_eq!(
        get_sqlstate(&client.batch_execute(&endless_write).await),
        Some("57014")
    );
    client.batch_execute("ROLLBACK TO s; COMMIT").await.unwrap();
    assert_eq!(
        get_answer(&client, "SELECT group_concat(n) FROM items").await,
        "1"
    );
}

#[tokio::test]
async fn statement_that_ends_sqlites_transaction_leaves_the_block_failed() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let prefix =
        "INSERT INTO items (n) VALUES (1); SAVEPOINT s; SET LOCAL statement_timeout = 1000";
    let endless_write = format!(
        "INSERT INTO items (n) SELECT n FROM ({}) WHERE n = 2",
        crate::ENDLESS_QUERY
    );
    let duplicate = "INSERT OR ROLLBACK INTO items (n) VALUES (1)";
    for begin in ["BEGIN", "BEGIN IMMEDIATE"] {
        client
            .batch_execute(&format!("{begin}; {prefix}"))
            .await
            .unwrap();
        // A transaction outlives an interrupted write, because its log can be replayed.
        let write = client.batch_execute(&endless_write).await;
        assert_eq!(get_sqlstate(&write), Some("57014"));
        client.batch_execute("ROLLBACK TO s").await.unwrap();
        assert_eq!(
            get_sqlstate(&client.batch_execute(duplicate).await),
            Some("23505")
        );
        client.batch_execute("ROLLBACK TO s").await.unwrap();
        let insert = client
            .batch_execute("INSERT INTO items (n) VALUES (2)")
            .await;
        assert_eq!(get_sqlstate(&insert), Some("40001"));
        let commit = client.batch_execute("COMMIT").await;
        assert_eq!(get_sqlstate(&commit), Some("40001"));
        assert_eq!(
            query_integer(&client, "SELECT count(*) FROM items")
                .await
                .unwrap(),
            0
        );
    }
}

#[tokio::test]
async fn stored_state_survives_a_stop_and_a_stale_statement_does_not_block_a_handoff() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    let script = "PRAGMA user_version = 7; PRAGMA application_id = 8; SELECT setval('items_id_seq', 40); INSERT INTO items (n) VALUES (1);
        DELETE FROM items; CREATE TABLE dropped (n integer); PREPARE stale AS SELECT * FROM dropped;
        DROP TABLE dropped; CREATE VIRTUAL TABLE words USING fts5 (body); INSERT INTO words VALUES ('a b')";
    client.batch_execute(script).await.unwrap();
    cluster.move_writer("shop").await;
    assert_eq!(get_answer(&client, "EXECUTE stale").await, "42P01");
    drop(client);
    cluster.stop_writer("shop").await;
    let client = cluster.connect(&database).await;
    for (query, expected) in [
        ("PRAGMA user_version", "7"),
        ("PRAGMA application_id", "8"),
        ("INSERT INTO items (n) VALUES (1) RETURNING id", "42"),
        ("SELECT body FROM words WHERE words MATCH 'b'", "a b"),
    ] {
        assert_eq!(get_answer(&client, query).await, expected);
    }
}

#[tokio::test]
async fn discard_temp_drops_a_table_of_its_own_query() {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    for script in [
        "CREATE TEMP TABLE items AS SELECT 1 AS n; DISCARD TEMP",
        "BEGIN; CREATE TEMP TABLE items AS SELECT 1 AS n; COMMIT; DISCARD TEMP",
    ] {
        client.batch_execute(script).await.unwrap();
        let row_count = get_answer(&client, "SELECT count(*) FROM items").await;
        assert_eq!(row_count, "0", "{script}");
    }
}
