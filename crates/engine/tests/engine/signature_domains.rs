//! Domains as the types of a routine's parameters, result and variables.

use crate::legacy_scans::{edit_file, open_file};
use crate::support::*;

#[tokio::test]
async fn parameter_gets_a_later_check_of_its_domain() {
    let setup = "CREATE DOMAIN amount AS int;; CREATE FUNCTION copy_amount(amount) RETURNS int LANGUAGE sql AS 'SELECT $1';;
        ALTER DOMAIN amount ADD CHECK (VALUE > 0)";
    let cases = [
        ("SELECT copy_amount(-5)", "23514"),
        ("SELECT copy_amount(5)", "5"),
        (
            "ALTER DOMAIN amount DROP CONSTRAINT amount_check;; SELECT copy_amount(-5)",
            "-5",
        ),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn overload_for_a_domain_keeps_that_of_its_base_type() {
    let setup =
        "CREATE DOMAIN amount AS int;; CREATE FUNCTION get_type(int) RETURNS text RETURN 'int';;
        CREATE FUNCTION get_name(amount) RETURNS text RETURN 'old'";
    let cases = [
        (
            "CREATE OR REPLACE FUNCTION get_type(amount) RETURNS text RETURN 'amount'",
            "0A000",
        ),
        (
            "CREATE OR REPLACE FUNCTION get_name(int) RETURNS text RETURN 'int'",
            "0A000",
        ),
        (
            "DROP FUNCTION IF EXISTS get_type(amount), get_name(int)",
            "ok",
        ),
        (
            "CREATE OR REPLACE FUNCTION get_name(amount) RETURNS text RETURN 'new'",
            "ok",
        ),
        ("SELECT get_type(1), get_name(1)", "int|new"),
        ("DROP DOMAIN amount", "2BP01"),
        ("DROP DOMAIN amount CASCADE;; SELECT get_type(1)", "int"),
        ("SELECT get_name(1)", "42883"),
    ];
    assert_outcomes(setup, &cases).await;
}

/// Cluster version 5 stored a domain in a signature as its base type, and without this flag.
async fn create_routines_of_version_5(setup: &str) -> Fixture {
    let fixture = Fixture::create(&format!("CREATE DOMAIN amount AS int;; {setup}")).await;
    let edit = r#"PRAGMA writable_schema = ON; UPDATE sqlite_tenure_catalog SET definition = replace(definition, ',"records_domains":true', '')"#;
    open_file(&edit_file(&fixture.storage.build_file(), edit))
}

#[tokio::test]
async fn routine_of_version_5_gets_its_domain_when_it_is_replaced() {
    let definition =
        "CREATE OR REPLACE FUNCTION copy_amount(amount) RETURNS amount IMMUTABLE RETURN $1";
    let setup = format!(
        "{};; CREATE TABLE t (n int);; CREATE INDEX ON t (copy_amount(n))",
        definition.replace("(amount) RETURNS amount", "(int) RETURNS int")
    );
    let fixture = create_routines_of_version_5(&setup).await;
    let [mut client] = fixture.connect();
    client
        .query("COMMENT ON FUNCTION copy_amount(amount) IS 'found'")
        .await;
    client.query(definition).await;
    let sql = "ALTER DOMAIN amount ADD CHECK (VALUE > 0);; SELECT copy_amount(-5)";
    assert_eq!(client.query_outcome(sql).await, "23514");
}

#[tokio::test]
async fn overload_for_a_domain_keeps_a_routine_of_version_5() {
    let define = |type_name: &str, result: &str| {
        format!(
            "CREATE OR REPLACE FUNCTION get_name({type_name}) RETURNS text LANGUAGE sql AS $$SELECT '{result}'$$;; SELECT get_name(1)"
        )
    };
    let fixture = create_routines_of_version_5(&define("int", "old")).await;
    let [mut client] = fixture.connect();
    for (sql, expected) in [
        (define("amount", "new"), "0A000"),
        ("SELECT get_name(1)".to_owned(), "old"),
        (define("amount", "old"), "old"),
        (define("amount", "new"), "new"),
    ] {
        assert_eq!(client.query_outcome(&sql).await, expected, "{sql}");
    }
}
