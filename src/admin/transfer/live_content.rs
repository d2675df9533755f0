//! Copies a SQLite file without the remains of its deleted rows.
//!
//! Those are in free pages and the unused bytes of other pages, in the unmerged segments of full-text
//! indexes, in the unused cells of R-tree nodes, and in the samples of `ANALYZE`.

use std::path::Path;

use anyhow::Context;
use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use tenure_sql_portable::{find_module_name, plan_missing_value_update};

use super::schema_edit::{
    SchemaObject, declare_unknown_names, list_objects, open_for_edits, quote_name,
};

/// A node starts with its depth and its cell count, of two bytes each.
const RTREE_HEADER_SIZE: usize = 4;

/// Changes the file at `source_path`. Every row keeps its rowid.
pub fn copy_live_content(source_path: &Path, output_path: &Path) -> anyhow::Result<()> {
    let connection = open_for_edits(source_path)?;
    declare_unknown_names(&connection)?;
    for object in list_objects(&connection)? {
        remove_deleted_entries(&connection, &object)
            .with_context(|| format!("cannot remove the deleted entries of {object}"))?;
        store_missing_values(&connection, &object)
            .with_context(|| format!("cannot store the added columns of {object}"))?;
    }
    // A path need not be UTF-8.
    let path_bytes = output_path.as_os_str().as_encoded_bytes();
    connection.execute("VACUUM INTO CAST(?1 AS text)", [path_bytes])?;
    Ok(())
}

/// The indexes and generated columns keep their values, since computing them may need a stored function.
fn store_missing_values(connection: &Connection, object: &SchemaObject) -> rusqlite::Result<()> {
    let Some(update) = plan_missing_value_update(&object.sql) else {
        return Ok(());
    };
    let rows = "sqlite_schema WHERE type = 'index' AND tbl_name = ?1 COLLATE NOCASE";
    let replace_definition = |sql: &str| {
        connection.execute(
            "UPDATE sqlite_schema SET sql = ?2 WHERE rowid = ?1",
            (object.rowid, sql),
        )?;
        connection.execute_batch("PRAGMA writable_schema = RESET")
    };
    connection.execute_batch("PRAGMA writable_schema = ON")?;
    connection.execute(
        &format!("CREATE TEMP TABLE hidden_indexes AS SELECT rowid, * FROM {rows}"),
        [&object.name],
    )?;
    connection.execute(&format!("DELETE FROM {rows}"), [&object.name])?;
    replace_definition(&update.bare_definition)?;
    connection.execute_batch(&format!(
        "PRAGMA ignore_check_constraints = ON; {}; PRAGMA ignore_check_constraints = OFF; \
         PRAGMA writable_schema = ON; INSERT INTO sqlite_schema (rowid, type, name, tbl_name, rootpage, sql) \
         SELECT * FROM temp.hidden_indexes; DROP TABLE temp.hidden_indexes",
        update.statement
    ))?;
    replace_definition(&object.sql)
}

fn remove_deleted_entries(connection: &Connection, object: &SchemaObject) -> rusqlite::Result<()> {
    let table = quote_name(&object.name);
    let module = find_module_name(&object.sql).unwrap_or_default();
    match &*module.to_ascii_lowercase() {
        "fts5" => connection.execute_batch(&format!(
            "INSERT INTO {table} ({table}) VALUES ('optimize')"
        )),
        "rtree" | "rtree_i32" => clear_unused_cells(connection, &object.name),
        _ if object.name == "sqlite_stat4" => connection.execute_batch("DELETE FROM sqlite_stat4"),
        _ => Ok(()),
    }
}

fn clear_unused_cells(connection: &Connection, table_name: &str) -> rusqlite::Result<()> {
    // Both tables have the auxiliary columns. The first also has the id, and the second two other columns.
    let sql = "SELECT (SELECT count(*) FROM pragma_table_info(?1)) + 1 \
               - (SELECT count(*) FROM pragma_table_info(?1 || '_rowid'))";
    let coordinate_count: u8 = connection.query_row(sql, [table_name], |row| row.get(0))?;
    let cell_size = size_of::<i64>() + size_of::<f32>() * usize::from(coordinate_count);
    connection.create_scalar_function(
        "clear_cells",
        1,
        FunctionFlags::default(),
        move |context| {
            let mut node: Vec<u8> = context.get(0)?;
            if let [_, _, high, low, ..] = node[..] {
                let end =
                    RTREE_HEADER_SIZE + cell_size * usize::from(u16::from_be_bytes([high, low]));
                node.iter_mut().skip(end).for_each(|byte| *byte = 0);
            }
            Ok(node)
        },
    )?;
    let nodes = quote_name(&format!("{table_name}_node"));
    connection.execute_batch(&format!("UPDATE {nodes} SET data = clear_cells(data)"))
}
