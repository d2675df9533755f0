//! An index has the present results of the functions that it calls, directly or not.

use crate::support::*;

const INNER: &str = "FUNCTION get_offset(int) RETURNS int LANGUAGE sql IMMUTABLE";

#[tokio::test]
async fn index_follows_each_change_of_a_function_that_it_reaches() {
    let replacement = format!("CREATE OR REPLACE {INNER} AS 'SELECT 100'");
    let recreation = format!("DROP FUNCTION get_offset;; {replacement}");
    let swap = format!(
        "CREATE {} AS 'SELECT 100';; DROP FUNCTION get_offset;; ALTER FUNCTION get_other RENAME TO get_offset",
        INNER.replace("get_offset", "get_other")
    );
    for (definition, key, changes) in [
        (
            "ALTER TABLE t ADD k int AS (n + get_offset(n));; CREATE INDEX ON t (k)",
            "k",
            &[&replacement][..],
        ),
        (
            "ALTER TABLE t ADD k int AS (add_offset(n)) UNIQUE",
            "k",
            &[&replacement, &recreation, &swap],
        ),
        (
            "CREATE INDEX ON t (add_offset(n))",
            "add_offset(n)",
            &[&replacement, &recreation, &swap],
        ),
        (
            "CREATE INDEX ON t (n) WHERE add_offset(n) > 50",
            "add_offset(n)",
            &[&replacement],
        ),
    ] {
        for change in changes {
            let setup = format!(
                "CREATE {INNER} AS 'SELECT 10';;
                CREATE FUNCTION add_offset(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + get_offset($1)';;
                CREATE TABLE t (n int);; INSERT INTO t VALUES (1), (2);; {definition}"
            );
            let [mut client] = Fixture::create(&setup).await.connect();
            client.query(change).await;
            let checks = format!("SELECT n FROM t WHERE {key} = 101;; PRAGMA integrity_check");
            assert_eq!(
                client.query(&checks).await,
                ["1", "ok"],
                "{definition};; {change}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replacement_sees_the_generated_values_of_an_open_transaction() {
    let setup = format!(
        "CREATE {INNER} AS 'SELECT 10';; CREATE TABLE t (n int, k int GENERATED ALWAYS AS (get_offset(n)) STORED)"
    );
    let script = format!(
        "a: BEGIN;; INSERT INTO t VALUES (1)
        b: CREATE OR REPLACE {INNER} AS 'SELECT 100' -> waits
        a: COMMIT
        b: -> 0A000
        a: UPDATE t SET n = n RETURNING k -> 10"
    );
    run_schedule(&setup, &script).await;
}
