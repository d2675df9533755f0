//! When and how a translation scans a legacy column.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use tenure_protocol::SqlError;
use tenure_sql::schema::{
    FormRecord, Row, STORED_FORMS_STAMP, Schema, SchemaCache, SchemaSource, StoredColumn,
};

use crate::database::Database;
use crate::definitions::{check_steps, get_outcome};

const SEARCH: &str = "SELECT count(*) FROM t WHERE at = '2024-05-06'";

/// Keeps results as the engine does, and records the scans.
struct Writer {
    database: Database,
    results: RefCell<HashMap<String, i64>>,
    record: Cell<FormRecord>,
    scans: RefCell<Vec<String>>,
    /// Runs after the next part of a scan.
    concurrent_sql: RefCell<&'static str>,
}

impl SchemaSource for Writer {
    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        self.database.query_rows(sql, parameters)
    }

    fn find_scan_result(&self, identity: &str) -> Result<Option<i64>, SqlError> {
        Ok(self.results.borrow().get(identity).copied())
    }

    fn read_form_record(&self) -> Result<FormRecord, SqlError> {
        Ok(self.record.get())
    }

    fn save_scan_result(&self, identity: &str, result: i64) -> Result<(), SqlError> {
        self.results
            .borrow_mut()
            .insert(identity.to_owned(), result);
        Ok(())
    }

    fn scan_table(&self, _: &StoredColumn, sql: &str) -> Result<Vec<Row>, SqlError> {
        self.scans.borrow_mut().push(sql.to_owned());
        let rows = self.query_rows(sql, &[]);
        self.database
            .connection
            .execute_batch(self.concurrent_sql.take())
            .unwrap();
        rows
    }
}

impl Writer {
    fn new(schema: &str) -> Self {
        let database = Database::new("");
        database.connection.execute_batch(schema).unwrap();
        Self {
            database,
            results: RefCell::default(),
            record: Cell::default(),
            scans: RefCell::default(),
            concurrent_sql: RefCell::default(),
        }
    }

    fn query_count(&self, sql: &str) -> i64 {
        self.database
            .connection
            .query_row(sql, [], |row| row.get(0))
            .unwrap()
    }

    fn count_matches(&self) -> i64 {
        self.query_count(&self.translate_search().0)
    }

    /// Returns the translation of [`SEARCH`], and its scans.
    fn translate_search(&self) -> (String, Vec<String>) {
        let translation =
            tenure_sql::translate(SEARCH, &[], Schema::new(self, &SchemaCache::default()));
        (translation.unwrap().statements.concat(), self.scans.take())
    }
}

#[test]
fn a_scan_has_parts_that_each_start_with_a_seek() {
    for keys in ["at", "n, at"] {
        let writer = Writer::new(&format!("CREATE TABLE t (n int, at timestamp); CREATE INDEX i ON t ({keys});
            WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 120000)
            INSERT INTO t SELECT n, datetime(n, 'unixepoch') FROM r; INSERT INTO t VALUES (0, '2024-05-06')"));
        let (_, scans) = writer.translate_search();
        assert_eq!(scans.len(), 3);
        let plan = format!(
            "{:?}",
            writer.query_rows(&format!("EXPLAIN QUERY PLAN {}", scans[1]), &[])
        );
        assert!(
            plan.contains(">?)") && !plan.contains("TEMP B-TREE"),
            "{plan}"
        );
        assert_eq!(get_outcome(&writer.database, SEARCH), "1");
    }
}

#[test]
fn a_result_outlasts_changes_of_other_tables() {
    let writer = Writer::new(
        "CREATE TABLE \"t\" (at timestamp UNIQUE); CREATE TABLE u (at timestamp UNIQUE); INSERT INTO u VALUES ('2024-05-06')",
    );
    for (change, scan_count) in [
        ("", 1),
        ("CREATE TABLE other (n int)", 0),
        ("DROP TABLE t; ALTER TABLE u RENAME TO t", 1),
    ] {
        writer.database.run_script(change).unwrap();
        assert_eq!(writer.translate_search().1.len(), scan_count, "{change}");
    }
}

#[test]
fn a_renamed_table_does_not_inherit_a_result_after_vacuum() {
    let writer = Writer::new(
        r#"CREATE TABLE "t" (at timestamp UNIQUE); CREATE TABLE "u" (at timestamp UNIQUE); INSERT INTO u VALUES ('2024-05-06')"#,
    );
    assert_eq!(writer.count_matches(), 0);
    let sql = "DROP TABLE t; ALTER TABLE u RENAME TO t; VACUUM";
    writer.database.connection.execute_batch(sql).unwrap();
    assert_eq!(writer.count_matches(), 1);
}

const ARCHIVE: &str = "CREATE TABLE t (at timestamp UNIQUE); CREATE TABLE tasks (at timestamp);
    CREATE TRIGGER archive AFTER DELETE ON tasks BEGIN INSERT INTO t VALUES (old.at); END";

#[test]
fn a_scan_finds_a_row_that_a_trigger_moves_between_its_parts() {
    let writer = Writer::new(&format!(
        "{ARCHIVE}; INSERT INTO tasks VALUES ('2024-05-06')"
    ));
    writer.concurrent_sql.replace("DELETE FROM tasks");
    assert_eq!(writer.count_matches(), 1);
}

#[test]
fn a_stamped_database_converts_no_column() {
    let writer = Writer::new("CREATE TABLE t (at timestamp)");
    writer.record.set(FormRecord {
        tag: STORED_FORMS_STAMP,
        ..FormRecord::default()
    });
    let (sql, scans) = writer.translate_search();
    assert!(!sql.contains("pg_cast") && scans.is_empty(), "{sql}");
}

#[test]
fn a_hint_for_a_partial_index_finds_every_form() {
    check_steps("CREATE TABLE t (k int, valid_to datetime); INSERT INTO t VALUES (5, '9999-12-31 00:00:00'), (5, '2024-05-06'), (6, '9999-12-31');
         CREATE UNIQUE INDEX i ON t (k) WHERE valid_to = '9999-12-31 00:00:00'", &[
        ("SELECT k FROM t INDEXED BY i WHERE k = 5 AND valid_to = '9999-12-31 00:00:00'", "5"),
        ("DELETE FROM t INDEXED BY i WHERE k = 6 AND valid_to = '9999-12-31 00:00:00' RETURNING k", "6"),
    ]);
}

#[test]
fn a_new_partial_or_expression_index_serves_a_column_with_other_forms() {
    let writer = Writer::new(
        "CREATE TABLE t (k int, at datetime, b boolean); INSERT INTO t VALUES (5, '9999-12-31', 't'), (5, '2024-05-06', 0)",
    );
    for (keys, condition) in [
        ("(k) WHERE at = '9999-12-31'", "k = 5 AND at = '9999-12-31'"),
        ("(k) WHERE at > '2025-01-01'", "k = 5 AND at > '2025-01-01'"),
        ("(k) WHERE b", "k = 5 AND b"),
        ("((at::date))", "at::date = '9999-12-31'"),
        (
            "(date_trunc('month', at))",
            "date_trunc('month', at) = '9999-12-01'",
        ),
    ] {
        let query = format!("SELECT k FROM t WHERE {condition}");
        let plan = get_outcome(
            &writer.database,
            &format!("CREATE INDEX i ON t {keys}; EXPLAIN QUERY PLAN {query}"),
        );
        assert!(plan.contains("INDEX i ("), "{keys}: {plan}");
        assert_eq!(get_outcome(&writer.database, &query), "5");
        writer.database.run_script("DROP INDEX i").unwrap();
    }
}
