//! Whatever writes a table between the computation of a row and its write, the table and its indexes stay consistent.

use tenure_protocol::SqlState;

use crate::support::*;

/// `interfere()` runs the statement in `plans` once, and empties that table.
const SETUP: &str = "
    CREATE TABLE plans (sql text);;
    CREATE TABLE events (id int);;
    CREATE FUNCTION interfere() RETURNS int LANGUAGE plpgsql AS $$
    DECLARE pending text := (SELECT sql FROM plans);
    BEGIN
        IF pending IS NOT NULL THEN DELETE FROM plans; EXECUTE pending; END IF;
        RETURN 1;
    END $$;;
    CREATE FUNCTION list_interferences() RETURNS SETOF int LANGUAGE sql AS 'SELECT interfere()';;
    CREATE VIEW interferences AS SELECT interfere() AS n;;
    CREATE DOMAIN checked AS int CHECK (interfere() + VALUE > -9)";

const KEYS: &[(&str, &str)] = &[
    ("id int PRIMARY KEY", ""),
    ("id serial PRIMARY KEY", ""),
    ("id int UNIQUE", ""),
    ("id int PRIMARY KEY", "WITHOUT ROWID"),
];

const INTERFERENCES: &[&str] = &[
    "INSERT INTO t (id, a, b) VALUES (4, 40, 4)",
    "INSERT INTO t (id, a, b) VALUES (7, 5, 7)",
    "UPDATE t SET b = b + 100",
    "UPDATE t SET id = id + 10",
    "UPDATE t SET b = b + 100 WHERE id = 3",
    "DELETE FROM t WHERE id = 1",
    "DELETE FROM t",
    "ANALYZE t",
];

/// `{call}` is true, and may call `interfere()`.
const WRITES: &[&str] = &[
    "INSERT INTO t (id, a, b) SELECT 4, 5, 5 WHERE {call}",
    "INSERT INTO t (a, b) VALUES (5, 5)",
    "INSERT INTO t (id, a, b) VALUES (1, 5, 5) ON CONFLICT (id) DO UPDATE SET a = 6 WHERE {call}",
    "INSERT OR REPLACE INTO t (id, a, b) VALUES (1, 2, 5)",
    "UPDATE t SET a = 5 WHERE id = 1 AND {call}",
    "UPDATE t SET a = CASE WHEN {call} THEN a + 20 END",
    "UPDATE t SET id = id + 3, a = a + 20 WHERE {call}",
    "DELETE FROM t WHERE id = 1 AND {call}",
    "DELETE FROM t WHERE b > 0 AND {call}",
];

/// The type of the column `a`, and the expression for `{call}`.
const CALL_SITES: &[(&str, &str)] = &[
    ("int CHECK (interfere() + a > -9)", "1 = 1"),
    ("checked", "1 = 1"),
    ("int", "interfere() = 1"),
    ("int", "(SELECT n FROM interferences) = 1"),
    ("int", "EXISTS (SELECT 1 FROM list_interferences())"),
];

const WRITE_MODES: [&str; 2] = ["SELECT 1", "CREATE TABLE marker (id int)"];

/// Runs `sql` after `preamble` in a transaction, which it then undoes. Returns whether `sql` has succeeded.
async fn check_consistency(client: &mut Client, preamble: &str, sql: &str, context: &str) -> bool {
    client.query(&format!("BEGIN;; {preamble}")).await;
    let result = client.try_query(sql).await;
    match &result {
        Ok(_) => {
            client.query("DELETE FROM plans").await;
            let actual = client.query("PRAGMA integrity_check(t)").await;
            assert_eq!(actual, ["ok"], "{context}: {preamble}: {sql}");
        }
        Err(error) => {
            let expected_states = [
                SqlState::TRIGGERED_DATA_CHANGE_VIOLATION,
                SqlState::CARDINALITY_VIOLATION,
                SqlState::UNIQUE_VIOLATION,
                SqlState::NOT_NULL_VIOLATION,
                SqlState::FOREIGN_KEY_VIOLATION,
                SqlState::FEATURE_NOT_SUPPORTED,
            ];
            assert!(
                expected_states.contains(&error.state),
                "{context}: {preamble}: {sql}: {error}"
            );
        }
    }
    client.query("ROLLBACK").await;
    result.is_ok()
}

#[tokio::test]
async fn a_function_that_writes_the_target_never_corrupts_it() {
    let fixture = Fixture::create(SETUP).await;
    let [mut client] = fixture.connect();
    let mut outcome_counts = [0, 0];
    for ((key, option), (column_type, call)) in KEYS
        .iter()
        .flat_map(|key| CALL_SITES.iter().map(move |it| (key, it)))
    {
        let table = format!("CREATE TABLE t ({key}, a {column_type} UNIQUE, b int) {option}");
        let rows = "INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)";
        client
            .query(&format!("{table};; CREATE INDEX ON t (b);; {rows}"))
            .await;
        for write in WRITES.iter().map(|it| it.replace("{call}", call)) {
            let trigger = format!("CREATE TRIGGER relay AFTER INSERT ON events BEGIN {write}; END");
            client.query(&trigger).await;
            for (interference, mode) in INTERFERENCES
                .iter()
                .flat_map(|it| WRITE_MODES.map(|mode| (it, mode)))
            {
                let preamble = format!("{mode};; INSERT INTO plans VALUES ('{interference}')");
                for sql in [&write, "INSERT INTO events VALUES (1)"] {
                    let context = format!("{table}: {write}");
                    let has_succeeded =
                        check_consistency(&mut client, &preamble, sql, &context).await;
                    outcome_counts[usize::from(has_succeeded)] += 1;
                }
            }
            client.query("DROP TRIGGER relay").await;
        }
        client.query("DROP TABLE t").await;
    }
    assert!(outcome_counts[1] > outcome_counts[0], "{outcome_counts:?}");
}

#[tokio::test]
async fn an_action_for_a_replaced_parent_never_corrupts_the_updated_row() {
    let fixture = Fixture::create(SETUP).await;
    let [mut client] = fixture.connect();
    let mut success_count = 0;
    for key in ["id int PRIMARY KEY", "id int NOT NULL UNIQUE"] {
        for column in ["id", "code"] {
            for action in ["SET NULL", "SET DEFAULT", "CASCADE"] {
                let table = format!(
                    "CREATE TABLE t ({key}, code int UNIQUE, parent int DEFAULT 3 REFERENCES t ({column})
                     ON DELETE {action} ON UPDATE {action} DEFERRABLE INITIALLY DEFERRED)"
                );
                let indexes =
                    "CREATE INDEX ON t (parent);; CREATE INDEX ON t (id) WHERE parent IS NULL";
                let rows = "INSERT INTO t VALUES (1, 1, NULL), (2, 2, 1), (3, 3, 2)";
                client.query(&format!("{table};; {indexes};; {rows}")).await;
                for change in [
                    "id = 1 WHERE id = 2",
                    "code = 1 WHERE id = 2",
                    "id = 9",
                    "code = 9",
                ] {
                    let sql = format!("UPDATE OR REPLACE t SET {change}");
                    for mode in WRITE_MODES {
                        success_count +=
                            usize::from(check_consistency(&mut client, mode, &sql, &table).await);
                    }
                }
                client.query("DROP TABLE t").await;
            }
        }
    }
    assert!(success_count > 48, "{success_count}");
}

#[tokio::test]
async fn analyze_of_cluster_version_6_inside_a_write_runs_after_it() {
    let fixture = Fixture::create(SETUP).await;
    (fixture.storage.cluster_version).set(Some(tenure_protocol::ClusterVersion(6)));
    let [mut client] = fixture.connect();
    let sql = "CREATE TABLE t (id serial PRIMARY KEY, n int);; CREATE INDEX ON t (n);;
        INSERT INTO plans VALUES ('ANALYZE t');; INSERT INTO t (n) VALUES (interfere())";
    client.query(sql).await;
    assert_eq!(client.query("SELECT id, n FROM t").await, ["1|1"]);
    let sql = "SELECT stat FROM sqlite_stat1 WHERE tbl = 't'";
    assert_eq!(client.query(sql).await, ["1 1"]);
}
