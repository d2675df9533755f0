//! Plain SQLite writes to an export, which is then imported.

use rusqlite::Connection;

use super::exported_schemas::{import_copy, try_import_copy};
use super::round_trips::query_rows;
use super::transfer::export_database;
use super::*;

struct Export {
    cluster: TestCluster,
    path: PathBuf,
    has_warning: bool,
}

impl Export {
    async fn create(script: &str) -> Self {
        let (cluster, _, client) = start_shop(&[], json!({})).await;
        client.batch_execute(script).await.unwrap();
        let path = cluster.get_data_path().join("export.db");
        let stderr = export_database(&cluster, "shop", &path, &[]).await;
        Self {
            cluster,
            path,
            has_warning: stderr.contains("warning"),
        }
    }

    fn execute_in_sqlite(&self, sql: &str) -> rusqlite::Result<()> {
        Connection::open(&self.path)?.execute_batch(sql)
    }

    /// Asserts that the import is refused, or that `query` returns `expected` after it.
    async fn assert_result_or_refusal(&self, query: &str, expected: &str) {
        if let Some(copy) = try_import_copy(&self.cluster, "copy", &self.path).await {
            let actual = query_rows(&copy, query).await;
            assert_eq!(actual, expected, "the result is {actual}.");
        }
    }
}

#[tokio::test]
async fn import_recomputes_a_generated_column() {
    let export = Export::create(
        "CREATE TABLE words (word text, folded text GENERATED ALWAYS AS (lower(word)) STORED)",
    )
    .await;
    let insert = "INSERT INTO words (word) VALUES ('ÄRGER')";
    export.execute_in_sqlite(insert).unwrap();
    export
        .assert_result_or_refusal("SELECT folded FROM words", "ärger")
        .await;
}

#[tokio::test]
async fn import_applies_the_offset_of_a_written_timestamp() {
    let export = Export::create("CREATE TABLE visits (at timestamp)").await;
    let insert = "INSERT INTO visits VALUES ('2031-03-04T12:00:00+05:00')";
    export.execute_in_sqlite(insert).unwrap();
    export
        .assert_result_or_refusal("TABLE visits", "2031-03-04 07:00:00")
        .await;
}

#[tokio::test]
async fn export_with_inexact_substitutes_is_intact_and_writable() {
    let export = Export::create(
        "CREATE TABLE spans (low numeric, high numeric, CHECK (low < high));
        CREATE TABLE sums (a numeric CHECK (a > 1), b numeric); CREATE UNIQUE INDEX ON sums ((a + b));
        CREATE TABLE words (word text CHECK (word <> upper(word)));
        INSERT INTO spans VALUES (1.00000000000000000001, 1.00000000000000000002); INSERT INTO words VALUES ('ä');
        INSERT INTO sums SELECT low, 0 FROM spans UNION ALL SELECT high, 0 FROM spans",
    )
    .await;
    let connection = Connection::open(&export.path).unwrap();
    let result = connection.query_row("PRAGMA integrity_check", [], |row| row.get(0));
    assert_eq!((result, export.has_warning), (Ok("ok".to_owned()), false));
    export
        .execute_in_sqlite("INSERT INTO spans VALUES (9, 10)")
        .unwrap();
    for sql in [
        "INSERT INTO spans VALUES (10, 9)",
        "INSERT INTO words VALUES ('A')",
    ] {
        export.execute_in_sqlite(sql).unwrap_err();
    }
    let copy = import_copy(&export.cluster, "copy", &export.path).await;
    for (sql, expected) in [
        (
            "INSERT INTO spans SELECT high, low FROM spans WHERE low < 2",
            "23514",
        ),
        ("INSERT INTO sums SELECT * FROM sums", "23505"),
    ] {
        assert_eq!(
            support::get_sqlstate(&copy.batch_execute(sql).await),
            Some(expected)
        );
    }
    // Only the original definitions reject these rows.
    for (index, sql) in [
        "INSERT INTO sums VALUES (2, 3), (3, 2)",
        "DELETE FROM sums; INSERT INTO words VALUES ('Ä')",
    ]
    .iter()
    .enumerate()
    {
        export.execute_in_sqlite(sql).unwrap();
        assert!(
            try_import_copy(&export.cluster, &format!("copy{index}"), &export.path)
                .await
                .is_none(),
            "{sql}"
        );
    }
}

#[tokio::test]
async fn export_with_a_sequence_default_is_writable_or_has_a_warning() {
    let export = Export::create("CREATE TABLE tickets (position bigserial, title text)").await;
    let result = export.execute_in_sqlite("INSERT INTO tickets (title) VALUES ('a')");
    assert!(export.has_warning || result.is_ok(), "{result:?}");
}

#[tokio::test]
async fn written_export_with_an_array_and_an_enum_is_imported() {
    let export = Export::create(
        "CREATE TYPE color AS ENUM ('red', 'blue'); CREATE TABLE shirts (sizes text[], color color);
        INSERT INTO shirts VALUES ('{s,m}', 'blue')",
    )
    .await;
    let insert = "INSERT INTO items (id) VALUES (1)";
    export.execute_in_sqlite(insert).unwrap();
    let copy = import_copy(&export.cluster, "copy", &export.path).await;
    assert_eq!(query_rows(&copy, "TABLE shirts").await, "{s,m}|blue");
}

#[tokio::test]
async fn import_ignores_a_literal_that_is_not_compared() {
    let export = Export::create(
        "CREATE TABLE fees (amount numeric(8, 2)); CREATE VIEW quarters AS SELECT amount / 4 AS part FROM fees",
    )
    .await;
    let insert = "INSERT INTO fees VALUES (2.5)";
    export.execute_in_sqlite(insert).unwrap();
    let copy = import_copy(&export.cluster, "copy", &export.path).await;
    assert_eq!(query_rows(&copy, "TABLE fees").await, "2.50");
}
