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
async fn migration_that_has_read_a_newer_parent_can_refer_to_it() {
    for insert in [
        "INSERT INTO child SELECT id FROM parent",
        "INSERT INTO extra SELECT id FROM parent;; INSERT INTO child SELECT id FROM extra",
        "TRUNCATE parent CASCADE;; INSERT INTO parent VALUES (1);; INSERT INTO child VALUES (1)",
        "INSERT INTO parent VALUES (1) ON CONFLICT DO NOTHING;; INSERT INTO child VALUES (1)",
        "UPDATE parent SET n = 2;; INSERT INTO child VALUES (1)",
    ] {
        let outcome = insert_child_after("CREATE TABLE extra (id int)", insert).await;
        assert_eq!(outcome, "ok", "{insert}");
    }
}

#[tokio::test]
#[should_panic(expected = "got <ok>")]
async fn known_issue_orphan_that_was_written_before_its_key_is_checked_at_its_update() {
    let setup = "CREATE TABLE person (id int PRIMARY KEY);; CREATE TABLE orphan (id int, n int)";
    let sql = "BEGIN;; INSERT INTO orphan VALUES (7, 0);;
        ALTER TABLE orphan ADD FOREIGN KEY (id) REFERENCES person NOT VALID;; UPDATE orphan SET n = 1;; COMMIT";
    assert_outcomes(setup, &[(sql, "23503")]).await;
}
