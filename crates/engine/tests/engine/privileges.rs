//! What `REVOKE ... FROM PUBLIC` takes from a read-only login.

use crate::support::*;

const SETUP: &str = "CREATE TABLE t AS SELECT 1 AS n;; CREATE SCHEMA private;;
    CREATE FUNCTION get_secret() RETURNS int STABLE LANGUAGE sql AS 'SELECT 7';;
    CREATE FUNCTION private.list_secrets() RETURNS SETOF int LANGUAGE sql AS 'SELECT 8';;
    CREATE PROCEDURE private.run_job() LANGUAGE plpgsql AS 'BEGIN END';;
    CREATE FUNCTION call_as_invoker() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN get_secret(); END';;
    CREATE FUNCTION call_as_owner() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT call_as_invoker()';;
    CREATE VIEW secrets AS SELECT get_secret()";

async fn connect_logins() -> [Client; 2] {
    let [owner, mut reader] = Fixture::create(SETUP).await.connect();
    reader.state.is_login_read_only = true;
    [owner, reader]
}

#[tokio::test]
async fn execute_privilege_decides_each_kind_of_call() {
    const CALLS: [&str; 8] = [
        "SELECT get_secret()",
        "SELECT call_as_invoker()",
        "TABLE secrets",
        "DO 'BEGIN PERFORM get_secret(); END'",
        "SELECT call_as_owner()",
        "SELECT * FROM private.list_secrets()",
        "CALL private.run_job()",
        "SELECT has_function_privilege('get_secret()', 'execute')::text",
    ];
    const PERMITTED: &str = "7 7 7 ok 7 8 ok true";
    const DENIED: &str = "42501 42501 42501 42501 7 8 ok false";
    let [mut owner, mut reader] = connect_logins().await;
    for (change, expected) in [
        (
            "REVOKE ALL ON FUNCTION pg_sleep(float8) FROM PUBLIC",
            PERMITTED,
        ),
        ("REVOKE EXECUTE ON FUNCTION get_secret FROM PUBLIC", DENIED),
        (
            "CREATE OR REPLACE FUNCTION get_secret() RETURNS int STABLE LANGUAGE sql AS 'SELECT 3 + 4'",
            DENIED,
        ),
        (
            "GRANT ALL PRIVILEGES ON ROUTINE public.get_secret() TO PUBLIC",
            PERMITTED,
        ),
        (
            "REVOKE ALL ON ALL FUNCTIONS IN SCHEMA private FROM PUBLIC",
            "7 7 7 ok 7 42501 ok true",
        ),
        (
            "DO 'BEGIN REVOKE ALL ON ALL PROCEDURES IN SCHEMA private FROM PUBLIC; END'",
            "7 7 7 ok 7 42501 42501 true",
        ),
        (
            "GRANT EXECUTE ON ALL ROUTINES IN SCHEMA public, private TO PUBLIC",
            PERMITTED,
        ),
        (
            "BEGIN;; REVOKE ALL ON FUNCTION get_secret FROM PUBLIC;; ROLLBACK",
            PERMITTED,
        ),
    ] {
        owner.query(change).await;
        for (client, expected) in [(&mut owner, PERMITTED), (&mut reader, expected)] {
            let mut outcomes = Vec::new();
            for sql in CALLS {
                outcomes.push(client.query_outcome(sql).await);
            }
            assert_eq!(outcomes.join(" "), expected, "{change}");
        }
    }
    let sql = "REVOKE ALL ON FUNCTION get_secrt() FROM PUBLIC";
    assert_eq!(owner.query_outcome(sql).await, "42883");
    let sql = "GRANT ALL ON FUNCTION get_secret() TO PUBLIC";
    assert_eq!(reader.query_outcome(sql).await, "25006");
}

#[tokio::test]
async fn connect_privilege_decides_also_for_a_cached_plan() {
    let [mut owner, mut reader] = connect_logins().await;
    let name = owner
        .query_outcome("SELECT quote_ident(current_database())")
        .await;
    for (change, expected) in [
        ("REVOKE CONNECT ON DATABASE other FROM PUBLIC", "1"),
        ("REVOKE TEMP, CONNECT ON DATABASE NAME FROM PUBLIC", "42501"),
        (
            "COMMENT ON DATABASE NAME IS 'shop';; CREATE TABLE other (n int)",
            "42501",
        ),
        ("GRANT ALL ON DATABASE NAME TO PUBLIC", "1"),
    ] {
        owner.query(&change.replace("NAME", &name)).await;
        for _ in 0..3 {
            assert_eq!(owner.query_outcome("TABLE t").await, "1");
            assert_eq!(reader.query_outcome("TABLE t").await, expected, "{change}");
        }
    }
}

/// PostgreSQL gives the same answers to an owner that is no superuser.
#[tokio::test]
async fn owner_cannot_disable_the_triggers_of_a_foreign_key() {
    let setup = "CREATE TABLE parents (id int PRIMARY KEY);; CREATE TABLE children (id int REFERENCES parents);; CREATE TABLE others (id int)";
    let cases = [
        ("ALTER TABLE parents DISABLE TRIGGER ALL", "42501"),
        ("ALTER TABLE children DISABLE TRIGGER ALL", "42501"),
        ("ALTER TABLE children DISABLE TRIGGER USER", "ok"),
        ("ALTER TABLE others DISABLE TRIGGER ALL", "ok"),
    ];
    assert_outcomes(setup, &cases).await;
}
