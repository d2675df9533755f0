//! The views and triggers that fdb380dc stored with another meaning than their source has.

use tenure_sql::schema::Schema;

use crate::database::Database;

const SCHEMA: &str = r#"CREATE TABLE t (id int, word text COLLATE "C"); CREATE TABLE log (id int)"#;
/// The type of each view's column, its source, and the text that fdb380dc generated.
const ASCII_VIEWS: [[&str; 3]; 2] = [
    [
        "text",
        "SELECT initcap(word) AS value FROM t",
        r#"SELECT pg_string('initcap', "t"."word", '', '') AS "value" FROM "t" AS "t""#,
    ],
    [
        "boolean",
        "SELECT word ILIKE ANY ('{a}') AS value FROM t",
        r#"SELECT (SELECT (nullif(ifnull(max(ifnull(2 * (pg_lower("t"."word") GLOB pg_lower(pg_glob("subquery".column1, '\'))), 1)), 0), 1) / 2) FROM (SELECT "unnest".column1 AS column1 FROM sqlite_tenure_rows('unnest', 1, ifnull('["a"]', '[null]'), 25) AS "unnest") AS "subquery") AS "value" FROM "t" AS "t""#,
    ],
];
/// Like [`ASCII_VIEWS`], but the results can be incorrect for ASCII text too.
const VIEWS: [[&str; 3]; 2] = [
    [
        "boolean",
        "SELECT ROW(l.*) = ROW(l.*) AS value FROM log l",
        r#"SELECT (((pg_record('23;', pg_array_element(pg_whole_row('23;["id"]', "l"."id"), 1, 23)) COLLATE pg_fields) = (pg_record('23;', pg_array_element(pg_whole_row('23;["id"]', "l"."id"), 1, 23)) COLLATE pg_fields)) COLLATE BINARY) AS "value" FROM "log" AS "l""#,
    ],
    [
        "text",
        "SELECT string_agg(DISTINCT random()::text, '') AS value FROM t",
        r#"SELECT pg_array_to_string(pg_json_agg(DISTINCT trim(pg_array(pg_cast(((random() & 9007199254740991) / 9007199254740992.0), 701, 25, -1, 0)), '[]') ORDER BY pg_cast(((random() & 9007199254740991) / 9007199254740992.0), 701, 25, -1, 0) ASC NULLS LAST) FILTER (WHERE (pg_cast(((random() & 9007199254740991) / 9007199254740992.0), 701, 25, -1, 0) IS NOT NULL)), ifnull('', ''), NULL, 25) AS "value" FROM "t" AS "t" LIMIT -1 OFFSET 0"#,
    ],
];

fn create_earlier_view(database: &Database, [type_name, source, sql]: [&str; 3]) {
    let definition = format!(
        r#"CREATE VIEW "v" /*tenure {{"revision":1,"types":["{type_name}"]}}*/ ("value") AS /*tenure {{"source":"{source}"}}*/ {sql}"#
    );
    database.connection.execute_batch(&definition).unwrap();
}

fn is_usable(database: &Database, name: &str) -> bool {
    match Schema::new(database, &Default::default()).check_stored_query(name) {
        Ok(()) => true,
        Err(error) if error.message.contains("translated incorrectly") => false,
        Err(error) => panic!("{error:?}"),
    }
}

#[test]
fn a_view_is_refused_until_it_is_created_again() {
    for [type_name, source, sql] in VIEWS {
        let database = Database::new(SCHEMA);
        create_earlier_view(&database, [type_name, source, sql]);
        assert!(!is_usable(&database, "v"), "{source}");
        let script =
            format!("DROP VIEW v; CREATE VIEW v AS {source}; ALTER TABLE log ADD note text");
        database.run_script(&script).unwrap();
        assert!(is_usable(&database, "v"), "{source}");
    }
}

#[test]
fn a_trigger_is_refused_until_it_is_created_again() {
    let database = Database::new(SCHEMA);
    let [_, query_source, query_sql] = VIEWS[0];
    let source = format!("BEGIN {query_source}; END");
    let action = format!("BEGIN\n  {query_sql};\nEND");
    let checksum = crc32fast::hash(action.as_bytes());
    let definition = format!(
        r#"CREATE TRIGGER "g" AFTER INSERT ON "t" /*tenure {{"source":"{source}","renames":[{{"temp":false,"source_name":"t","stored_name":"t","columns":[["id","id"],["word","word"]]}},{{"temp":false,"source_name":"log","stored_name":"log","columns":[["id","id"]]}}],"checksum":{checksum}}}*/ {action}"#
    );
    database.connection.execute_batch(&definition).unwrap();
    assert!(!is_usable(&database, "g"));
    let script = format!("DROP TRIGGER g; CREATE TRIGGER g AFTER INSERT ON t {source}");
    database.run_script(&script).unwrap();
    assert!(is_usable(&database, "g"));
}

#[test]
fn earlier_view_with_column_aliases_is_refused() {
    let database = Database::new(SCHEMA);
    let record = r#"pg_record_to_json('["a"]', pg_to_json(CAST("l".column1 AS TEXT), 23))"#;
    let definition = format!(
        r#"CREATE VIEW "v" /*tenure {{"revision":1,"types":["json"]}}*/ ("value") AS /*tenure {{"source":"SELECT to_json(l) AS value FROM log l (a)"}}*/ SELECT iif({record} IS NULL, NULL, pg_to_json(pg_cast({record}, 114, 25, -1, 0), 114)) AS "value" FROM (SELECT "log"."id" AS column1 FROM "log" AS "log") AS "l""#
    );
    database.connection.execute_batch(&definition).unwrap();
    assert!(
        !is_usable(&database, "v"),
        "the view has the alias as its key"
    );
}

#[test]
fn earlier_view_that_shows_no_alias_is_usable() {
    let database = Database::new(SCHEMA);
    let sql = r#"SELECT pg_cast_local(pg_record('23;["a"]', "l".column1), 2249, 25, -1, 0) AS "value" FROM (SELECT "log"."id" AS column1 FROM "log" AS "log") AS "l""#;
    create_earlier_view(
        &database,
        ["text", "SELECT l::text AS value FROM log l (a)", sql],
    );
    assert!(is_usable(&database, "v"));
}

#[test]
fn a_view_of_this_build_is_not_translated_again() {
    let database = Database::new(SCHEMA);
    // The source has the form that is searched for, as it can under another `search_path`.
    let script = "CREATE VIEW original AS SELECT string_agg(word, '') AS value FROM t";
    database.run_script(script).unwrap();
    let query = "SELECT sql FROM sqlite_schema WHERE name = 'original'";
    let stored: String = database
        .connection
        .query_row(query, [], |row| row.get(0))
        .unwrap();
    let definition = (stored.replace("\"original\"", "\"v\"")).replace(
        "string_agg(word, '')",
        "string_agg(DISTINCT random()::text, '')",
    );
    assert!(definition.contains("random()"));
    database.connection.execute_batch(&definition).unwrap();
    assert!(is_usable(&database, "v"));
}

#[test]
fn an_earlier_view_that_is_correct_for_ascii_text_is_usable() {
    for view in ASCII_VIEWS {
        let database = Database::new(SCHEMA);
        create_earlier_view(&database, view);
        assert!(is_usable(&database, "v"), "{view:?}");
    }
}
