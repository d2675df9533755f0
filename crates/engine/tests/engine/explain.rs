//! `EXPLAIN` and `EXPLAIN ANALYZE`.

use serde_json::Value;
use tenure_protocol::{ClusterVersion, SqlState};

use crate::cursor_snapshots::create_opening;
use crate::locking_cursors::{fetch_rows, run_step};
use crate::moves::hand_off;
use crate::statistics::{ROWS, SCHEMA};
use crate::support::*;

async fn create_fixture() -> Fixture {
    let customers = "CREATE TABLE customer(id int PRIMARY KEY, name text UNIQUE, country text);;
        INSERT INTO customer SELECT i, 'n' || i, 'c' || i % 4 FROM generate_series(1, 2000) AS i";
    Fixture::create(&format!("{SCHEMA};; {ROWS};; {customers};; ANALYZE")).await
}

async fn explain_as_json(client: &mut Client, options: &str, sql: &str) -> Value {
    let rows = client
        .query(&format!("EXPLAIN ({options}, FORMAT JSON) {sql}"))
        .await;
    serde_json::from_str::<Value>(&rows[0]).unwrap()[0]["Plan"].take()
}

#[tokio::test]
async fn text_has_the_nodes_and_the_actual_rows() {
    let [mut client] = create_fixture().await.connect();
    for (sql, expected) in [
        (
            "SELECT * FROM orders WHERE id = 5",
            "Index Scan using orders_pkey on orders (actual rows=1.00 loops=1)\n  Index Cond: (id = 5)",
        ),
        (
            "SELECT id FROM orders o WHERE note = 'gift'",
            "Seq Scan on orders o (actual rows=2000.00 loops=1)\n  Filter: (note = 'gift')\n  Rows Removed by Filter: 18000",
        ),
        (
            "SELECT o.note FROM customer c JOIN orders o ON o.customer = c.id WHERE c.name = 'n7' ORDER BY o.note DESC, o.id LIMIT 2",
            "Limit (actual rows=2.00 loops=1)
  ->  Sort (actual rows=2.00 loops=1)
        Sort Key: o.note DESC, o.id
        ->  Nested Loop (actual rows=7.00 loops=1)
              ->  Index Only Scan using customer_name_key on customer c (actual rows=1.00 loops=1)
                    Index Cond: (name = 'n7')
              ->  Index Scan using by_customer on orders o (actual rows=7.00 loops=1)
                    Index Cond: (customer = c.id)",
        ),
        (
            "INSERT INTO customer VALUES (-1, 'a', 'x'), (-2, 'b', 'x')",
            "Insert on customer (actual rows=0.00 loops=1)\n  ->  Values Scan (actual rows=2.00 loops=1)",
        ),
        (
            "UPDATE customer SET country = 'x' WHERE id = 1",
            "Update on customer (actual rows=0.00 loops=1)
  ->  Index Scan using customer_pkey on customer (actual rows=1.00 loops=1)
        Index Cond: (id = 1)",
        ),
    ] {
        let lines = client
            .query(&format!(
                "EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF) {sql}"
            ))
            .await;
        assert_eq!(lines.join("\n"), expected);
    }
}

#[tokio::test]
async fn top_node_has_the_rows_of_its_query() {
    let [mut client] = create_fixture().await.connect();
    for sql in [
        "SELECT 1",
        "SELECT count(*) FROM orders",
        "SELECT min(day), max(day) FROM orders",
        "VALUES (1), (2), (3)",
        "SELECT DISTINCT status FROM orders",
        "SELECT DISTINCT note, status FROM orders ORDER BY 2 LIMIT 2 OFFSET 1",
        "SELECT DISTINCT ON (customer) customer, id FROM orders ORDER BY customer, day",
        "SELECT note, sum(total) FROM orders GROUP BY 1 HAVING count(*) > 5000",
        "SELECT customer, count(*) FROM orders GROUP BY 1 ORDER BY 2 DESC LIMIT 5 OFFSET 3",
        "SELECT * FROM orders WHERE customer = 7 OR total = 1.3",
        "SELECT * FROM orders WHERE customer IN (7, 8) ORDER BY customer, note",
        "SELECT * FROM orders ORDER BY day NULLS LAST LIMIT 30 OFFSET 7",
        "SELECT * FROM customer c LEFT JOIN orders o ON o.customer = c.id AND o.status = 'pending'",
        "SELECT * FROM customer c FULL JOIN orders o ON o.id = c.id + 19000",
        "SELECT * FROM customer a JOIN customer b ON a.country = b.name",
        "SELECT id FROM customer c WHERE EXISTS (SELECT FROM orders WHERE customer = c.id AND note = 'gift')",
        "SELECT id FROM customer c WHERE id NOT IN (SELECT customer FROM orders WHERE id < 900)",
        "SELECT id, (SELECT max(total) FROM orders WHERE customer = c.id) FROM customer c WHERE id < 9",
        "SELECT * FROM customer c, LATERAL (SELECT id FROM orders WHERE customer = c.id ORDER BY day LIMIT 2) o WHERE c.id < 9",
        "SELECT id FROM customer UNION ALL SELECT id FROM orders WHERE id < 9",
        "SELECT id FROM customer UNION ALL SELECT id FROM orders ORDER BY 1 LIMIT 7",
        "SELECT country FROM customer UNION SELECT status FROM orders",
        "SELECT id FROM orders EXCEPT SELECT id FROM customer",
        "SELECT id, rank() OVER (PARTITION BY country ORDER BY name) FROM customer",
        "WITH c AS MATERIALIZED (SELECT * FROM customer WHERE id < 9) SELECT * FROM c a JOIN c b USING (country)",
        "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 9) SELECT * FROM s",
        "SELECT * FROM generate_series(1, 9) g JOIN unnest(ARRAY[1, 2]) u ON u = g",
        "SELECT id FROM orders WHERE status = 'pending' ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED",
        "SELECT relname FROM pg_class WHERE relname = 'orders'",
        "DELETE FROM customer WHERE id IN (SELECT customer FROM orders WHERE id < 9) RETURNING id",
    ] {
        client.query("BEGIN").await;
        assert!(explain_as_json(&mut client, "VERBOSE", sql).await["Actual Rows"].is_null());
        let plan = explain_as_json(&mut client, "ANALYZE, BUFFERS, VERBOSE", sql).await;
        client.query("ROLLBACK;; BEGIN").await;
        let row_count = client.query(sql).await.len();
        client.query("ROLLBACK").await;
        assert_eq!(
            plan["Actual Rows"].as_f64(),
            Some(row_count as f64),
            "{sql}: {plan:#}"
        );
    }
}

#[tokio::test]
async fn estimates_are_near_the_actual_rows() {
    let [mut client] = create_fixture().await.connect();
    for condition in [
        "true",
        "customer = 0",
        "customer = 7",
        "status = 'pending'",
        "status <> 'shipped'",
        "note IS NULL",
        "note = 'gift'",
        "total < 100",
        "total BETWEEN 100 AND 200 AND note IS NOT NULL",
        "day >= '2022-01-01'",
        "id > 19000",
        "customer IN (0, 7, 8) OR note = 'gift'",
    ] {
        for order in ["", "ORDER BY total + 1"] {
            let sql = format!("SELECT address FROM orders WHERE {condition} {order}");
            let plan = explain_as_json(&mut client, "ANALYZE", &sql).await;
            let [estimate, actual] =
                ["Plan Rows", "Actual Rows"].map(|it| plan[it].as_f64().unwrap());
            assert!(
                (actual / 2.0..=actual * 2.0).contains(&estimate),
                "{sql}: {estimate}, {actual}"
            );
        }
    }
}

#[tokio::test]
async fn only_analyze_runs_a_write() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    let count = "SELECT count(*) FROM customer";
    client
        .query("BEGIN READ ONLY;; EXPLAIN DELETE FROM customer")
        .await;
    (client.expect_error(
        "EXPLAIN ANALYZE DELETE FROM customer",
        SqlState::READ_ONLY_SQL_TRANSACTION,
    ))
    .await;
    assert_eq!(client.query(&format!("ROLLBACK;; {count}")).await, ["2000"]);
    client.query("EXPLAIN ANALYZE DELETE FROM customer WHERE id > 10;; EXPLAIN ANALYZE INSERT INTO customer VALUES (99)").await;
    assert_eq!(client.query(count).await, ["11"]);
    for (sql, state) in [
        (
            "EXPLAIN ANALYZE INSERT INTO customer VALUES (99)",
            SqlState::UNIQUE_VIOLATION,
        ),
        (
            "EXPLAIN (FORMAT YAML) SELECT 1",
            SqlState::FEATURE_NOT_SUPPORTED,
        ),
        ("EXPLAIN (SPEED) SELECT 1", SqlState::SYNTAX_ERROR),
        (
            "EXPLAIN (TIMING) SELECT 1",
            SqlState::INVALID_PARAMETER_VALUE,
        ),
    ] {
        client.expect_error(sql, state).await;
    }
    (fixture.storage.cluster_version).set(Some(ClusterVersion(6)));
    (client.expect_error("EXPLAIN ANALYZE SELECT 1", SqlState::FEATURE_NOT_SUPPORTED)).await;
    assert!(client.query("EXPLAIN SELECT 1").await[0].starts_with("0|Init|"));
}

#[tokio::test]
async fn cursor_on_a_measured_plan_continues_after_a_handoff() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    client.query("BEGIN").await;
    let opening = create_opening(
        1,
        "EXPLAIN ANALYZE SELECT * FROM orders WHERE note = 'gift'",
        1,
    );
    assert!(
        run_step(&mut client, opening)
            .await
            .contains("actual time=")
    );
    hand_off(&fixture, [&mut client]);
    assert!(
        fetch_rows(&mut client, 9)
            .await
            .contains("Execution Time: ")
    );
}
