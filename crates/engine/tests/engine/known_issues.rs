//! Results that differ from PostgreSQL 15 without an error. `README.md` lists them.
//! Each test asserts PostgreSQL's result, and `should_panic` names the current one.

use tenure_protocol::statement::Output;

use crate::support::*;

async fn assert_result(setup: &str, query: &str, expected: &str) {
    let fixture = Fixture::create(setup).await;
    let [mut client] = fixture.connect();
    let actual = client.query(query).await.pop().unwrap();
    assert_eq!(actual, expected, "the result is {actual}.");
}

#[tokio::test]
async fn cursor_with_a_volatile_call_fails_only_at_the_failing_row() {
    let setup =
        "CREATE FUNCTION divide(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 6 / n; END';;
        CREATE FUNCTION fetch_first(OUT result text) LANGUAGE plpgsql AS $$
        DECLARE quotients CURSOR FOR SELECT divide(3 - n) FROM generate_series(1, 3) n;
        BEGIN OPEN quotients; FETCH quotients INTO result;
        EXCEPTION WHEN division_by_zero THEN result := 'caught'; END $$";
    assert_result(setup, "SELECT fetch_first()", "3").await;
}

#[tokio::test]
async fn function_adds_a_column_in_a_query_with_a_subquery() {
    let setup = "CREATE TABLE items (id int);; INSERT INTO items VALUES (1), (2);; CREATE TABLE notes (id int);;
        CREATE FUNCTION add_stock() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            EXECUTE 'ALTER TABLE items ADD stock int DEFAULT 1';
            EXECUTE 'UPDATE items SET stock = 2';
            RETURN 7;
        END $$";
    assert_result(
        setup,
        "SELECT add_stock(), (SELECT count(*) FROM notes)",
        "7|0",
    )
    .await;
}

#[tokio::test]
#[should_panic(expected = "the result is 3.")]
async fn known_issue_filter_under_a_window_sees_the_previous_row_of_its_insert() {
    let setup = "CREATE TABLE t (n bigint);;
        CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END'";
    let query = "INSERT INTO t SELECT count_rows() + row_number() OVER () FROM generate_series(1, 4) s WHERE count_rows() + 0 * s < 2;; SELECT count(*) FROM t";
    assert_result(setup, query, "2").await;
}

#[tokio::test]
#[should_panic(expected = "the result is 4.")]
async fn known_issue_lag_with_a_volatile_offset_makes_a_call_only_for_an_existing_row() {
    let query = "SELECT lag(nextval('s'), ceil(random() / 2 + 0.1)::int) OVER (ORDER BY n) FROM generate_series(1, 3) n;; SELECT nextval('s')";
    assert_result("CREATE SEQUENCE s", query, "3").await;
}

#[tokio::test]
#[should_panic(expected = "0A000")]
async fn known_issue_view_with_a_field_of_a_row_from_a_subquery_survives_a_dropped_column() {
    let setup = "CREATE TABLE task AS SELECT 2 AS cost, 1 AS id;; CREATE VIEW ids AS SELECT (item).id FROM (SELECT task AS item FROM task) items";
    assert_result(setup, "ALTER TABLE task DROP cost CASCADE;; TABLE ids", "1").await;
}

#[tokio::test]
#[should_panic(expected = "got <(4294967296,1)>")]
async fn known_issue_tid_refuses_a_block_number_of_over_32_bits() {
    assert_outcomes("", &[("SELECT '(4294967296,1)'::tid::text", "22P02")]).await;
}

#[tokio::test]
async fn volatile_call_follows_the_end_of_a_set_under_distinct_on() {
    let query = "SELECT DISTINCT ON (2) nextval('s'), generate_series(1, 2);; SELECT nextval('s')";
    assert_result("CREATE SEQUENCE s", query, "4").await;
}

#[tokio::test]
#[should_panic(expected = "got <23502>")]
async fn known_issue_table_from_an_outer_join_stores_null_in_a_not_null_domain() {
    let setup = "CREATE DOMAIN code AS text NOT NULL;; CREATE TABLE items (id int, code code);; INSERT INTO items VALUES (1, 'a')";
    let sql = "CREATE TABLE copies AS SELECT other.code FROM items LEFT JOIN items other ON false";
    assert_outcomes(setup, &[(sql, "ok")]).await;
}

#[tokio::test]
#[should_panic(expected = "the result is 4.")]
async fn known_issue_volatile_call_follows_the_end_of_a_set_under_a_limit() {
    let query = "SELECT nextval('s'), generate_series(1, 2) FROM generate_series(1, 2) n LIMIT 3;; SELECT nextval('s')";
    assert_result("CREATE SEQUENCE s", query, "5").await;
}

#[tokio::test]
async fn subquery_of_a_delete_alternates_its_condition_and_its_output() {
    let setup = "CREATE TABLE t (id int PRIMARY KEY);; INSERT INTO t SELECT generate_series(1, 4);; CREATE SEQUENCE s;;
        CREATE VIEW v AS SELECT id + 1 AS id FROM t WHERE id < 3;;
        CREATE FUNCTION take_number(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('s'); END $$";
    let sql = "DELETE FROM t WHERE id IN (SELECT take_number(id) FROM v WHERE take_number(id) > 0) RETURNING id";
    assert_outcomes(setup, &[(sql, "2,4")]).await;
}

#[tokio::test]
#[should_panic(expected = "the result is É.")]
async fn known_issue_parameter_has_the_collation_of_its_argument() {
    let setup =
        "CREATE FUNCTION convert_case(word text) RETURNS text LANGUAGE sql AS 'SELECT upper(word)'";
    assert_result(setup, "SELECT convert_case('é' COLLATE \"C\")", "é").await;
}

#[tokio::test]
#[should_panic(expected = "the result is É|É|É.")]
async fn known_issue_name_has_the_c_collation_outside_the_catalog() {
    let setup = "CREATE TABLE words (word name);; INSERT INTO words VALUES ('é');;
        CREATE VIEW converted AS SELECT upper('é'::name) AS result";
    assert_result(
        setup,
        "SELECT upper(word), result, upper('é'::name) FROM words, converted",
        "é|é|é",
    )
    .await;
}

#[tokio::test]
#[should_panic(expected = "got <ok>")]
async fn known_issue_replaced_view_keeps_the_domain_of_an_array() {
    let setup =
        "CREATE DOMAIN amount AS int;; CREATE VIEW lists AS SELECT ARRAY[1::amount] AS list";
    let sql = "CREATE OR REPLACE VIEW lists AS SELECT ARRAY[1] AS list";
    assert_outcomes(setup, &[(sql, "42P16")]).await;
}

#[tokio::test]
#[should_panic(expected = "the type is 1007.")]
async fn known_issue_array_of_a_domain_is_described_with_its_own_type() {
    let [mut client] = Fixture::create("CREATE DOMAIN amount AS int")
        .await
        .connect();
    let expected = client
        .query_outcome("SELECT typarray FROM pg_type WHERE typname = 'amount'")
        .await;
    let step = create_describe_step("SELECT ARRAY[1::amount]");
    let reply = client.send_steps(vec![step]).await.reply;
    let Some(Output::Description(description)) = reply.outputs.first() else {
        panic!("{reply:?}");
    };
    let actual = description.columns[0].type_oid.0.to_string();
    assert_eq!(actual, expected, "the type is {actual}.");
}

#[tokio::test]
#[should_panic(expected = "got <1|2,2|2>")]
async fn known_issue_default_of_an_upsert_reads_the_id_of_its_own_row() {
    let setup = "CREATE SEQUENCE ids;; CREATE FUNCTION get_id() RETURNS bigint LANGUAGE sql AS $$ SELECT currval('ids') $$;;
        CREATE TABLE orders (id int DEFAULT nextval('ids') PRIMARY KEY, code int DEFAULT get_id(), amount int)";
    let sql = "INSERT INTO orders (amount) VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET amount = 0 RETURNING id, code";
    assert_outcomes(setup, &[(sql, "1|1,2|2")]).await;
}

#[tokio::test]
#[should_panic(expected = "got <2|1,3|2>")]
async fn known_issue_call_in_several_rows_follows_the_default_of_a_serial_key() {
    let setup = "CREATE TABLE nodes (id serial PRIMARY KEY, root_id int);;
        CREATE FUNCTION get_id() RETURNS bigint LANGUAGE sql AS $$ SELECT currval('nodes_id_seq') $$";
    let sql = "INSERT INTO nodes DEFAULT VALUES;; INSERT INTO nodes VALUES (DEFAULT, get_id()), (DEFAULT, get_id()) RETURNING *";
    assert_outcomes(setup, &[(sql, "2|2,3|3")]).await;
}

#[tokio::test]
#[should_panic(expected = "the result is caught.")]
async fn known_issue_no_handler_catches_the_refusal_of_a_check_that_is_not_valid() {
    let setup = "CREATE TABLE items AS SELECT 1 AS id;;
        CREATE FUNCTION add_check() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
            ALTER TABLE items ADD CHECK (id < 0) NOT VALID; RETURN 'added';
        EXCEPTION WHEN OTHERS THEN RETURN 'caught'; END $$";
    assert_result(setup, "SELECT add_check()", "added").await;
}

#[tokio::test]
#[should_panic(expected = "got <1>")]
async fn known_issue_standard_body_binds_to_a_temp_table() {
    let sql = "CREATE TEMP TABLE items (id int);;
        CREATE FUNCTION count_items() RETURNS bigint LANGUAGE sql RETURN (SELECT count(*) FROM items);; SELECT count_items()";
    assert_outcomes("CREATE TABLE items AS SELECT 1 AS id", &[(sql, "0")]).await;
}

#[tokio::test]
#[should_panic(expected = "the result is {\"x\":1}.")]
async fn known_issue_view_with_column_aliases_follows_its_whole_row() {
    let setup = "CREATE TABLE items AS SELECT 1 AS x;; CREATE VIEW documents AS SELECT row_to_json(i)::text FROM items AS i(c);;
        ALTER TABLE items RENAME x TO z";
    assert_result(setup, "TABLE documents", r#"{"z":1}"#).await;
}

#[tokio::test]
#[should_panic(expected = "the result is float.")]
async fn known_issue_parameter_of_dynamic_sql_chooses_an_overload_by_its_domain() {
    let setup = "CREATE DOMAIN positive AS int CHECK (VALUE > 0);;
        CREATE FUNCTION get_kind(positive) RETURNS text LANGUAGE sql RETURN 'domain';;
        CREATE FUNCTION get_kind(float8) RETURNS text LANGUAGE sql RETURN 'float';;
        CREATE FUNCTION call_overload() RETURNS text LANGUAGE plpgsql AS $$ DECLARE n positive := 1; kind text; BEGIN
            EXECUTE 'SELECT get_kind($1)' INTO kind USING n; RETURN kind; END $$";
    assert_result(setup, "SELECT call_overload()", "domain").await;
}
