//! The statement that the engine runs for a `COPY`.

use tenure_protocol::SqlError;

use super::{CopyDirection, CopyStatement, CopyTarget};
use crate::classify::{Statement, classify_statement};
use crate::cursor::Cursor;
use crate::errors::create_unsupported_error;
use crate::identifier::Identifier;
use crate::quoting::quote_name;
use crate::schema::{Generation, RelationKind, Schema};

/// Returns an `INSERT` of one row and its target for `COPY FROM`, and a query for `COPY TO`, in the
/// client's dialect.
pub(crate) fn build_statement(
    sql: &str,
    schema: Schema<'_>,
) -> Result<(String, Option<Box<CopyTarget>>), SqlError> {
    let copy = parse_statement(sql)?;
    let source = copy.source;
    let query = match (copy.direction, &copy.columns[..]) {
        (CopyDirection::In, columns) => {
            let columns = match columns {
                [] => list_stored_columns(source, schema)?,
                _ => columns.iter().copied().map(str::to_owned).collect(),
            };
            let (names, values) = (columns.join(", "), vec!["?"; columns.len()].join(", "));
            let sql =
                format!("INSERT INTO {source} ({names}) OVERRIDING SYSTEM VALUE VALUES ({values})");
            let columns = columns.iter().map(|column| Cursor::new(column).take_name());
            let target = CopyTarget {
                table: parse_path(source)?.pop().unwrap_or_default().text,
                is_view: (schema.find_relation_by_path(&parse_path(source)?)?)
                    .is_some_and(|it| matches!(it.kind, RelationKind::View { .. })),
                columns: columns.collect::<Result<_, _>>()?,
            };
            return Ok((sql, Some(Box::new(target))));
        }
        _ if copy.is_query => {
            let is_read = !Cursor::new(source).is_at("COPY")
                && matches!(classify_statement(source)?, Statement::Engine(it) if !it.can_write);
            if !is_read {
                let feature = "COPY of a statement other than SELECT";
                return Err(create_unsupported_error(
                    feature,
                    "Run the statement by itself.",
                ));
            }
            source.to_owned()
        }
        (_, []) => format!(
            "SELECT {} FROM {source}",
            list_stored_columns(source, schema)?.join(", ")
        ),
        (_, columns) => format!("SELECT {} FROM {source}", columns.join(", ")),
    };
    Ok((query, None))
}

/// For a `COPY FROM`, returns a statement whose result has the columns that it fills.
pub fn build_copy_column_query(sql: &str) -> Result<String, SqlError> {
    let copy = parse_statement(sql)?;
    Ok(match &copy.columns[..] {
        [] => format!("COPY {} TO STDOUT", copy.source),
        columns => format!("COPY {} ({}) TO STDOUT", copy.source, columns.join(", ")),
    })
}

fn parse_statement(sql: &str) -> Result<CopyStatement<'_>, SqlError> {
    let mut cursor = Cursor::new(sql);
    cursor.expect("COPY")?;
    CopyStatement::parse(&mut cursor)
}

fn parse_path(table: &str) -> Result<Vec<Identifier>, SqlError> {
    let mut cursor = Cursor::new(table);
    let mut path = vec![cursor.take_identifier()?];
    while cursor.accept(".") {
        path.push(cursor.take_identifier()?);
    }
    Ok(path)
}

/// Returns the quoted names of the columns that are neither computed nor hidden.
fn list_stored_columns(table: &str, schema: Schema<'_>) -> Result<Vec<String>, SqlError> {
    let path = parse_path(table)?;
    let relation = schema.find_relation_by_path(&path)?;
    let relation = relation.ok_or_else(|| crate::errors::create_relation_error(&path))?;
    let columns = (relation.columns.iter())
        .filter(|it| !it.is_hidden && it.generation != Generation::Computed);
    Ok(columns.map(|column| quote_name(&column.name)).collect())
}
