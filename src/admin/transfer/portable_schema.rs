//! Replaces Tenure's functions and collations in an exported file, so that plain SQLite can use it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;

use anyhow::ensure;
use rusqlite::Connection;
use tenure_sql::portable::convert_to_portable_sql;

use super::schema_edit::{
    SchemaObject, list_objects, open_for_edits, quote_name, replace_definitions,
};

/// Returns a note for each object whose expressions were changed, or that still needs such a function.
pub fn convert_schema(path: &Path) -> anyhow::Result<Vec<String>> {
    let connection = open_for_edits(path)?;
    let (mut notes, mut objects, mut rewritten_tables) = (Vec::new(), Vec::new(), Vec::new());
    for object in list_objects(&connection)? {
        let portable = convert_to_portable_sql(&object.sql);
        notes.extend(portable.remaining_functions.iter().map(|function| {
            format!("warning: {object} uses {function}, which SQLite or some of its builds lack")
        }));
        if portable.has_substitutes {
            notes.push(format!("Rewrote {object} with SQLite's own functions."));
        }
        if portable.has_substitutes && object.kind == "table" {
            rewritten_tables.push((
                hash_generated_columns(&connection, &object.name)?,
                object.clone(),
            ));
        }
        if portable.sql != object.sql {
            objects.push(SchemaObject {
                sql: portable.sql,
                ..object
            });
        }
    }
    replace_definitions(&connection, &objects)?;
    for (hash, table) in rewritten_tables {
        let sql = "SELECT * FROM pragma_quick_check(?1)";
        let problem: String = connection.query_row(sql, [&table.name], |row| row.get(0))?;
        ensure!(problem == "ok", "{problem}");
        ensure!(
            hash_generated_columns(&connection, &table.name)? == hash,
            "a generated column of {table} would have other values"
        );
    }
    Ok(notes)
}

/// Hashes the values of the generated columns in any order, because a table may have been sorted.
fn hash_generated_columns(connection: &Connection, table_name: &str) -> rusqlite::Result<u64> {
    let (hasher, mut sum) = (BuildHasherDefault::<DefaultHasher>::new(), 0_u64);
    let sql = "SELECT name FROM pragma_table_xinfo(?1) WHERE hidden IN (2, 3)";
    for name in connection
        .prepare(sql)?
        .query_map([table_name], |row| row.get::<_, String>(0))?
    {
        let sql = format!(
            "SELECT quote({}) FROM {} NOT INDEXED",
            quote_name(&name?),
            quote_name(table_name)
        );
        for literal in connection
            .prepare(&sql)?
            .query_map([], |row| row.get::<_, String>(0))?
        {
            sum = sum.wrapping_add(hasher.hash_one(literal?));
        }
    }
    Ok(sum)
}
