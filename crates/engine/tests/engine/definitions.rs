//! How definitions and sequences behave across the steps of a session.

use crate::support::*;

#[tokio::test]
#[should_panic(expected = "the rollback undid setval")]
async fn known_issue_setval_outlasts_a_rollback() {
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
