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
async fn whole_row_follows_each_action_of_a_statement() {
    let setup = "CREATE TABLE task (a int, b int, c int NOT NULL, d int);; INSERT INTO task VALUES (1, 2, 3, 4);;
        CREATE VIEW document AS SELECT to_json(t)::text AS body FROM task t ORDER BY c";
    #[rustfmt::skip]
    let cases = [
        ("ALTER TABLE task DROP a, ADD e int DEFAULT 5, DROP b, ALTER c DROP NOT NULL;; TABLE document", r#"{"c":3,"d":4,"e":5}"#),
        ("ALTER TABLE task DROP e, ADD e text DEFAULT 'x';; TABLE document", r#"{"c":3,"d":4,"e":"x"}"#),
        ("ALTER TABLE task DROP c", "2BP01"),
        ("CREATE VIEW field AS SELECT (t).e FROM task t;; ALTER TABLE task DROP e", "2BP01"),
        ("ALTER TABLE task DROP d;; TABLE field", "x"),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn view_with_a_field_of_a_whole_row_survives_a_dropped_column() {
    let setup = "CREATE TABLE task AS SELECT 1 AS id, 2 AS cost;; CREATE VIEW ids AS SELECT (task).id FROM task";
    assert_outcomes(setup, &[("ALTER TABLE task DROP cost;; TABLE ids", "1")]).await;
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

#[tokio::test]
async fn missing_table_with_a_long_name_in_a_schema_is_reported() {
    let query = format!("TABLE tenant.{}", "n".repeat(63));
    assert_outcomes("CREATE SCHEMA tenant", &[(&query, "42P01")]).await;
}
