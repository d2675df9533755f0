//! Replaces Tenure's functions and collations in an exported file, so that plain SQLite can use it.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;

use anyhow::ensure;
use rusqlite::Connection;
use tenure_sql_portable::{
    PortableSql, convert_to_portable_sql, convert_with_lenient_checks,
    convert_with_lenient_indexes, truncate_deep_expressions,
};

use super::old_parser::OldParser;
use super::schema_edit::{
    SchemaObject, list_objects, open_for_edits, quote_name, replace_definitions,
};

type Conversion = fn(&str) -> PortableSql;

/// Each is tried for a table whose rows do not fit the previous one, and has the end of a note.
const LENIENT_CONVERSIONS: [(Conversion, &str); 2] = [
    (convert_with_lenient_checks, ""),
    (
        convert_with_lenient_indexes,
        ", and its indexes with such functions are not unique",
    ),
];

struct Rewrite {
    original_sql: String,
    /// With the new text.
    object: SchemaObject,
    has_substitutes: bool,
}

/// Returns a note for each object whose expressions were changed, or that still needs such a function.
pub fn convert_schema(path: &Path) -> anyhow::Result<Vec<String>> {
    let connection = open_for_edits(path)?;
    connection.execute_batch("PRAGMA journal_mode = DELETE")?;
    let mut notes = Vec::new();
    let mut rewrites = plan_rewrites(&connection, &mut notes)?;
    if try_rewrites(&connection, &rewrites)?.is_err() {
        let mut tables = BTreeMap::<_, Vec<_>>::new();
        for rewrite in rewrites.drain(..) {
            tables
                .entry(rewrite.object.table_name.to_ascii_lowercase())
                .or_default()
                .push(rewrite);
        }
        for (name, mut table_rewrites) in tables {
            match try_rewrites(&connection, &table_rewrites)? {
                Ok(()) => rewrites.extend(table_rewrites),
                Err(_) if let Some(suffix) = try_lenient_rewrites(&connection, &mut table_rewrites)? => {
                    notes.push(format!(
                        "In SQLite, the checks of table {name:?} accept all numbers of over 15 digits and all text outside ASCII{suffix}."
                    ));
                    rewrites.extend(table_rewrites);
                }
                Err(error) => notes.push(format!(
                    "warning: table {name:?} keeps Tenure's functions, which SQLite lacks, because with SQLite's own: {error:#}"
                )),
            }
        }
    }
    rewrites.retain(|it| it.has_substitutes);
    notes.extend(
        rewrites
            .iter()
            .map(|it| format!("Rewrote {} with SQLite's own functions.", it.object)),
    );
    Ok(notes)
}

fn plan_rewrites(connection: &Connection, notes: &mut Vec<String>) -> anyhow::Result<Vec<Rewrite>> {
    let (parser, mut rewrites) = (OldParser::new()?, Vec::new());
    for object in list_objects(connection)? {
        let portable = convert_to_portable_sql(&object.sql);
        if !parser.can_parse(&object, &portable.sql)? {
            if parser.can_parse(&object, &object.sql)? {
                notes.push(format!("warning: {object} keeps Tenure's functions, which SQLite lacks, because their substitutes would nest too deeply"));
                continue;
            }
            let sql = truncate_deep_expressions(&object.sql);
            if parser.can_parse(&object, &sql)? {
                notes.push(format!("warning: SQLite cannot use {object}, because an expression in it nests too deeply"));
                rewrites.push(Rewrite {
                    original_sql: object.sql.clone(),
                    object: SchemaObject { sql, ..object },
                    has_substitutes: false,
                });
                continue;
            }
            notes.push(format!(
                "warning: {object} nests so deeply that the file needs SQLite 3.46 or later"
            ));
        }
        notes.extend(portable.remaining_functions.iter().map(|function| {
            format!("warning: {object} uses {function}, which SQLite or some of its builds lack")
        }));
        if portable.sql != object.sql {
            rewrites.push(Rewrite {
                original_sql: object.sql.clone(),
                object: SchemaObject {
                    sql: portable.sql,
                    ..object
                },
                has_substitutes: portable.has_substitutes,
            });
        }
    }
    Ok(rewrites)
}

/// Applies the first of [`LENIENT_CONVERSIONS`] that the rows fit, and returns its text.
fn try_lenient_rewrites(
    connection: &Connection,
    rewrites: &mut [Rewrite],
) -> anyhow::Result<Option<&'static str>> {
    for (convert, suffix) in LENIENT_CONVERSIONS {
        for rewrite in rewrites.iter_mut().filter(|it| it.has_substitutes) {
            rewrite.object.sql = convert(&rewrite.original_sql).sql;
        }
        if try_rewrites(connection, rewrites)?.is_ok() {
            return Ok(Some(suffix));
        }
    }
    Ok(None)
}

/// Applies all of `rewrites` or none. The inner error tells why the rows do not fit them.
fn try_rewrites(
    connection: &Connection,
    rewrites: &[Rewrite],
) -> anyhow::Result<anyhow::Result<()>> {
    connection.execute_batch("BEGIN")?;
    let result = apply_rewrites(connection, rewrites);
    match result {
        Ok(()) => connection.execute_batch("COMMIT")?,
        // SQLite ends the transaction after an I/O error.
        Err(error) if connection.is_autocommit() => return Err(error),
        Err(_) => connection.execute_batch(
            "ROLLBACK; PRAGMA writable_schema = RESET; PRAGMA ignore_check_constraints = OFF",
        )?,
    }
    Ok(result)
}

fn apply_rewrites(connection: &Connection, rewrites: &[Rewrite]) -> anyhow::Result<()> {
    let mut rewritten_tables = Vec::new();
    for Rewrite {
        object,
        has_substitutes,
        ..
    } in rewrites
    {
        if *has_substitutes && object.kind == "table" {
            rewritten_tables.push((hash_generated_columns(connection, &object.name)?, object));
        }
    }
    replace_definitions(
        connection,
        &Vec::from_iter(rewrites.iter().map(|it| it.object.clone())),
    )?;
    for (hash, table) in rewritten_tables {
        let sql = "SELECT * FROM pragma_quick_check(?1)";
        let problem: String = connection.query_row(sql, [&table.name], |row| row.get(0))?;
        ensure!(problem == "ok", "{problem}");
        ensure!(
            hash_generated_columns(connection, &table.name)? == hash,
            "a generated column of {table} would have other values"
        );
    }
    Ok(())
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
