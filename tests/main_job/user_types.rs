//! A database's own types and sequences, on writers that did not create them.

use std::collections::BTreeSet;

use serde_json::json;
use tokio_postgres::Client;

use crate::support::{get_sqlstate, query_integer};
use crate::{start_default_shop, start_shop};

const SCHEMA: &str = "CREATE TYPE mood AS ENUM ('sad', 'happy');
    CREATE TYPE entry AS (mood mood, tags text[]);
    CREATE DOMAIN positive AS int CHECK (VALUE > 0);
    CREATE SEQUENCE tickets START 5 INCREMENT BY 10;
    CREATE TABLE diary (ticket int DEFAULT nextval('tickets') UNIQUE, mood mood UNIQUE, entries entry[], rank positive);
    INSERT INTO diary (mood, entries) VALUES ('happy', ARRAY[ROW('sad', '{a}')]::entry[]), ('sad', '{}');
    ALTER TYPE mood ADD VALUE 'ok' BEFORE 'happy'";

async fn read_diary(client: &Client) -> String {
    let sql = "SELECT string_agg(mood || ':' || to_json(entries), ' ' ORDER BY mood) FROM diary";
    client.query_one(sql, &[]).await.unwrap().get(0)
}

#[tokio::test]
async fn types_and_sequences_outlast_a_handoff_a_wake_and_a_branch() {
    const EXPECTED: &str = r#"sad:[] ok:[null] happy:[{"mood":"sad","tags":["a"]}]"#;
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute(&format!("BEGIN; {SCHEMA}"))
        .await
        .unwrap();
    cluster.move_writer("shop").await;
    client
        .batch_execute("COMMIT; BEGIN; INSERT INTO diary (mood, entries) VALUES ('ok', '{NULL}')")
        .await
        .unwrap();
    cluster.move_writer("shop").await;
    client.batch_execute("COMMIT").await.unwrap();
    assert_eq!(read_diary(&client).await, EXPECTED);
    assert_eq!(
        query_integer(&client, "SELECT lastval()").await.unwrap(),
        25
    );
    drop(client);

    cluster.stop_writer("shop").await;
    let branch = cluster
        .create_database("copy", json!({ "ancestor": { "name": "shop" } }))
        .await;
    for database in [&database, &branch] {
        let client = cluster.connect(database).await;
        assert_eq!(read_diary(&client).await, EXPECTED);
        assert_eq!(
            query_integer(&client, "SELECT nextval('tickets')")
                .await
                .unwrap(),
            35
        );
        let result = client.batch_execute("UPDATE diary SET rank = 0").await;
        assert_eq!(get_sqlstate(&result), Some("23514"));
        client
            .batch_execute("ALTER TYPE mood RENAME VALUE 'sad' TO 'low'")
            .await
            .unwrap();
        assert_eq!(read_diary(&client).await, EXPECTED.replace("sad", "low"));
    }
}

#[tokio::test]
async fn a_sequence_repeats_no_value_under_schema_changes_handoffs_and_a_failover() {
    const CHANGES: [&str; 4] = [
        "ALTER TABLE t ADD PRIMARY KEY (n)",
        "ALTER TABLE t DROP CONSTRAINT t_pkey",
        "ALTER SEQUENCE t_n_seq INCREMENT BY 2",
        "ALTER SEQUENCE t_n_seq OWNED BY NONE",
    ];
    let (cluster, database) = start_default_shop().await;
    let (client, changer) = (
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    );
    client
        .batch_execute("CREATE TABLE t (n serial)")
        .await
        .unwrap();
    let mut values = BTreeSet::new();
    let mut take_values = async |client: &Client| {
        for _ in 0..50 {
            let value = query_integer(client, "SELECT nextval('t_n_seq')")
                .await
                .unwrap();
            assert!(values.insert(value), "{value} was given twice");
        }
        values.last().copied().unwrap()
    };
    for sql in CHANGES {
        tokio::join!(take_values(&client), async {
            changer.batch_execute(sql).await.unwrap()
        });
        tokio::join!(take_values(&client), cluster.move_writer("shop"));
    }
    let last_value = take_values(&client).await;

    cluster
        .kill_node(&cluster.get_writer_node("shop").await)
        .await;
    assert_eq!(
        take_values(&cluster.connect(&database).await).await,
        last_value + 100
    );
}

#[tokio::test]
async fn a_temp_table_of_another_session_keeps_its_type() {
    let (cluster, database) = start_default_shop().await;
    let (owner, other) = tokio::join!(cluster.connect(&database), cluster.connect(&database));
    let check_drop = async |expected_state| {
        let result = other.batch_execute("BEGIN; DROP TYPE mood").await;
        assert_eq!(get_sqlstate(&result), expected_state);
        other.batch_execute("ROLLBACK").await.unwrap();
    };
    for (sql, expected_state) in [
        (
            "CREATE TYPE mood AS ENUM ('ok'); CREATE DOMAIN rank AS int; CREATE TYPE pair AS (a int)",
            None,
        ),
        ("BEGIN; CREATE TEMP TABLE t (m mood[])", Some("2BP01")),
        ("ROLLBACK", None),
        ("CREATE TEMP VIEW v AS SELECT 'ok'::mood", Some("2BP01")),
        ("BEGIN; DROP VIEW v", Some("2BP01")),
        ("COMMIT", None),
        (
            "DO $$ BEGIN CREATE TEMP TABLE t (m mood); END $$",
            Some("2BP01"),
        ),
        ("DISCARD TEMP", None),
        (
            "CREATE TEMP TABLE t (m mood, r rank, p pair)",
            Some("2BP01"),
        ),
    ] {
        println!("{sql}");
        owner.batch_execute(sql).await.unwrap();
        check_drop(expected_state).await;
    }
    for _ in 0..2 {
        let path = cluster
            .request_handoff("shop", json!({ "session_state": "migrate" }))
            .await;
        cluster.wait_for_handoff_state(&path, "completed").await;
        check_drop(Some("2BP01")).await;
    }
    for sql in [
        "DROP TYPE mood CASCADE",
        "ALTER DOMAIN rank SET NOT NULL",
        "ALTER TYPE pair ADD ATTRIBUTE b int",
    ] {
        assert_eq!(
            get_sqlstate(&other.batch_execute(sql).await),
            Some("0A000"),
            "{sql}"
        );
    }
    owner
        .batch_execute("TABLE t; ALTER TABLE t DROP COLUMN m")
        .await
        .unwrap();
    check_drop(None).await;
}

#[tokio::test]
async fn an_autocommit_statement_restarts_after_a_concurrent_change_of_its_sequence() {
    let (cluster, database) = start_default_shop().await;
    let (client, changer) = tokio::join!(cluster.connect(&database), cluster.connect(&database));
    client
        .batch_execute("CREATE TABLE t (n serial)")
        .await
        .unwrap();
    let query = "SELECT nextval('t_n_seq') FROM generate_series(1, 1000000) n WHERE n = 1000000";
    let (value, change) = tokio::join!(query_integer(&client, query), async {
        tokio::time::sleep(std::time::Duration::from_millis(30)).await;
        changer
            .batch_execute("ALTER TABLE t ADD PRIMARY KEY (n)")
            .await
    });
    change.unwrap();
    assert_eq!(value.unwrap(), 1);
}

/// asyncpg keeps the fields of a type under its OID for the life of its connection.
async fn assert_oid_is_not_reused(creation: &str, removal: &str, moves_writer: bool) {
    let (cluster, database) = start_default_shop().await;
    let (client, mut oids) = (cluster.connect(&database).await, BTreeSet::new());
    for fields in ["(a int, b int)", "(b int, a int)"] {
        client
            .batch_execute(&format!("BEGIN; {creation} {fields}"))
            .await
            .unwrap();
        let oid = query_integer(&client, "SELECT 'pair'::regtype::oid::int8").await;
        assert!(oids.insert(oid.unwrap()), "the OID is reused");
        client.batch_execute(removal).await.unwrap();
        if moves_writer {
            cluster.move_writer("shop").await;
        }
    }
}

#[tokio::test]
async fn type_does_not_get_the_oid_of_one_that_was_rolled_back() {
    assert_oid_is_not_reused("CREATE TYPE pair AS", "ROLLBACK", false).await;
}

#[tokio::test]
async fn next_writer_skips_the_oid_of_a_type_that_was_rolled_back() {
    assert_oid_is_not_reused("CREATE TYPE pair AS", "ROLLBACK", true).await;
}

#[tokio::test]
async fn table_does_not_get_the_oid_of_one_that_was_rolled_back() {
    assert_oid_is_not_reused("CREATE TABLE pair", "ROLLBACK", false).await;
}

#[tokio::test]
async fn temp_table_does_not_get_the_oid_of_a_dropped_one() {
    assert_oid_is_not_reused("CREATE TEMP TABLE pair", "DROP TABLE pair; COMMIT", false).await;
}

#[tokio::test]
async fn next_writer_skips_the_oid_of_a_dropped_temp_table() {
    assert_oid_is_not_reused("CREATE TEMP TABLE pair", "DROP TABLE pair; COMMIT", true).await;
}

#[tokio::test]
async fn temp_table_keeps_its_oid_on_the_next_writer() {
    let (cluster, database) = start_shop(&[], json!({"session_state": "migrate"})).await;
    let client = cluster.connect(&database).await;
    let creation = "CREATE TEMP TABLE pair (a int, b int)";
    client.batch_execute(creation).await.unwrap();
    let sql = "SELECT 'pair'::regtype::oid::int8";
    let oid = query_integer(&client, sql).await.unwrap();
    cluster.move_writer("shop").await;
    assert_eq!(query_integer(&client, sql).await.unwrap(), oid);
}
