//! Results that follow from PostgreSQL's row versions.

use tenure_protocol::IsolationLevel;

use crate::support::*;

#[tokio::test]
async fn foreign_keys_are_checked_for_row_versions() {
    let setup = "CREATE TABLE person (id int PRIMARY KEY);; INSERT INTO person VALUES (1);;
        CREATE TABLE orphan (key int PRIMARY KEY, id int, n int);; INSERT INTO orphan VALUES (1, 7, 0), (2, 1, 0), (3, 8, 0)";
    const UPDATE: &str = "UPDATE orphan SET n = n + 1";
    for deferral in ["", "INITIALLY DEFERRED"] {
        for prefix in ["", "CREATE TABLE extra (n int);;"] {
            for (updates, expected) in [
                (format!("{UPDATE};; {UPDATE}"), "23503"),
                (
                    format!("UPDATE orphan SET key = key + 10;; {UPDATE} WHERE key = 11"),
                    "23503",
                ),
                (format!("DO $$ BEGIN {UPDATE}; {UPDATE}; END $$"), "23503"),
                (
                    format!("{UPDATE} WHERE key < 3;; {UPDATE} WHERE key > 1"),
                    "ok",
                ),
                (
                    format!("{UPDATE};; UPDATE orphan SET id = 1;; {UPDATE}"),
                    "ok",
                ),
                (
                    format!("SAVEPOINT s;; {UPDATE};; ROLLBACK TO s;; {UPDATE}"),
                    "ok",
                ),
                (format!("{UPDATE};; COMMIT;; BEGIN;; {UPDATE}"), "ok"),
            ] {
                let key = format!(
                    "ALTER TABLE orphan ADD FOREIGN KEY (id) REFERENCES person {deferral} NOT VALID"
                );
                let [mut client] = Fixture::create(&format!("{setup};; {key}")).await.connect();
                let sql = format!("BEGIN;; {prefix} {updates};; COMMIT");
                assert_eq!(
                    client.query_outcome(&sql).await,
                    expected,
                    "{deferral}: {sql}"
                );
            }
        }
    }
}

/// Returns the outcome of `insert` under `REPEATABLE READ`. Parent 1 is newer than the snapshot, parent 2 has been
/// updated since, and parent 3 has been replaced.
async fn insert_child_after(earlier_statement: &str, insert: &str) -> String {
    let setup = "CREATE TABLE parent (id int PRIMARY KEY, name text UNIQUE, n int);; INSERT INTO parent VALUES (2, '2'), (3, '3');;
        CREATE TABLE child (id int REFERENCES parent, name text REFERENCES parent (name));;
        CREATE TABLE tag (id int PRIMARY KEY);; INSERT INTO tag VALUES (1);; CREATE TABLE unrelated (id int)";
    let fixture = Fixture::create(setup).await;
    let [mut client, mut other] = fixture.connect();
    client.state.isolation.database = IsolationLevel::RepeatableRead;
    client.query("BEGIN;; TABLE unrelated").await;
    let changes = "DELETE FROM tag;; DELETE FROM parent WHERE id = 3;; INSERT INTO parent VALUES (1, '1'), (3, '3');;
        UPDATE parent SET n = 1;; INSERT INTO child VALUES (2)";
    other.query(changes).await;
    client.query(earlier_statement).await;
    crate::moves::hand_off(&fixture, [&mut client, &mut other]);
    client.query_outcome(&format!("{insert};; COMMIT")).await
}

#[tokio::test]
async fn repeatable_read_refuses_a_parent_that_is_newer_than_its_snapshot() {
    for earlier_statement in [
        "SELECT 1",
        "INSERT INTO tag VALUES (1)",
        "CREATE TABLE extra (id int)",
    ] {
        for (parent, expected) in [(1, "23503"), (2, "ok"), (3, "40001")] {
            for column in ["id", "name"] {
                for other_rows in ["", ", (NULL)"] {
                    let insert =
                        format!("INSERT INTO child ({column}) VALUES ('{parent}'){other_rows}");
                    let outcome = insert_child_after(earlier_statement, &insert).await;
                    assert_eq!(outcome, expected, "{earlier_statement}; {insert}");
                }
            }
        }
    }
}

#[tokio::test]
async fn migration_cannot_depend_on_a_newer_parent() {
    for (insert, expected) in [
        ("INSERT INTO child SELECT id FROM parent", "40001"),
        (
            "TRUNCATE parent CASCADE;; INSERT INTO parent VALUES (1);; INSERT INTO child VALUES (1)",
            "ok",
        ),
        (
            "INSERT INTO parent VALUES (1) ON CONFLICT DO NOTHING",
            "40001",
        ),
        ("UPDATE parent SET n = 2", "40001"),
    ] {
        let outcome = insert_child_after("CREATE TABLE extra (id int)", insert).await;
        assert_eq!(outcome, expected, "{insert}");
    }
}

#[tokio::test]
async fn repeatable_read_shows_no_newer_row_after_it_starts_to_write_pages() {
    let setup = "CREATE TABLE items (id int PRIMARY KEY, n int);; INSERT INTO items VALUES (1, 0);;
        CREATE TABLE tags (id serial, body text);; INSERT INTO tags (body) VALUES ('old')";
    let large_write =
        "INSERT INTO tags (body) SELECT repeat('x', 100000) FROM generate_series(1, 100)";
    for start in ["CREATE TABLE notes (id int)", large_write] {
        for (sql, expected) in [
            ("SELECT id FROM items", "40001"),
            ("UPDATE items SET n = 2 WHERE n = 0", "40001"),
            ("DELETE FROM items", "40001"),
            (
                "DO $$ BEGIN DELETE FROM items WHERE n = 0; EXCEPTION WHEN OTHERS THEN NULL; END $$",
                "40001",
            ),
            ("CREATE TABLE copied AS TABLE items", "40001"),
            (
                "CREATE INDEX ON items (n);; SELECT count(n) FROM items WHERE n = 1",
                "40001",
            ),
            (
                "ALTER TABLE items ALTER n TYPE text;; SELECT n FROM items",
                "40001",
            ),
            ("SELECT body FROM tags WHERE id = 1", "old"),
            (
                "INSERT INTO items VALUES (3, 0);; SELECT nextval('tags_id_seq') > 1",
                "t",
            ),
            (
                "CREATE INDEX ON items (n);; ALTER TABLE items ALTER n TYPE text, ADD CHECK (id > 0);; COMMIT;; SELECT count(*) FROM items",
                "2",
            ),
        ] {
            let fixture = Fixture::create(setup).await;
            let [mut client, mut other] = fixture.connect();
            client.state.isolation.database = IsolationLevel::RepeatableRead;
            client.query("BEGIN;; SELECT count(*) FROM tags").await;
            other
                .query("UPDATE items SET n = 1;; INSERT INTO items VALUES (2, 1)")
                .await;
            client.query(start).await;
            assert_eq!(client.query_outcome(sql).await, expected, "{start}: {sql}");
        }
    }
}

#[tokio::test]
async fn copy_of_a_newer_table_stays_unreadable_after_a_handoff() {
    let outcome = insert_child_after(
        "ALTER TABLE tag ADD copied text DEFAULT random()",
        "TABLE tag",
    );
    assert_eq!(outcome.await, "40001");
}

#[tokio::test]
async fn update_of_an_orphan_is_refused_if_the_transaction_may_have_written_it() {
    let setup = "CREATE TABLE person (id int PRIMARY KEY);; INSERT INTO person VALUES (1);;
        CREATE TABLE orphan (key int PRIMARY KEY, id int, n int);; INSERT INTO orphan VALUES (1, 1, 0), (100000, 7, 0)";
    const INSERT: &str = "INSERT INTO orphan VALUES (2, 7, 0)";
    const FILL: &str =
        "INSERT INTO orphan SELECT key, 1, 0 FROM generate_series(2, 70000) key;; COMMIT;; BEGIN";
    const UPDATE: &str = "UPDATE orphan SET n = n + 1";
    for deferral in ["", "INITIALLY DEFERRED"] {
        let key = format!(
            "ALTER TABLE orphan ADD FOREIGN KEY (id) REFERENCES person {deferral} NOT VALID"
        );
        for (sql, expected) in [
            (format!("{INSERT};; {key};; {UPDATE}"), "0A000"),
            (format!("{INSERT};; {key};; {UPDATE} WHERE id = 1"), "ok"),
            (
                format!("SAVEPOINT s;; {INSERT};; {key};; ROLLBACK TO s;; {key};; {UPDATE}"),
                "ok",
            ),
            (format!("{key};; {UPDATE}"), "ok"),
            (format!("{FILL};; {key};; {UPDATE}"), "ok"),
            (
                format!("{FILL};; {key};; {UPDATE};; {UPDATE} WHERE id = 7"),
                "0A000",
            ),
        ] {
            assert_outcomes(setup, &[(&format!("BEGIN;; {sql};; COMMIT"), expected)]).await;
        }
    }
}
