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

/// A function that is declared immutable can still depend on the session or on a table.
#[tokio::test]
async fn write_computes_a_stored_column_only_if_it_assigns_an_operand() {
    let (old_row, new_row) = ("2020-01-01|2020-01-01!", "2019-12-31|2019-12-31!");
    for suffix in ["", "WITHOUT ROWID"] {
        for trigger in [
            "SELECT 1",
            "CREATE TRIGGER read_day BEFORE UPDATE ON t BEGIN SELECT new.day; END",
        ] {
            for (write, expected) in [
                ("UPDATE t SET state = 1", old_row),
                ("UPDATE t SET id = 2", old_row),
                ("UPDATE OR REPLACE t SET state = NULL", old_row),
                ("UPDATE t SET state = n FROM (SELECT 1 AS n) AS s", old_row),
                (
                    "INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET state = 1",
                    old_row,
                ),
                ("UPDATE t SET at = at", new_row),
            ] {
                let setup = format!(
                    "CREATE TABLE zone AS SELECT 'UTC' AS name;;
                    CREATE FUNCTION format_day(timestamptz) RETURNS text LANGUAGE sql IMMUTABLE
                        AS $$ SELECT to_char($1 AT TIME ZONE (SELECT name FROM zone), 'YYYY-MM-DD') $$;;
                    CREATE TABLE t (id int PRIMARY KEY, at timestamptz, state int NOT NULL DEFAULT 0,
                        day text GENERATED ALWAYS AS (format_day(at)) STORED UNIQUE,
                        label text GENERATED ALWAYS AS (day || '!') VIRTUAL UNIQUE) {suffix};;
                    {trigger};; INSERT INTO t (id, at) VALUES (1, '2020-01-01 01:00+00');;
                    UPDATE zone SET name = 'America/New_York'"
                );
                let [mut client] = Fixture::create(&setup).await.connect();
                client.query(write).await;
                let checks = "SELECT day, label FROM t NOT INDEXED;; PRAGMA integrity_check";
                assert_eq!(
                    client.query(checks).await,
                    [expected, "ok"],
                    "{suffix};; {trigger};; {write}"
                );
            }
        }
    }
}

#[tokio::test]
async fn schema_change_keeps_the_values_of_a_stored_column() {
    for suffix in ["", "WITHOUT ROWID"] {
        for change in [
            "ALTER TABLE t ALTER state TYPE text",
            "ALTER TABLE t ALTER gross TYPE numeric",
            "ALTER TABLE t DROP CONSTRAINT t_gross_key",
            "ALTER TABLE t DROP state",
            "ALTER TABLE t ADD token float8 DEFAULT random()",
            "ALTER TABLE t ADD twice int GENERATED ALWAYS AS (net * 2) STORED",
            "VACUUM",
        ] {
            let setup = format!(
                "CREATE TABLE tax AS SELECT 19 AS rate;;
                CREATE FUNCTION add_tax(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 + rate FROM tax';;
                CREATE TABLE t (id int PRIMARY KEY, state int UNIQUE, net int, half int AS (net / 2),
                    gross int GENERATED ALWAYS AS (add_tax(net)) STORED UNIQUE, note text) {suffix};;
                CREATE INDEX ON t (gross, id);;
                INSERT INTO t (id, net, note) VALUES (1, 100, 'a');; UPDATE tax SET rate = 25"
            );
            let [mut client] = Fixture::create(&setup).await.connect();
            client.query(change).await;
            let checks = "SELECT half, gross, note FROM t NOT INDEXED;; PRAGMA integrity_check;;
                UPDATE t SET net = net RETURNING gross";
            assert_eq!(
                client.query(checks).await,
                ["50|119|a", "ok", "125"],
                "{suffix};; {change}"
            );
        }
    }
}

#[tokio::test]
async fn type_change_reaches_a_stored_column_through_a_virtual_one() {
    let setup = "CREATE TABLE t (n int, v int AS (n + 1), s int AS (v * 2) STORED);; INSERT INTO t VALUES (1)";
    let cases = [
        ("ALTER TABLE t ALTER n TYPE int USING 5;; TABLE t", "5|6|12"),
        ("ALTER TABLE t ALTER s TYPE int USING 0", "0A000"),
    ];
    assert_outcomes(setup, &cases).await;
}
