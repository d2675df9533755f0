//! Concurrent inserts get different rowids, and do not wait for each other.

use std::pin::pin;

use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::moves::hand_off;
use crate::optimistic::{SELECT_FIRST, create_fixture};
use crate::support::*;

const INSERT_ORDER: &str = "BEGIN;; INSERT INTO event(body) VALUES ('order') RETURNING id";

#[tokio::test]
async fn reserved_rowids_let_inserts_commit_in_any_order() {
    for (definition, first_id) in [
        ("INTEGER PRIMARY KEY", 1),
        ("INTEGER PRIMARY KEY AUTOINCREMENT", 8),
    ] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut first, mut second, mut other] = fixture.connect();
        other.query(&format!("CREATE TABLE \"a b\"(k {definition}, x);; INSERT INTO \"a b\" VALUES (7, 0);; DELETE FROM \"a b\"")).await;
        let insert = "INSERT INTO \"a b\"(x) VALUES ((1)), (')') RETURNING k";
        let mut expected = Vec::new();
        for (client, prefix) in [
            (&mut first, "BEGIN;;"),
            (&mut second, "BEGIN;;"),
            (&mut other, ""),
        ] {
            expected.extend(client.query(&format!("{prefix}{insert}")).await);
            assert!(!fixture.database.holds_write_lock(client.id));
        }
        assert_eq!(
            expected,
            Vec::from_iter((first_id..first_id + 6).map(|id| id.to_string()))
        );
        second.query("COMMIT").await;
        assert_eq!(
            first.query("COMMIT;; SELECT k FROM \"a b\"").await,
            expected
        );
    }
}

#[tokio::test]
async fn no_form_of_insert_takes_a_reserved_rowid() {
    for insert in [
        "INSERT INTO event DEFAULT VALUES",
        "INSERT INTO event VALUES (NULL, 'a')",
        "INSERT INTO main.event AS e(body, rowid) VALUES ('a', NULL) ON CONFLICT DO NOTHING",
        "REPLACE INTO 'event'(body) VALUES ('a')",
        "INSERT OR IGNORE INTO [event] VALUES (NULL, 'a'), (NULL, 'a')",
        "INSERT INTO event SELECT NULL, 'a' FROM account JOIN account AS b ON b.id = 1 WHERE 1 ON CONFLICT DO NOTHING",
        "WITH s(x) AS (VALUES ('a')) INSERT INTO event(body) SELECT x FROM s ORDER BY 1 LIMIT 1",
    ] {
        for prefix in ["", "BEGIN;;"] {
            let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
            let [mut client, mut other] = fixture.connect();
            assert_eq!(client.query(INSERT_ORDER).await, ["1"]);
            other.query(&format!("{prefix}{insert}")).await;
            other.query("COMMIT").await;
            let ids = client
                .query("COMMIT;; SELECT id FROM event ORDER BY id")
                .await;
            assert_eq!(ids, ["1", "2"], "{prefix}{insert}");
        }
    }
}

#[tokio::test]
async fn rowids_follow_the_order_of_the_inserts() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    other
        .query("BEGIN;; INSERT INTO event(body) VALUES ('a')")
        .await;
    assert_eq!(
        client.query(&format!("{INSERT_ORDER};; COMMIT")).await,
        ["2"]
    );
    assert_eq!(
        other
            .query("COMMIT;; SELECT * FROM event ORDER BY id")
            .await,
        ["1|a", "2|order"]
    );
}

#[tokio::test]
async fn insert_by_a_trigger_takes_no_reserved_rowid() {
    const TRIGGER: &str =
        "TRIGGER log AFTER DELETE ON account BEGIN INSERT INTO event(body) VALUES (old.id); END";
    for kind in ["", "TEMP"] {
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut client, mut other] = fixture.connect();
        other.query(&format!("CREATE {kind} {TRIGGER}")).await;
        assert_eq!(client.query(INSERT_ORDER).await, ["1"]);
        other.query("DELETE FROM account WHERE id = 3").await;
        client.query("COMMIT").await;
        assert_eq!(
            client.query("SELECT * FROM event ORDER BY id").await,
            ["1|order", "2|3"]
        );
    }
}

#[tokio::test]
async fn inserts_without_concurrency_get_the_rowids_of_sqlite() {
    use ConcurrencyControl::*;
    let statements = [
        "SAVEPOINT s;; INSERT INTO event(body) VALUES ('a') RETURNING id;; ROLLBACK TO s",
        "INSERT INTO event(body) VALUES ('b'), ('c') RETURNING id",
        "DELETE FROM event WHERE id = 2;; INSERT INTO event(body) VALUES ('d') RETURNING id",
        "INSERT INTO event(body) VALUES ('b') ON CONFLICT DO NOTHING RETURNING id",
        "INSERT OR IGNORE INTO event(body) VALUES ('e'), ('f'), ('b')",
        "INSERT OR REPLACE INTO event AS e(body) VALUES ('b'), ('g') RETURNING id",
        "INSERT INTO event(body, ID) VALUES ('h', 29), ('i', NULL) RETURNING id",
        "INSERT INTO event(body, oid) VALUES ('j', '39') RETURNING id",
        "INSERT INTO event(body) VALUES ('k') UNION SELECT 'l' RETURNING id",
        "INSERT INTO event(body) VALUES ('m', 'n') RETURNING id",
        "INSERT INTO event VALUES (1.5, 'o') RETURNING id",
        "CREATE TABLE t(k INT PRIMARY KEY, x);; INSERT INTO t(x) VALUES (1) RETURNING k",
        "CREATE TEMP TABLE event(id, body);; INSERT INTO event(body) VALUES (1) RETURNING id",
    ];
    for (first, second) in statements
        .iter()
        .flat_map(|first| statements.map(|second| (first, second)))
    {
        let mut results = Vec::new();
        for mode in [Lock, Hybrid, Optimistic] {
            let [mut client] = create_fixture(mode).await.connect();
            let mut outcomes = Vec::new();
            for sql in [
                INSERT_ORDER,
                first,
                second,
                "COMMIT;; SELECT * FROM event ORDER BY id",
            ] {
                outcomes.push(client.try_query(sql).await);
            }
            results.push(outcomes);
        }
        assert_eq!(results[0], results[1], "{first};; {second}");
        assert_eq!(results[0], results[2], "{first};; {second}");
    }
}

#[tokio::test]
async fn old_snapshot_reserves_no_committed_rowid() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut client, mut other] = fixture.connect();
    client.query(&format!("BEGIN;; {SELECT_FIRST}")).await;
    other.query("INSERT INTO event(body) VALUES ('a')").await;
    assert_eq!(client.query(INSERT_ORDER).await, ["2"]);
    client.query("COMMIT").await;
}

#[tokio::test]
async fn next_writer_continues_after_the_largest_committed_rowid() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut lost, mut other] = fixture.connect();
    assert_eq!(lost.query(INSERT_ORDER).await, ["1"]);
    other.query("INSERT INTO event(body) VALUES ('a')").await;
    let [mut client] = fixture.reopen(100).connect();
    assert_eq!(client.query(INSERT_ORDER).await, ["3"]);
    assert_eq!(
        client
            .query("COMMIT;; SELECT * FROM event ORDER BY id")
            .await,
        ["2|a", "3|order"]
    );
}

#[tokio::test]
async fn conflict_clause_does_not_absorb_a_collision_with_a_reserved_rowid() {
    for (key_clause, insert) in [
        ("", "INSERT OR REPLACE INTO t(k) VALUES ('a')"),
        ("ON CONFLICT REPLACE", "INSERT INTO t(k) VALUES ('a')"),
        (
            "",
            "INSERT INTO t(k) VALUES ('a') ON CONFLICT (id) DO UPDATE SET k = 'c'",
        ),
    ] {
        let schema = format!("CREATE TABLE t(id INTEGER PRIMARY KEY {key_clause}, k TEXT UNIQUE)");
        let fixture = Fixture::create(&schema).await;
        let [mut starter, mut client, mut other] = fixture.connect();
        starter
            .query("BEGIN;; INSERT INTO t(k) VALUES ('x') RETURNING id")
            .await;
        client.query(&format!("BEGIN;; {insert}")).await;
        starter.query("COMMIT").await;
        let mut collision = pin!(other.expect_error(
            "INSERT OR ABORT INTO t VALUES (2, 'b')",
            SqlState::UNIQUE_VIOLATION
        ));
        assert_blocked(collision.as_mut()).await;
        client.query("COMMIT").await;
        collision.await;
        let rows = client.query("SELECT * FROM t ORDER BY id").await;
        assert_eq!(rows, ["1|x", "2|a"]);
    }
}

#[tokio::test]
async fn restarted_upsert_replaces_no_row_that_has_got_its_id_meanwhile() {
    let schema =
        "CREATE TABLE t(id serial PRIMARY KEY, k TEXT UNIQUE);; INSERT INTO t(k) VALUES ('a')";
    let [mut client, mut other] = Fixture::create(schema).await.connect();
    other.query("BEGIN;; DELETE FROM t").await;
    let mut upsert =
        pin!(client.query("REPLACE INTO t(k) VALUES ('a');; SELECT * FROM t ORDER BY id"));
    assert_blocked(upsert.as_mut()).await;
    other.query("INSERT INTO t VALUES (2, 'b');; COMMIT").await;
    assert_eq!(upsert.await, ["2|b", "3|a"]);
}

#[tokio::test]
async fn sequence_skips_a_key_that_the_statement_gives_in_another_type() {
    let schema =
        "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, k TEXT);; CREATE TABLE source(id, k)";
    for key in ["'2'", "2.0", "' 2 '"] {
        let fixture = Fixture::create(schema).await;
        let [mut client, mut other] = fixture.connect();
        let fill = format!("INSERT INTO source VALUES ({key}, 'a'), (NULL, 'b')");
        client.query(&fill).await;
        other
            .query("BEGIN;; INSERT INTO t(k) VALUES ('x') RETURNING id")
            .await;
        let rows = client.query("INSERT OR REPLACE INTO t SELECT * FROM source;; SELECT * FROM t");
        assert_eq!(rows.await, ["2|a", "3|b"]);
    }
}

async fn assert_sequence_ignores(sql: &str) {
    let [mut first, mut second, mut third] =
        create_fixture(ConcurrencyControl::Hybrid).await.connect();
    first
        .query(&format!(
            "INSERT INTO event(body) VALUES ('a');; {INSERT_ORDER}"
        ))
        .await;
    drop(second.try_query(sql).await);
    let ids = third.query("INSERT INTO event(body) VALUES ('c') RETURNING id");
    assert_eq!(ids.await, ["3"], "{sql} moved the sequence");
}

#[tokio::test]
async fn explicit_id_that_is_rolled_back_moves_no_sequence() {
    assert_sequence_ignores("INSERT INTO event VALUES (2147483646, 'a')").await;
    assert_sequence_ignores("BEGIN;; INSERT INTO event VALUES (2147483646, 'b');; ROLLBACK").await;
}

#[tokio::test]
async fn explicit_id_of_a_skipped_row_moves_no_sequence() {
    assert_sequence_ignores("INSERT INTO event VALUES (2147483646, 'a') ON CONFLICT DO NOTHING")
        .await;
}

#[tokio::test]
async fn sequence_skips_the_uncommitted_explicit_ids_of_others_after_a_handoff() {
    let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
    let [mut first, mut second] = fixture.connect();
    first
        .query(&format!(
            "{INSERT_ORDER};; INSERT INTO event(id) VALUES (5), (2), (3)"
        ))
        .await;
    hand_off(&fixture, [&mut first, &mut second]);
    let ids = second.query("INSERT INTO event(body) VALUES ('a'), ('b') RETURNING id");
    assert_eq!(ids.await, ["6", "7"]);
    first.query("COMMIT").await;
}

#[tokio::test]
async fn returned_id_is_not_reissued_after_a_rollback() {
    let [mut client] = Fixture::create("CREATE TABLE t(id serial PRIMARY KEY)")
        .await
        .connect();
    let sql = "BEGIN;; INSERT INTO t DEFAULT VALUES RETURNING id;; ROLLBACK";
    let first_id = client.query(sql).await;
    assert_ne!(
        client.query(sql).await,
        first_id,
        "a returned id was issued again"
    );
}

#[tokio::test]
async fn trigger_in_sqlite_syntax_follows_the_insert_function_of_its_target() {
    const CREATION: &str =
        "CREATE TRIGGER fill_id BEFORE INSERT ON lines FOR EACH ROW EXECUTE FUNCTION fill_id()";
    let changes = [
        ("SELECT 1", false),
        (CREATION, true),
        ("ALTER TABLE lines ADD note text", true),
        ("ALTER TABLE lines ALTER order_id TYPE text", true),
        ("ALTER TRIGGER fill_id ON lines RENAME TO fill_key", true),
        ("ALTER TABLE lines RENAME TO items", true),
        ("ALTER TABLE items RENAME TO lines", true),
        ("ALTER TABLE lines DISABLE TRIGGER fill_key", false),
        ("ALTER TABLE lines ENABLE TRIGGER USER", true),
        ("DROP TRIGGER fill_key ON lines", false),
        (CREATION, true),
        ("DROP FUNCTION fill_id CASCADE", false),
    ];
    for (kind, key_type) in [
        ("", "int"),
        ("", "serial"),
        ("TEMP", "int"),
        ("TEMP", "serial"),
    ] {
        let fixture = Fixture::create(
            "CREATE FUNCTION fill_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := coalesce(NEW.id, 50); RETURN NEW; END'",
        )
        .await;
        let [mut client] = fixture.connect();
        let setup = format!(
            "CREATE {kind} TABLE orders (id int);; CREATE {kind} TABLE lines (id {key_type} PRIMARY KEY, order_id int);;
             CREATE TRIGGER add_line AFTER INSERT ON orders BEGIN INSERT INTO lines (id) VALUES (NEW.id); END"
        );
        client.query(&setup).await;
        for (change, fills_key) in changes {
            client.query(change).await;
            let table = if change.ends_with("items") {
                "items"
            } else {
                "lines"
            };
            let sql =
                format!("INSERT INTO orders VALUES (NULL);; DELETE FROM {table} RETURNING id");
            let result = client
                .try_query(&sql)
                .await
                .map_err(|it| it.state.to_string());
            let expected = match fills_key {
                true => Ok(vec!["50".to_owned()]),
                false => Err("23502".to_owned()),
            };
            assert_eq!(result, expected, "{kind} {key_type}: {change}");
        }
    }
}

#[tokio::test]
async fn update_of_an_autoincrement_key_to_null_violates_its_constraint() {
    let fixture = Fixture::create(
        "CREATE TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT);; INSERT INTO t VALUES (NULL)",
    )
    .await;
    let [mut client] = fixture.connect();
    let error = client
        .try_query("UPDATE t SET id = NULL")
        .await
        .unwrap_err();
    assert_eq!(error.state.to_string(), "23502");
}
