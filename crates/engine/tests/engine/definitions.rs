//! How definitions and sequences behave across the steps of a session.

use tenure_protocol::statement::{Output, Step};
use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::optimistic::create_fixture;
use crate::support::*;

#[tokio::test]
async fn setval_outlasts_a_rollback() {
    let fixture = Fixture::create("CREATE TABLE t (id serial PRIMARY KEY)").await;
    let [mut client] = fixture.connect();
    client
        .query("BEGIN;; SELECT setval('t_id_seq', 100);; ROLLBACK")
        .await;
    let ids = client
        .query("INSERT INTO t DEFAULT VALUES RETURNING id")
        .await;
    assert_eq!(ids, ["101"], "the rollback undid setval");
}

#[tokio::test]
async fn a_before_trigger_neither_skips_nor_sees_a_reserved_id() {
    for (value, expected_sum) in [("new.x", "14"), ("new.id", "-2")] {
        let sql = format!(
            "CREATE TABLE t (id serial PRIMARY KEY, x int);; CREATE TABLE log (n int);; \
            CREATE TRIGGER g BEFORE INSERT ON t BEGIN INSERT INTO log VALUES ({value}); END"
        );
        let fixture = create_fixture(ConcurrencyControl::Hybrid).await;
        let [mut client] = fixture.connect();
        client.query(&sql).await;
        for id in ["1", "2"] {
            assert_eq!(
                client
                    .query("BEGIN;; INSERT INTO t (x) VALUES (7) RETURNING id")
                    .await,
                [id]
            );
            client.query("COMMIT").await;
        }
        assert_eq!(client.query("SELECT sum(n) FROM log").await, [expected_sum]);
    }
}

#[tokio::test]
async fn a_definition_is_described_although_it_cannot_run_yet() {
    let fixture = Fixture::create("CREATE TABLE t (a int)").await;
    let [mut client] = fixture.connect();
    let step = Step::describe("CREATE TABLE t (a int)".into(), Vec::new());
    let reply = client.send_steps(vec![step]).await.reply;
    assert!(
        matches!(reply.outputs[..], [Output::Description(_), ..]),
        "{reply:?}"
    );
}

#[tokio::test]
async fn key_that_references_a_row_is_never_generated() {
    const PARENT: &str = "CREATE TABLE parent(id serial PRIMARY KEY, n int, UNIQUE (n, id));; \
        INSERT INTO parent(n) VALUES (0);; CREATE TABLE source(n int)";
    const TRIGGER: &str =
        "CREATE TRIGGER g AFTER INSERT ON source BEGIN INSERT INTO child(n) VALUES (new.n); END";
    for (columns, alteration) in [
        ("id integer PRIMARY KEY REFERENCES parent, n int", ""),
        (
            "id integer PRIMARY KEY, n int, FOREIGN KEY (n, id) REFERENCES parent(n, id)",
            "",
        ),
        ("id integer PRIMARY KEY REFERENCES child, n int", ""),
        (
            "id integer PRIMARY KEY, n int",
            "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent",
        ),
    ] {
        let schema = format!("{PARENT};; CREATE TABLE child({columns});; {TRIGGER};; {alteration}");
        let [mut client] = Fixture::create(&schema).await.connect();
        for insert in [
            "INSERT INTO child(n) VALUES (0)",
            "INSERT INTO child DEFAULT VALUES",
            "INSERT INTO child VALUES (1, 0), (DEFAULT, 0)",
            "INSERT INTO child(rowid, n) VALUES (NULL, 0)",
            "INSERT INTO child(n) SELECT n FROM parent ON CONFLICT DO NOTHING",
            "INSERT INTO source VALUES (0)",
            "BEGIN;; INSERT INTO child(n) VALUES (0) RETURNING id",
        ] {
            client
                .expect_error(insert, SqlState::NOT_NULL_VIOLATION)
                .await;
        }
        let sql = "ROLLBACK;; INSERT INTO child VALUES (1, 0);; SELECT * FROM child";
        assert_eq!(client.query(sql).await, ["1|0"]);
    }
}

/// PostgreSQL has this clause from version 16 on.
#[tokio::test]
async fn storage_clause_is_no_part_of_a_type_name() {
    let fixture = Fixture::create("CREATE TABLE t (code varchar(2) STORAGE EXTERNAL COMPRESSION lz4 DEFAULT 'ab', n int STORAGE DEFAULT)").await;
    let [mut client] = fixture.connect();
    assert_eq!(
        client
            .query("INSERT INTO t (n) VALUES (1) RETURNING code")
            .await,
        ["ab"]
    );
    let error = client
        .try_query("INSERT INTO t VALUES ('abc')")
        .await
        .unwrap_err();
    assert_eq!(error.state.to_string(), "22001");
}

#[tokio::test]
async fn trigger_with_pending_events_cannot_be_dropped() {
    let fixture = Fixture::create("CREATE TABLE t (n int);;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';;
        CREATE CONSTRAINT TRIGGER \"a\"\"b\" AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION f()").await;
    let [mut client] = fixture.connect();
    for change in ["DROP TRIGGER \"a\"\"b\" ON t", "DROP FUNCTION f CASCADE"] {
        client.query("BEGIN;; INSERT INTO t VALUES (1)").await;
        let error = client.try_query(change).await.unwrap_err();
        assert_eq!(error.state.to_string(), "55006", "{change}");
        client.query("ROLLBACK").await;
    }
}
