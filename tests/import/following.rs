//! `tenure db import --follow` under load and faults, and the conditions on its end.

use std::cell::Cell;
use std::time::Duration;

use rand::random_range;
use tokio_postgres::Client;

use crate::command::{Fixture, NAME};
use crate::support::{PostgresVersion, get_sqlstate, wait_until};
use crate::{connect_to, query_lines};

pub const SCHEMA: &str = include_str!("schema.sql");
const SMALL_SCHEMA: &str =
    "CREATE TABLE t (id serial PRIMARY KEY, n int); INSERT INTO t (n) VALUES (1)";
const NO_KEY: &str = r#""Odd schema"."no ""key""""#;

fn generate_transaction() -> String {
    let (first, second, delta) = (
        random_range(1..=50),
        random_range(51..=100),
        random_range(1..100),
    );
    let document = format!(
        "(SELECT id FROM documents ORDER BY id OFFSET {} LIMIT 1)",
        random_range(0..20)
    );
    let any_row = format!("(SELECT ctid FROM {NO_KEY} ORDER BY random() LIMIT 1)");
    match random_range(0..24) {
        0 => format!("UPDATE documents SET title = 't{delta}' WHERE id = {document}"),
        1 => format!("UPDATE documents SET id = DEFAULT, number = DEFAULT WHERE id = {document}"),
        2 => format!(
            "DELETE FROM documents WHERE id = {document};
            WITH d AS (INSERT INTO documents (title, body) VALUES ('new', repeat('{delta}', 9000)) RETURNING id) INSERT INTO notes SELECT id, 1 FROM d"
        ),
        3 => format!("INSERT INTO {NO_KEY} SELECT t, n, f, b, j, k, y, m, p, a, i, v, c, rowid FROM {NO_KEY} ORDER BY random() LIMIT 2"),
        4 => format!("UPDATE {NO_KEY} SET n = n * 1.0 WHERE ctid = {any_row}"),
        5 => format!("UPDATE {NO_KEY} SET y = convert_to(repeat(md5('{delta}'), 400), 'UTF8'), rowid = {delta} WHERE ctid = {any_row}"),
        6 => format!("DELETE FROM {NO_KEY} WHERE ctid = {any_row} AND (SELECT count(*) FROM {NO_KEY}) > 20"),
        7 => format!("INSERT INTO scratch VALUES ({delta}, 0) ON CONFLICT (id) DO UPDATE SET n = scratch.n + 1"),
        8 if delta < 20 => "TRUNCATE scratch; INSERT INTO scratch VALUES (0, 0)".into(),
        9 => "BEGIN; UPDATE accounts SET balance = 5 WHERE id = 1; ROLLBACK".into(),
        10 => "DELETE FROM history WHERE id = (SELECT min(id) FROM history)".into(),
        _ => format!(
            "BEGIN; UPDATE accounts SET balance = balance - {delta} WHERE id = {first};
            SAVEPOINT s; INSERT INTO transfers VALUES (1, 0); ROLLBACK TO s;
            UPDATE accounts SET balance = balance + {delta} WHERE id = {second}; INSERT INTO transfers VALUES ({second}, {delta}); COMMIT"
        ),
    }
}

/// Every transaction must succeed.
async fn run_load(source: &Client, is_stopped: &Cell<bool>) {
    while !is_stopped.get() {
        source.batch_execute(&generate_transaction()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

/// Returns when the copy shows a commit that follows this call. It never shows a part of a transfer.
async fn wait_for_progress(fixture: &Fixture) {
    let query = "SELECT count(*), coalesce(sum(delta), 0) = (SELECT sum(balance) FROM accounts WHERE id > 50), (SELECT total FROM totals) FROM transfers";
    let read_count = async |client: &Client| {
        let line = query_lines(client, query).await.remove(0);
        line.strip_suffix("|t|0.00")
            .expect(&line)
            .parse::<u64>()
            .unwrap()
    };
    let (count, target) = (
        read_count(&fixture.source).await,
        fixture.connect_to_target().await,
    );
    wait_until("the copy has a newer transfer", async || {
        read_count(&target).await > count
    })
    .await;
}

async fn fail_over(fixture: &Fixture) {
    let node = fixture.cluster.get_writer_node(NAME).await;
    fixture.cluster.kill_node(&node).await;
    wait_until("another node is the writer", async || {
        let database = fixture.cluster.get_database(NAME).await;
        database["state"] == "running" && database["node"] != node
    })
    .await;
    fixture.cluster.start_node(&node);
    fixture.cluster.wait_for_node_state(&node, "up").await;
}

async fn wait_for_rows(fixture: &Fixture, query: &str) {
    let target = fixture.connect_to_target().await;
    let has_rows = async || {
        target
            .query_typed(query, &[])
            .await
            .is_ok_and(|rows| !rows.is_empty())
    };
    wait_until(query, has_rows).await;
}

async fn check_faults(version: PostgresVersion) {
    let fixture = Fixture::start(version, SCHEMA).await;
    let (load_client, is_stopped) = (connect_to(&fixture.source_uri).await, Cell::new(false));
    let run_faults = async {
        let mut import = fixture.start_import(&["--follow"]);
        import.wait_for_text("Creating the replication slot").await;
        wait_for_rows(&fixture, "SELECT 1 FROM accounts LIMIT 1").await;
        import.kill().await;
        import = fixture.start_import(&["--follow"]);
        fixture.cluster.move_writer(NAME).await;
        fail_over(&fixture).await;
        import.wait_for_text("following").await;
        for round in 0..3 {
            wait_for_progress(&fixture).await;
            // It exceeds a batch, so each fault can come in the middle of it.
            let first_id = 100_000 * (round + 1);
            let large = format!(
                "INSERT INTO bulk SELECT n, '' FROM generate_series({first_id}, {first_id} + 40000) n"
            );
            fixture.source.batch_execute(&large).await.unwrap();
            wait_for_rows(
                &fixture,
                &format!("SELECT 1 FROM bulk WHERE id = {first_id}"),
            )
            .await;
            if round == 1 {
                fail_over(&fixture).await;
            }
            import.kill().await;
            import = fixture.start_following().await;
            fixture.cluster.move_writer(NAME).await;
            wait_for_progress(&fixture).await;
            fail_over(&fixture).await;
            fixture
                .cluster
                .restart_node(&format!("gateway-{}", round % 2 + 1))
                .await;
            fixture.cluster.wait_for_node_state("gateway-1", "up").await;
            wait_until("the first gateway accepts sessions", async || {
                tokio_postgres::connect(&fixture.get_target_uri().await, tokio_postgres::NoTls)
                    .await
                    .is_ok()
            })
            .await;
        }
        is_stopped.set(true);
        import
    };
    let (import, ()) = tokio::join!(run_faults, run_load(&load_client, &is_stopped));
    import.interrupt().expect_success().await;
    fixture.assert_equal().await;
}

#[tokio::test]
async fn a_copy_of_version_15_ends_equal_under_load_and_faults() {
    check_faults(PostgresVersion::V15).await;
}

#[tokio::test]
async fn a_copy_of_version_18_ends_equal_under_load_and_faults() {
    check_faults(PostgresVersion::V18).await;
}

#[tokio::test]
async fn an_import_finishes_only_if_the_source_is_quiet() {
    let fixture = Fixture::start(PostgresVersion::V18, SMALL_SCHEMA).await;
    let expected_texts = ["not quiet", "run the same command again", "--abort"];
    for statement in ["UPDATE t SET n = n + 1", "SELECT nextval('t_id_seq')"] {
        let (import, is_ended) = (fixture.start_following().await, Cell::new(false));
        let write_rows = async {
            while !is_ended.get() {
                fixture.source.batch_execute(statement).await.unwrap();
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let finish = async {
            import.interrupt().expect_error(&expected_texts).await;
            is_ended.set(true);
        };
        tokio::join!(write_rows, finish);
    }
    let import = fixture.start_following().await;
    fixture
        .start_import(&["--follow"])
        .expect_error(&["another command"])
        .await;
    fixture
        .source
        .batch_execute("BEGIN; INSERT INTO t (n) VALUES (7)")
        .await
        .unwrap();
    import.interrupt().expect_error(&expected_texts).await;
    fixture.source.batch_execute("COMMIT").await.unwrap();
    assert_eq!(fixture.count_replication_objects().await, 2);
    fixture
        .start_import(&[])
        .expect_error(&["add --follow"])
        .await;

    let target = fixture.connect_to_target().await;
    let insert = "INSERT INTO t (n) VALUES (8)";
    assert_eq!(
        get_sqlstate(&target.batch_execute(insert).await),
        Some("25006")
    );
    fixture
        .start_following()
        .await
        .interrupt()
        .expect_success()
        .await;
    for client in [&target, &fixture.source] {
        client.batch_execute(insert).await.unwrap();
    }
    fixture.assert_equal().await;
}

#[tokio::test]
async fn a_schema_change_stops_the_import_but_not_the_sources_writes() {
    let fixture = Fixture::start(PostgresVersion::V18, SMALL_SCHEMA).await;
    for (change, label, reversal) in [
        (
            "CREATE TABLE u (n int); INSERT INTO u VALUES (1); UPDATE u SET n = 2",
            "public.u",
            "DROP TABLE u",
        ),
        (
            "ALTER TABLE t ADD m int; UPDATE t SET m = 1, n = 2",
            "public.t",
            "ALTER TABLE t DROP m",
        ),
        ("CREATE VIEW v AS SELECT 1", "public.v", "DROP VIEW v"),
    ] {
        let import = fixture.start_following().await;
        fixture.source.batch_execute(change).await.unwrap();
        import
            .expect_error(&["schema has changed", label, "--abort"])
            .await;
        fixture.source.batch_execute(reversal).await.unwrap();
    }
    let import = fixture.start_following().await;
    fixture
        .source
        .batch_execute(
            "CREATE TEMP TABLE w (n int); TRUNCATE t; INSERT INTO t (n) VALUES (3); ANALYZE t",
        )
        .await
        .unwrap();
    fixture.source.batch_execute("DROP TABLE w").await.unwrap();
    for statement in ["VACUUM FULL t", "REINDEX TABLE CONCURRENTLY t"] {
        fixture.source.batch_execute(statement).await.unwrap();
    }
    import.interrupt().expect_success().await;
    fixture.assert_equal().await;
}

#[tokio::test]
async fn abort_drops_the_slot_of_an_import_that_cannot_resume() {
    let fixture = Fixture::start(PostgresVersion::V15, SMALL_SCHEMA).await;
    for (change, expected) in [
        (
            "ALTER TABLE t ALTER n TYPE int USING n + 1",
            "schema has changed: table public.t",
        ),
        (
            "SELECT pg_logical_emit_message(true, '', ''); SELECT pg_replication_slot_advance(slot_name, pg_current_wal_insert_lsn()) FROM pg_replication_slots",
            "lacks the changes",
        ),
        (
            "DO $$ DECLARE name text := (SELECT pubname FROM pg_publication); BEGIN \
             EXECUTE format('ALTER PUBLICATION %I DROP TABLE t', name); UPDATE t SET n = 0; \
             EXECUTE format('ALTER PUBLICATION %I ADD TABLE t', name); END $$",
            "has not always been",
        ),
        (
            "ALTER TABLE t DROP CONSTRAINT t_pkey",
            "lost its replica identity",
        ),
    ] {
        fixture.start_following().await.kill().await;
        let is_released = async || {
            query_lines(&fixture.source, "SELECT active FROM pg_replication_slots").await == ["f"]
        };
        wait_until("the slot is released", is_released).await;
        fixture
            .source
            .batch_execute("UPDATE t SET n = n + 1")
            .await
            .unwrap();
        fixture.source.batch_execute(change).await.unwrap();
        fixture
            .start_import(&["--follow"])
            .expect_error(&[expected, "--abort"])
            .await;
        fixture
            .source
            .batch_execute("UPDATE t SET n = n + 1")
            .await
            .unwrap();
        fixture.start_import(&["--abort"]).expect_success().await;
        fixture.assert_nothing_remains().await;
    }
}
