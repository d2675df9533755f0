//! Connections share translations, and a backlog does not spread over them.

use futures::future::join_all;
use tenure_protocol::SqlState;
use tenure_protocol::statement::{Output, Step, TypeOid};
use tenure_sql::oid;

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

async fn describe_parameters(client: &mut Client, sql: &str, types: &[TypeOid]) -> Vec<TypeOid> {
    let step = Step::Describe {
        sql: sql.to_owned().into(),
        parameter_types: types.to_vec(),
    };
    let reply = client.send_steps(vec![step]).await.reply;
    match &reply.outputs[..] {
        [Output::Description(description), ..] => description.parameter_types.clone(),
        _ => panic!("{sql} has no description: {reply:?}"),
    }
}

#[tokio::test]
async fn inferred_parameter_types_share_the_described_plan() {
    let fixture = Fixture::create("CREATE TABLE t (id bigint PRIMARY KEY, payload text)").await;
    let [mut client] = fixture.connect();
    let get_memory_bytes = || fixture.database.get_statistics().memory_bytes;
    for sql in [
        "SELECT payload FROM t WHERE id = $1",
        "INSERT INTO t VALUES ($1, $2)",
        "UPDATE t SET payload = $2 WHERE id = $1 RETURNING id",
    ] {
        let mut types = describe_parameters(&mut client, sql, &[]).await;
        let initial_bytes = get_memory_bytes();
        assert_eq!(describe_parameters(&mut client, sql, &types).await, types);
        assert_eq!(get_memory_bytes(), initial_bytes, "{sql}");
        types[0] = oid::INT4;
        assert_eq!(describe_parameters(&mut client, sql, &types).await, types);
        assert!(get_memory_bytes() > initial_bytes, "{sql}");
    }
}
