//! Connections share translations, and a backlog does not spread over them.

use futures::future::join_all;
use tenure_protocol::SqlState;

use crate::support::*;

fn format_query(number: usize) -> String {
    format!("SELECT sum(value) AS total_{number} FROM t")
}

#[tokio::test]
async fn preempted_requests_share_one_connection() {
    let fixture = Fixture::create(&format_filled_table("t", 200)).await;
    let mut clients: [Client; 100] = fixture.connect();
    for number in 0..100 {
        clients[0].query(&format_query(number)).await;
    }
    let run_query = async |(number, client): (usize, &mut Client)| {
        client.query(&format_query(100 + number)).await
    };
    let results = join_all(clients.iter_mut().enumerate().map(run_query)).await;
    assert!(results.iter().all(|rows| *rows == results[0]));
    // A request that the kernel preempts for long lets another start.
    assert!(fixture.database.count_connections() < 10);
}

#[tokio::test]
async fn private_schema_changes_do_not_reach_other_connections() {
    let fixture = Fixture::create("CREATE TABLE t (a bigint);; INSERT INTO t VALUES (1)").await;
    let [mut altering, mut shadowing, mut reader] = fixture.connect();
    assert_eq!(reader.query("SELECT * FROM t").await, ["1"]);
    shadowing
        .query("CREATE TEMP TABLE t (b bigint);; INSERT INTO t VALUES (2)")
        .await;
    altering
        .query("BEGIN;; ALTER TABLE t RENAME COLUMN a TO c")
        .await;
    for sql in ["SELECT * FROM t", "SELECT t.* FROM t"] {
        assert_eq!(shadowing.query(sql).await, ["2"]);
        assert_eq!(altering.query(sql).await, ["1"]);
        assert_eq!(reader.query(sql).await, ["1"]);
    }
    assert_eq!(altering.query("SELECT c FROM t;; ROLLBACK").await, ["1"]);
    reader
        .expect_error("SELECT c FROM t", SqlState::UNDEFINED_COLUMN)
        .await;
}
