//! The optimizer's plans beside transactions, schema changes, memory limits and the cluster version.

use tenure_engine::Limits;
use tenure_protocol::{ClusterVersion, ConcurrencyControl, SqlState};

use crate::support::*;

const SCHEMA: &str = "
    CREATE TABLE author (id int PRIMARY KEY, name text NOT NULL);;
    CREATE TABLE post (id int PRIMARY KEY, author_id int NOT NULL, topic int NOT NULL, signature text);;
    INSERT INTO author SELECT n, 'Name' || n FROM generate_series(1, 300) n;;
    INSERT INTO post SELECT n, 1 + n % 200, n % 500, 'name' || n % 100 FROM generate_series(1, 2000) n;;
    CREATE INDEX ON post (author_id);; CREATE INDEX ON post (topic);; CREATE TABLE note (id int PRIMARY KEY);; ANALYZE";

/// Each write changes the result of its query. So the transactions cannot both commit, and the query sees its own write.
#[tokio::test]
async fn a_write_that_changes_the_result_conflicts_with_each_plan() {
    let insert = "INSERT INTO post VALUES (9000, 250, 7, 'name250')";
    let totals = "(SELECT author_id, count(*) AS n FROM post GROUP BY 1) s ON s.author_id = a.id";
    #[rustfmt::skip]
    let queries = [
        "SELECT count(*) FROM author a WHERE EXISTS (SELECT 1 FROM post WHERE author_id = a.id AND topic = 7)",
        "SELECT count(*) FROM author WHERE id = 250 AND id IN (SELECT author_id FROM post)",
        "SELECT count(*) FROM author a WHERE NOT EXISTS (SELECT 1 FROM post WHERE signature = lower(a.name))",
        "SELECT count(*) FROM author a WHERE NOT EXISTS (SELECT 1 FROM post WHERE signature = lower(a.name) AND topic <> a.id)",
        "SELECT sum(a.id) FROM author a JOIN post ON upper(signature) = upper(a.name)",
        "SELECT sum(a.id + p.id) FROM author a FULL JOIN post p ON signature = lower(a.name)",
        "SELECT count(*) FROM author a, post WHERE author_id = a.id AND topic = 7 OR author_id = a.id AND topic = 8 AND name <> ''",
        &format!("SELECT n FROM author a LEFT JOIN {totals} WHERE a.id = 250"),
        &format!("SELECT n FROM author a LEFT JOIN {totals} WHERE name = 'Name250'"),
        &format!("SELECT n FROM author a LEFT JOIN {totals} ORDER BY a.id DESC LIMIT 60"),
        "SELECT DISTINCT ON (author_id) id FROM post ORDER BY author_id DESC, id LIMIT 1",
        "SELECT min(author_id), max(author_id) FROM post",
        "SELECT signature, count(*) FROM post GROUP BY 1",
    ];
    for query in queries {
        for write in [
            insert,
            "UPDATE post SET author_id = 250, topic = 7, signature = 'name250' WHERE id = 1",
        ] {
            let fixture = Fixture::create(SCHEMA).await;
            (fixture.database).set_concurrency_control(ConcurrencyControl::Optimistic);
            let [mut reader, mut writer] = fixture.connect();
            let before = reader.query(&format!("BEGIN;; {query}")).await;
            let after = writer
                .query(&format!("BEGIN;; SELECT 1 FROM note;; {write};; {query}"))
                .await;
            assert_ne!(before, after, "{write}: {query}");
            writer.query("COMMIT").await;
            assert_eq!(writer.query(query).await, after, "{write}: {query}");
            let result = reader
                .try_query("INSERT INTO note VALUES (1);; COMMIT")
                .await;
            assert_eq!(
                result.map_err(|it| it.state),
                Err(SqlState::SERIALIZATION_FAILURE),
                "{write}: {query}"
            );
        }
    }
}

#[tokio::test]
async fn cluster_version_6_keeps_the_plans_of_its_release() {
    let sql = "EXPLAIN QUERY PLAN SELECT signature, count(*) FROM post GROUP BY 1";
    for (version, expected) in [(6, "TEMP B-TREE"), (7, "HASH TABLE")] {
        let fixture = Fixture::create(SCHEMA).await;
        (fixture.storage.cluster_version).set(Some(ClusterVersion(version)));
        let [mut client] = fixture.connect();
        let plan = client.query(sql).await.concat();
        assert!(plan.contains(expected), "version={version}: {plan}");
    }
}

#[tokio::test]
async fn groups_need_no_space_for_their_rows_and_no_more_memory_than_is_spare() {
    let setup = "CREATE TABLE t (id int PRIMARY KEY, body text);;
                 INSERT INTO t SELECT n, repeat(md5(n::text), 4) FROM generate_series(1, 60000) n";
    let limits = Limits {
        max_temp_size_bytes: 3 << 20,
        max_memory_bytes: 10 << 20,
        ..Limits::default()
    };
    let storage = Fixture::create(setup).await.storage.replay();
    let fixture = Fixture::open(
        storage,
        tenure_engine::DatabaseConfig {
            limits,
            ..Default::default()
        },
    );
    let [mut client] = fixture.connect();
    let count_groups = |key: &str, call: &str| {
        format!("SELECT count(*), count(x) FROM (SELECT {call} AS x FROM t GROUP BY {key}) s")
    };
    assert_eq!(
        client
            .query(&count_groups("left(body, 1)", "max(body)"))
            .await,
        ["16|16"]
    );
    assert_eq!(
        client
            .query(&count_groups("-id", "count(*) + sum(id) + min(id)"))
            .await,
        ["60000|60000"]
    );
}

#[tokio::test]
async fn an_inlined_function_behaves_like_its_call() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client, mut other] = fixture.connect();
    let define = |body: &str| {
        format!(
            "CREATE OR REPLACE FUNCTION f(x int) RETURNS int LANGUAGE sql IMMUTABLE STRICT AS 'SELECT {body}'"
        )
    };
    client.query(&define("coalesce(x, 1) + 1.6")).await;
    let sql = "SELECT f(1), f(NULL) IS NULL, f(f(id)) FROM author WHERE id = 2 GROUP BY f(7), id ORDER BY f(9)";
    assert_eq!(client.query(sql).await, ["3|t|6"]);
    other.query(&define("5")).await;
    assert_eq!(client.query(sql).await, ["5|t|5"]);
    client
        .query("CREATE FUNCTION get_one(x int) RETURNS int LANGUAGE sql AS 'SELECT 1'")
        .await;
    let outer_sum = "SELECT (SELECT sum(get_one(a.id))) FROM author a";
    assert_eq!(client.query(outer_sum).await, ["300"]);
    let ungrouped = "SELECT get_one(id), count(*) FROM author";
    let error = client.try_query(ungrouped).await.unwrap_err();
    assert_eq!(error.state.to_string(), "42803");

    other.query(&define("x + x")).await;
    client
        .query("CREATE SEQUENCE s;; CREATE INDEX by_call ON post (f(topic))")
        .await;
    let plan = client
        .query("EXPLAIN QUERY PLAN SELECT id FROM post WHERE f(topic) = 4")
        .await
        .concat();
    assert!(plan.contains("by_call"), "{plan}");
    assert_eq!(
        client
            .query("DROP INDEX by_call;; SELECT f(nextval('s')::int)")
            .await,
        ["2"]
    );

    other
        .query(&define("CASE WHEN x < 1 THEN 1 ELSE x * f(x - 1) END"))
        .await;
    assert_eq!(client.query("SELECT f(5)").await, ["120"]);
}

#[tokio::test]
async fn a_serializable_transaction_reads_the_definition_of_an_inlined_function() {
    let define = |value: i32| {
        format!("CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT {value}'")
    };
    let fixture = Fixture::create(&format!("CREATE TABLE log (n int);; {}", define(1))).await;
    let [mut client, mut other] = fixture.connect();
    for session in [&mut client, &mut other] {
        session.state.isolation.database = tenure_protocol::IsolationLevel::Serializable;
    }
    assert_eq!(client.query("BEGIN;; SELECT f()").await, ["1"]);
    other
        .query(&format!("BEGIN;; TABLE log;; {};; COMMIT", define(2)))
        .await;
    let result = client
        .try_query("INSERT INTO log VALUES (1);; COMMIT")
        .await;
    assert_eq!(result.unwrap_err().state.to_string(), "40001");
}
