//! The JSON functions whose names both SQLite and PostgreSQL 18 have. Each outcome is PostgreSQL's, or a refusal.

use crate::legacy_scans::{edit_file, open_file};
use crate::support::*;

#[tokio::test]
async fn json_array_has_the_result_of_postgres() {
    let cases = [
        (
            "SELECT json_array(true, 'a', 1.50, timestamptz '2026-01-02 03:04:05+02', ARRAY[1, 2], ROW(1), json_array())",
            r#"[true, "a", 1.50, "2026-01-02T01:04:05+00:00", [1,2], {"f1":1}, []]"#,
        ),
        (
            "SELECT json_array(1, NULL NULL ON NULL), pg_typeof(json_array())",
            "[1, null]|json",
        ),
        ("SELECT json_object('a', json_array(1))", r#"{"a":[1]}"#),
        ("SELECT json_array(1, NULL)", "0A000"),
        (
            "SELECT json_array(nullif(n, 2)) FROM generate_series(1, 2) n",
            "0A000",
        ),
        ("SELECT json_array(1 RETURNING jsonb)", "0A000"),
        ("SELECT json_object('a': true)", "42601"),
        (
            "SELECT json_object(), json(' [1,  2]'), json_array_length('[1]')",
            "{}| [1,  2]|1",
        ),
        ("CREATE VIEW lists AS SELECT json_array(true)", "0A000"),
        (
            "CREATE TABLE t (list json DEFAULT json_array(true))",
            "0A000",
        ),
    ];
    assert_outcomes("", &cases).await;
}

#[tokio::test]
async fn stored_json_array_keeps_its_meaning() {
    let definitions =
        "CREATE TABLE t (n int, list text GENERATED ALWAYS AS (json_quote(n)) STORED);;
        CREATE VIEW lists AS SELECT json_quote(n)::text AS list FROM t";
    // No new definition can have the call.
    let edit = "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'json_quote(', 'json_array(')";
    let file = Fixture::create(definitions).await.storage.build_file();
    let [mut client] = open_file(&edit_file(&file, edit)).connect();
    let sql = "INSERT INTO t VALUES (NULL);; ALTER TABLE t RENAME n TO m;; TABLE lists";
    assert_eq!(client.query(sql).await, ["[null]"]);
    let sql = "DROP VIEW lists;; ALTER TABLE t ADD other int DEFAULT 1 CHECK (other > 0);; INSERT INTO t VALUES (NULL) RETURNING list";
    assert_eq!(client.query(sql).await, ["[null]"]);
}
