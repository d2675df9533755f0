//! Statements, cursors and parameters under a session's changing settings.

use std::time::Duration;

use tokio_postgres::SimpleQueryMessage;
use tokio_postgres::types::Type;

use crate::support::{get_sqlstate, query_integer};
use crate::{count_items, insert_item, start_default_shop};

const TENANTS: &str = "CREATE SCHEMA a; CREATE TABLE a.t (n int8, amount real); INSERT INTO a.t VALUES (1);
    CREATE SCHEMA b; CREATE TABLE b.t (n int8, amount numeric); INSERT INTO b.t VALUES (2);
    CREATE FUNCTION public.read_n() RETURNS int8 STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM t); END'";

#[tokio::test]
async fn shared_description_has_the_types_of_its_search_path() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    client.batch_execute(TENANTS).await.unwrap();
    for (schema, expected) in [("a", Type::FLOAT4), ("b", Type::NUMERIC)] {
        let setup = format!("BEGIN; SET LOCAL search_path = {schema}; SELECT * FROM t");
        client.batch_execute(&setup).await.unwrap();
        let statement = client.prepare("UPDATE t SET amount = $1").await.unwrap();
        assert_eq!(statement.params(), std::slice::from_ref(&expected));
        let statement = client.prepare("SELECT amount FROM t").await.unwrap();
        assert_eq!(statement.columns()[0].type_(), &expected);
        client.batch_execute("COMMIT").await.unwrap();
    }
}

#[tokio::test]
async fn shared_description_has_no_replaced_parameter_type() {
    let (cluster, database) = start_default_shop().await;
    let (client, other) = (
        cluster.connect(&database).await,
        cluster.connect(&database).await,
    );
    client.batch_execute(TENANTS).await.unwrap();
    let sql = "UPDATE a.t SET amount = $1";
    client.batch_execute("BEGIN; TABLE b.t").await.unwrap();
    assert_eq!(client.prepare(sql).await.unwrap().params(), [Type::FLOAT4]);
    let change = "ALTER TABLE a.t ALTER amount TYPE numeric";
    other.batch_execute(change).await.unwrap();
    assert_eq!(client.prepare(sql).await.unwrap().params(), [Type::NUMERIC]);
}

#[tokio::test]
async fn portal_resolves_names_with_the_search_path_of_its_bind() {
    let (cluster, database) = start_default_shop().await;
    let mut client = cluster.connect(&database).await;
    client.batch_execute(TENANTS).await.unwrap();
    for (sql, next_statement, expected) in [
        ("SELECT n FROM t", "", Ok(1i64)),
        ("SELECT n FROM t", "INSERT INTO t VALUES (3)", Ok(1)),
        ("SELECT n * 10 + public.read_n() FROM t", "", Ok(12)),
        ("DELETE FROM t RETURNING n", "", Ok(1)),
        ("TRUNCATE t", "", Err("0A000")),
    ] {
        let transaction = client.transaction().await.unwrap();
        transaction
            .batch_execute("SET LOCAL search_path = a")
            .await
            .unwrap();
        let portal = transaction.bind(sql, &[]).await.unwrap();
        let change = format!("SET LOCAL search_path = b; {next_statement}");
        transaction.batch_execute(&change).await.unwrap();
        let result = transaction.query_portal(&portal, 0).await;
        let actual =
            get_sqlstate(&result).map_or_else(|| Ok(result.as_ref().unwrap()[0].get(0)), Err);
        assert_eq!(actual, expected, "{sql}; {next_statement}");
    }
    let script =
        "BEGIN; SET search_path = a; DECLARE c CURSOR FOR SELECT n FROM t; SET search_path = b";
    client.batch_execute(script).await.unwrap();
    assert_eq!(query_integer(&client, "FETCH c").await.unwrap(), 1);
}

#[tokio::test]
async fn custom_parameter_is_empty_after_its_scope() {
    let (cluster, database) = start_default_shop().await;
    for (script, sqlstate) in [
        ("BEGIN; SET LOCAL app.id = 7; COMMIT", None),
        ("BEGIN; SET app.id = 7; ROLLBACK", None),
        ("SET app.id = 7; RESET ALL", None),
        (
            "SET LOCAL app.id = 7; SELECT set_config('app.id', v, false) FROM (VALUES ('7')) t (v)",
            Some("0A000"),
        ),
    ] {
        let client = cluster.connect(&database).await;
        assert_eq!(
            get_sqlstate(&client.batch_execute(script).await),
            sqlstate,
            "{script}"
        );
        for sql in ["SHOW app.id", "SELECT current_setting('app.id', true)"] {
            let row = client.query_one(sql, &[]).await.unwrap();
            assert_eq!(row.get::<_, Option<&str>>(0), Some(""), "{script}");
        }
    }
}

#[tokio::test]
async fn statements_that_the_gateway_answers_restart_the_idle_timeout() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    let script = "SET idle_in_transaction_session_timeout = '4s'; BEGIN";
    client.batch_execute(script).await.unwrap();
    insert_item(&client, "kept").await.unwrap();
    for _ in 0..50 {
        tokio::time::sleep(Duration::from_millis(100)).await;
        client.batch_execute("-- ping").await.unwrap();
    }
    client.batch_execute("COMMIT").await.unwrap();
    assert_eq!(count_items(&client).await, 1);
}

#[tokio::test]
async fn cursor_has_the_path_of_its_declaration_and_routines_that_of_the_fetch() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    client.batch_execute(TENANTS).await.unwrap();
    let definitions = "CREATE VIEW call_view AS SELECT read_n() AS v;
        CREATE VIEW schema_view AS SELECT current_schema() AS v;
        CREATE FUNCTION read_volatile_n() RETURNS int8 LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM t); END';
        CREATE SEQUENCE a.s START 1; CREATE SEQUENCE b.s START 2";
    client.batch_execute(definitions).await.unwrap();
    for (expression, expected) in [
        ("(SELECT v FROM public.call_view)", 12),
        ("public.read_n()", 12),
        ("public.read_volatile_n()", 12),
        ("(SELECT ascii(v::text) - 96 FROM public.schema_view)", 12),
        ("ascii(current_setting('search_path')) - 96", 12),
        (
            "CASE to_regclass('t')::oid WHEN 'a.t'::regclass::oid THEN 1 ELSE 2 END",
            12,
        ),
        (
            "CASE 't'::regclass::oid WHEN 'a.t'::regclass::oid THEN 1 ELSE 2 END",
            11,
        ),
        ("nextval('s')", 11),
    ] {
        for fetch in ["FETCH c", "FETCH ALL FROM c"] {
            let script = format!(
                "ALTER SEQUENCE a.s RESTART; COMMIT; BEGIN; SET LOCAL search_path = a;
                DECLARE c CURSOR FOR SELECT n * 10 + {expression} FROM t; SET LOCAL search_path = b"
            );
            client.batch_execute(&script).await.unwrap();
            let actual = query_integer(&client, fetch).await.expect(expression);
            assert_eq!(actual, expected, "{expression}; {fetch}");
            client.batch_execute("ROLLBACK").await.unwrap();
        }
    }
}

#[tokio::test]
async fn cursor_keeps_its_sequence_after_a_change_of_search_path_and_a_write() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    client.batch_execute(TENANTS).await.unwrap();
    let script = "CREATE SEQUENCE a.s START 1; CREATE SEQUENCE b.s START 2; COMMIT; BEGIN; SET LOCAL search_path = a;
        DECLARE c CURSOR FOR SELECT n * 10 + nextval('s') FROM t; SET LOCAL search_path = b; DELETE FROM a.t";
    client.batch_execute(script).await.unwrap();
    let messages = client.simple_query("FETCH c").await.unwrap();
    assert!(matches!(&messages[1], SimpleQueryMessage::Row(row) if row.get(0) == Some("11")));
}

#[tokio::test]
async fn declared_cursor_that_reads_a_setting_sees_no_write_of_a_function() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    let script = "CREATE TEMP TABLE tally AS SELECT 1 AS n; SET app.tenant = 'a';
        CREATE FUNCTION add_row() RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO tally VALUES (2); END'; COMMIT; BEGIN;
        DECLARE c CURSOR FOR SELECT count(*) FROM tally, generate_series(1, 3) AS i WHERE current_setting('app.tenant') = 'a' GROUP BY i;
        SELECT add_row()";
    client.batch_execute(script).await.unwrap();
    for _ in 0..2 {
        assert_eq!(query_integer(&client, "FETCH c").await.unwrap(), 1);
    }
    client.batch_execute("SET app.tenant = 'b'").await.unwrap();
    let error = query_integer(&client, "FETCH c").await.unwrap_err();
    assert_eq!(error.code().map(|it| it.code()), Some("0A000"));
}

#[tokio::test]
async fn bound_write_runs_after_a_change_of_search_path() {
    let (cluster, database) = start_default_shop().await;
    let mut client = cluster.connect(&database).await;
    client.batch_execute(TENANTS).await.unwrap();
    let transaction = client.transaction().await.unwrap();
    let portal = transaction
        .bind("DELETE FROM a.t RETURNING n", &[])
        .await
        .unwrap();
    transaction
        .batch_execute("SET LOCAL search_path = b")
        .await
        .unwrap();
    let rows = transaction.query_portal(&portal, 0).await.unwrap();
    assert_eq!(rows[0].get::<_, i64>(0), 1);
}

#[tokio::test]
async fn set_config_changes_no_name_or_literal_of_its_statement() {
    let (cluster, database) = start_default_shop().await;
    let client = cluster.connect(&database).await;
    client.batch_execute(TENANTS).await.unwrap();
    let (path, zone) = ("'search_path', 'b'", "'TimeZone', 'Asia/Tokyo'");
    for (arguments, expression, expected) in [
        (path, "(SELECT n FROM t)", Ok("1")),
        (path, "(SELECT n FROM b.t)", Ok("2")),
        (
            path,
            "'t'::regclass::oid = 'a.t'::regclass::oid",
            Ok("true"),
        ),
        (
            path,
            "to_regclass('t')::oid = 'b.t'::regclass::oid",
            Ok("true"),
        ),
        (path, "public.read_n()", Ok("2")),
        (path, "current_schema()", Ok("b")),
        (path, "current_setting('search_path')", Ok("b")),
        (
            zone,
            "timestamptz '2020-01-01 00:00Z'",
            Ok("2020-01-01 09:00:00+09"),
        ),
        (
            zone,
            "timestamp '2020-01-01 00:00'",
            Ok("2020-01-01 00:00:00"),
        ),
        (zone, "timestamptz '2020-01-01 00:00'", Err("0A000")),
        (
            "'TimeZone', 'UTC'",
            "timestamptz '2020-01-01'",
            Ok("2020-01-01 00:00:00+00"),
        ),
    ] {
        let sql = format!("SELECT set_config({arguments}, true), ({expression})::text");
        client.batch_execute("SET search_path = a").await.unwrap();
        let read_simple = |messages: Vec<SimpleQueryMessage>| match &messages[1] {
            SimpleQueryMessage::Row(row) => row.get(1).unwrap().to_owned(),
            message => panic!("{message:?}"),
        };
        for result in [
            client.simple_query(&sql).await.map(read_simple),
            client.query_one(&sql, &[]).await.map(|row| row.get(1)),
        ] {
            let actual = get_sqlstate(&result).map_or_else(|| Ok(&**result.as_ref().unwrap()), Err);
            assert_eq!(actual, expected, "{sql}");
        }
    }
}
