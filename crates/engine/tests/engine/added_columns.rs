//! Adding a column, and changing its default, rewrite no row unless the default is volatile.

use std::time::Duration;

use tenure_protocol::SqlState;

use crate::support::*;

const ADD_TIME: &str = "ALTER TABLE t ADD added timestamptz NOT NULL DEFAULT now()";

async fn create_fixture() -> Fixture {
    Fixture::create(&format_filled_table("t", 2000)).await
}

/// Runs `sql` on a new writer, and returns that with the number of pages that it has fetched.
async fn run_on_cold_writer(fixture: &Fixture, sql: &str) -> (Fixture, usize) {
    let writer = fixture.reopen(1000);
    Client::new(&writer.database, 0).query(sql).await;
    let page_count = writer.storage.fetches.borrow().iter().map(|it| it.0).sum();
    (writer, page_count)
}

#[tokio::test]
async fn only_a_volatile_default_reads_the_rows() {
    let mut fixture = create_fixture().await;
    for (sql, reads_rows) in [
        (ADD_TIME, false),
        ("ALTER TABLE t ALTER added SET DEFAULT '2020-01-01'", false),
        (
            "ALTER TABLE t ADD n int NOT NULL DEFAULT 5;; ALTER TABLE t ALTER n DROP DEFAULT",
            false,
        ),
        ("ALTER TABLE t ADD r float8 DEFAULT random()", true),
        ("ALTER TABLE t ADD d date DEFAULT current_date", false),
    ] {
        let page_count;
        (fixture, page_count) = run_on_cold_writer(&fixture, sql).await;
        assert_eq!(page_count > 50, reads_rows, "{sql}: {page_count}");
    }
    let [mut client] = fixture.connect();
    let sql =
        "SELECT count(DISTINCT added), sum(n), count(DISTINCT r) FROM t WHERE added > '2021-01-01'";
    assert_eq!(client.query(sql).await, ["1|10000|2000"]);
}

#[tokio::test]
async fn stored_rows_keep_the_value_through_later_changes() {
    for (definition, other_value) in [
        ("timestamptz DEFAULT now()", "'2020-01-01'"),
        ("text DEFAULT 'it''s */ ' || now()", "'other'"),
        ("float8 DEFAULT -extract(epoch FROM now()) / 7", "1.5"),
        ("numeric DEFAULT extract(epoch FROM now())", "1.50"),
        ("bigint DEFAULT -extract(epoch FROM now())", "1"),
        ("boolean DEFAULT (now() IS NOT NULL)", "false"),
        ("bytea DEFAULT decode(md5(now()::text), 'hex')", "'a'"),
        ("text[] DEFAULT ARRAY[now()::text]", "'{a}'"),
        (
            "date DEFAULT nullif(current_date, current_date)",
            "'2020-01-01'",
        ),
        ("int DEFAULT -7", "8"),
        ("int", "8"),
    ] {
        let fixture = create_fixture().await;
        let [mut client] = fixture.connect();
        let sql = format!(
            "BEGIN;; ALTER TABLE t ADD c {definition}, ADD other int;; INSERT INTO t(id) VALUES (0);; COMMIT"
        );
        client.query(&sql).await;
        let value = client.query("SELECT c FROM t WHERE id = 0").await.remove(0);
        std::thread::sleep(Duration::from_millis(1));
        for sql in [
            "CREATE INDEX t_c ON t(c)",
            &format!(
                "ALTER TABLE t ALTER c SET DEFAULT {other_value};; INSERT INTO t(id) VALUES (-1)"
            ),
            "UPDATE t SET value = 1 WHERE id % 3 = 0;; DELETE FROM t WHERE id % 7 = 1",
            "ALTER TABLE t RENAME c TO d;; ALTER TABLE t RENAME d TO c",
            "ALTER TABLE t ALTER c DROP DEFAULT;; INSERT INTO t(id) VALUES (-2)",
            "VACUUM",
            "BEGIN;; ALTER TABLE t DROP COLUMN padding",
            "ROLLBACK;; ALTER TABLE t ALTER value TYPE text",
        ] {
            let sql =
                format!("{sql};; SELECT DISTINCT c FROM t WHERE id >= 0;; PRAGMA integrity_check");
            assert_eq!(
                client.query(&sql).await,
                [&value, "ok"],
                "{definition}: {sql}"
            );
        }
        let sql = format!(
            "SELECT id FROM t WHERE id = -1 AND c = {other_value} OR id = -2 AND c IS NULL ORDER BY id"
        );
        assert_eq!(client.query(&sql).await, ["-2", "-1"], "{definition}");
    }
}

#[tokio::test]
async fn constraints_of_the_new_column_check_the_stored_rows() {
    let fixture = create_fixture().await;
    let [mut client] = fixture.connect();
    for (definition, expected_state) in [
        (
            "date NOT NULL DEFAULT nullif(current_date, current_date)",
            SqlState::NOT_NULL_VIOLATION,
        ),
        (
            "date DEFAULT current_date CHECK (c < '2020-01-01')",
            SqlState::CHECK_VIOLATION,
        ),
        (
            "date UNIQUE DEFAULT current_date",
            SqlState::UNIQUE_VIOLATION,
        ),
        (
            "int REFERENCES t DEFAULT -extract(year FROM now())",
            SqlState::FOREIGN_KEY_VIOLATION,
        ),
    ] {
        client
            .expect_error(&format!("ALTER TABLE t ADD c {definition}"), expected_state)
            .await;
    }
    client.query("DELETE FROM t;; ALTER TABLE t ADD c date NOT NULL DEFAULT nullif(current_date, current_date)").await;
}
