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
async fn export_with_long_numerics_is_intact_or_has_a_warning() {
    let export = Export::create(
        "CREATE TABLE spans (low numeric, high numeric, CHECK (low < high));
        INSERT INTO spans VALUES (1.00000000000000000001, 1.00000000000000000002)",
    )
    .await;
    let connection = Connection::open(&export.path).unwrap();
    let result = connection.query_row("PRAGMA integrity_check", [], |row| row.get(0));
    assert!(
        export.has_warning || result == Ok("ok".to_owned()),
        "{result:?}"
    );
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
