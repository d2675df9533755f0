//! Results that follow from PostgreSQL's row versions.

use tenure_protocol::IsolationLevel;

use crate::support::*;

#[tokio::test]
#[should_panic(expected = "got <updated,inserted>")]
async fn known_issue_ctid_of_a_former_row_version_matches_no_row() {
    let setup = "CREATE TABLE job (name text);; INSERT INTO job VALUES ('updated'), ('deleted');;
        CREATE TABLE address AS SELECT ctid::text AS value FROM job;;
        DELETE FROM job WHERE name = 'deleted';; INSERT INTO job VALUES ('inserted');; UPDATE job SET name = name WHERE name = 'updated'";
    let cases = [(
        "DELETE FROM job WHERE ctid::text IN (SELECT value FROM address) RETURNING name",
        "ok",
    )];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
#[should_panic(expected = "got <ok; ok>")]
async fn known_issue_foreign_keys_are_checked_for_row_versions() {
    let setup = "CREATE TABLE person (id int PRIMARY KEY, n int);; INSERT INTO person VALUES (1), (2);;
        CREATE TABLE loan (lender int REFERENCES person ON DELETE CASCADE, borrower int REFERENCES person);;
        INSERT INTO loan VALUES (1, 2);; UPDATE person SET n = 0 WHERE id = 1;;
        CREATE TABLE orphan AS SELECT 7 AS id, 0 AS n;; ALTER TABLE orphan ADD FOREIGN KEY (id) REFERENCES person NOT VALID";
    let cases = [
        ("DELETE FROM person", "23503"),
        (
            "BEGIN;; UPDATE orphan SET n = 1;; UPDATE orphan SET n = 2;; COMMIT",
            "23503",
        ),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
#[should_panic(expected = "got <23503; ok; ok>")]
async fn known_issue_repeatable_read_refuses_a_parent_that_is_newer_than_its_snapshot() {
    let setup = "CREATE TABLE parent (id int PRIMARY KEY);; CREATE TABLE child (id int REFERENCES parent);;
        CREATE TABLE tag (id int PRIMARY KEY);; INSERT INTO tag VALUES (1);; CREATE TABLE unrelated (id int)";
    let mut outcomes = Vec::new();
    for earlier_statement in [
        "SELECT 1",
        "INSERT INTO tag VALUES (1)",
        "CREATE TABLE extra (id int)",
    ] {
        let [mut client, mut other] = Fixture::create(setup).await.connect();
        client.state.isolation.database = IsolationLevel::RepeatableRead;
        client.query("BEGIN;; TABLE unrelated").await;
        other
            .query("DELETE FROM tag;; INSERT INTO parent VALUES (1)")
            .await;
        client.query(earlier_statement).await;
        outcomes.push(
            client
                .query_outcome("INSERT INTO child VALUES (1);; COMMIT")
                .await,
        );
    }
    assert_outcomes_equal(&outcomes, &["23503"; 3]);
}
