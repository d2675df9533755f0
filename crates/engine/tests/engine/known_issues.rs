//! Results that differ from PostgreSQL 15 without an error. `README.md` lists them.
//! Each test asserts PostgreSQL's result, and `should_panic` names the current one.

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
#[should_panic(expected = "0A000")]
async fn known_issue_view_with_a_field_of_a_row_from_a_subquery_survives_a_dropped_column() {
    let setup = "CREATE TABLE task AS SELECT 2 AS cost, 1 AS id;; CREATE VIEW ids AS SELECT (item).id FROM (SELECT task AS item FROM task) items";
    assert_result(setup, "ALTER TABLE task DROP cost CASCADE;; TABLE ids", "1").await;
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
async fn subquery_of_a_delete_alternates_its_condition_and_its_output() {
    let setup = "CREATE TABLE t (id int PRIMARY KEY);; INSERT INTO t SELECT generate_series(1, 4);; CREATE SEQUENCE s;;
        CREATE VIEW v AS SELECT id + 1 AS id FROM t WHERE id < 3;;
        CREATE FUNCTION take_number(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('s'); END $$";
    let sql = "DELETE FROM t WHERE id IN (SELECT take_number(id) FROM v WHERE take_number(id) > 0) RETURNING id";
    assert_outcomes(setup, &[(sql, "2,4")]).await;
}
