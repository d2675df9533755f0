//! A database above `max_size_bytes` must be able to shrink.

use crate::support::*;

#[tokio::test]
async fn delete_that_sets_a_key_to_null_works_above_the_size_limit() {
    let mut outcomes = Vec::new();
    for action in ["CASCADE", "SET NULL"] {
        let fixture = Fixture::create(&format!(
            "CREATE TABLE parent (id int PRIMARY KEY);; INSERT INTO parent VALUES (1), (2);;
            CREATE TABLE child (id int REFERENCES parent ON DELETE {action});;
            INSERT INTO child SELECT 1 + (i % 10 = 0)::int FROM generate_series(1, 1500) i;; CREATE INDEX ON child (id)"
        ))
        .await;
        fixture.database.set_max_size_bytes(Some(1));
        let [mut client] = fixture.connect();
        outcomes.push(
            client
                .query_outcome("DELETE FROM parent WHERE id = 2")
                .await,
        );
    }
    assert_outcomes_equal(&outcomes, &["ok"; 2]);
}

#[tokio::test]
async fn delete_does_not_exempt_the_other_writes_of_its_transaction() {
    for write in [
        "INSERT INTO t SELECT i, repeat('x', 500) FROM generate_series(3, 100) i",
        "UPDATE t SET body = repeat('x', 50000)",
    ] {
        let fixture = Fixture::create(
            "CREATE TABLE t (id int PRIMARY KEY, body text);; INSERT INTO t VALUES (1), (2)",
        )
        .await;
        fixture.database.set_max_size_bytes(Some(1));
        let [mut client] = fixture.connect();
        let sql = format!("BEGIN;; DELETE FROM t WHERE id = 1;; {write};; COMMIT");
        assert_eq!(client.query_outcome(&sql).await, "53100", "{write}");
    }
}

#[tokio::test]
async fn columns_and_keys_are_dropped_above_the_size_limit() {
    let setup = "CREATE TABLE t (id serial PRIMARY KEY, code int UNIQUE, body text, preview text);;
        INSERT INTO t (code, body, preview) SELECT i, repeat('b', 900), repeat('p', 900) FROM generate_series(1, 2000) i";
    let insert = "INSERT INTO t (body) SELECT repeat('b', 900) FROM generate_series(1, 3000)";
    for change in ["DROP preview", "DROP CONSTRAINT t_code_key", "DROP code"] {
        for (sql, expected) in [
            (format!("ALTER TABLE t {change}"), "ok"),
            (
                format!("BEGIN;; ALTER TABLE t {change};; DELETE FROM t WHERE id = 1;; COMMIT"),
                "ok",
            ),
            (
                format!("BEGIN;; ALTER TABLE t {change};; {insert};; COMMIT"),
                "53100",
            ),
            (
                format!(
                    "ALTER TABLE t {change}, ADD copy text GENERATED ALWAYS AS (body || body) STORED"
                ),
                "53100",
            ),
        ] {
            let fixture = Fixture::create(setup).await;
            fixture.database.set_max_size_bytes(Some(1));
            let [mut client] = fixture.connect();
            assert_eq!(client.query_outcome(&sql).await, expected, "{sql}");
        }
    }
}
