//! The rollback of an exception block undoes exactly that block, or else ends the transaction.
//! `tests/postgres/subtransactions.rs` compares generated blocks with PostgreSQL.

use tenure_engine::{DatabaseConfig, Limits};
use tenure_protocol::SqlState;

use crate::support::*;

/// Makes its transaction write pages.
const SCHEMA_CHANGE: &str = "CREATE TABLE other (id int)";

/// The handler reads more pages than SQLite caches, which replaces each page that no cursor holds.
#[tokio::test]
async fn caught_error_keeps_the_cursors_of_the_calling_statement() {
    let setup = format!(
        "{};; CREATE FUNCTION parse_integer(input text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
            RETURN input::int;
        EXCEPTION WHEN invalid_text_representation THEN
            RETURN (SELECT count(*) FROM filler WHERE length(padding) > 0);
        END $$",
        format_filled_table("filler", 2000)
    );
    let fill = "INSERT INTO t SELECT n, n, 'x' FROM generate_series(1999, 2002) n";
    for (options, writes, expected) in [
        (
            "",
            "CREATE INDEX ON t (parse_integer(code));; INSERT INTO t VALUES (1, 1, 'x')",
            "1",
        ),
        (
            "",
            "CREATE INDEX ON t (parse_integer(code));; INSERT INTO t SELECT 1, 1, 'x' WHERE NOT EXISTS (SELECT 1 FROM t)",
            "1",
        ),
        (
            "",
            &format!(
                "CREATE INDEX ON t (rank);; {fill};; DELETE FROM t WHERE rank BETWEEN 1 AND parse_integer('x')"
            ),
            "2001,2002",
        ),
        (
            "WITHOUT ROWID",
            &format!("{fill};; UPDATE t SET rank = parse_integer(code) WHERE id < 2002"),
            "2000,2000,2000,2002",
        ),
    ] {
        let fixture = Fixture::create(&setup).await;
        let [mut client] = fixture.connect();
        client.timeouts.statement_ms = 60_000;
        client.query(&format!("BEGIN;; CREATE TABLE t (id int PRIMARY KEY, rank int, code text) {options};; {writes};; COMMIT")).await;
        let checks = "SELECT string_agg(rank::text, ',' ORDER BY id) FROM t;; SELECT count(*) FROM filler;; PRAGMA integrity_check";
        assert_eq!(
            client.query(checks).await,
            [expected, "2000", "ok"],
            "{writes}"
        );
    }
}

#[tokio::test]
async fn block_after_a_full_text_write_undoes_only_itself() {
    for prelude in ["", SCHEMA_CHANGE] {
        let fixture = Fixture::create(
            "CREATE TABLE notes (id int PRIMARY KEY);; CREATE TABLE payments (id int);; CREATE VIRTUAL TABLE search USING fts5(body);;
            CREATE FUNCTION index_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO search (rowid, body) VALUES (NEW.id, 'word'); RETURN NULL;
            END $$;;
            CREATE TRIGGER index_note AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION index_note()",
        )
        .await;
        let [mut client] = fixture.connect();
        let block = "BEGIN INSERT INTO notes VALUES (1); EXCEPTION WHEN unique_violation THEN END";
        client.query(&format!("BEGIN;; {prelude};; DO $$ BEGIN {block}; INSERT INTO payments VALUES (7); {block}; END $$;; COMMIT")).await;
        let checks = "TABLE notes;; TABLE payments;; SELECT rowid FROM search WHERE search MATCH 'word';; PRAGMA integrity_check";
        assert_eq!(
            client.query(checks).await,
            ["1", "7", "1", "ok"],
            "{prelude}"
        );
    }
}

#[tokio::test]
async fn query_without_space_reaches_no_handler_of_a_stable_function() {
    let limits = Limits {
        max_temp_size_bytes: 1 << 20,
        max_spill_size_bytes: 1 << 20,
        ..Limits::default()
    };
    let setup = "CREATE TABLE t (value text);;
        CREATE FUNCTION sort_rows() RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN
            RETURN (SELECT left(repeat(md5(n::text), 100), 1) FROM generate_series(1, 20000) n ORDER BY repeat(md5(n::text), 100) OFFSET 19999);
        EXCEPTION WHEN disk_full OR OTHERS THEN RETURN 'caught'; END $$;;
        CREATE FUNCTION call_sort() RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN sort_rows(); END'";
    let fixture = Fixture::create_with_limits(limits, setup).await;
    let [mut client] = fixture.connect();
    let sql =
        format!("BEGIN;; {SCHEMA_CHANGE};; INSERT INTO t VALUES ('first'), (call_sort());; COMMIT");
    client.expect_error(&sql, SqlState::DISK_FULL).await;
}

/// Runs a transfer in nested blocks after a savepoint, and returns whether it has found enough space.
async fn transfer_atomically(fixture: &Fixture, last_statement: &str) -> bool {
    let [mut client] = fixture.connect();
    let block = format!(
        "DO $$ BEGIN
            BEGIN
                UPDATE t SET value = value - 1, padding = randomblob(900);
                INSERT INTO t SELECT id + 1000, 1, randomblob(900) FROM t;
                {last_statement};
            EXCEPTION WHEN raise_exception THEN END;
        EXCEPTION WHEN disk_full OR OTHERS THEN END $$"
    );
    client
        .query(&format!("BEGIN;; {SCHEMA_CHANGE};; SAVEPOINT s"))
        .await;
    let result = client.try_query(&block).await;
    if let Err(error) = &result {
        assert_eq!(error.state, SqlState::DISK_FULL);
        client.try_query("ROLLBACK TO s").await.ok();
    }
    let is_committed = client.try_query("COMMIT").await.is_ok() && result.is_ok();
    let expected = match is_committed && last_statement == "NULL" {
        true => "2000|2000",
        false => "1000|0",
    };
    let checks = "ROLLBACK;; SELECT count(*), sum(abs(value)) FROM t WHERE length(padding) > 0;; PRAGMA integrity_check";
    assert_eq!(client.query(checks).await, [expected, "ok"]);
    is_committed
}

#[tokio::test]
async fn block_is_atomic_at_every_limit_of_space() {
    let setup = format!(
        "{};; CREATE INDEX ON t (value)",
        format_filled_table("t", 1000)
    );
    for (limits_database, last_statement) in [
        (false, "NULL"),
        (false, "RAISE 'undo'"),
        (true, "NULL"),
        (true, "RAISE 'undo'"),
    ] {
        let mut outcomes = Vec::new();
        for size in (1..=16).map(|step| (step + 4) << 18).chain([64 << 20]) {
            let storage = Fixture::create(&setup).await.storage.replay();
            let mut config = DatabaseConfig::default();
            config.limits.spill_threshold_bytes = 128 << 10;
            if !limits_database {
                config.limits.max_spill_size_bytes = size;
            }
            let fixture = Fixture::open(storage, config);
            fixture
                .database
                .set_max_size_bytes(limits_database.then_some(size));
            outcomes.push(transfer_atomically(&fixture, last_statement).await);
        }
        // A database may exceed its limit within a statement.
        let may_always_commit = limits_database && last_statement != "NULL";
        assert!(
            outcomes.contains(&true) && (may_always_commit || outcomes.contains(&false)),
            "{outcomes:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn locking_clause_locks_its_rows_after_an_undone_schema_change() {
    let create_block = |kind| {
        format!(
            "BEGIN CREATE {kind} TABLE scratch (n int); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;"
        )
    };
    let setup = format!(
        "CREATE TABLE item (id int PRIMARY KEY);; INSERT INTO item VALUES (1), (2);;
        CREATE FUNCTION accept_id(id int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN {} RETURN true; END $$",
        create_block("TEMP")
    );
    let create_loop = |kind| {
        format!(
            "DO $$ DECLARE item_id int; BEGIN FOR item_id IN SELECT id FROM item FOR UPDATE LOOP {} END LOOP; END $$",
            create_block(kind)
        )
    };
    for sql in [
        "SELECT id FROM item WHERE id = 2 AND accept_id(id) FOR UPDATE".into(),
        create_loop("TEMP"),
        create_loop(""),
    ] {
        let [mut client, mut other] = Fixture::create(&setup).await.connect();
        client.state.isolation.database = tenure_protocol::IsolationLevel::ReadCommitted;
        other.timeouts.lock_ms = 1000;
        client.query(&format!("BEGIN;; {sql}")).await;
        assert_eq!(
            other.query_outcome("DELETE FROM item WHERE id = 2").await,
            "55P03",
            "{sql}"
        );
    }
}
