//! Nothing of one snapshot or session reaches the next user of a connection.

use tenure_protocol::SqlState;

use crate::support::*;

const SCHEMA: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, n INTEGER);; INSERT INTO t VALUES (1, 0), (2, 0);;\
    CREATE VIRTUAL TABLE r USING rtree(id, low, high);; CREATE VIRTUAL TABLE f USING fts5(body)";

#[tokio::test]
async fn failed_write_to_a_virtual_table_releases_its_snapshot() {
    for failing_sql in [
        "INSERT INTO r VALUES (1, 0, 1), (1, 0, 1)",
        "BEGIN;; INSERT OR ROLLBACK INTO r VALUES (1, 0, 1), (1, 0, 1)",
    ] {
        let fixture = Fixture::create(SCHEMA).await;
        let [mut first, mut second] = fixture.connect();
        second
            .query("BEGIN;; UPDATE t SET n = 100 WHERE id = 1")
            .await;
        first.query("SELECT * FROM t").await;
        assert!(first.try_query(failing_sql).await.is_err());
        second.query("COMMIT").await;
        second.query("BEGIN;; SELECT * FROM t").await;
        first.query("UPDATE t SET n = n + 1 WHERE id = 2").await;
        assert_eq!(first.query("SELECT * FROM t").await, ["1|100", "2|1"]);
    }
}

#[tokio::test]
async fn failed_write_releases_the_snapshot_of_a_session_with_temp_objects() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut client, mut other] = fixture.connect();
    client
        .query("CREATE TEMP TABLE scratch(x);; SELECT * FROM t")
        .await;
    let failing_sql = "INSERT INTO r VALUES (1, 0, 1), (1, 0, 1)";
    assert!(client.try_query(failing_sql).await.is_err());
    other.query("UPDATE t SET n = 100 WHERE id = 1").await;
    assert_eq!(client.query("SELECT n FROM t").await, ["100", "0"]);
    assert_eq!(client.query("SELECT count(*) FROM scratch").await, ["0"]);
}

#[tokio::test]
async fn integrity_check_sees_the_full_text_index_of_its_snapshot() {
    for check in [
        "PRAGMA integrity_check",
        "PRAGMA quick_check",
        "SELECT * FROM pragma_integrity_check",
    ] {
        let fixture = Fixture::create(SCHEMA).await;
        let [mut client, mut other] = fixture.connect();
        // The temp table keeps the session on one connection.
        client
            .query("CREATE TEMP TABLE scratch(x);; INSERT INTO f VALUES ('first')")
            .await;
        for _ in 0..2 {
            other.query("INSERT INTO f VALUES ('second')").await;
            assert_eq!(client.query(check).await, ["ok"]);
        }
    }
}

#[tokio::test]
async fn session_setting_does_not_change_a_stored_expression() {
    let schema = "CREATE TABLE t(n TEXT CHECK (NOT like('x%', n, '!')));; CREATE INDEX i ON t(n) WHERE like('a%', n, '!');;\
        INSERT INTO t VALUES ('Abc')";
    let fixture = Fixture::create(schema).await;
    let [mut client, mut other] = fixture.connect();
    client
        .query("PRAGMA case_sensitive_like = ON;; DELETE FROM t WHERE n = 'Abc'")
        .await;
    assert_eq!(other.query("PRAGMA integrity_check").await, ["ok"]);
    client
        .expect_error("INSERT INTO t VALUES ('Xyz')", SqlState::CHECK_VIOLATION)
        .await;
}
