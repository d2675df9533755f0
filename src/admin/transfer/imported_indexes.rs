//! What depends on the values of an imported table: its indexes, full-text indexes and foreign keys.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use anyhow::Context;
use rusqlite::Connection;
use serde_json::json;
use tenure_sql_portable::{TypedTable, find_content_table};

use super::imported_values::TableConversion;
use super::schema_edit::{list_objects, quote_name};

/// Returns the tables with a virtual column that calls a stored function, which only the engine can compute.
/// With `includes_indexes`, such an index counts too.
pub fn list_routine_tables(
    connection: &Connection,
    includes_indexes: bool,
) -> rusqlite::Result<BTreeSet<String>> {
    let objects = list_objects(connection)?.into_iter().filter(|it| match &*it.kind {
        _ if !it.sql.contains("tenure_call_immutable(") => false,
        "index" => includes_indexes,
        _ => matches!(TypedTable::parse(&it.sql), Ok(Some(table)) if table.has_virtual_routine_call()),
    });
    Ok(objects.map(|it| it.table_name).collect())
}

/// Returns the tables that do not match an index on an expression, whose value can depend on the version
/// of SQLite. With `includes_plain_indexes`, any index counts.
pub fn list_stale_tables(
    connection: &Connection,
    includes_plain_indexes: bool,
) -> rusqlite::Result<Vec<String>> {
    let sql = "SELECT name FROM sqlite_schema t WHERE CASE WHEN type = 'table' AND rootpage > 0 \
          AND name NOT IN (SELECT value FROM json_each(?2)) AND EXISTS ( \
          SELECT 1 FROM pragma_index_list(t.name) i, pragma_index_xinfo(i.name) k WHERE ?1 OR i.partial OR k.cid = -2 \
            OR k.cid IN (SELECT cid FROM pragma_table_xinfo(t.name) WHERE hidden = 2)) \
        THEN (SELECT * FROM pragma_integrity_check(t.name)) <> 'ok' END";
    let parameters = (
        includes_plain_indexes,
        json!(list_routine_tables(connection, true)?).to_string(),
    );
    (connection
        .prepare(sql)?
        .query_map(parameters, |row| row.get(0))?)
    .collect()
}

/// Counts the orphans of each foreign key whose parent exists. `foreign_key_check` would fail for all
/// keys if one has no unique parent key.
pub fn count_orphans(connection: &Connection) -> rusqlite::Result<Vec<i64>> {
    // `IN` builds a temporary index if the parent has none. `ifnull` hides the child's affinity and collation.
    const SQL: &str = r#"SELECT format('SELECT count(*) - count(*) FILTER (WHERE (%s) IN (SELECT %s FROM "%w" p)) FROM "%w" c WHERE %s',
          group_concat(format('ifnull(c."%w", NULL)', k."from")), group_concat(format('p."%w"', p.name)),
          k."table", t.name, group_concat(format('c."%w" IS NOT NULL', k."from"), ' AND '))
        FROM sqlite_schema t, pragma_foreign_key_list(t.name) k, pragma_table_xinfo(k."table") p
        WHERE t.type = 'table' AND ifnull(p.name = k."to" COLLATE NOCASE, p.pk = k.seq + 1)
        GROUP BY t.name, k.id ORDER BY t.name, k.id"#;
    (connection
        .prepare(SQL)?
        .query_map([], |row| row.get::<_, String>(0))?)
    .map(|query| connection.query_row(&query?, [], |row| row.get(0)))
    .collect()
}

/// An FTS5 table with external content, before the conversion.
pub struct FullTextIndex {
    name: String,
    content_query: String,
    content_hash: Option<u64>,
    integrity_result: rusqlite::Result<usize>,
}

impl FullTextIndex {
    pub fn rebuild_if_changed(self, connection: &Connection) -> anyhow::Result<()> {
        if hash_rows(connection, &self.content_query).ok() != self.content_hash {
            self.integrity_result.with_context(|| {
                format!("table {:?} indexes values that need conversion, and cannot be rebuilt because it does not match its content", self.name)
            })?;
            run_full_text_command(connection, &self.name, "rebuild")?;
        }
        Ok(())
    }
}

fn hash_rows(connection: &Connection, query: &str) -> rusqlite::Result<u64> {
    let (mut statement, mut hasher) = (connection.prepare(query)?, DefaultHasher::new());
    let column_count = statement.column_count();
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        for index in 0..column_count {
            row.get_ref(index)?.as_bytes().ok().hash(&mut hasher);
        }
    }
    Ok(hasher.finish())
}

/// Returns the FTS5 tables with external content that the conversion of `tables` may change.
pub fn list_full_text_indexes(
    connection: &Connection,
    tables: &[TableConversion],
) -> anyhow::Result<Vec<FullTextIndex>> {
    let (objects, mut indexes) = (list_objects(connection)?, Vec::new());
    for index in &objects {
        let Some(content) = find_content_table(&index.sql) else {
            continue;
        };
        let mut is_changed = objects
            .iter()
            .any(|it| it.kind == "view" && it.name.eq_ignore_ascii_case(&content));
        let mut columns = connection.prepare("SELECT name FROM pragma_table_info(?1)")?;
        let mut values = Vec::new();
        for column in columns.query_map([&index.name], |row| row.get::<_, String>(0))? {
            let column = column?;
            values.push(format!("CAST({} AS TEXT)", quote_name(&column)));
            is_changed |= tables.iter().any(|it| it.changes_column(&content, &column));
        }
        if is_changed {
            let content_query =
                format!("SELECT {} FROM {}", values.join(", "), quote_name(&content));
            indexes.push(FullTextIndex {
                name: index.name.clone(),
                content_hash: hash_rows(connection, &content_query).ok(),
                content_query,
                integrity_result: run_full_text_command(connection, &index.name, "integrity-check"),
            });
        }
    }
    Ok(indexes)
}

fn run_full_text_command(
    connection: &Connection,
    name: &str,
    command: &str,
) -> rusqlite::Result<usize> {
    // With a rank of 1, a check includes the content.
    let name = quote_name(name);
    connection.execute(
        &format!("INSERT INTO {name} ({name}, rank) VALUES (?1, 1)"),
        [command],
    )
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[test]
    fn counting_orphans_does_not_scan_an_unindexed_parent_for_each_row() {
        static COMPARISON_COUNT: AtomicUsize = AtomicUsize::new(0);
        let connection = Connection::open_in_memory().unwrap();
        let compare = |left: &str, right: &str| {
            COMPARISON_COUNT.fetch_add(1, Ordering::Relaxed);
            left.to_lowercase().cmp(&right.to_lowercase())
        };
        connection.create_collation("counted", compare).unwrap();
        // The parent's collation and affinity apply.
        let sql = "PRAGMA foreign_keys = OFF; CREATE TABLE p (a text COLLATE counted, b int);
            CREATE TABLE c (a text, b text, FOREIGN KEY (a, b) REFERENCES p (a, b));
            WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 2000) INSERT INTO p SELECT 'k' || n, n FROM s;
            INSERT INTO c SELECT upper(a), b + b % 2 FROM p; INSERT INTO c VALUES ('x', NULL); INSERT INTO p VALUES (NULL, NULL)";
        connection.execute_batch(sql).unwrap();
        assert_eq!(count_orphans(&connection).unwrap(), [1000]);
        let comparison_count = COMPARISON_COUNT.load(Ordering::Relaxed);
        assert!(comparison_count < 200_000, "{comparison_count} comparisons");
    }
}
