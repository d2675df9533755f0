//! Results that follow from PostgreSQL's row versions.

use tenure_protocol::IsolationLevel;

use crate::support::*;

#[tokio::test]
#[should_panic(expected = "got <ok>")]
async fn known_issue_foreign_keys_are_checked_for_row_versions() {
    let setup = "CREATE TABLE person (id int PRIMARY KEY);;
        CREATE TABLE orphan AS SELECT 7 AS id, 0 AS n;; ALTER TABLE orphan ADD FOREIGN KEY (id) REFERENCES person NOT VALID";
    let updates = "BEGIN;; UPDATE orphan SET n = 1;; UPDATE orphan SET n = 2;; COMMIT";
    let cases = [(updates, "23503")];
    assert_outcomes(setup, &cases).await;
}

/// Returns the outcome of a `REPEATABLE READ` insert of a child of `parent_id`. Parent 1 is newer than the snapshot,
/// and parent 2 has been updated since.
async fn insert_child_after(earlier_statement: &str, parent_id: u32) -> String {
    let setup = "CREATE TABLE parent (id int PRIMARY KEY, n int);; INSERT INTO parent VALUES (2);; CREATE TABLE child (id int REFERENCES parent);;
        CREATE TABLE tag (id int PRIMARY KEY);; INSERT INTO tag VALUES (1);; CREATE TABLE unrelated (id int)";
    let [mut client, mut other] = Fixture::create(setup).await.connect();
    client.state.isolation.database = IsolationLevel::RepeatableRead;
    client.query("BEGIN;; TABLE unrelated").await;
    other
        .query("DELETE FROM tag;; INSERT INTO parent VALUES (1);; UPDATE parent SET n = 1")
        .await;
    client.query(earlier_statement).await;
    client
        .query_outcome(&format!("INSERT INTO child VALUES ({parent_id});; COMMIT"))
        .await
}

#[tokio::test]
async fn repeatable_read_refuses_a_newer_parent_after_it_reuses_a_key() {
    assert_eq!(insert_child_after("SELECT 1", 1).await, "23503");
    assert_eq!(
        insert_child_after("INSERT INTO tag VALUES (1)", 1).await,
        "40001"
    );
    assert_eq!(
        insert_child_after("INSERT INTO tag VALUES (1)", 2).await,
        "ok"
    );
}

#[tokio::test]
#[should_panic(expected = "the child has committed")]
async fn known_issue_repeatable_read_refuses_a_parent_that_is_newer_than_its_snapshot() {
    let outcome = insert_child_after("CREATE TABLE extra (id int)", 1).await;
    assert_ne!(outcome, "ok", "the child has committed");
}
