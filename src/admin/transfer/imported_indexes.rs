//! What depends on the values of an imported table: its indexes, full-text indexes and foreign keys.

use anyhow::Context;
use rusqlite::Connection;
use tenure_sql::portable::find_content_table;

use super::imported_values::TableConversion;
use super::schema_edit::{list_objects, quote_name};

/// Returns the tables that do not match an index on an expression, whose value can depend on the version
/// of SQLite. With `includes_plain_indexes`, any index counts.
pub fn list_stale_tables(
    connection: &Connection,
    includes_plain_indexes: bool,
) -> rusqlite::Result<Vec<String>> {
    const SQL: &str = "SELECT name FROM sqlite_schema t WHERE CASE WHEN type = 'table' AND rootpage > 0 AND EXISTS ( \
          SELECT 1 FROM pragma_index_list(t.name) i, pragma_index_xinfo(i.name) k WHERE ?1 OR i.partial OR k.cid = -2 \
            OR k.cid IN (SELECT cid FROM pragma_table_xinfo(t.name) WHERE hidden = 2)) \
        THEN (SELECT * FROM pragma_integrity_check(t.name)) <> 'ok' END";
    (connection
        .prepare(SQL)?
        .query_map([includes_plain_indexes], |row| row.get(0))?)
    .collect()
}

/// Counts the orphans of each foreign key whose parent exists. `foreign_key_check` would fail for all
/// keys if one has no unique parent key.
pub fn count_orphans(connection: &Connection) -> rusqlite::Result<Vec<i64>> {
    const SQL: &str = r#"SELECT format('SELECT count(*) FROM "%w" c WHERE %s AND NOT EXISTS (SELECT 1 FROM "%w" p WHERE %s)',
          t.name, group_concat(format('c."%w" IS NOT NULL', k."from"), ' AND '),
          k."table", group_concat(format('p."%w" = +c."%w"', p.name, k."from"), ' AND '))
        FROM sqlite_schema t, pragma_foreign_key_list(t.name) k, pragma_table_xinfo(k."table") p
        WHERE t.type = 'table' AND ifnull(p.name = k."to" COLLATE NOCASE, p.pk = k.seq + 1)
        GROUP BY t.name, k.id ORDER BY t.name, k.id"#;
    (connection
        .prepare(SQL)?
        .query_map([], |row| row.get::<_, String>(0))?)
    .map(|query| connection.query_row(&query?, [], |row| row.get(0)))
    .collect()
}

/// Returns the FTS5 tables with external content that the conversion of `tables` may change.
pub fn list_full_text_indexes(
    connection: &Connection,
    tables: &[TableConversion],
) -> anyhow::Result<Vec<String>> {
    let (objects, mut names) = (list_objects(connection)?, Vec::new());
    for index in &objects {
        let Some(content) = find_content_table(&index.sql) else {
            continue;
        };
        let mut is_changed = objects
            .iter()
            .any(|it| it.kind == "view" && it.name.eq_ignore_ascii_case(&content));
        let mut columns = connection.prepare("SELECT name FROM pragma_table_info(?1)")?;
        for column in columns.query_map([&index.name], |row| row.get::<_, String>(0))? {
            let column = column?;
            is_changed |= tables.iter().any(|it| it.changes_column(&content, &column));
        }
        if is_changed {
            run_full_text_command(connection, &index.name, "integrity-check").with_context(|| {
                format!("{index} indexes values that need conversion, and cannot be rebuilt because it does not match its content")
            })?;
            names.push(index.name.clone());
        }
    }
    Ok(names)
}

pub fn run_full_text_command(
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
