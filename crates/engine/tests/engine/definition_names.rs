//! Schema changes that must resolve a name, or find a dependency, as PostgreSQL does.

use tenure_protocol::statement::Settings;

use crate::support::*;

#[tokio::test]
async fn view_of_a_whole_row_survives_a_dropped_column() {
    let setup = "CREATE TABLE task (id int, note text);; INSERT INTO task VALUES (1, 'x');;
        CREATE VIEW document AS SELECT to_json(task)::text AS body FROM task;; ALTER TABLE task DROP note CASCADE";
    let cases = [("TABLE document", r#"{"id":1}"#)];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn table_named_like_a_pragma_function_blocks_no_schema_change() {
    let setup = "CREATE TABLE pragma_table_info (id int)";
    let cases = [
        ("CREATE FUNCTION get_zero() RETURNS int RETURN 0", "ok"),
        ("DROP TABLE pragma_table_info", "ok"),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn default_finds_a_sequence_outside_the_first_schema_of_the_search_path() {
    let setup = "CREATE SCHEMA tenant;; CREATE SEQUENCE numbers";
    let [mut client] = Fixture::create(setup).await.connect();
    let settings = Settings::from_iter([("search_path", "tenant, public")]);
    let sql = "CREATE TABLE ticket (number int DEFAULT nextval('public.numbers'));;
        INSERT INTO tenant.ticket DEFAULT VALUES RETURNING number";
    assert_eq!(client.query_with_settings(sql, &settings).await, ["1"]);
}

#[tokio::test]
async fn no_table_hides_a_pragma_function_from_the_engine() {
    let names = "table_info table_xinfo table_list index_list index_info index_xinfo foreign_key_list foreign_key_check page_count page_size";
    let creations = Vec::from_iter(
        (names.split(' ')).map(|name| format!("CREATE TABLE pragma_{name} (id int)")),
    );
    let cases = [
        (
            "CREATE TABLE parent (id int PRIMARY KEY, size int UNIQUE)",
            "ok",
        ),
        ("CREATE TABLE child (id int REFERENCES parent)", "ok"),
        ("INSERT INTO parent VALUES (1, 1)", "ok"),
        ("CREATE INDEX ON parent (size) WHERE size > 0", "ok"),
        ("ALTER TABLE child ALTER id TYPE bigint", "ok"),
        ("ALTER TABLE parent ADD CHECK (size > 0)", "ok"),
        ("SELECT id FROM parent WHERE size = 1", "1"),
        ("SELECT id FROM parent WHERE size = 1 + 0", "1"),
        (
            "SELECT count(*) FROM parent WHERE pg_total_relation_size('parent') > 0",
            "1",
        ),
        ("DROP TABLE pragma_index_list", "ok"),
    ];
    assert_outcomes(&creations.join(";; "), &cases).await;
}
