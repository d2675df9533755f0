//! `CREATE TABLE ... AS`, for which SQLite declares no type or only an affinity for each column.

use std::collections::BTreeSet;

use tenure_protocol::statement::{Column, TypeOid};

use super::rewrite_sql;
use crate::cursor::Cursor;
use crate::lexer::Lexer;
use crate::quoting::{quote_name, unquote_text};
use crate::rewrite::old_schema::Schema;
use crate::types::{get_type_name, widen_type};

/// Returns a CREATE TABLE with the types of `columns` and an INSERT, which together replace `sql`.
///
/// Returns `None` if `sql` is another statement, or if a name is taken: then SQLite must rename a
/// column, skip the statement, report the conflict, or read the table that the new one hides.
pub(crate) fn declare_derived_table(
    sql: &str,
    columns: &[Column],
    schema: &dyn Schema,
) -> Option<Vec<String>> {
    let mut cursor = Cursor::new(sql);
    cursor.accept("CREATE").then_some(())?;
    cursor.accept_any(&["TEMP", "TEMPORARY"]);
    cursor.expect("TABLE").ok()?;
    cursor.accept("IF NOT EXISTS");
    let table = cursor.take_qualified_name().ok()?;
    let head = &sql[..cursor.get_consumed_end()];
    cursor.expect("AS").ok()?;
    let query = &sql[cursor.get_consumed_end()..];

    let names: BTreeSet<_> = columns
        .iter()
        .map(|column| column.name.to_ascii_lowercase())
        .collect();
    if names.len() < columns.len()
        || schema
            .find_relation(&unquote_text(Lexer::new(table).last()?.text))
            .is_some()
    {
        return None;
    }
    let define_column = |column: &Column| match column.type_oid {
        TypeOid::UNSPECIFIED => quote_name(&column.name),
        type_oid => format!(
            "{} {}",
            quote_name(&column.name),
            get_type_name(widen_type(type_oid))
        ),
    };
    let definitions = columns
        .iter()
        .map(define_column)
        .collect::<Vec<_>>()
        .join(", ");
    let mut statements = rewrite_sql(&format!("{head} ({definitions})"), schema)
        .ok()?
        .statements;
    statements.push(format!("INSERT INTO {table} {query}"));
    Some(statements)
}
