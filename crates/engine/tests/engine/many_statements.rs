//! Connections share translations, and a backlog does not spread over them.

use std::pin::pin;

use futures::future::join_all;
use tenure_engine::DatabaseConfig;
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
    let step = Step::describe(sql.to_owned().into(), types.to_vec());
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

/// Returns a writer with many tables, whose schema's pages are far apart, and a query of each.
async fn create_many_tables() -> (Fixture, Vec<String>) {
    let fixture = Fixture::create("SELECT 1").await;
    let ([mut client], mut queries) = (fixture.connect(), Vec::new());
    for number in 0..80 {
        let sql = format!(
            "CREATE TABLE t_{number} (id bigint PRIMARY KEY, body bytea, note text DEFAULT '{}');;\
             INSERT INTO t_{number} VALUES ({number}, zeroblob(20000))",
            "x".repeat(100)
        );
        client.query(&sql).await;
        queries.push(format!("SELECT id FROM t_{number}"));
    }
    for query in &queries {
        client.query(query).await;
    }
    (fixture, queries)
}

#[tokio::test]
async fn candidate_fetches_the_schema_by_level_and_prepares_every_statement() {
    let (old, queries) = create_many_tables().await;
    let candidate = Fixture::open(old.storage.clone(), DatabaseConfig::default());
    let statements = old.database.list_hot_statements(queries.len());
    (candidate.database.prepare_statements(statements.clone(), 3)).await;
    assert_eq!(old.storage.fetches.borrow().len(), 2);
    assert_eq!(candidate.database.count_connections(), 3);
    assert_eq!(candidate.database.list_hot_statements(1000), statements);
    let [mut client] = candidate.connect();
    for (number, query) in queries.iter().enumerate() {
        assert_eq!(client.query(query).await, [number.to_string()]);
    }
}

#[tokio::test]
async fn closed_writer_frees_its_plans_over_several_turns() {
    let database = create_many_tables().await.0.database;
    let get_memory_bytes = || database.get_statistics().memory_bytes;
    let mut sizes = vec![get_memory_bytes()];
    let mut release = pin!(database.close().free_gradually());
    assert_eq!(sizes, [get_memory_bytes()]);
    while futures::poll!(&mut release).is_pending() {
        sizes.push(get_memory_bytes());
    }
    sizes.dedup();
    assert!(sizes.len() >= 4, "{sizes:?}");
    assert_eq!(get_memory_bytes(), 0);
}
